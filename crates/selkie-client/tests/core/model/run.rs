//! Carries a history out, tells the oracle of each call and result, and then lets all devices settle.

use std::collections::BTreeMap;
use std::time::Duration;

use selkie_client::{ActivityMode, ContactState, Error, Invite, SendState};
use selkie_protocol::{EPOCH_DURATION, RelayId, Timestamp, hash_bytes, take_prefix};
use tempfile::TempDir;

use super::devices::{Devices, RETENTION, has_urgent_update};
use super::oracle::{
    Chat, Device, Exclusion, FORGED_TEXT, Knowledge, Oracle, Pair, REMOVABLE_MEMBER, Violations, format_text,
};
use super::steps::{Choice, End, MAX_DEVICES_PER_MEMBER, MEMBER_COUNT, Operation, Start, Step, choose};
use crate::world::{BACKUP_FILE, CHANNEL, World};

/// For a connection, a proof and a few round trips, also past a paused relay.
const SEND_TIMEOUT: Duration = Duration::from_secs(15);
/// How long a device stays online in each round of the settling.
const SETTLING_TURN: Duration = Duration::from_secs(4);
const MAX_SETTLING_ROUNDS: usize = 40;
/// Two acceptances of one invite that are closer together can both become requests.
const ACCEPTANCE_DISTANCE: Duration = Duration::from_secs(180);

struct Backup {
    directory: TempDir,
    knowledge: Knowledge,
    text_count: usize,
    time: Timestamp,
}

/// What all devices of a member must agree on.
#[derive(Debug, PartialEq)]
struct Chats {
    contacts: BTreeMap<String, ContactState>,
    secret_hash: u32,
    is_archived: bool,
}

struct Run {
    devices: Devices,
    oracle: Oracle,
    backups: BTreeMap<usize, Backup>,
    violations: Violations,
    /// When each member's device last ran.
    turn_times: [Timestamp; MEMBER_COUNT],
    /// The pairs that each device has changed, and when.
    pair_changes: Vec<(usize, usize, Timestamp)>,
}

pub fn run_steps(seed: u64, steps: &[Step]) -> Violations {
    let create_device = |member| Device { member, first_text: 0, knowledge: Knowledge::default() };
    let mut run = Run {
        devices: Devices::new(seed),
        oracle: Oracle { devices: (0..MEMBER_COUNT).map(create_device).collect(), ..Default::default() },
        backups: BTreeMap::new(),
        violations: Violations::default(),
        turn_times: Default::default(),
        pair_changes: Vec::new(),
    };
    steps.iter().for_each(|&step| run.run_step(step));
    run.settle_devices();
    run.check_agreement();
    // An archived channel has to deliver all after the return to it.
    for device in 0..run.oracle.devices.len() {
        run.run_turn(device, Start::Offline, Operation::Return, End::Kill { delay_ms: 0 });
    }
    run.settle_devices();
    (0..run.oracle.devices.len()).for_each(|device| run.check_device(device));
    run.violations
}

impl Run {
    fn list_devices(&self, member: usize) -> Vec<usize> {
        (0..self.oracle.devices.len()).filter(|&device| self.oracle.devices[device].member == member).collect()
    }

    fn run_step(&mut self, step: Step) {
        match step {
            Step::Turn { member, device, start, operation, end } => {
                self.run_turn(choose(self.list_devices(member), device).unwrap(), start, operation, end)
            }
            Step::Absence { epoch_count } => self.devices.skip_time(epoch_count * EPOCH_DURATION),
            Step::LongAbsence => {
                self.oracle.first_retained_epoch = self.devices.world.time.epoch().next();
                self.devices.skip_time(2 * RETENTION);
                for exclusion in &mut self.oracle.exclusions {
                    exclusion.has_expired |= exclusion.effective_time.is_some();
                }
            }
            Step::ClockJump { member, device, step_s } => {
                self.devices.step_clock(choose(self.list_devices(member), device).unwrap(), step_s)
            }
            Step::PauseRelay(choice) => {
                let relays = &mut self.devices.world.relays;
                let relay_id: Option<RelayId> = choice.and_then(|choice| choose(relays.test.list_relay_ids(), choice));
                relays.paused = relay_id.into_iter().collect();
            }
            Step::ReuseUid(choice) => {
                let texts = self.oracle.texts.iter().filter(|text| text.chat == Chat::Group);
                if let Some(text) = choose(texts, choice) {
                    let invite = self.oracle.rotations.last().map_or(&self.devices.world.invite, |(invite, _)| invite);
                    self.devices.inject_text(&invite.clone(), text.uid, FORGED_TEXT);
                }
            }
        }
    }

