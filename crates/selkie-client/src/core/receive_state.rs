//! The channels' cursors and the messages on their way to the database.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Range, RangeInclusive};

use bytes::Bytes;
use rangemap::RangeSet;
use selkie_protocol::wire::RollbackRange;
use selkie_protocol::{CertifiedMessage, Epoch, MessageId, Tag, TagPrefix, Timestamp, WRITE_QUORUM};

use super::catch_up::DeviceWait;
use super::context::Context;
use super::holds::Holds;
use crate::rollback_counts::{RollbackCounts, create_range};
use crate::store::{Channel, ChannelId, ChannelKind, Delivery, InboxMessage, ReceivedItem};
use crate::{Result, Store};

/// Forgetting an id costs only a second download.
const MAX_REMEMBERED_IDS: usize = 65_536;
/// Keeps a request within a frame.
pub const MAX_IDS_PER_REQUEST: usize = 8192;
/// The messages that a [`DeviceWait`] keeps in memory. A block or rotation drops the unread ones that were saved before it.
const MAX_UNSAVED_BYTES: usize = 8 << 20;

/// A certified message. It is decrypted in the transaction that saves it, because any process can rotate a secret until then.
struct UnsavedMessage {
    channel_id: ChannelId,
    /// That of the channel when the message arrived.
    kind: ChannelKind,
    epoch: Epoch,
    tag: Tag,
    /// `None` if the epoch is complete, so that no request will name the message.
    id: Option<MessageId>,
    /// `None` if the user may have read the message in another home.
    ciphertext: Option<Bytes>,
}

#[derive(Default)]
pub struct ReceiveState {
    pub channels: BTreeMap<ChannelId, Channel>,
    /// Whether the store may have other channels than `channels`.
    pub is_stale: bool,
    /// Where a fanout has sent an invalid message, or has not sent what its witness reports. Catch-up reads these.
    pub disputes: BTreeSet<(Epoch, ChannelId)>,
    /// Whether an epoch may have become a gap since catch-up last looked.
    pub has_new_gaps: bool,
    /// The same for gaps whose messages a fanout or an earlier read has delivered, and that lack only the confirmation.
    pub has_unconfirmed_epochs: bool,
    /// The channels whose secret has changed since the running catch-up round has started, so that its results do not count.
    pub rotated_ids: BTreeSet<ChannelId>,
    /// Whether the time of a pending message has changed since the sender last looked.
    pub has_corrected_times: bool,
    /// The messages received in epochs that are not complete yet, which relays need not send again.
    known_ids: BTreeSet<(Epoch, ChannelId, MessageId)>,
    has_loaded_ids: bool,
    unsaved_messages: Vec<UnsavedMessage>,
    unsaved_bytes: usize,
    /// The complete epochs whose ids the store still has.
    unsaved_completions: Vec<(Epoch, ChannelId)>,
    /// Only the process that stays online holds texts.
    pub holds: Option<Holds>,
    /// While it is active, messages and cursors stay unsaved.
    pub device_wait: DeviceWait,
    /// The epoch of the last [`Self::maintain_contacts`], unless the store has changed since.
    maintained_epoch: Option<Epoch>,
    /// Whether that has left an acceptance unbound because of a gap, so that it is due again once a cursor moves.
    awaits_cursors: bool,
    unsaved_cursors: BTreeSet<ChannelId>,
    unsaved_uncertain_epochs: BTreeMap<ChannelId, RangeSet<u64>>,
    /// The rollbacks that the cursors account for.
    rollback_counts: RollbackCounts,
    /// See [`Store::load_verified_time`](crate::Store::load_verified_time).
    verified_time: Timestamp,
    saved_verified_epoch: Epoch,
}

