//! Random schedules of three members with up to three devices each.

use std::collections::{BTreeMap, BTreeSet};

use rand::seq::IndexedRandom;

use super::*;

const MEMBER_COUNT: usize = 3;
const STEP_COUNT: usize = 120;

/// A pair, which both members call by its index.
struct Pair {
    members: [usize; 2],
    /// The member that has blocked the other.
    blocker: Option<usize>,
    /// The sending device and the content of each text.
    texts: Vec<(Device, String)>,
}

struct Model {
    phones: Phones,
    /// The member of each device.
    members: Vec<usize>,
    pairs: Vec<Pair>,
    /// What each device has shown, or its source had shown before the export.
    shown_lines: Vec<BTreeSet<String>>,
    /// The texts of each pair that were queued before each device existed.
    earlier_texts: Vec<BTreeSet<String>>,
    /// The device of each call that has added or blocked a contact, or changed an inbox.
    changing_devices: Vec<Device>,
}

impl Model {
    fn draw_device(&mut self, member: usize) -> Device {
        let devices = Vec::from_iter((0..self.members.len()).filter(|&device| self.members[device] == member));
        *devices.choose(&mut self.phones.rng).unwrap()
    }

    fn draw_open_pair(&mut self, device: Device) -> Option<usize> {
        let contacts = self.phones.stores[device].list_contacts().unwrap();
        let open = Vec::from_iter(contacts.iter().filter(|contact| contact.state != ContactState::Blocked));
        open.choose(&mut self.phones.rng).map(|contact| contact.name.parse().unwrap())
    }

    fn show_lines(&mut self, device: Device) {
        for line in self.phones.take_lines(device) {
            assert!(self.shown_lines[device].insert(line.clone()), "device {device} repeats {line:.20}");
        }
    }

    fn approve_requests(&mut self, device: Device) {
        let store = &self.phones.stores[device];
        for request in store.list_contact_requests().unwrap().iter().filter(|request| !request.text.is_empty()) {
            let name = str::from_utf8(&request.text).unwrap().split(' ').next().unwrap();
            store.accept_contact_request(&request.id, name, self.phones.time).unwrap();
            self.changing_devices.push(device);
        }
    }

    fn add_pair(&mut self, device: Device) {
        let member = self.members[device];
        let other_member = (member + self.phones.rng.random_range(1..MEMBER_COUNT)) % MEMBER_COUNT;
        let (other, name) = (self.draw_device(other_member), self.pairs.len().to_string());
        let mut pair = Pair { members: [member, other_member], blocker: None, texts: Vec::new() };
        // One address can serve only one request of a member.
        if self.pairs.iter().any(|existing| existing.members == pair.members) || self.phones.rng.random() {
            let code = self.phones.invite(device, &name);
            self.phones.accept(other, &name, &code).unwrap();
        } else {
            let (address, text) = (self.phones.publish(device), format!("{name} request"));
            self.phones.request(other, &name, &address, &text);
            pair.texts.push((other, text));
        }
        self.pairs.push(pair);
        self.changing_devices.extend([device, other]);
    }

    fn run_step(&mut self, step: usize) {
        let device = self.phones.rng.random_range(0..self.members.len());
        let member = self.members[device];
        let action = (self.phones.rng.random_range(0..40), self.draw_open_pair(device));
        println!("step {step}, {}: device {device} of member {member} draws {action:?}", self.phones.time.epoch());
        match action {
            (0..3, _) => self.add_pair(device),
            (3, _) if self.members.iter().filter(|&&other| other == member).count() < 3 => {
                self.phones.add_device(device);
                self.members.push(member);
                self.shown_lines.push(self.shown_lines[device].clone());
                let texts = self.pairs.iter().flat_map(|pair| &pair.texts);
                self.earlier_texts.push(texts.map(|(_, text)| text.clone()).collect());
            }
            (4..7, _) => {
                assert!(matches!(self.phones.change_inbox(device), Ok(()) | Err(Error::TooManyOldInboxes { .. })));
                self.changing_devices.push(device);
            }
            (7, Some(index)) => {
                self.phones.stores[device].end_contact(&index.to_string(), Standing::Blocked).unwrap();
                self.pairs[index].blocker = Some(member);
                self.changing_devices.push(device);
            }
            (8..18, Some(index)) => {
                let mut text = format!("{index} {step}");
                text.push_str(&"x".repeat(if step.is_multiple_of(16) { MAX_PAYLOAD_BYTES - text.len() } else { 0 }));
                self.phones.send(device, &index.to_string(), &text);
                self.pairs[index].texts.push((device, text));
            }
            (18..23, _) => self.phones.flush(device),
            (23..27, _) => _ = self.phones.read(device, 0.5),
            (27..30, _) => self.approve_requests(device),
            (30..33, _) => self.show_lines(device),
            _ => self.phones.run(&[device]),
        }
    }