    fn run_turn(&mut self, device: usize, start: Start, operation: Operation, end: End) {
        let member = self.oracle.devices[device].member;
        let world = self.devices.start_device(device);
        let has_all_ids = self.turn_times[member].epoch() < world.time.epoch() && matches!(start, Start::Offline);
        if let Start::CaughtUp(mode) = start {
            world.core.set_activity_mode(world.get_phone_time(), mode);
            self.catch_up(device);
            if mode == ActivityMode::Push {
                // It disconnects meanwhile.
                self.devices.world.run_for(Duration::from_secs(5));
            }
        }
        let had_urgent_update = has_urgent_update(&self.devices.world);
        self.run_operation(device, operation);
        let world = &mut self.devices.world;
        match end {
            End::Kill { delay_ms } => world.run_for(Duration::from_millis(delay_ms)),
            End::Flush => {
                let free_time = if has_all_ids { world.time } else { world.time.epoch().end_time() };
                if !had_urgent_update {
                    let is_sent = self.devices.wait_until(free_time + SEND_TIMEOUT, |world| !has_urgent_update(world));
                    self.violations
                        .require(is_sent, "a control change takes the next free id", || format!("{operation:?}"));
                }
                self.devices.wait_until(self.devices.world.time + SEND_TIMEOUT, is_flushed);
            }
            End::CatchUp => self.catch_up(device),
        }
        self.record_turn(device)
    }

    fn catch_up(&mut self, device: usize) {
        let start_time = self.devices.world.time;
        self.violations.require(self.devices.catch_up(), "a catch-up ends", || format!("device {device}"));
        self.oracle.record_catch_up(device, start_time);
    }

    /// Tells the oracle what the running `device` reports at the end of its turn.
    fn record_turn(&mut self, device: usize) {
        let (world, oracle) = (&self.devices.world, &mut self.oracle);
        let Device { member, knowledge, .. } = &oracle.devices[device];
        self.turn_times[*member] = world.time;
        for text in oracle.texts.iter_mut().filter(|text| text.device == device) {
            if let Ok(SendState::Accepted { epoch }) = world.core.get_send_state(text.uid) {
                text.accepted_epoch = Some(epoch);
            }
        }
        if !has_urgent_update(world) {
            for exclusion in oracle.exclusions.iter_mut().filter(|exclusion| exclusion.device == device) {
                exclusion.effective_time.get_or_insert(world.time.epoch().freeze_time().max(exclusion.start_time));
            }
        }
        let contacts = list_contacts(world);
        for (index, pair) in oracle.pairs.iter_mut().enumerate().filter(|(_, pair)| pair.inviter == *member) {
            if contacts.get(&Chat::Pair(index).get_name()) == Some(&ContactState::Active) {
                pair.activation_time.get_or_insert(world.time);
            }
        }
        let stored = knowledge.deleted_texts.iter().find(|&&index| world.has_stored_text(&format_text(index)));
        self.violations.require(stored.is_none(), "a deleted text is in no file", || {
            format!("device {device} has text {stored:?}")
        })
    }

