//! From a push's wake-ups to the tags to read, and to the messages to show.

use std::collections::BTreeSet;

use selkie_protocol::push::{Handle, HintKey, PushAddress, TOKEN_LIFETIME, Wake, WakeList};
use selkie_protocol::{Epoch, Timestamp};

use crate::store::received::{MESSAGE_COLUMNS, read_message};
use crate::store::{ChannelId, ChannelKind, PushDevice};
use crate::{ContactRequest, Message, MessageUid, PushResult, Result, Store};

/// The most messages that one push returns. With the largest texts they take 4 MB.
const MAX_SHOWN_MESSAGES: usize = 64;
/// A text that was retried in a later epoch is stored under its first. One that is older than this is read again.
const MAX_RETRY_EPOCHS: u64 = 10;
/// How many urgent updates the store remembers. An older one is read again if a push names it.
const MAX_URGENT_UPDATES: usize = 256;
/// A requester repeats its text after the acceptance, when a push can have returned that with the request.
const UNSHOWN: &str = "NOT is_read AND NOT is_notified AND NOT is_own AND channel_id IN (SELECT id FROM channels WHERE NOT is_muted)
                       AND NOT EXISTS (SELECT 1 FROM contacts WHERE channel_id = received.channel_id AND known_location IS NULL)
                       AND NOT EXISTS (SELECT 1 FROM push_arrivals JOIN contacts ON contacts.id = request_id WHERE push_arrivals.is_notified
                                       AND push_arrivals.uid = received.uid AND contacts.channel_id = received.channel_id)";

/// Who can have made a hint.
#[derive(Clone, Copy)]
enum Source {
    Channel(ChannelId),
    Contact(ChannelId),
    /// The holder of an invite that has no acceptance yet. Only a catch-up shows whether it is the first.
    Invitee(ChannelId),
    /// A stranger with the address of this published inbox.
    Stranger(ChannelId),
    /// Another device of this member, with an urgent update in this channel.
    Device(ChannelId),
}

impl Source {
    fn id(self) -> ChannelId {
        let (Self::Channel(id) | Self::Contact(id) | Self::Invitee(id) | Self::Stranger(id) | Self::Device(id)) = self;
        id
    }
}

/// A text, request or urgent update that a wake-up has announced.
pub(crate) struct Target {
    pub epoch: Epoch,
    /// The channels and inboxes under whose tags it can be.
    pub reader_ids: Vec<ChannelId>,
    /// Whether an earlier push has announced it.
    pub is_pending: bool,
    /// Whether the stores have shown, since its epoch froze, that no such text was accepted.
    pub is_absent: bool,
    source: Source,
    pub(super) wake: Wake,
    hint_key: HintKey,
    handle: Handle,
}

impl Target {
    /// Whether it is another device's urgent update.
    pub(super) fn is_update(&self) -> bool {
        matches!(self.source, Source::Device(_))
    }

    /// Whether the wake-up's hint was made for `uid`.
    fn has_uid(&self, uid: &[u8; 16]) -> bool {
        self.hint_key.create_hint(self.wake.epoch, uid, &self.handle) == self.wake.hint
    }
}

/// What a push asks of this device.
#[derive(Default)]
pub(crate) struct WakePlan {
    pub targets: Vec<Target>,
    /// Those that earlier pushes have left, also if they no longer match a chat.
    pub(super) pending_wakes: Vec<Wake>,
    /// The new and pending wake-ups that match no unmuted chat, oldest first.
    pub(super) unmatched_wakes: Vec<Wake>,
    /// The slots of the new ones among them.
    unwanted_slots: Vec<u8>,
    /// If the device has missed wake-ups, the first epoch that they can name.
    gap_epoch: Option<Epoch>,
    /// The sequence number of the newest text before the wake-up.
    last_sequence: i64,
    /// Whether a text can be in an inbox that another device has created, and that this one has not heard of.
    may_lack_inbox: bool,
    /// If requests to the published address cause no wake-up, the epoch since which this device has had push at its gateway.
    unannounced_epoch: Option<Epoch>,
    /// The invites whose code wakes this device no longer, or never has.
    unwoken_chat_ids: Vec<ChannelId>,
}

