//! Tells registered fanouts about messages: by a push of the body, or by an announcement after which they can fetch it.
//!
//! A fanout registers an inbox with the owner's signature. The store verifies that only before it first tells the fanout about
//! a message. Most registrations never need that, and a fault brings thousands of them at once.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::time::Duration;

use bytes::Bytes;
use prost::Message;
use selkie_protocol::wire::peer_frame::Body;
use selkie_protocol::wire::{self, fanout_message};
use selkie_protocol::{CertifiedMessage, Epoch, InboxSignature, MessageId, Rejection, RelayId, TagPrefix};
use selkie_storage::Location;
use smallvec::SmallVec;

use crate::common::context::Context;
use crate::common::entry::{Entry, MAX_PAGE_BYTES, MAX_PAGE_ENTRIES, check_count};
use crate::common::timers::Timer;
use crate::network::flow::{MIN_LARGE_BYTES, Subject};
use crate::roles::shared::stores::{ShortDigest, decode_inbox_signatures};
use crate::roles::store::open_index::OpenIndexes;

/// Epochs with registrations of one fanout: two open ones, three ahead, and slack for clocks.
const MAX_REGISTERED_EPOCHS: usize = 8;
/// An announcement of a pushed message matters only if the push fails, so it waits this long for a packet to share.
/// The relay's own fanout needs no packet.
const ANNOUNCE_DEFERRAL: Duration = Duration::from_millis(500);
/// A replay sends each fanout one page in this interval.
const REPLAY_INTERVAL: Duration = Duration::from_millis(20);
const REPLAY_PAGE_ENTRIES: usize = 1024;

/// How a message is announced once it is on disk.
pub(crate) enum Notice {
    /// Two other stores tell the fanouts.
    None,
    /// At once, and only to this relay's fanout, for which the write may stand in for a push.
    Local,
    /// Another store pushes it.
    AfterPush(ShortDigest),
    /// At once, to all but these sorted fanouts.
    Except(SmallVec<[RelayId; 4]>),
}

#[derive(Default)]
struct EpochRegistrations {
    /// Each prefix's fanouts, sorted by id. Most prefixes are padding or have two subscribers.
    fanouts: HashMap<TagPrefix, SmallVec<[RelayId; 4]>>,
    counts: BTreeMap<RelayId, usize>,
    /// Of the registered inboxes.
    unverified_signatures: HashMap<(TagPrefix, RelayId), Box<InboxSignature>>,
    pushed_ids: HashSet<MessageId>,
}

impl EpochRegistrations {
    /// Returns false if `prefix` is new, and `fanout` has `max_count` others.
    fn insert_prefix(
        &mut self,
        fanout: RelayId,
        prefix: TagPrefix,
        signature: Option<InboxSignature>,
        max_count: usize,
    ) -> bool {
        let count = self.counts.entry(fanout).or_default();
        if *count >= max_count {
            return self.fanouts.get(&prefix).is_some_and(|fanouts| fanouts.contains(&fanout));
        }
        let fanouts = self.fanouts.entry(prefix).or_default();
        if let Err(index) = fanouts.binary_search(&fanout) {
            fanouts.insert(index, fanout);
            *count += 1;
            self.unverified_signatures.extend(signature.map(|signature| ((prefix, fanout), signature.into())));
        } else if let Some(signature) = signature {
            self.unverified_signatures.entry((prefix, fanout)).and_modify(|earlier| **earlier = signature);
        }
        true
    }

    /// Returns the fanouts that may learn of the messages of `prefix`, after dropping those with an invalid signature.
    fn verify_fanouts(&mut self, context: &mut Context, epoch: Epoch, prefix: TagPrefix) -> &[RelayId] {
        for fanout in self.fanouts.get(&prefix).filter(|_| prefix.is_inbox()).cloned().unwrap_or_default() {
            self.verify_registration(context, epoch, prefix, fanout);
        }
        self.fanouts.get(&prefix).map_or(&[], |fanouts| fanouts)
    }

    /// Drops a registration and returns false if its signature is invalid.
    fn verify_registration(&mut self, context: &mut Context, epoch: Epoch, prefix: TagPrefix, fanout: RelayId) -> bool {
        let Some(signature) = self.unverified_signatures.remove(&(prefix, fanout)) else { return true };
        context.counters.verified_registrations += 1;
        signature.verify(epoch, fanout).inspect_err(|_| self.release_prefixes(fanout, vec![prefix])).is_ok()
    }