    fn run_operation(&mut self, device: usize, operation: Operation) {
        let (member, world) = (self.oracle.devices[device].member, &mut self.devices.world);
        let now = world.get_phone_time();
        match operation {
            Operation::Send { chat, text_count } => (0..text_count).for_each(|_| _ = self.send_text(device, chat)),
            Operation::SendAndCancel { chat } => {
                if let Some(index) = self.send_text(device, chat) {
                    let text = &mut self.oracle.texts[index];
                    text.is_cancelled = self.devices.world.core.cancel_message(now, text.uid).unwrap();
                }
            }
            Operation::Read => self.read_texts(device),
            Operation::Delete(choice) => self.delete_text(device, choice),
            Operation::Invite => {
                let index = self.oracle.pairs.len();
                let code = world.core.invite_contact(now, &Chat::Pair(index).get_name()).unwrap();
                self.pair_changes.push((device, index, world.time));
                self.oracle.pairs.push(Pair { inviter: member, code, ..Default::default() });
            }
            Operation::Accept(choice) => self.accept_invite(device, choice),
            Operation::Approve => self.approve_request(device),
            Operation::Block(choice) | Operation::Remove(choice) => {
                let contacts = list_contacts(world);
                let chats = self.oracle.list_chats(member).into_iter();
                let Some(chat) = choose(chats.filter(|chat| contacts.contains_key(&chat.get_name())), choice) else {
                    return;
                };
                match operation {
                    Operation::Block(_) => world.core.block_contact(now, &chat.get_name()).unwrap(),
                    _ => world.core.remove_contact(now, &chat.get_name()).unwrap(),
                }
                self.record_exclusion(device, chat, Timestamp(0));
            }
            Operation::ChangeInbox => match world.core.change_inbox(now) {
                Err(Error::TooManyOldInboxes { .. }) => {}
                result => self.oracle.has_inbox_change = result.map(|()| true).unwrap(),
            },
            Operation::Rotate { .. } if member == REMOVABLE_MEMBER => {}
            Operation::Rotate { removes_member } => self.rotate_channel(device, removes_member),
            Operation::ApplyRotations => self.apply_rotations(device),
            Operation::Archive => world.core.archive_channel(now, CHANNEL).unwrap(),
            Operation::Return => world.core.join_channel(now, CHANNEL, &world.invite.clone()).unwrap(),
            Operation::LeaveAndJoin => self.leave_and_join(device),
            Operation::Export => self.export_identity(device),
            Operation::BackUp => {
                let (directory, time) = (tempfile::tempdir().unwrap(), world.time);
                self.devices.call_client(|client| client.write_backup(&directory.path().join(BACKUP_FILE))).unwrap();
                let (knowledge, text_count) = (self.oracle.devices[device].knowledge.clone(), self.oracle.texts.len());
                self.backups.insert(device, Backup { directory, knowledge, text_count, time });
            }
            Operation::Restore { is_new_device: true } => self.restore_new_device(device),
            Operation::Restore { is_new_device: false } => self.restore_device(device),
        }
    }

    /// Returns the index of the text, unless the device cannot write to the chat.
    fn send_text(&mut self, device: usize, choice: Choice) -> Option<usize> {
        let chat = choose(self.oracle.list_chats(self.oracle.devices[device].member), choice)?;
        let (index, world) = (self.oracle.texts.len(), &mut self.devices.world);
        let uid = match world.core.send(world.get_phone_time(), &chat.get_name(), format_text(index).as_bytes()) {
            Err(Error::UnknownChannel(_) | Error::ContactBlocked(_) | Error::ChannelArchived(_)) => return None,
            result => result.unwrap(),
        };
        Some(self.oracle.record_text(device, chat, uid, world.time))
    }

    fn read_texts(&mut self, device: usize) {
        while let Some(message) = self.devices.world.core.take_message(None).unwrap() {
            self.oracle.record_delivery(device, &message, &mut self.violations);
        }
    }

    fn delete_text(&mut self, device: usize, choice: Choice) {
        let texts = self.oracle.texts.iter_mut().enumerate();
        let knowledge = &mut self.oracle.devices[device].knowledge;
        let known_texts =
            texts.filter(|(index, text)| text.device == device || knowledge.delivered_texts.contains(index));
        let Some((index, text)) = choose(known_texts, choice) else { return };
        // The chat can be gone, and a forged text can have the same uid.
        if let Ok(true) = self.devices.call_client(|client| client.delete_message(&text.chat.get_name(), text.uid)) {
            knowledge.deleted_texts.insert(index);
            text.is_erased |= text.device == device;
        }
    }