impl WakePlan {
    pub fn needs_catch_up(&self) -> bool {
        self.gap_epoch.is_some()
            || self.may_lack_inbox
            || self.unannounced_epoch.is_some()
            || !self.unwoken_chat_ids.is_empty()
            || self.targets.iter().any(|target| matches!(target.source, Source::Invitee(_)))
    }
}

impl Store {
    /// Matches the wake-ups of `list` that this device has not handled, and the pending ones, against its chats.
    pub(crate) fn plan_wakes(&self, list: &WakeList) -> Result<WakePlan> {
        let Some(PushDevice { mut cursor, gateway_id, .. }) = self.load_push_device()? else {
            return Ok(WakePlan::default());
        };
        let first_epoch = (cursor.time.min(list.time) - TOKEN_LIFETIME).epoch().previous();
        let (wakes, has_gap) = cursor.advance(list);
        let pending_wakes = self.load_pending_wakes()?;
        let mut all_wakes =
            Vec::from_iter(pending_wakes.iter().filter(|wake| !wakes.contains(wake)).map(|&wake| (wake, true)));
        all_wakes.extend(wakes.iter().map(|&wake| (wake, false)));
        let drop_epoch = self.find_drop_delay(wakes)?.map(|delay| (first_epoch.start_time() - delay).epoch());
        let gap_epoch = drop_epoch.or(has_gap.then_some(first_epoch));
        let last_sequence = self.query_value("SELECT ifnull(max(sequence), 0) FROM received", [])?;
        let mut plan = WakePlan { pending_wakes, gap_epoch, last_sequence, ..WakePlan::default() };
        let (sources, handles) = (self.list_sources()?, self.load_handles()?);
        let channels = self.query_channels("kind IN ('channel', 'devices') AND NOT is_muted", [])?;
        let inbox_ids =
            self.query_rows("SELECT id FROM channels WHERE kind = 'inbox'", [], |row| row.get(0).map(ChannelId))?;
        for (wake, is_pending) in all_wakes {
            let channel_sources = channels.iter().map(|channel| {
                let create_source =
                    if matches!(channel.kind, ChannelKind::Channel) { Source::Channel } else { Source::Device };
                (create_source(channel.id), HintKey::derive(channel.get_secret(wake.epoch).expose_secret()))
            });
            let found =
                channel_sources.chain(sources.iter().cloned()).find(|(_, key)| key.has_created(wake.epoch, &wake.hint));
            let Some(((source, hint_key), &handle)) = found.zip(handles.get(&wake.slot)) else {
                plan.unmatched_wakes.push(wake);
                plan.unwanted_slots.extend((!is_pending).then_some(wake.slot));
                continue;
            };
            let reader_ids = match source {
                Source::Channel(id) | Source::Stranger(id) | Source::Device(id) => vec![id],
                Source::Contact(_) => inbox_ids.clone(),
                Source::Invitee(_) => Vec::new(),
            };
            let (epoch, is_absent) = (wake.epoch, false);
            plan.targets.push(Target { epoch, reader_ids, is_pending, is_absent, source, wake, hint_key, handle });
        }
        if plan.targets.iter().any(|target| !target.is_pending) {
            plan.unannounced_epoch = self.find_unadvertised_time()?.map(Timestamp::epoch);
            let addresses = Vec::from_iter(handles.values().map(|&handle| PushAddress { gateway_id, handle }));
            plan.unwoken_chat_ids = self.list_unwoken_invites(&addresses, list.time)?;
        }
        Ok(plan)
    }

