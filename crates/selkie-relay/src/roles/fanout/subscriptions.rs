//! One epoch's subscriptions, and what each of them has received.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::sync::Arc;

use selkie_protocol::wire::{self, reply};
use selkie_protocol::{
    COMPLETE_STORE_QUORUM, CertifiedMessage, Group, InboxSignature, MessageId, Rejection, RejectionCode, RelayId,
    Roster, Tag, TagPrefix, UncheckedMessage, take_prefix,
};
use smallvec::SmallVec;

use super::SignedInbox;
use super::shares::{Demand, Shares};
use crate::common::context::Context;
use crate::common::entry::Entry;
use crate::common::stream::{Responder, StreamKey};
use crate::roles::shared::stores::{MAX_EPOCH_TAGS, ShortDigest};

/// The delivered ids of all subscriptions of one epoch. Beyond it, the subscription with the most ids ends.
const MAX_EPOCH_DELIVERED_IDS: usize = 1 << 21;
/// A subscription counts as at least this many tags, which bounds the number of subscriptions.
const MIN_COUNTED_TAGS: usize = 8;
/// The offers of replayed or listed messages that one subscription gets ahead of the backlogs.
const REPLAY_ALLOWANCE: usize = 256;

/// Counts the epoch's subscriptions in order of arrival.
type SequenceNumber = u64;

struct Subscription {
    responder: Responder,
    /// Sorted and distinct.
    tags: Vec<Tag>,
    demand: Demand,
    /// What the phone had when it subscribed.
    known_ids: HashSet<MessageId>,
    /// The known ids and the deliveries since.
    id_count: usize,
    incomplete_count: usize,
    /// What is left of [`REPLAY_ALLOWANCE`].
    replay_allowance: usize,
    /// Whether the phone has got `Subscribed.lacks_stores`.
    has_reported_missing_stores: bool,
}

struct Delivery {
    /// The newest subscription at the time. Each subscriber up to that one has got the message.
    last_served: SequenceNumber,
    /// The store that has pushed it and the digest of its bytes, until a check or a second store confirms them.
    unconfirmed: Option<(RelayId, ShortDigest)>,
}

/// The subscriptions to one prefix. Most have one subscriber and no message, and then need no allocation.
#[derive(Default)]
pub(super) struct Channel {
    /// In ascending order.
    subscribers: SmallVec<[SequenceNumber; 2]>,
    deliveries: BTreeMap<MessageId, Delivery>,
    /// The complete stores whose every message has been delivered.
    pub confirming_stores: SmallVec<[RelayId; COMPLETE_STORE_QUORUM]>,
    inbox_signature: Option<Box<InboxSignature>>,
}

#[derive(Default)]
pub(super) struct Subscriptions {
    by_number: HashMap<SequenceNumber, Subscription>,
    by_stream: BTreeMap<StreamKey, SequenceNumber>,
    by_prefix: HashMap<TagPrefix, Channel>,
    last_number: SequenceNumber,
    proxy_tag_counts: BTreeMap<RelayId, usize>,
    tag_count: usize,
    delivered_id_count: usize,
    /// Set by the first subscription.
    roster: Option<Arc<Roster>>,
    shares: Shares,
}

/// The tags of a subscription for which there is room.
pub(super) struct Reservation {
    tags: Vec<Tag>,
    demand: Demand,
    inbox: Option<SignedInbox>,
}

fn count_tags(tags: &[Tag]) -> usize {
    tags.len().max(MIN_COUNTED_TAGS)
}

/// Tags with one prefix are adjacent in this order, even if an inbox's tag starts with the same bytes.
fn get_sort_key(tag: &Tag) -> (TagPrefix, Tag) {
    (tag.prefix(), *tag)
}

/// The distinct prefixes of sorted `tags`.
fn list_prefixes(tags: &[Tag]) -> impl Iterator<Item = TagPrefix> {
    tags.chunk_by(|left, right| left.prefix() == right.prefix()).map(|run| run[0].prefix())
}

impl Channel {
    pub fn is_complete(&self) -> bool {
        self.confirming_stores.len() >= COMPLETE_STORE_QUORUM
    }