    fn accept_invite(&mut self, device: usize, choice: Choice) {
        let (member, world, pairs) = (self.oracle.devices[device].member, &mut self.devices.world, &self.oracle.pairs);
        // With one request at a time, the inviter knows which name to give it.
        let is_reusable = |(index, pair): (usize, &Pair)| {
            pair.first_pair.is_none()
                && pair.activation_time.is_some_and(|time| time + ACCEPTANCE_DISTANCE < world.time)
                && !pairs.iter().any(|other| other.first_pair == Some(index))
                && !pairs.iter().any(|other| other.inviter == pair.inviter && other.first_pair.is_some())
        };
        let candidates = pairs.iter().enumerate().filter(|&(index, pair)| {
            !self.oracle.is_in_chat(member, Chat::Pair(index))
                && (pair.acceptor.is_none() || is_reusable((index, pair)))
        });
        let Some((mut index, &Pair { inviter, ref code, acceptor, may_be_lost, .. })) = choose(candidates, choice)
        else {
            return;
        };
        if acceptor.is_some() {
            let pair = Pair { inviter, code: code.clone(), first_pair: Some(index), may_be_lost, ..Default::default() };
            let is_ended = self.oracle.exclusions.iter().any(|exclusion| exclusion.chat == Chat::Pair(index));
            index = pairs.len();
            self.oracle.pairs.push(Pair { may_be_lost: may_be_lost || is_ended, ..pair });
        }
        let pair = &mut self.oracle.pairs[index];
        world.core.accept_contact(world.get_phone_time(), &Chat::Pair(index).get_name(), &pair.code).unwrap();
        pair.acceptor = Some(member);
        self.pair_changes.push((device, index, world.time));
    }

    fn approve_request(&mut self, device: usize) {
        let (member, world) = (self.oracle.devices[device].member, &mut self.devices.world);
        let mut pairs = self.oracle.pairs.iter_mut().enumerate();
        let Some((index, pair)) = pairs.find(|(_, pair)| pair.inviter == member && pair.first_pair.is_some()) else {
            return;
        };
        if let Some(request) = world.core.list_contact_requests().unwrap().first() {
            world
                .core
                .accept_contact_request(world.get_phone_time(), &request.id, &Chat::Pair(index).get_name())
                .unwrap();
            pair.is_approved = true;
            self.pair_changes.push((device, index, world.time));
        }
    }

    fn record_exclusion(&mut self, device: usize, chat: Chat, start_time: Timestamp) {
        let Device { member, knowledge, .. } = &mut self.oracle.devices[device];
        knowledge.exclusions.insert(self.oracle.exclusions.len());
        let exclusion =
            Exclusion { chat, member: *member, device, start_time, effective_time: None, has_expired: false };
        self.oracle.exclusions.push(exclusion);
    }

    fn rotate_channel(&mut self, device: usize, removes_member: bool) {
        let world = &mut self.devices.world;
        let invite = match world.core.rotate_channel(world.get_phone_time(), CHANNEL) {
            Err(error) if error.is_retryable() || matches!(error, Error::ChannelArchived(_)) => return,
            result => result.unwrap(),
        };
        let (first_epoch, epoch) = (invite.first_epoch().unwrap(), world.time.epoch());
        let is_timely = (epoch.0..=epoch.0 + 4).contains(&first_epoch.0);
        self.violations.require(is_timely, "a rotation starts near its call", || {
            format!("first_epoch {first_epoch} in epoch {epoch}")
        });
        let is_shared = !removes_member && !self.oracle.is_removed(REMOVABLE_MEMBER);
        // A rotation that every member gets can still take precedence over one of the same epoch.
        let has_rival = self.oracle.rotations.iter().any(|(other, _)| other.first_epoch() >= Some(first_epoch));
        self.oracle.rotations.push((invite, is_shared));
        if !is_shared && !has_rival {
            self.record_exclusion(device, Chat::Group, first_epoch.start_time());
        }
    }

    fn apply_rotations(&mut self, device: usize) {
        let (member, world) = (self.oracle.devices[device].member, &mut self.devices.world);
        for (invite, _) in
            self.oracle.rotations.iter().filter(|(_, is_shared)| *is_shared || member != REMOVABLE_MEMBER)
        {
            match world.core.apply_rotation(world.get_phone_time(), CHANNEL, invite) {
                // The phone's clock is behind, and it has not connected yet.
                Err(Error::RotationTooLate { .. }) => return,
                result => result.unwrap(),
            }
        }
        // The removed member has no code for the last notice.
        world.core.release_channel(world.get_phone_time(), CHANNEL).unwrap();
    }