    /// Returns whoever may wake this device through an inbox, with the key of its hints.
    fn list_sources(&self) -> Result<Vec<(Source, HintKey)>> {
        let mut sources = Vec::new();
        let sql = "SELECT channel_id, hint_key, code_hint_key FROM contacts JOIN channels ON channels.id = channel_id
                   WHERE known_location IS NOT NULL AND NOT is_muted";
        for (id, pair_key, code_key) in self.query_rows(sql, [], |row| <(i64, Option<[u8; 32]>, _)>::try_from(row))? {
            let source =
                if pair_key.is_some() { Source::Contact(ChannelId(id)) } else { Source::Invitee(ChannelId(id)) };
            sources.extend([pair_key, code_key].into_iter().flatten().map(|key| (source, HintKey::derive(&key))));
        }
        let published = self.list_published_hint_secrets()?.into_iter();
        sources.extend(published.map(|(id, secret)| (Source::Stranger(id), HintKey::derive(&secret))));
        Ok(sources)
    }

    /// Notes that the urgent update `uid` has arrived.
    pub(in crate::store) fn record_urgent_update(&self, uid: MessageUid) -> Result<()> {
        self.execute("INSERT OR IGNORE INTO push_updates (uid) VALUES (?)", [uid.0])?;
        let sql = "DELETE FROM push_updates WHERE sequence <= (SELECT max(sequence) FROM push_updates) - ?";
        self.execute(sql, [MAX_URGENT_UPDATES]).map(drop)
    }

    /// Whether `target` has arrived, or its contact was blocked or removed since the plan was made.
    pub(crate) fn has_target(&self, target: &Target) -> Result<bool> {
        let sql = "SELECT EXISTS (SELECT 1 FROM contacts WHERE channel_id = ? AND known_location IS NOT NULL)";
        match target.source {
            Source::Contact(id) | Source::Invitee(id) if !self.query_value::<bool>(sql, [id.0])? => Ok(true),
            Source::Device(_) => {
                let uids = self.query_rows("SELECT uid FROM push_updates", [], |row| row.get(0))?;
                Ok(uids.iter().any(|uid| target.has_uid(uid)))
            }
            _ => Ok(self.find_text(target)?.is_some() || self.find_target_arrival(target)?.is_some()),
        }
    }

    fn find_target_arrival(&self, target: &Target) -> Result<Option<i64>> {
        self.find_arrival(target.source.id(), |uid| target.has_uid(uid))
    }

    /// Returns the sequence number of the text that `target` names.
    fn find_text(&self, target: &Target) -> Result<Option<i64>> {
        let sql = "SELECT sequence, uid FROM received WHERE channel_id = ? AND epoch >= ?";
        let first_epoch = target.epoch.0.saturating_sub(MAX_RETRY_EPOCHS);
        let texts =
            self.query_rows(sql, (target.source.id().0, first_epoch), |row| <(i64, [u8; 16])>::try_from(row))?;
        Ok(texts.iter().find(|(_, uid)| target.has_uid(uid)).map(|&(sequence, _)| sequence))
    }

    /// Updates `plan` once the stores have answered its reads.
    pub(crate) fn record_answers(&self, plan: &mut WakePlan) -> Result<()> {
        for target in
            plan.targets.iter().filter(|target| !target.is_pending && matches!(target.source, Source::Contact(_)))
        {
            plan.may_lack_inbox |= !self.has_target(target)? && self.has_other_devices()?;
        }
        Ok(())
    }

    /// Adds the targets of `list` whose contacts or secrets have come with an urgent update of `plan`. Returns whether there are any.
    pub(crate) fn extend_plan(&self, plan: &mut WakePlan, list: &WakeList) -> Result<bool> {
        if plan.unmatched_wakes.is_empty() || !plan.targets.iter().any(Target::is_update) {
            return Ok(false);
        }
        let WakePlan { mut targets, unmatched_wakes, .. } = self.plan_wakes(list)?;
        plan.unmatched_wakes = unmatched_wakes;
        targets.retain(|target| plan.targets.iter().all(|planned| planned.wake != target.wake));
        let has_new_targets = !targets.is_empty();
        plan.targets.extend(targets);
        Ok(has_new_targets)
    }