    fn release_prefixes(&mut self, fanout: RelayId, prefixes: Vec<TagPrefix>) {
        let Some(count) = self.counts.get_mut(&fanout) else { return };
        for prefix in prefixes {
            let Some(fanouts) = self.fanouts.get_mut(&prefix) else { continue };
            if let Ok(index) = fanouts.binary_search(&fanout) {
                fanouts.remove(index);
                self.unverified_signatures.remove(&(prefix, fanout));
                *count -= 1;
            }
            if fanouts.is_empty() {
                self.fanouts.remove(&prefix);
            }
        }
    }
}

#[derive(Default)]
struct PushBatch {
    messages: Vec<Bytes>,
    byte_count: usize,
}

#[derive(Default)]
pub(crate) struct Notifier {
    registrations: BTreeMap<Epoch, EpochRegistrations>,
    pushes: BTreeMap<RelayId, PushBatch>,
    /// For each unfinished replay, the location at which it continues.
    replays: BTreeMap<(Epoch, RelayId), BTreeMap<TagPrefix, Location>>,
    next_replay_time: Duration,
}

pub(crate) fn wrap_fanout_message(body: fanout_message::Body) -> Body {
    Body::Fanout(wire::FanoutMessage { body: Some(body) })
}

fn build_push(messages: Vec<Bytes>) -> Body {
    wrap_fanout_message(fanout_message::Body::Push(wire::Push { messages }))
}

fn build_announce(epoch: Epoch, entries: &[Entry], digests: &[ShortDigest]) -> Body {
    let digests = Bytes::copy_from_slice(digests.as_flattened());
    let announce = wire::Announce { epoch: epoch.0, entries: Entry::encode_list(entries), digests };
    wrap_fanout_message(fanout_message::Body::Announce(announce))
}

/// Announces the next entries of `replay`, and removes the prefixes that it finishes.
fn continue_replay(
    context: &mut Context,
    indexes: &OpenIndexes,
    key: (Epoch, RelayId),
    replay: &mut BTreeMap<TagPrefix, Location>,
) {
    let Some(index) = indexes.get(&key.0) else { return replay.clear() };
    let mut entries = Vec::new();
    while let Some((prefix, location)) = replay.pop_first() {
        let first = Entry::make_lower_bound(prefix, location);
        entries.extend(index.list_entries(first, REPLAY_PAGE_ENTRIES + 1 - entries.len()));
        if let Some(&next) = entries.get(REPLAY_PAGE_ENTRIES) {
            entries.pop();
            replay.insert(prefix, next.location);
            break;
        }
    }
    if !entries.is_empty() {
        context.send(key.1, build_announce(key.0, &entries, &[]));
    }
}

impl Notifier {
    /// Records the fanout's prefixes and starts their replay. `max_count` is its share.
    pub fn register_prefixes(
        &mut self,
        context: &mut Context,
        indexes: &OpenIndexes,
        fanout: RelayId,
        request: wire::RegisterPrefixes,
        max_count: usize,
    ) -> Result<(), Rejection> {
        let epoch = Epoch(request.epoch);
        let channels = TagPrefix::decode_list(&request.prefixes)?.into_iter().map(|prefix| (prefix, None));
        let mut released_prefixes = TagPrefix::decode_list(&request.released_prefixes)?;
        let released_inboxes = TagPrefix::decode_list(&request.released_inbox_prefixes)?;
        released_prefixes.extend(released_inboxes.into_iter().map(|prefix| prefix.with_inbox_bit(true)));
        let others =
            self.registrations.iter().filter(|&(&key, other)| key != epoch && other.counts.contains_key(&fanout));
        check_count("registered epochs", others.count() + 1, MAX_REGISTERED_EPOCHS)?;
        let inboxes = decode_inbox_signatures(&request.inbox_signatures)?.into_iter();
        let inboxes = inboxes.map(|signature| (signature.compute_claimed_tag(epoch).prefix(), Some(signature)));
        let registrations = self.registrations.entry(epoch).or_default();
        registrations.release_prefixes(fanout, released_prefixes);
        let mut replay = BTreeMap::new();
        for (prefix, signature) in channels.chain(inboxes) {
            if registrations.insert_prefix(fanout, prefix, signature, max_count)
                && indexes.get(&epoch).is_some_and(|index| index.contains_prefix(prefix))
                && registrations.verify_registration(context, epoch, prefix, fanout)
            {
                replay.insert(prefix, Location::FIRST);
            }
        }
        continue_replay(context, indexes, (epoch, fanout), &mut replay);
        if !replay.is_empty() {
            self.replays.entry((epoch, fanout)).or_default().append(&mut replay);
            context.set_timer(Timer::Store, context.uptime + REPLAY_INTERVAL);
        }
        Ok(())
    }