    fn leave_and_join(&mut self, device: usize) {
        let invite: Invite = self.devices.call_client(|client| client.get_invite(CHANNEL)).unwrap();
        let world = &mut self.devices.world;
        // A join with a rotation's invite reads nothing earlier, which the oracle does not model.
        if !self.oracle.rotations.is_empty() || invite != world.invite {
            return;
        }
        world.core.leave_channel(world.get_phone_time(), CHANNEL).unwrap();
        world.core.join_channel(world.get_phone_time(), CHANNEL, &world.invite.clone()).unwrap();
        let knowledge = &mut self.oracle.devices[device].knowledge;
        for (index, text) in self.oracle.texts.iter_mut().enumerate().filter(|(_, text)| text.chat == Chat::Group) {
            knowledge.delivered_texts.remove(&index);
            knowledge.deleted_texts.remove(&index);
            text.is_erased |= text.device == device;
        }
    }

    fn export_identity(&mut self, device: usize) {
        // An export has no archived channel.
        let device_count = self.list_devices(self.oracle.devices[device].member).len();
        if device_count == MAX_DEVICES_PER_MEMBER || self.list_chats().is_archived {
            return;
        }
        let code = self.devices.call_client(|client| client.export_identity()).unwrap();
        let Device { member, knowledge, .. } = &self.oracle.devices[device];
        let mut knowledge = knowledge.clone();
        // Deletions are local, and the read marks of deleted texts need not be exported.
        for index in std::mem::take(&mut knowledge.deleted_texts) {
            knowledge.delivered_texts.remove(&index);
            knowledge.optional_texts.insert(index);
        }
        self.oracle.devices.push(Device { member: *member, first_text: self.oracle.texts.len(), knowledge });
        let new_device = self.devices.add_home(tempfile::tempdir().unwrap());
        self.devices.start_device(new_device);
        self.devices.call_client(|client| client.import_identity(&code)).unwrap();
        self.devices.start_device(device);
    }

    fn restore_new_device(&mut self, device: usize) {
        let member = self.oracle.devices[device].member;
        let has_room = self.list_devices(member).len() < MAX_DEVICES_PER_MEMBER;
        let Some(backup) = self.backups.get(&device).filter(|_| has_room) else { return };
        let directory = tempfile::tempdir().unwrap();
        std::fs::copy(backup.directory.path().join(BACKUP_FILE), directory.path().join(BACKUP_FILE)).unwrap();
        self.devices.add_home(directory);
        let knowledge = backup.knowledge.clone();
        self.oracle.devices.push(Device { member, first_text: self.oracle.texts.len(), knowledge });
    }

    fn restore_device(&mut self, device: usize) {
        if !self.backups.contains_key(&device) {
            return;
        }
        let before = self.list_chats();
        let backup = &self.backups[&device];
        self.devices.restore_backup(&backup.directory);
        let text_count = self.oracle.texts.len();
        let Device { knowledge, first_text, .. } = &mut self.oracle.devices[device];
        // The read marks are those of the backup, or the later ones of the home.
        knowledge.optional_texts.extend(knowledge.delivered_texts.difference(&backup.knowledge.delivered_texts));
        knowledge.optional_texts.extend(&backup.knowledge.delivered_texts - &knowledge.delivered_texts);
        knowledge.optional_texts.extend(&backup.knowledge.deleted_texts);
        knowledge.delivered_texts = &knowledge.delivered_texts & &backup.knowledge.delivered_texts;
        *first_text = text_count;
        for text in self.oracle.texts[backup.text_count..].iter_mut().filter(|text| text.device == device) {
            text.is_rolled_back = true;
        }
        for &(_, index, _) in self.pair_changes.iter().filter(|change| change.0 == device && change.2 >= backup.time) {
            let is_kept = list_contacts(&self.devices.world).contains_key(&Chat::Pair(index).get_name());
            self.oracle.pairs[index].may_be_lost |= !is_kept;
        }
        let after = self.list_chats();
        let is_open =
            |chats: &Chats, name| chats.contacts.get(name).is_some_and(|&state| state != ContactState::Blocked);
        let is_lowered = after.secret_hash != before.secret_hash
            || after.contacts.keys().any(|name| is_open(&after, name) && !is_open(&before, name));
        self.violations.require(!is_lowered, "a restore undoes no block, removal or rotation", || {
            format!("{before:?} became {after:?}")
        })
    }

