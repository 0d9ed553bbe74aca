//! Reads one tag of one epoch, open or frozen, with as few bytes as possible. It moves no cursor.
//!
//! The caller expects a certain message. One store is asked at a time, nearest first, and the next only if that one is
//! late or the message is still missing. Each request takes a second hop.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use selkie_protocol::wire::{self, reply};
use selkie_protocol::{CertifiedMessage, Epoch, MessageId, RelayId, RelayInfo, RequestKind, Tag, Timestamp};

use super::RequestId;
use super::catch_up::{Gap, Quorum};
use super::context::Context;
use super::read_routes::{choose_read_proxy, draw_second_hop};
use super::receive_state::MAX_IDS_PER_REQUEST;
use super::requests::{Reply, Requests, Route, Schedule};
use crate::draw::DrawKeys;
use crate::store::ChannelId;
use crate::view::verify_message;
use crate::{NetworkView, ReaderKey};

/// Added to the path's round trips before the next store is asked too.
const HEDGE_MARGIN: Duration = Duration::from_millis(300);
/// A request that brings no new message for this long is cancelled.
const READ_TIMEOUT: Duration = Duration::from_secs(5);
/// A second hop with this many unanswered requests is worse than one that is a store. One may be the fault of its store.
const MAX_UNANSWERED_REQUESTS: usize = 2;

pub struct TagRead {
    key: ReaderKey,
    epoch: Epoch,
    tag: Tag,
    known_ids: BTreeSet<MessageId>,
    asked_ids: Vec<RelayId>,
    /// Counts the stores' answers.
    gap: Gap,
    second_hop_ids: Vec<RelayId>,
    /// The second hop of each request, until a store's reply has come through that hop.
    unanswered_hop_ids: Vec<RelayId>,
    pages: Vec<Page>,
    hedge_time: Timestamp,
}

/// One store's unfinished answer.
struct Page {
    store: Arc<RelayInfo>,
    /// `None` until it is requested.
    request_id: Option<RequestId>,
    second_hop_id: Option<RelayId>,
    cursor: Bytes,
    deadline: Timestamp,
}

impl TagRead {
    /// The stores do not send the messages of `known_ids`.
    pub fn new(
        channel_id: ChannelId,
        key: ReaderKey,
        epoch: Epoch,
        known_ids: impl IntoIterator<Item = MessageId>,
    ) -> Self {
        let (tag, known_ids) = (key.derive_tag(epoch), known_ids.into_iter().collect());
        let (asked_ids, second_hop_ids, unanswered_hop_ids, pages, hedge_time) = Default::default();
        let gap = Gap::new(channel_id, epoch, tag.prefix(), Quorum::Intersecting);
        Self { key, epoch, tag, known_ids, asked_ids, gap, second_hop_ids, unanswered_hop_ids, pages, hedge_time }
    }

    pub fn list_request_ids(&self) -> impl Iterator<Item = RequestId> {
        self.pages.iter().filter_map(|page| page.request_id)
    }

    /// Sends what is due, and returns whether the read goes on. It ends once the caller `is_satisfied`, or every store has
    /// answered or timed out. It waits for an admission without a timeout.
    pub fn advance(&mut self, context: &mut Context, requests: &mut Requests, is_satisfied: bool) -> bool {
        if is_satisfied {
            self.cancel(context, requests);
            return false;
        }
        let Some(view) = requests.connections.get_view().filter(|_| requests.connections.is_admitted()) else {
            return true;
        };
        for page in Vec::from_iter(
            self.pages.extract_if(.., |page| requests.is_timed_out(context, page.request_id, page.deadline)),
        ) {
            page.request_id.inspect(|&request_id| requests.expire_request(context, request_id));
        }
        loop {
            for index in (0..self.pages.len()).rev() {
                if self.pages[index].request_id.is_none()
                    && self.send_request(context, requests, &view, index).is_none()
                {
                    self.pages.remove(index);
                }
            }
            if !self.pages.is_empty() && !requests.is_timed_out(context, self.list_request_ids(), self.hedge_time) {
                return true;
            }
            let Some(store) = self.draw_store(context, requests, &view) else { return !self.pages.is_empty() };
            self.asked_ids.push(store.id);
            let deadline = context.now + READ_TIMEOUT;
            context.wake_at(deadline);
            self.pages.push(Page { store, request_id: None, second_hop_id: None, cursor: Bytes::new(), deadline });
        }
    }

    /// Whether so many stores have answered that one of them has sent each message that was accepted before the read,
    /// unless it is lost.
    pub fn has_quorum(&self) -> bool {
        !self.gap.lacks_confirmation()
    }

    pub fn has_request(&self, request_id: RequestId) -> bool {
        self.pages.iter().any(|page| page.request_id == Some(request_id))
    }