    /// Runs all devices until nothing is due any more, including the repetitions that take days.
    fn settle(&mut self) {
        for round in 0..24 {
            if round % 8 == 7 {
                self.phones.skip_time(NETWORK.parameters().retention() / 2);
            }
            for device in 0..self.members.len() {
                self.phones.run(&[device]);
                self.approve_requests(device);
            }
        }
        (0..self.members.len()).for_each(|device| self.show_lines(device));
    }

    fn check_deliveries(&self) {
        for (index, pair) in self.pairs.iter().enumerate().filter(|(_, pair)| pair.blocker.is_none()) {
            for device in (0..self.members.len()).filter(|&device| pair.members.contains(&self.members[device])) {
                for (sender, text) in pair.texts.iter().filter(|(sender, _)| *sender != device) {
                    let is_own = self.members[*sender] == self.members[device];
                    let line = format!("{index}{} {text}", if is_own { '>' } else { ':' });
                    // An export holds no history.
                    let is_excused = is_own && self.earlier_texts[device].contains(text);
                    assert!(self.shown_lines[device].contains(&line) || is_excused, "device {device} lacks {line:.20}");
                }
            }
        }
    }

    fn check_devices(&self) {
        for (device, &member) in self.members.iter().enumerate() {
            let list_contacts = |device: Device| {
                let contacts = self.phones.stores[device].list_contacts().unwrap().into_iter();
                BTreeMap::from_iter(contacts.map(|contact| (contact.name.clone(), contact)))
            };
            assert_eq!(list_contacts(device), list_contacts(member), "device {device}");
            for (name, contact) in list_contacts(device) {
                let is_active = contact.state == ContactState::Active && !contact.uses_old_inbox;
                assert!(is_active || self.pairs[name.parse::<usize>().unwrap()].blocker.is_some(), "{contact:?}");
            }
            let Some(channel) = self.phones.stores[device].find_device_channel().unwrap() else { continue };
            let (mut epochs, mut overdue_epochs, mut urgent_count) = (Vec::new(), Vec::new(), 0);
            for message in self.phones.messages.iter().filter(|message| message.sender == device) {
                match channel.invite.decrypt_content(message.epoch, &message.ciphertext) {
                    Some(content) if content.items.iter().any(|item| item.kind == URGENT_UPDATE_KIND) => {
                        urgent_count += 1
                    }
                    Some(content) if content.items.iter().any(|item| is_overdue_copy(item, message.epoch)) => {
                        overdue_epochs.push(message.epoch)
                    }
                    Some(_) => epochs.push(message.epoch),
                    None => {}
                }
            }
            let change_count = self.changing_devices.iter().filter(|&&other| other == device).count();
            // The first inbox and the published one are changes too.
            assert!(
                urgent_count <= change_count + 2,
                "device {device} spends {urgent_count} ids on {change_count} changes"
            );
            assert!(epochs.windows(3).all(|window| window[0] != window[2]), "device {device} exceeds two ids");
            let is_bounded = overdue_epochs.windows(4).all(|window| window[0] != window[3]);
            assert!(is_bounded, "device {device} exceeds three ids for overdue copies");
        }
    }
}

/// Whether `item` is the copy of a text that was accepted before `epoch`.
fn is_overdue_copy(item: &crate::Item, epoch: Epoch) -> bool {
    #[derive(Message)]
    struct CopyEpoch {
        #[prost(uint32, tag = "3")]
        epoch: u32,
    }
    item.kind == COPY_KIND && u64::from(CopyEpoch::decode(&item.content[..]).unwrap().epoch) < epoch.0
}

#[test]
fn each_text_reaches_every_device_once_in_any_schedule() {
    // `CONTACT_SEEDS=1-500` runs others. In 382 an announcement goes to an inbox that only one device still reads,
    // and in 1144 two devices with different inboxes accept one request. In 5684 a device learns of a contact only
    // after that has used and left an inbox.
    let range = std::env::var("CONTACT_SEEDS").ok();
    let bounds = range.as_ref().and_then(|range| range.split_once('-'));
    let seeds = bounds.map(|(first, last)| Vec::from_iter(first.parse().unwrap()..=last.parse().unwrap()));
    for seed in seeds.unwrap_or_else(|| (0..24).chain([382, 1144, 5684]).collect()) {
        println!("seed {seed}");
        let mut phones = Phones::new(seed);
        let members = Vec::from_iter((0..MEMBER_COUNT).map(|_| phones.add_member()));
        let sets = vec![BTreeSet::new(); MEMBER_COUNT];
        let (pairs, changing_devices) = Default::default();
        let mut model =
            Model { phones, members, pairs, shown_lines: sets.clone(), earlier_texts: sets, changing_devices };
        (0..STEP_COUNT).for_each(|step| model.run_step(step));
        model.settle();
        model.check_deliveries();
        model.check_devices();
    }
}