    /// Lets all devices take turns, until two rounds in a row publish nothing.
    fn settle_devices(&mut self) {
        self.devices.world.relays.paused.clear();
        let mut quiet_round_count = 0;
        for _ in 0..MAX_SETTLING_ROUNDS {
            let (publish_count, start_time) = (self.devices.world.relays.publishes.len(), self.devices.world.time);
            for device in 0..self.oracle.devices.len() {
                self.devices.start_device(device);
                self.catch_up(device);
                self.apply_rotations(device);
                self.approve_request(device);
                self.devices.world.run_for(SETTLING_TURN);
                self.devices.wait_until(self.devices.world.time + SEND_TIMEOUT, is_flushed);
                self.catch_up(device);
                self.read_texts(device);
                self.record_turn(device);
            }
            let is_quiet = self.devices.world.relays.publishes.len() == publish_count;
            quiet_round_count = if is_quiet { quiet_round_count + 1 } else { 0 };
            if quiet_round_count == 2 {
                return;
            }
            self.devices.skip_time((start_time + EPOCH_DURATION).duration_since(self.devices.world.time));
        }
        self.violations.require(false, "the devices stop publishing", || format!("after {MAX_SETTLING_ROUNDS} rounds"))
    }

    /// Returns those of the running device.
    fn list_chats(&mut self) -> Chats {
        let contacts = list_contacts(&self.devices.world);
        self.devices.call_client(|client| Chats {
            contacts,
            secret_hash: u32::from_le_bytes(take_prefix(&hash_bytes(
                client.get_invite(CHANNEL).unwrap().expose_secret(),
            ))),
            is_archived: !client.list_archived_channels().unwrap().is_empty(),
        })
    }

    fn check_agreement(&mut self) {
        for member in 0..MEMBER_COUNT {
            let chats = Vec::from_iter(self.list_devices(member).into_iter().map(|device| {
                self.devices.start_device(device);
                self.list_chats()
            }));
            let agree = chats.iter().all(|other| *other == chats[0]);
            self.violations
                .require(agree, "devices agree on contacts and channels", || format!("member {member}: {chats:?}"));
        }
    }

    fn check_device(&mut self, device: usize) {
        let (member, world) = (self.oracle.devices[device].member, self.devices.start_device(device));
        for (index, text) in self.oracle.texts.iter().enumerate().filter(|(_, text)| text.device == device) {
            let is_pending = matches!(world.core.get_send_state(text.uid), Ok(SendState::Pending));
            let is_stuck = is_pending && self.oracle.is_open(member, text.chat);
            self.violations.require(!is_stuck, "no text stays pending", || format!("text {index}: {text:?}"));
        }
        let periods =
            self.devices.call_client(|client| [client.list_expired(None).unwrap(), client.list_unknown(None).unwrap()]);
        let (periods, max_epoch) =
            (periods.concat(), (self.devices.world.time - RETENTION + 2 * EPOCH_DURATION).epoch());
        let false_period = periods.iter().find(|period| period.epochs.end > max_epoch);
        let describe = || format!("device {device}: {false_period:?}");
        self.violations.require(false_period.is_none(), "only expired periods are reported", describe);
        self.oracle.check_deliveries(device, &periods, &mut self.violations)
    }
}

fn list_contacts(world: &World) -> BTreeMap<String, ContactState> {
    world.core.list_contacts().unwrap().into_iter().map(|contact| (contact.name, contact.state)).collect()
}

/// Whether the running device has sent all that this epoch has ids for.
fn is_flushed(world: &World) -> bool {
    let (core, now) = (&world.core, world.get_phone_time());
    core.get_connectivity().is_connected
        && !core.has_due_updates(now).unwrap()
        && core.get_status(now).unwrap().pending_count == 0
}
