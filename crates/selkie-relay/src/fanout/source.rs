//! What a fanout has to get from one store: announced messages that no push has brought, and listings of sealed epochs.
//!
//! Each store has its own queue and one request in flight, so a slow or lying store holds up only itself. A request
//! needs no timeout: it is answered or its link is lost, and meanwhile other stores offer the same messages.

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use rand::RngExt;
use selkie_protocol::wire::{self, store_message, store_request};
use selkie_protocol::{Epoch, MessageId, RelayId, TagPrefix, is_prefix_complete};

use super::epochs::Epochs;
use crate::context::Context;
use crate::store::{Entry, MAX_LIST_PREFIXES, MAX_PAGE_ENTRIES, send_to_store};

/// How long an announced message may take to arrive by push. Its pusher may be far from the validators.
const PUSH_TIMEOUT: Duration = Duration::from_millis(200);
/// How long a message is left to one store's fetch before another store is asked for it.
pub(super) const FETCH_HEDGE_DELAY: Duration = Duration::from_millis(500);
/// Announcements beyond this are dropped. The listings after the seal find whatever no other store has offered.
const MAX_OFFERS: usize = 1 << 16;
/// Bounds the certificate checks that one response causes.
const FETCH_ENTRIES: usize = 64;
/// Enough to pass over the fetches in flight at a group's other stores.
const MAX_SCANNED_OFFERS: usize = 8 * FETCH_ENTRIES;

/// The uptime at which each message was last requested from any store.
pub(super) type FetchTimes = HashMap<MessageId, Duration>;

/// A message that the store has and a subscriber lacked.
struct Offer {
    epoch: Epoch,
    entry: Entry,
    /// The store that is expected to push it, and until when.
    push: Option<(RelayId, Duration)>,
}

struct Listing {
    prefixes: Vec<TagPrefix>,
    cursor: Bytes,
    start_time: Duration,
}

/// A page of a listing. Once `entries` are delivered, the store counts as complete for `prefixes`.
struct Confirmation {
    epoch: Epoch,
    entries: Vec<Entry>,
    prefixes: Vec<TagPrefix>,
}

enum Request {
    Fetch(Vec<Offer>),
    List(Epoch),
}

pub(super) struct Source {
    store: RelayId,
    offers: VecDeque<Offer>,
    listings: BTreeMap<Epoch, Listing>,
    confirmation: Option<Confirmation>,
    request: Option<(u64, Request)>,
}

impl Source {
    pub fn new(store: RelayId) -> Self {
        Self { store, offers: VecDeque::new(), listings: BTreeMap::new(), confirmation: None, request: None }
    }

    pub fn is_idle(&self) -> bool {
        self.offers.is_empty() && self.listings.is_empty() && self.confirmation.is_none() && self.request.is_none()
    }

    /// Queues an announced message that `pusher` is expected to push.
    pub fn add_announced(&mut self, uptime: Duration, epoch: Epoch, entry: Entry, pusher: RelayId) {
        if self.offers.len() < MAX_OFFERS {
            let push = (pusher != self.store).then_some((pusher, uptime + PUSH_TIMEOUT));
            self.offers.push_back(Offer { epoch, entry, push });
        }
    }

    /// Lists `prefixes` from `start_time` on, unless a listing of the epoch is still running.
    pub fn add_listing(&mut self, epoch: Epoch, prefixes: Vec<TagPrefix>, start_time: Duration) {
        self.listings.entry(epoch).or_insert(Listing { prefixes, cursor: Bytes::new(), start_time });
    }

    /// Confirms what has been delivered, and sends the next request if there is one.
    pub fn advance(&mut self, context: &mut Context, epochs: &mut Epochs, fetch_times: &mut FetchTimes) {
        self.confirm_delivered(context, epochs);
        if self.request.is_some() || !context.peers.is_reachable(self.store) {
            return;
        }
        let next_request = self.start_fetch(context, epochs, fetch_times);
        let Some((epoch, body, request)) = next_request.or_else(|| self.start_listing(context.uptime, epochs)) else {
            return;
        };
        let request_id = context.rng.random();
        self.request = Some((request_id, request));
        let request = wire::StoreRequest { request_id, epoch: epoch.0, body: Some(body) };
        send_to_store(context, self.store, store_message::Body::FanoutRequest(request));
    }

    fn confirm_delivered(&mut self, context: &mut Context, epochs: &mut Epochs) {
        let is_delivered = |Confirmation { epoch, entries, .. }: &mut Confirmation| {
            while entries.pop_if(|entry| !epochs.is_needed(*epoch, entry)).is_some() {}
            entries.is_empty()
        };
        if let Some(Confirmation { epoch, prefixes, .. }) = self.confirmation.take_if(is_delivered)
            && let Some(subscriptions) = epochs.get_subscriptions(epoch)
        {
            for prefix in prefixes {
                subscriptions.confirm_prefix(context, prefix, self.store);
            }
        }
    }