    /// Marks the wake-ups of `list` as handled at `time`, unless another process has.
    pub(crate) fn commit_wakes(&self, list: &WakeList, time: Timestamp) -> Result<()> {
        self.run_transaction(|| {
            let Some(mut cursor) = self.load_push_device()?.map(|device| device.cursor) else { return Ok(()) };
            let WakePlan { mut unwanted_slots, targets, .. } = self.plan_wakes(list)?;
            // Such a hint is forged, repeats an ignored request, or is from a further user of an invite code.
            for target in
                targets.iter().filter(|target| !target.is_pending && !matches!(target.source, Source::Channel(_)))
            {
                let is_expected = match self.find_target_arrival(target)? {
                    Some(sequence) => self.claim_arrival(sequence)?,
                    None => self.has_target(target)?,
                };
                unwanted_slots.extend((!is_expected).then_some(target.wake.slot));
            }
            // A clock that was fast at the registration would make every push count as one from before it.
            if cursor.time > time + TOKEN_LIFETIME {
                cursor.time = cursor.time.min(list.time);
            }
            cursor.advance(list);
            self.save_push_cursor(cursor)?;
            unwanted_slots.into_iter().try_for_each(|slot| self.record_unwanted_wake(slot, time))
        })
    }

    /// Makes the next result include the texts that the catch-up of `plan` has fetched. They can precede its `gap_epoch`,
    /// because a relay reports dropped tokens only once it reaches the gateway.
    pub(crate) fn record_caught_up_texts(&self, plan: &WakePlan) -> Result<()> {
        if !plan.needs_catch_up() {
            return Ok(());
        }
        let sql = format!("SELECT min(epoch) FROM received NOT INDEXED WHERE sequence > ? AND {UNSHOWN}");
        self.lower_unshown_epoch(self.query_value(&sql, [plan.last_sequence])?)
    }

    fn lower_unshown_epoch(&self, epoch: Option<u64>) -> Result<()> {
        let sql = "UPDATE push_device SET unshown_epoch = min(ifnull(unshown_epoch, ?1), ?1) WHERE ?1 IS NOT NULL";
        self.execute(sql, [epoch]).map(drop)
    }

    /// Returns the newest unread texts of others and the requests that `plan` concerns, unless an earlier call has, or their chat is
    /// muted. The result is complete if those are all.
    pub(crate) fn take_unshown_messages(&self, plan: &WakePlan) -> Result<PushResult> {
        self.run_transaction(|| {
            self.record_caught_up_texts(plan)?;
            let sql = "SELECT unshown_epoch FROM push_device WHERE unshown_epoch IS NOT NULL";
            let unshown_epoch = self.query_optional(sql, [], |row| row.get(0).map(Epoch))?;
            let first_epoch = unshown_epoch.into_iter().chain(plan.gap_epoch).min();
            let (messages, is_complete) = self.take_unshown_texts(plan, first_epoch)?;
            if is_complete && unshown_epoch.is_some() {
                self.execute("UPDATE push_device SET unshown_epoch = NULL", [])?;
            }
            Ok(PushResult { messages, requests: self.take_unshown_requests(plan, first_epoch)?, is_complete })
        })
    }

    /// Undoes the call of [`Self::take_unshown_messages`] that has returned `result`, so that the next call returns its messages.
    pub(crate) fn mark_unshown(&self, PushResult { messages, requests, .. }: &PushResult) -> Result<()> {
        self.run_transaction(|| {
            let mut epochs: Vec<u64> = Vec::new();
            for message in messages {
                let sql = "UPDATE received SET is_notified = FALSE WHERE sequence = ? AND uid = ? RETURNING epoch";
                epochs.extend(self.query_rows(sql, (message.sequence, message.id.0), |row| row.get::<_, u64>(0))?);
            }
            for request in requests {
                let sql = "UPDATE push_arrivals SET is_notified = FALSE WHERE request_id IS NOT NULL AND printf('%016x', request_id) = ?";
                self.execute(sql, [&request.id])?;
                let sql = "UPDATE requests SET is_notified = FALSE WHERE printf('%016x', id) = ? RETURNING epoch";
                epochs.extend(self.query_rows(sql, [&request.id], |row| row.get::<_, u64>(0))?);
            }
            self.lower_unshown_epoch(epochs.into_iter().min())
        })
    }