    /// The subscribers that have come since the last confirmed delivery of the message.
    fn list_unserved(&self, id: MessageId) -> &[SequenceNumber] {
        let last_served =
            self.deliveries.get(&id).filter(|last| last.unconfirmed.is_none()).map(|last| last.last_served);
        &self.subscribers[self.subscribers.partition_point(|&number| Some(number) <= last_served)..]
    }
}

impl Subscriptions {
    pub fn is_empty(&self) -> bool {
        self.by_stream.is_empty()
    }

    /// In no fixed order.
    pub fn list_channels(&self) -> impl Iterator<Item = (TagPrefix, &Channel)> {
        self.by_prefix.iter().map(|(&prefix, channel)| (prefix, channel))
    }

    /// Returns the sorted prefixes of the groups of `roster` for which `is_selected` holds. It is asked once per group.
    pub fn select_prefixes(&self, roster: &Roster, is_selected: impl FnMut(Group) -> bool) -> Vec<TagPrefix> {
        let selection = Vec::from_iter(roster.list_store_groups().map(is_selected));
        if !selection.contains(&true) {
            return Vec::new();
        }
        let is_in_selection = |prefix: &TagPrefix| selection[roster.get_stores(*prefix).id().0 as usize];
        let mut prefixes = Vec::from_iter(self.by_prefix.keys().copied().filter(is_in_selection));
        prefixes.sort_unstable();
        prefixes
    }

    pub fn get_inbox_signature(&self, prefix: TagPrefix) -> Option<&InboxSignature> {
        self.by_prefix.get(&prefix)?.inbox_signature.as_deref()
    }

    /// Refuses `tags` if they would exceed the share of `proxy`.
    fn check_capacity(&self, proxy: RelayId, tags: &[Tag]) -> Result<(), Rejection> {
        let proxy_tag_count = self.proxy_tag_counts.get(&proxy).copied().unwrap_or(0);
        if proxy_tag_count + count_tags(tags) > MAX_EPOCH_TAGS - self.tag_count {
            let detail = format!("the epoch has {} tags, of at most {MAX_EPOCH_TAGS}", self.tag_count);
            return Err(Rejection::new(RejectionCode::Overloaded, detail));
        }
        Ok(())
    }

    /// Makes room for `tags` at each of their stores, by ending the subscriptions that have more prefixes there.
    pub fn reserve_capacity(
        &mut self,
        context: &mut Context,
        roster: &Arc<Roster>,
        proxy: RelayId,
        mut tags: Vec<Tag>,
        inbox: Option<SignedInbox>,
    ) -> Result<Reservation, Rejection> {
        tags.extend(inbox.as_ref().map(|inbox| inbox.tag));
        tags.sort_unstable_by_key(get_sort_key);
        tags.dedup();
        self.check_capacity(proxy, &tags)?;
        self.roster = Some(roster.clone());
        let demand = Demand::compute(roster, list_prefixes(&tags));
        while let Some(store) = self.shares.find_full_store(roster, &demand) {
            let detail = format!("the fanout has used its share of the registrations at store {store}");
            let rejection = Rejection::new(RejectionCode::Overloaded, detail);
            let larger =
                self.by_number.iter().filter(|(_, other)| other.demand.get_count(store) > demand.get_count(store));
            let largest = larger.max_by_key(|&(number, other)| (other.demand.get_count(store), number));
            match largest.map(|(_, other)| other.responder.key).and_then(|key| self.remove(key)) {
                Some(responder) => responder.refuse(context, rejection),
                None => return Err(rejection),
            }
        }
        Ok(Reservation { tags, demand, inbox })
    }

    /// Takes the prefixes that `store` must release before it has room for all the subscribed ones.
    pub fn take_surplus(&mut self, store: RelayId) -> BTreeSet<TagPrefix> {
        let prefixes = self.roster.iter().flat_map(|roster| self.shares.take_surplus(roster, store));
        prefixes.filter(|prefix| !self.by_prefix.contains_key(prefix)).collect()
    }