    fn start_fetch(
        &mut self,
        context: &Context,
        epochs: &Epochs,
        fetch_times: &mut FetchTimes,
    ) -> Option<(Epoch, store_request::Body, Request)> {
        let (mut fetched, mut waiting) = (Vec::<Offer>::new(), Vec::new());
        while fetched.len() < FETCH_ENTRIES
            && waiting.len() < MAX_SCANNED_OFFERS
            && let Some(offer) = self.offers.pop_front()
        {
            if !epochs.is_needed(offer.epoch, &offer.entry) {
                continue;
            }
            let expects_push =
                offer.push.is_some_and(|(pusher, time)| context.uptime < time && context.peers.is_reachable(pusher));
            let is_requested =
                fetch_times.get(&offer.entry.id).is_some_and(|&time| context.uptime < time + FETCH_HEDGE_DELAY);
            if expects_push || is_requested || fetched.first().is_some_and(|first| first.epoch != offer.epoch) {
                waiting.push(offer);
            } else {
                fetch_times.insert(offer.entry.id, context.uptime);
                fetched.push(offer);
            }
        }
        for offer in waiting.into_iter().rev() {
            self.offers.push_front(offer);
        }
        let fetch = wire::FetchMessages { entries: Entry::encode_list(fetched.iter().map(|offer| &offer.entry)) };
        Some((fetched.first()?.epoch, store_request::Body::Fetch(fetch), Request::Fetch(fetched)))
    }

    fn start_listing(&mut self, uptime: Duration, epochs: &Epochs) -> Option<(Epoch, store_request::Body, Request)> {
        self.listings.retain(|&epoch, _| epochs.contains(epoch));
        if self.confirmation.is_some() {
            return None;
        }
        let (&epoch, listing) = self.listings.iter().rev().find(|(_, listing)| uptime >= listing.start_time)?;
        let prefixes = TagPrefix::encode_list(listing.prefixes.iter().copied().take(MAX_LIST_PREFIXES));
        let list = wire::ListPrefixes { prefixes, cursor: listing.cursor.clone() };
        Some((epoch, store_request::Body::ListPrefixes(list), Request::List(epoch)))
    }

    /// Ends the request in flight. The caller has delivered any messages in the response; `page` is any listing in it.
    pub fn finish_request(
        &mut self,
        epochs: &Epochs,
        fetch_times: &mut FetchTimes,
        request_id: u64,
        page: Option<wire::PrefixPage>,
    ) {
        match self.request.take_if(|(expected_id, _)| *expected_id == request_id) {
            Some((_, Request::Fetch(offers))) => self.finish_fetch(epochs, fetch_times, offers),
            Some((_, Request::List(epoch))) => {
                if let Some((listing, page)) = self.listings.remove(&epoch).zip(page) {
                    self.handle_page(epochs, epoch, listing, page);
                }
            }
            None => {}
        }
    }

    fn finish_fetch(&mut self, epochs: &Epochs, fetch_times: &mut FetchTimes, offers: Vec<Offer>) {
        for offer in &offers {
            fetch_times.remove(&offer.entry.id);
        }
        if offers.first().is_some_and(|first| epochs.is_needed(first.epoch, &first.entry)) {
            // The store has failed to supply what it offered, so its listing no longer counts.
            if let Some(confirmation) = self.confirmation.take() {
                self.listings.remove(&confirmation.epoch);
            }
        } else {
            // The response may have ended at its size limit.
            for offer in offers.into_iter().rev() {
                self.offers.push_front(offer);
            }
        }
    }

    fn handle_page(&mut self, epochs: &Epochs, epoch: Epoch, mut listing: Listing, page: wire::PrefixPage) {
        let Ok(mut entries) = Entry::decode_list(&page.entries, MAX_PAGE_ENTRIES) else { return };
        entries.retain(|entry| epochs.is_needed(epoch, entry));
        self.offers.truncate(MAX_OFFERS);
        self.offers.extend(entries.iter().map(|&entry| Offer { epoch, entry, push: None }));

        let requested_count = listing.prefixes.len().min(MAX_LIST_PREFIXES);
        let listed_count =
            if page.truncated { requested_count.min(page.next_prefix_index as usize) } else { requested_count };
        let is_complete = |index| is_prefix_complete(&page.complete, index);
        let listed_prefixes = listing.prefixes.drain(..listed_count).enumerate();
        let prefixes = listed_prefixes.filter(|&(index, _)| is_complete(index)).map(|(_, prefix)| prefix).collect();
        self.confirmation = Some(Confirmation { epoch, entries, prefixes });
        if !listing.prefixes.is_empty() {
            self.listings.insert(epoch, Listing { cursor: page.cursor, ..listing });
        }
    }
}