impl ReceiveState {
    /// Returns a state that only takes messages. It changes no cursor, so any process of the home may use it.
    pub fn load_for_wakeup(context: &Context) -> Result<Self> {
        let channels = context.store.load_channels()?.into_iter().map(|channel| (channel.id, channel)).collect();
        Ok(Self { channels, known_ids: context.store.load_known_ids()?.into_iter().collect(), ..Self::default() })
    }

    /// Loads the channels, and returns whether they differ from those held. The network time must be known.
    pub fn reload(&mut self, context: &Context) -> Result<bool> {
        let network_time = context.get_network_time().max(self.verified_time);
        context.store.correct_future_dates(network_time.epoch())?;
        self.has_corrected_times |= context.store.correct_send_times(network_time)?;
        // An earlier process can have left texts held.
        let holds = self.holds.get_or_insert_default();
        context.store.run_transaction(|| holds.update(context))?;
        let mut reopened_ids = context.store.reopen_skipped_epochs()?;
        let channels: BTreeMap<_, _> =
            context.store.load_channels()?.into_iter().map(|channel| (channel.id, channel)).collect();
        let is_rotated =
            |channel: &&Channel| self.channels.get(&channel.id).is_some_and(|old| old.rotations != channel.rotations);
        self.rotated_ids.extend(
            channels.values().filter(is_rotated).map(|channel| channel.id).inspect(|&id| reopened_ids.push(id)),
        );
        let get_key = |channel: &Channel| (channel.id, channel.first_epoch);
        let has_changed =
            !reopened_ids.is_empty() || !channels.values().map(get_key).eq(self.channels.values().map(get_key));
        if !self.has_loaded_ids {
            self.known_ids.extend(context.store.load_known_ids()?);
            self.has_loaded_ids = true;
        }
        // After the channels, because an import in another process writes these first.
        self.rollback_counts = context.store.load_rollback_counts()?;
        self.known_ids.retain(|(epoch, channel_id, _)| {
            channels.get(channel_id).is_some_and(|channel| channel.needs_epoch(*epoch))
                && !reopened_ids.contains(channel_id)
        });
        self.device_wait.channel_id = context.store.find_shared_device_channel()?;
        (self.channels, self.is_stale, self.maintained_epoch) = (channels, false, None);
        self.has_new_gaps |= has_changed;
        Ok(has_changed)
    }

    /// Whether a [`DeviceWait`] has left messages or cursors unsaved. [`Self::reload`] would lose those cursors.
    pub fn has_unsaved_reads(&self) -> bool {
        !self.unsaved_messages.is_empty() || !self.unsaved_cursors.is_empty()
    }

    pub fn verified_time(&self) -> Timestamp {
        self.verified_time
    }

    pub fn record_verified_time(&mut self, time: Timestamp) {
        self.verified_time = self.verified_time.max(time);
    }

    /// Takes a message under one of the channel's tags, and returns whether it is new. Any member can publish under a
    /// tag that it has seen, so one that does not decrypt is dropped.
    pub fn accept_message(&mut self, channel_id: ChannelId, message: &CertifiedMessage) -> bool {
        let (envelope, epoch) = (message.envelope(), message.envelope().epoch());
        if self.known_ids.len() >= MAX_REMEMBERED_IDS {
            self.known_ids.pop_first();
        }
        let is_new = self.known_ids.insert((epoch, channel_id, envelope.id()));
        if let Some(channel) = self.channels.get(&channel_id).filter(|_| is_new) {
            let (kind, id) = (channel.kind.clone(), channel.needs_epoch(epoch).then(|| envelope.id()));
            let (tag, ciphertext) = (envelope.tag(), Bytes::copy_from_slice(envelope.payload()));
            self.unsaved_bytes += ciphertext.len();
            // Nothing tells a message that the stores have repaired from one that another home has delivered.
            let is_imported = channel.reopened_epochs.contains(&epoch.0) && self.rollback_counts.is_imported(epoch.0);
            if is_imported {
                self.unsaved_uncertain_epochs.entry(channel_id).or_default().insert(epoch.0..epoch.next().0);
            }
            let ciphertext = (!is_imported).then_some(ciphertext);
            self.unsaved_messages.push(UnsavedMessage { channel_id, kind, epoch, tag, id, ciphertext });
        }
        is_new
    }