    /// Adds a subscription. Calls `register` with each prefix and whether it is new at this fanout.
    pub fn insert(
        &mut self,
        responder: Responder,
        Reservation { tags, demand, mut inbox }: Reservation,
        known_ids: Vec<MessageId>,
        mut register: impl FnMut(TagPrefix, bool),
    ) {
        let key = responder.key;
        self.remove(key);
        self.shares.add_demand(&demand);
        self.last_number += 1;
        for prefix in list_prefixes(&tags) {
            let channel = self.by_prefix.entry(prefix).or_insert_with(|| Channel {
                inbox_signature: inbox.take_if(|_| prefix.is_inbox()).map(|inbox| inbox.signature),
                ..Channel::default()
            });
            register(prefix, channel.subscribers.is_empty());
            channel.subscribers.push(self.last_number);
        }
        *self.proxy_tag_counts.entry(key.proxy).or_default() += count_tags(&tags);
        self.tag_count += count_tags(&tags);
        let known_ids = HashSet::from_iter(known_ids);
        let (id_count, incomplete_count) = (known_ids.len(), list_prefixes(&tags).count());
        self.delivered_id_count += id_count;
        self.by_stream.insert(key, self.last_number);
        let subscription = Subscription {
            responder,
            tags,
            demand,
            known_ids,
            id_count,
            incomplete_count,
            replay_allowance: REPLAY_ALLOWANCE,
            has_reported_missing_stores: false,
        };
        self.by_number.insert(self.last_number, subscription);
    }

    pub fn remove(&mut self, key: StreamKey) -> Option<Responder> {
        let number = self.by_stream.remove(&key)?;
        let Subscription { responder, tags, demand, id_count, incomplete_count, .. } =
            self.by_number.remove(&number)?;
        self.shares.remove_demand(&demand);
        for prefix in list_prefixes(&tags) {
            let Some(channel) = self.by_prefix.get_mut(&prefix) else { continue };
            channel.subscribers.retain(|subscriber| *subscriber != number);
            if channel.subscribers.is_empty() {
                self.by_prefix.remove(&prefix);
                // A subscription completes after the freeze, when nothing is registered any more.
                if let Some(roster) = self.roster.as_ref().filter(|_| incomplete_count > 0) {
                    self.shares.add_unused(roster, prefix);
                }
            }
        }
        *self.proxy_tag_counts.entry(key.proxy).or_default() -= count_tags(&tags);
        self.tag_count -= count_tags(&tags);
        self.delivered_id_count -= id_count;
        Some(responder)
    }

    pub fn remove_proxy(&mut self, proxy: RelayId) {
        let streams = StreamKey { proxy, stream_id: u64::MIN }..=StreamKey { proxy, stream_id: u64::MAX };
        for key in self.by_stream.range(streams).map(|(&key, _)| key).collect::<Vec<_>>() {
            self.remove(key);
        }
    }

    pub fn refuse_all(mut self, context: &mut Context, rejection: &Rejection) {
        for subscription in self.by_stream.values().filter_map(|number| self.by_number.remove(number)) {
            subscription.responder.refuse(context, rejection.clone());
        }
    }

    /// Tells each subscriber of `prefix` once that this fanout can miss messages.
    pub fn report_missing_stores(&mut self, context: &mut Context, prefix: TagPrefix) {
        for number in self.by_prefix.get(&prefix).into_iter().flat_map(|channel| &channel.subscribers) {
            if let Some(subscription) = self.by_number.get_mut(number)
                && !std::mem::replace(&mut subscription.has_reported_missing_stores, true)
            {
                subscription.responder.send(context, reply::Body::Subscribed(wire::Subscribed { lacks_stores: true }));
            }
        }
    }

    /// Ends the largest subscriptions until the delivered ids are within their limit. Their phones read the rest.
    pub fn shed_largest(&mut self, context: &mut Context) {
        while self.delivered_id_count > MAX_EPOCH_DELIVERED_IDS
            && let Some((&key, _)) = self.by_stream.iter().max_by_key(|(_, number)| self.by_number[number].id_count)
            && let Some(responder) = self.remove(key)
        {
            let detail = format!("the epoch has more than {MAX_EPOCH_DELIVERED_IDS} deliveries");
            responder.refuse(context, Rejection::new(RejectionCode::Overloaded, detail));
        }
    }

    /// Whether some subscriber of `prefix` lacks the message.
    pub fn is_needed(&self, prefix: TagPrefix, id: MessageId) -> bool {
        let unserved = self.by_prefix.get(&prefix).map(|channel| channel.list_unserved(id)).unwrap_or_default();
        unserved.iter().any(|number| !self.by_number[number].known_ids.contains(&id))
    }