    /// Returns the message of `reply` if it is certified, new and has the tag. Any member can have published it.
    pub fn handle_reply(
        &mut self,
        context: &mut Context,
        requests: &mut Requests,
        reply: Reply,
    ) -> Option<CertifiedMessage> {
        let index = self.pages.iter().position(|page| page.request_id == Some(reply.request_id))?;
        if reply.forwarder.is_none() {
            self.unanswered_hop_ids.retain(|&relay_id| Some(relay_id) != self.pages[index].second_hop_id);
        }
        match reply.body {
            Ok(reply::Body::Delivery(message)) if !reply.is_last => {
                if let Ok(message) = verify_message(&context.environment, requests.view().directory(), message) {
                    let envelope = message.envelope();
                    let is_new = (envelope.epoch(), envelope.tag()) == (self.epoch, self.tag)
                        && self.known_ids.insert(envelope.id());
                    if is_new {
                        self.pages[index].deadline = context.now + READ_TIMEOUT;
                        self.hedge_time = self.hedge_time.max(context.now + HEDGE_MARGIN);
                    }
                    return is_new.then_some(message);
                }
                self.pages.remove(index);
            }
            Ok(reply::Body::Listing(listing)) if listing.truncated && !listing.cursor.is_empty() => {
                (self.pages[index].request_id, self.pages[index].cursor) = (None, listing.cursor);
            }
            Ok(reply::Body::Listing(listing)) if !listing.truncated => {
                let store_id = self.pages.remove(index).store.id;
                if let Some(roster) = requests.view().directory().get_roster(self.epoch) {
                    let group = roster.get_stores(self.tag.prefix());
                    self.gap.member_count = group.size() as u8;
                    self.gap.add_answer(store_id, group.contains(store_id), &listing, 0);
                }
            }
            _ => _ = self.pages.remove(index),
        }
        requests.cancel_request(context, reply.request_id);
        None
    }

    pub fn cancel(&mut self, context: &mut Context, requests: &mut Requests) {
        for request_id in self.pages.drain(..).filter_map(|page| page.request_id) {
            requests.cancel_request(context, request_id);
        }
    }

    fn draw_store(&self, context: &mut Context, requests: &Requests, view: &NetworkView) -> Option<Arc<RelayInfo>> {
        let (now, current_epoch) = (context.now, context.get_network_time().epoch());
        let keys = DrawKeys::new(&view.directory, current_epoch);
        let stores = view.directory.get_custodians(self.epoch, self.tag.prefix(), current_epoch).into_iter();
        let store = stores.filter(|store| !self.asked_ids.contains(&store.id)).min_by_key(|store| {
            let is_related = |proxy_id| requests.view().shares_owner(store.id, proxy_id);
            (
                requests.connections.is_avoided(now, store.id),
                requests.connections.list_proxies().any(|proxy| is_related(proxy.relay.id)),
                view.get_round_trip(&store.region),
                keys.draw_key(store, &mut context.rng),
            )
        });
        store.cloned()
    }

    /// Returns `None` without a route, as for a store that is the phone's only proxy.
    fn send_request(
        &mut self,
        context: &mut Context,
        requests: &mut Requests,
        view: &NetworkView,
        index: usize,
    ) -> Option<()> {
        let Page { store, cursor, .. } = &self.pages[index];
        let proxy = choose_read_proxy(context.now, requests, store.id)?;
        let stores = view.directory.get_roster(self.epoch)?.get_stores(self.tag.prefix());
        let rank = |relay_id| {
            let unanswered_count = self.unanswered_hop_ids.iter().filter(|&&other_id| other_id == relay_id).count();
            let has_failed = unanswered_count >= MAX_UNANSWERED_REQUESTS;
            (has_failed, stores.contains(relay_id), self.second_hop_ids.contains(&relay_id))
        };
        let second_hop_id = draw_second_hop(context, requests, proxy.relay.id, store, rank)?;
        let round_trips = [second_hop_id, store.id].map(|relay_id| {
            view.directory.get_relay(relay_id).map(|relay| view.get_round_trip(&relay.region)).unwrap_or_default()
        });
        let hedge_time = context.now + proxy.round_trip.get_mean() + round_trips.into_iter().sum() + HEDGE_MARGIN;
        // Further pages do not postpone it, because a lying store can announce any number of them.
        if cursor.is_empty() {
            self.hedge_time = hedge_time;
        }
        let request = wire::Read {
            known_ids: MessageId::encode_list(self.known_ids.iter().copied().take(MAX_IDS_PER_REQUEST)),
            cursor: cursor.clone(),
            ..self.key.create_read(self.epoch, store.id)
        };
        let route = Route { connection_id: proxy.connection_id, target: store.clone() };
        let request_id =
            requests.send_request(context, &route, RequestKind::Read, &request, Schedule::Via(second_hop_id));
        (self.pages[index].request_id, self.pages[index].second_hop_id) = (Some(request_id), Some(second_hop_id));
        self.unanswered_hop_ids.push(second_hop_id);
        self.second_hop_ids.push(second_hop_id);
        Some(())
    }
}