    /// Records that two relays have confirmed that the phone has every message of this channel and epoch.
    pub fn mark_complete(&mut self, channel_id: ChannelId, epoch: Epoch) {
        if self.rotated_ids.contains(&channel_id) {
            return;
        }
        let Some(channel) = self.channels.get_mut(&channel_id) else { return };
        channel.complete_epochs.insert(epoch.0..epoch.next().0);
        channel.lost_epochs.remove(epoch.0..epoch.next().0);
        channel.reopened_epochs.remove(epoch.0..epoch.next().0);
        self.unsaved_cursors.insert(channel_id);
        self.record_verified_time(epoch.freeze_time());
        if self.known_ids.extract_if(select_ids(epoch, channel_id), |_| true).count() > 0 {
            self.unsaved_completions.push((epoch, channel_id));
        }
    }

    /// Finishes an epoch that a restore of the registry has left uncertain, so that no later read could complete it.
    pub fn mark_uncertain(&mut self, channel_id: ChannelId, epoch: Epoch) {
        if self.channels.get(&channel_id).is_some_and(|channel| channel.needs_epoch(epoch)) {
            self.unsaved_uncertain_epochs.entry(channel_id).or_default().insert(epoch.0..epoch.next().0);
            self.mark_complete(channel_id, epoch);
        }
    }

    /// Reports an open epoch that a restore of the registry has left uncertain, in all channels. It is still read.
    pub fn report_uncertain(&mut self, epoch: Epoch) {
        for channel in self.channels.values().filter(|channel| channel.needs_epoch(epoch)) {
            self.unsaved_uncertain_epochs.entry(channel.id).or_default().insert(epoch.0..epoch.next().0);
            self.unsaved_cursors.insert(channel.id);
        }
    }

    /// Records that two stores cannot recover this channel and epoch. It is still read, because relays can return.
    pub fn mark_lost(&mut self, channel_id: ChannelId, epoch: Epoch) {
        let Some(channel) = self.channels.get_mut(&channel_id) else { return };
        if channel.needs_epoch(epoch)
            && !channel.lost_epochs.contains(&epoch.0)
            && !self.rotated_ids.contains(&channel_id)
        {
            channel.lost_epochs.insert(epoch.0..epoch.next().0);
            self.unsaved_cursors.insert(channel_id);
        }
    }

    /// Makes gaps of the `readable_epochs` for which `ranges` count more rollbacks than before. It does so in all
    /// channels, so the reads do not show which stores a channel has had.
    pub fn reopen_epochs(
        &mut self,
        ranges: impl Iterator<Item = RollbackRange>,
        readable_epochs: &Range<Epoch>,
        has_quorum_rollback: impl Fn(Epoch, TagPrefix) -> bool,
    ) {
        if self.is_stale {
            return;
        }
        for range in ranges {
            let epochs = range.first_epoch.max(readable_epochs.start.0)..range.end_epoch.min(readable_epochs.end.0);
            for epochs in self.rollback_counts.apply_report(create_range(epochs, range.relay_count)) {
                for channel in self.channels.values_mut().filter(|channel| channel.complete_epochs.overlaps(&epochs)) {
                    let finished_epochs = channel.complete_epochs.overlapping(&epochs);
                    let overlaps =
                        finished_epochs.map(|other| other.start.max(epochs.start)..other.end.min(epochs.end));
                    channel.reopened_epochs.extend(overlaps);
                    channel.complete_epochs.remove(epochs.clone());
                    self.unsaved_cursors.insert(channel.id);
                    self.has_unconfirmed_epochs = true;
                }
                if range.relay_count as usize >= WRITE_QUORUM {
                    self.discard_reads(epochs, &has_quorum_rollback);
                }
            }
        }
    }