    /// Takes the texts of the targets of `plan`, and those of all chats from `first_epoch` on. Also returns whether they are all.
    fn take_unshown_texts(&self, plan: &WakePlan, first_epoch: Option<Epoch>) -> Result<(Vec<Message>, bool)> {
        self.run_transaction(|| {
            let mut sequences = BTreeSet::new();
            for target in &plan.targets {
                sequences.extend(self.find_text(target)?);
                // A follow-up announces only the latest of several texts.
                let sql = format!("SELECT sequence FROM received INDEXED BY received_epochs WHERE channel_id = ? AND epoch = ? AND {UNSHOWN}");
                sequences.extend(self.query_rows(&sql, (target.source.id().0, target.epoch.0), |row| row.get::<_, i64>(0))?);
            }
            for id in &plan.unwoken_chat_ids {
                let sql = format!("SELECT sequence FROM received INDEXED BY received_epochs WHERE channel_id = ? AND {UNSHOWN}");
                sequences.extend(self.query_rows(&sql, [id.0], |row| row.get::<_, i64>(0))?);
            }
            if let Some(epoch) = first_epoch {
                let sql = format!("SELECT sequence FROM received INDEXED BY received_epochs WHERE epoch >= ? AND {UNSHOWN}");
                sequences.extend(self.query_rows(&sql, [epoch.0], |row| row.get::<_, i64>(0))?);
            }
            let mut keys = Vec::new();
            for sequence in sequences {
                let sql = format!("SELECT time_ms, tiebreak, sequence FROM received WHERE sequence = ? AND {UNSHOWN}");
                keys.extend(self.query_rows(&sql, [sequence], |row| <(u64, u64, i64)>::try_from(row))?);
            }
            keys.sort_unstable();
            let sql = format!("SELECT {MESSAGE_COLUMNS} FROM received JOIN channels ON channels.id = channel_id WHERE sequence = ?");
            let mut messages = Vec::new();
            for (.., sequence) in &keys[keys.len().saturating_sub(MAX_SHOWN_MESSAGES)..] {
                self.execute("UPDATE received SET is_notified = TRUE WHERE sequence = ?", [sequence])?;
                messages.extend(self.query_optional(&sql, [sequence], read_message)?);
            }
            Ok((messages, keys.len() <= MAX_SHOWN_MESSAGES))
        })
    }

    /// Like [`Self::take_unshown_texts`], for the requests to a published address.
    fn take_unshown_requests(&self, plan: &WakePlan, first_epoch: Option<Epoch>) -> Result<Vec<ContactRequest>> {
        let strangers = plan.targets.iter().filter(|target| matches!(target.source, Source::Stranger(_)));
        let epochs = strangers.map(|target| Epoch(target.epoch.0.saturating_sub(MAX_RETRY_EPOCHS)));
        let Some(epoch) = epochs.chain(first_epoch).chain(plan.unannounced_epoch).min() else {
            return Ok(Vec::new());
        };
        self.run_transaction(|| {
            let sql = "UPDATE requests SET is_notified = TRUE WHERE invite_id IS NULL AND epoch >= ? AND NOT is_notified RETURNING id";
            let mut ids = Vec::new();
            for id in self.query_rows(sql, [epoch.0], |row| row.get::<_, i64>(0))? {
                self.execute("UPDATE push_arrivals SET is_notified = TRUE WHERE request_id = ?", [id])?;
                ids.push(format!("{id:016x}"));
            }
            Ok(self.list_contact_requests()?.into_iter().filter(|request| ids.contains(&request.id)).collect())
        })
    }
}