    /// Charges one offer of the message to a subscriber that lacks it. Returns false if none has any allowance left.
    pub fn take_replay_allowance(&mut self, prefix: TagPrefix, id: MessageId) -> bool {
        let unserved = self.by_prefix.get(&prefix).map(|channel| channel.list_unserved(id)).unwrap_or_default();
        unserved.iter().any(|number| {
            let subscription = self.by_number.get_mut(number);
            let payer = subscription.filter(|entry| entry.replay_allowance > 0 && !entry.known_ids.contains(&id));
            payer.map(|payer| payer.replay_allowance -= 1).is_some()
        })
    }

    /// Sends `message` to each subscriber of its tag that lacks it.
    pub fn deliver_message(&mut self, context: &mut Context, message: &CertifiedMessage) {
        if let Some(delivery) = self.get_delivery(message.envelope().tag().prefix(), message.envelope().id()) {
            delivery.unconfirmed.take_if(|(_, digest)| *digest == take_prefix(&message.compute_digest()));
        }
        self.serve_subscribers(context, message, None);
    }

    /// Sends `message` on the word of `store`, but goes on needing it. Returns false if the id has had a delivery.
    pub fn deliver_unchecked(&mut self, context: &mut Context, store: RelayId, message: &UncheckedMessage) -> bool {
        let is_first = self.get_delivery(message.envelope().tag().prefix(), message.envelope().id()).is_none();
        if is_first {
            self.serve_subscribers(context, message, Some((store, take_prefix(&message.compute_digest()))));
        }
        is_first
    }

    /// Notes that `store` has checked the certificate with `digest`.
    pub fn confirm_delivery(&mut self, store: RelayId, entry: &Entry, digest: &ShortDigest) {
        if let Some(delivery) = self.get_delivery(entry.prefix, entry.id) {
            delivery.unconfirmed.take_if(|(pusher, delivered)| *pusher != store && delivered == digest);
        }
    }

    fn get_delivery(&mut self, prefix: TagPrefix, id: MessageId) -> Option<&mut Delivery> {
        self.by_prefix.get_mut(&prefix)?.deliveries.get_mut(&id)
    }

    fn serve_subscribers(
        &mut self,
        context: &mut Context,
        message: &UncheckedMessage,
        unconfirmed: Option<(RelayId, ShortDigest)>,
    ) {
        let (tag, id) = (message.envelope().tag(), message.envelope().id());
        let Some(channel) = self.by_prefix.get_mut(&tag.prefix()) else { return };
        let delivery = reply::Body::Delivery(message.to_wire()).into();
        for number in channel.list_unserved(id) {
            let subscription = self.by_number.get_mut(number).filter(|entry| !entry.known_ids.contains(&id));
            let Some(subscription) = subscription else { continue };
            subscription.id_count += 1;
            self.delivered_id_count += 1;
            if subscription.tags.binary_search_by_key(&get_sort_key(&tag), get_sort_key).is_ok() {
                subscription.responder.send_delivery(context, &delivery);
            }
        }
        // A message for another tag with the same prefix is recorded too, so that it is not fetched again.
        channel.deliveries.insert(id, Delivery { last_served: self.last_number, unconfirmed });
    }

    /// Notes that `store` is complete for `prefix` and that all it lists is delivered. Ends the subscriptions whose
    /// last incomplete prefix this completes.
    pub fn confirm_prefix(&mut self, context: &mut Context, prefix: TagPrefix, store: RelayId) {
        let Some(channel) = self.by_prefix.get_mut(&prefix) else { return };
        if channel.is_complete() || channel.confirming_stores.contains(&store) {
            return;
        }
        channel.confirming_stores.push(store);
        if !channel.is_complete() {
            return;
        }
        for number in channel.subscribers.clone() {
            let Some(subscription) = self.by_number.get_mut(&number) else { continue };
            let key = subscription.responder.key;
            subscription.incomplete_count -= 1;
            if subscription.incomplete_count == 0
                && let Some(responder) = self.remove(key)
            {
                responder.finish(context, reply::Body::EpochComplete(wire::EpochComplete::default()));
            }
        }
    }
}