    /// Treats reopened `epochs` as never read where their stores can have lost an accepted message.
    fn discard_reads(&mut self, epochs: Range<u64>, has_quorum_rollback: impl Fn(Epoch, TagPrefix) -> bool) {
        for channel in self.channels.values_mut().filter(|channel| channel.reopened_epochs.overlaps(&epochs)) {
            for epoch in epochs.clone().map(Epoch) {
                if channel.reopened_epochs.contains(&epoch.0)
                    && !self.rollback_counts.is_imported(epoch.0)
                    && has_quorum_rollback(epoch, channel.derive_tag(epoch).prefix())
                {
                    channel.reopened_epochs.remove(epoch.0..epoch.next().0);
                    self.unsaved_cursors.insert(channel.id);
                }
            }
        }
    }

    /// See [`Holds::release_all`].
    pub fn release_holds(&mut self, context: &mut Context) -> Result<()> {
        self.holds.as_mut().map_or(Ok(()), |holds| holds.release_all(context))
    }

    /// Returns the `known_ids` field of a request for these channels and epochs.
    pub fn encode_known_ids(&self, keys: impl Iterator<Item = (Epoch, ChannelId)>) -> Bytes {
        MessageId::encode_list(self.list_known_ids(keys).take(MAX_IDS_PER_REQUEST))
    }

    /// Returns the ids of the messages that were received for these channels and epochs.
    pub fn list_known_ids(&self, keys: impl Iterator<Item = (Epoch, ChannelId)>) -> impl Iterator<Item = MessageId> {
        keys.flat_map(|(epoch, channel_id)| self.known_ids.range(select_ids(epoch, channel_id))).map(|&(_, _, id)| id)
    }

    pub fn has_message(&self, epoch: Epoch, channel_id: ChannelId, id: MessageId) -> bool {
        self.known_ids.contains(&(epoch, channel_id, id))
    }

    /// Does what is due for the contacts, once per epoch and after each change. Returns whether the channels or the outbox
    /// may have changed.
    pub fn maintain_contacts(&mut self, context: &mut Context, is_caught_up: bool) -> Result<bool> {
        let epoch = Some(context.get_network_time().epoch());
        if !is_caught_up
            || self.is_stale
            || self.device_wait.is_active()
            || std::mem::replace(&mut self.maintained_epoch, epoch) == epoch
            || self.channels.values().all(|channel| matches!(channel.kind, ChannelKind::Channel))
        {
            return Ok(false);
        }
        let has_changed = context.store.maintain_contacts(&context.environment.network, context.now)?;
        self.awaits_cursors = !context.store.list_accepted_invites()?.is_empty();
        context.revision += u64::from(has_changed);
        Ok(has_changed)
    }