    /// Queues a push for each fanout, unless this store has pushed the message before. A slow link carries a large message
    /// once, so a relay for which `gets_write` holds then gets no push.
    pub fn push_message(
        &mut self,
        context: &mut Context,
        message: &CertifiedMessage,
        gets_write: impl Fn(RelayId) -> bool,
    ) -> Notice {
        let envelope = message.envelope();
        let (epoch, prefix) = (envelope.epoch(), envelope.tag().prefix());
        let is_first = self.registrations.get_mut(&epoch).is_some_and(|epoch| epoch.pushed_ids.insert(envelope.id()));
        let fanouts = if is_first { verify_fanouts(context, &mut self.registrations, epoch, prefix) } else { &[] };
        let encoded = Bytes::from(message.to_wire().encode_to_vec());
        for &fanout in fanouts {
            if encoded.len() >= MIN_LARGE_BYTES {
                if !(context.peers.are_links_slow() && gets_write(fanout)) {
                    context.send_payload(fanout, Subject::Push(envelope.id()), build_push(vec![encoded.clone()]));
                }
                continue;
            }
            let batch = self.pushes.entry(fanout).or_default();
            if batch.byte_count >= MAX_PAGE_BYTES {
                context.send(fanout, build_push(std::mem::take(batch).messages));
            }
            batch.messages.push(encoded.clone());
            batch.byte_count += encoded.len();
        }
        Notice::Except(fanouts.into())
    }

    /// Announces the messages of one commit.
    pub fn announce_messages(&mut self, context: &mut Context, messages: &[(Epoch, Entry, Notice)]) {
        for page in messages.chunks(MAX_PAGE_ENTRIES) {
            let mut batches = BTreeMap::<_, (Vec<Entry>, Vec<ShortDigest>)>::new();
            for (epoch, entry, notice) in page {
                let (digest, served_fanouts) = match notice {
                    Notice::None => continue,
                    Notice::Local => (None, &[][..]),
                    Notice::AfterPush(digest) => (Some(*digest), &[][..]),
                    Notice::Except(fanouts) => (None, &fanouts[..]),
                };
                let fanouts = verify_fanouts(context, &mut self.registrations, *epoch, entry.prefix).iter();
                let fanouts = fanouts.filter(|&&fanout| fanout == context.id || !matches!(notice, Notice::Local));
                for &fanout in fanouts.filter(|fanout| served_fanouts.binary_search(fanout).is_err()) {
                    let (entries, digests) = batches.entry((fanout, *epoch, digest.is_some())).or_default();
                    entries.push(*entry);
                    digests.extend(digest);
                }
            }
            for ((fanout, epoch, is_pushed), (entries, digests)) in batches {
                let body = build_announce(epoch, &entries, &digests);
                if is_pushed && fanout != context.id {
                    context.defer(fanout, body, ANNOUNCE_DEFERRAL);
                } else {
                    context.send(fanout, body);
                }
            }
        }
    }

    pub fn send_pushes(&mut self, context: &mut Context) {
        for (fanout, batch) in std::mem::take(&mut self.pushes) {
            context.send(fanout, build_push(batch.messages));
        }
    }

    /// Sends the next page of each replay.
    pub fn handle_timeout(&mut self, context: &mut Context, indexes: &OpenIndexes) {
        if self.replays.is_empty() || !context.is_due(self.next_replay_time) {
            return;
        }
        self.next_replay_time = context.uptime + REPLAY_INTERVAL;
        self.replays.retain(|&key, replay| {
            if context.peers.is_reachable(key.1) {
                context.set_timer(Timer::Store, self.next_replay_time);
                continue_replay(context, indexes, key, replay);
            }
            !replay.is_empty() && indexes.contains_key(&key.0)
        });
    }

    /// Drops the registrations of `fanout`, which sends those that it still needs on its next link.
    pub fn remove_fanout(&mut self, fanout: RelayId) {
        for registrations in self.registrations.values_mut().filter(|epoch| epoch.counts.contains_key(&fanout)) {
            registrations.fanouts.retain(|_, fanouts| {
                fanouts.retain(|other| *other != fanout);
                !fanouts.is_empty()
            });
            registrations.counts.remove(&fanout);
            registrations.unverified_signatures.retain(|&(_, other), _| other != fanout);
        }
    }

    /// Drops the registrations of the epochs for which `is_kept` does not hold.
    pub fn retain_epochs(&mut self, is_kept: impl Fn(Epoch) -> bool) {
        self.registrations.retain(|&epoch, _| is_kept(epoch));
    }
}

fn verify_fanouts<'a>(
    context: &mut Context,
    registrations: &'a mut BTreeMap<Epoch, EpochRegistrations>,
    epoch: Epoch,
    prefix: TagPrefix,
) -> &'a [RelayId] {
    registrations.get_mut(&epoch).map_or(&[], |registrations| registrations.verify_fanouts(context, epoch, prefix))
}