    /// Commits messages and cursors together, so that no cursor is ever ahead of its messages. Returns whether an item
    /// may have changed the channels or the outbox.
    pub fn save(&mut self, context: &mut Context) -> Result<bool> {
        let is_time_saved = self.verified_time.epoch() == self.saved_verified_epoch;
        let has_messages = !self.unsaved_messages.is_empty();
        if has_messages && self.device_wait.is_active() && self.unsaved_bytes < MAX_UNSAVED_BYTES {
            return Ok(false);
        }
        let is_hold_due = self.holds.as_ref().is_some_and(|holds| holds.is_due(context));
        if !has_messages && !is_hold_due && self.unsaved_cursors.is_empty() && is_time_saved {
            return Ok(false);
        }
        let (store, mut has_changed, mut has_activity) = (&context.store, false, false);
        store.run_transaction(|| {
            store.record_verified_time(self.verified_time)?;
            (has_changed, has_activity) = save_messages(store, &mut self.unsaved_messages, context.now)?;
            if has_activity {
                store.record_receipt_time(context.get_network_time())?;
            }
            if let Some(holds) = self.holds.as_mut().filter(|_| has_messages || is_hold_due) {
                holds.update(context)?;
            }
            self.unsaved_completions.iter().try_for_each(|&(epoch, id)| store.delete_known_ids(epoch, id))?;
            for (&channel_id, epochs) in &self.unsaved_uncertain_epochs {
                store.update_uncertain_epochs(channel_id, |stored| stored.extend(epochs.iter().cloned()))?;
            }
            if !self.unsaved_cursors.is_empty() {
                store.raise_rollback_counts(self.rollback_counts.list_ranges())?;
            }
            let mut channels = self.unsaved_cursors.iter().filter_map(|channel_id| self.channels.get(channel_id));
            channels.try_for_each(|channel| store.save_cursor(channel))
        })?;
        if has_activity {
            context.last_activity_time = context.now;
        }
        (self.unsaved_messages, self.unsaved_bytes) = Default::default();
        (self.unsaved_completions, self.unsaved_uncertain_epochs) = Default::default();
        self.maintained_epoch.take_if(|_| self.awaits_cursors && !self.unsaved_cursors.is_empty());
        self.unsaved_cursors.clear();
        // This arms the timer of a new hold.
        self.holds.as_ref().map(|holds| holds.is_due(context));
        self.saved_verified_epoch = self.verified_time.epoch();
        context.revision += 1;
        Ok(has_changed)
    }
}

/// Applies the messages of the devices' channel, oldest first, and then the others. Returns whether the channels or the outbox
/// may have changed, and whether there was a text or a message of an inbox.
fn save_messages(store: &Store, messages: &mut [UnsavedMessage], now: Timestamp) -> Result<(bool, bool)> {
    messages
        .sort_by_key(|message| if matches!(message.kind, ChannelKind::Devices) { message.epoch.0 } else { u64::MAX });
    let (mut has_changed, mut has_activity, mut ids) = (false, false, Vec::new());
    for messages in messages.chunk_by(|first, second| first.channel_id == second.channel_id) {
        let Some(channel) = store.query_channels("id = ?", [messages[0].channel_id.0])?.pop() else { continue };
        for &UnsavedMessage { channel_id, ref kind, epoch, tag, id, ref ciphertext } in messages {
            let Some(ciphertext) = ciphertext else {
                ids.extend(id.map(|id| (epoch, channel_id, id)));
                continue;
            };
            let secret = channel.get_secret(epoch);
            if kind.is_inbox() {
                let message =
                    InboxMessage { inbox_id: channel_id, kind: kind.clone(), epoch, ciphertext: ciphertext.clone() };
                has_changed |= store.receive_inbox_message(&message, now)?;
                has_activity = true;
            } else if let Some(content) = secret.decrypt_content(epoch, ciphertext) {
                let stamp = content.get_stamp(epoch);
                let own_digests = store.list_marked_digests(secret, epoch, &content, ciphertext)?;
                for item in content.items {
                    has_changed |=
                        store.try_apply_item(&ReceivedItem { channel_id, epoch, time: stamp.time, item }, now)?;
                }
                if let Some((uid, payload)) = content.text {
                    store.insert_delivery(&Delivery { channel_id, uid, epoch, payload }, stamp)?;
                    has_activity = true;
                }
                store.claim_authorship(channel_id, &own_digests)?;
            } else if secret.derive_tag(epoch) != tag {
                // A request that named its id would link the former secret's tag to the current one.
                continue;
            }
            ids.extend(id.map(|id| (epoch, channel_id, id)));
        }
    }
    store.insert_known_ids(&ids, MAX_REMEMBERED_IDS)?;
    Ok((has_changed, has_activity))
}

fn select_ids(epoch: Epoch, channel_id: ChannelId) -> RangeInclusive<(Epoch, ChannelId, MessageId)> {
    (epoch, channel_id, [0; MessageId::BYTES].into())..=(epoch, channel_id, [u8::MAX; MessageId::BYTES].into())
}
