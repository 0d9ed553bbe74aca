//! What a fanout has to get from one store: announced messages that no push has brought, and listings of frozen epochs.
//!
//! Each store has its own queue and one request in flight, so a slow or lying store holds up only itself. A request
//! needs no timeout: it is answered or its link is lost, and meanwhile other stores offer the same messages.

use std::collections::{BTreeMap, BTreeSet, HashMap, VecDeque};
use std::iter;
use std::time::Duration;

use bytes::Bytes;
use rand::RngExt;
use selkie_protocol::wire::{self, store_message, store_request};
use selkie_protocol::{Epoch, InboxSignature, MessageId, RelayId, TagPrefix, TokenBucket, is_prefix_complete};

use super::epochs::Epochs;
use super::replay_queue::{FETCH_RATE, ReplayQueue};
use crate::common::context::Context;
use crate::common::entry::{Entry, MAX_PAGE_ENTRIES};
use crate::common::timers::Timer;
use crate::network::flow::Subject;
use crate::roles::shared::stores::{MAX_INBOX_SIGNATURES, MAX_LIST_PREFIXES, ShortDigest, send_to_store};

/// How long an announced message may take to arrive by push.
const PUSH_TIMEOUT: Duration = Duration::from_millis(200);
/// How long a message is left to one store's fetch before another store is asked for it.
const FETCH_HEDGE_DELAY: Duration = Duration::from_millis(500);
/// Announcements beyond this are dropped. The listings after the freeze find whatever no other store has offered.
const MAX_OFFERS: usize = 1 << 16;
/// Bounds the certificate checks that one response causes.
const FETCH_ENTRIES: usize = 64;
const _: () = assert!(FETCH_ENTRIES <= MAX_INBOX_SIGNATURES);
/// Smaller, because several stores' backlogs start their fetches together when the budget has recovered.
const REPLAY_FETCH_ENTRIES: usize = 32;
/// While links are slow a response ends after this size, so that its messages are passed on while the next one arrives.
const SLOW_RESPONSE_BYTES: u32 = 32 << 10;
/// Enough to pass over the fetches in flight at a group's other stores.
const MAX_SCANNED_OFFERS: usize = 8 * FETCH_ENTRIES;

/// Leaves a message to one fetch.
#[derive(Clone, Copy)]
struct Claim {
    request_id: u64,
    hedge_time: Duration,
}

impl Claim {
    fn is_valid(self, context: &Context) -> bool {
        context.uptime < self.hedge_time || context.is_in_transit(Subject::Response(self.request_id))
    }
}

/// What the sources share.
pub(super) struct Fetches {
    /// The last request for each message, to any store.
    claims: HashMap<MessageId, Claim>,
    budget: TokenBucket,
}

impl Fetches {
    pub fn new() -> Self {
        Self { claims: HashMap::new(), budget: TokenBucket::new(FETCH_RATE) }
    }

    /// Only messages with a valid certificate count, so a store cannot use up the budget with false offers.
    pub fn charge_messages(&mut self, uptime: Duration, message_count: usize) {
        self.budget.charge(uptime, message_count as f64);
    }

    pub fn remove_expired(&mut self, context: &Context) {
        self.claims.retain(|_, claim| claim.is_valid(context));
    }
}

/// A message that the store has and a subscriber lacked.
pub(super) struct Offer {
    epoch: Epoch,
    entry: Entry,
    /// If another store pushes it: the digest of this store's copy, and until when to wait for the push.
    push: Option<(ShortDigest, Duration)>,
}

impl Offer {
    pub fn new(uptime: Duration, epoch: Epoch, entry: Entry, digest: Option<ShortDigest>) -> Self {
        Self { epoch, entry, push: digest.map(|digest| (digest, uptime + PUSH_TIMEOUT)) }
    }

    /// Whether a subscriber lacks the message, after the offer of `store` has confirmed any push of the same bytes.
    pub fn is_needed(&self, epochs: &mut Epochs, store: RelayId) -> bool {
        if let Some((subscriptions, (digest, _))) = epochs.get_subscriptions(self.epoch).zip(self.push) {
            subscriptions.confirm_delivery(store, &self.entry, &digest);
        }
        epochs.is_needed(self.epoch, &self.entry)
    }
}

struct Listing {
    /// The inboxes are last.
    prefixes: Vec<TagPrefix>,
    cursor: Bytes,
    start_time: Duration,
}

impl Listing {
    /// Returns the `prefixes` field of the next request, and how many prefixes that covers together with its inboxes.
    fn select_prefixes(&mut self, epochs: &Epochs, epoch: Epoch) -> (Bytes, usize) {
        let first_prefix = self.prefixes.first().copied();
        self.prefixes.retain(|&prefix| !prefix.is_inbox() || epochs.find_inbox_signature(epoch, prefix).is_some());
        if self.prefixes.first().copied() != first_prefix {
            self.cursor.clear();
        }
        let channel_count = self.prefixes.partition_point(|prefix| !prefix.is_inbox());
        let max_count =
            if channel_count > MAX_LIST_PREFIXES { MAX_LIST_PREFIXES } else { channel_count + MAX_INBOX_SIGNATURES };
        let channels = self.prefixes[..channel_count].iter().copied().take(MAX_LIST_PREFIXES);
        (TagPrefix::encode_list(channels), self.prefixes.len().min(max_count))
    }
}

/// A page of a listing. Once `entries` are delivered, the store counts as complete for `prefixes`.
struct Confirmation {
    epoch: Epoch,
    entries: Vec<Entry>,
    prefixes: Vec<TagPrefix>,
}

enum Request {
    Fetch(Vec<Offer>),
    /// This many of the first prefixes of the epoch's listing.
    List(Epoch, usize),
}

type NextRequest = (Epoch, store_request::Body, Request);

/// Draws from `offers` until `max_count` can be fetched now. Returns those, and the ones that must wait.
fn select_offers(
    context: &mut Context,
    store: RelayId,
    epochs: &mut Epochs,
    fetches: &mut Fetches,
    mut offers: impl Iterator<Item = Offer>,
    max_count: usize,
) -> (Vec<Offer>, Vec<Offer>) {
    let (mut fetched, mut waiting) = (Vec::<Offer>::new(), Vec::new());
    while fetched.len() < max_count
        && waiting.len() < MAX_SCANNED_OFFERS
        && let Some(offer) = offers.find(|offer| offer.is_needed(epochs, store))
    {
        let claim = fetches.claims.get(&offer.entry.id).filter(|claim| claim.is_valid(context));
        let push_deadline = offer.push.map(|(_, time)| time + context.peers.get_timeout_slack());
        let fetch_time = claim.map(|claim| claim.hedge_time).max(push_deadline).filter(|&time| context.uptime < time);
        let is_under_way = claim.is_some()
            || [Subject::Push, Subject::Write].iter().any(|subject| context.is_in_transit(subject(offer.entry.id)));
        let fits_request =
            || fetched.iter().all(|other| other.epoch == offer.epoch && other.entry.id != offer.entry.id);
        // This relay's own store costs no link anything.
        let is_free = store == context.id && context.peers.are_links_slow();
        if ((fetch_time.is_some() || is_under_way) && !is_free) || !fits_request() {
            context.set_timer(Timer::Fanout, fetch_time.unwrap_or(Duration::MAX));
            waiting.push(offer);
        } else {
            fetched.push(offer);
        }
    }
    (fetched, waiting)
}

fn build_fetch(offers: Vec<Offer>) -> Option<NextRequest> {
    let fetch = wire::FetchMessages { entries: Entry::encode_list(offers.iter().map(|offer| &offer.entry)) };
    Some((offers.first()?.epoch, store_request::Body::Fetch(fetch), Request::Fetch(offers)))
}

pub(super) struct Source {
    store: RelayId,
    offers: VecDeque<Offer>,
    replay_queue: ReplayQueue,
    listings: BTreeMap<Epoch, Listing>,
    confirmation: Option<Confirmation>,
    request: Option<(u64, Request)>,
    /// How many messages the next fetch claims. What its response cannot hold is left to the other stores.
    max_fetch_entries: usize,
}

impl Source {
    pub fn new(store: RelayId) -> Self {
        Self {
            store,
            offers: VecDeque::new(),
            replay_queue: ReplayQueue::default(),
            listings: BTreeMap::new(),
            confirmation: None,
            request: None,
            max_fetch_entries: FETCH_ENTRIES,
        }
    }

    pub fn is_idle(&self) -> bool {
        self.offers.is_empty()
            && self.replay_queue.is_empty()
            && self.listings.is_empty()
            && self.confirmation.is_none()
            && self.request.is_none()
    }

    pub fn add_announced(&mut self, epochs: &mut Epochs, offer @ Offer { epoch, entry, push }: Offer) {
        if self.offers.len() < MAX_OFFERS && (push.is_some() || epochs.take_replay_allowance(epoch, &entry)) {
            self.offers.push_back(offer);
        } else if !self.replay_queue.is_full() {
            self.replay_queue.insert(epoch, entry);
        }
    }

    /// Lists `prefixes` from `start_time` on, unless a listing of the epoch is still running.
    pub fn add_listing(&mut self, epoch: Epoch, prefixes: Vec<TagPrefix>, start_time: Duration) {
        self.listings.entry(epoch).or_insert(Listing { prefixes, cursor: Bytes::new(), start_time });
    }

    /// Confirms what has been delivered, and sends the next request if there is one.
    pub fn advance(&mut self, context: &mut Context, epochs: &mut Epochs, fetches: &mut Fetches) {
        self.confirm_delivered(context, epochs);
        if self.request.is_some() || !context.peers.is_reachable(self.store) {
            return;
        }
        let next_request = self
            .start_fetch(context, epochs, fetches)
            .or_else(|| self.start_listing(context, epochs))
            .or_else(|| self.start_replay_fetch(context, epochs, fetches));
        let Some((epoch, body, request)) = next_request else { return };
        let request_id = context.rng.random();
        if let Request::Fetch(offers) = &request {
            let claim = Claim {
                request_id,
                hedge_time: context.uptime + FETCH_HEDGE_DELAY + context.peers.get_timeout_slack(),
            };
            fetches.claims.extend(offers.iter().map(|offer| (offer.entry.id, claim)));
        }
        let signatures =
            self.list_prefixes(&request).into_iter().filter_map(|prefix| epochs.find_inbox_signature(epoch, prefix));
        let inbox_signatures = InboxSignature::encode_list(signatures);
        self.request = Some((request_id, request));
        let max_bytes = context.peers.are_links_slow().then_some(SLOW_RESPONSE_BYTES);
        let request = wire::StoreRequest { request_id, epoch: epoch.0, max_bytes, inbox_signatures, body: Some(body) };
        send_to_store(context, self.store, store_message::Body::FanoutRequest(request));
    }

    /// Returns the distinct prefixes of `request`. Those of a listing keep their order.
    fn list_prefixes(&self, request: &Request) -> Vec<TagPrefix> {
        match request {
            Request::Fetch(offers) => {
                Vec::from_iter(BTreeSet::from_iter(offers.iter().map(|offer| offer.entry.prefix)))
            }
            Request::List(epoch, prefix_count) => self.listings[epoch].prefixes[..*prefix_count].to_vec(),
        }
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
        context: &mut Context,
        epochs: &mut Epochs,
        fetches: &mut Fetches,
    ) -> Option<NextRequest> {
        let offers = iter::from_fn(|| self.offers.pop_front());
        let (fetched, waiting) = select_offers(context, self.store, epochs, fetches, offers, self.max_fetch_entries);
        for offer in waiting.into_iter().rev() {
            self.offers.push_front(offer);
        }
        build_fetch(fetched)
    }

    fn start_replay_fetch(
        &mut self,
        context: &mut Context,
        epochs: &mut Epochs,
        fetches: &mut Fetches,
    ) -> Option<NextRequest> {
        if let Some(delay) = fetches.budget.get_refill_delay(context.uptime) {
            context.set_timer(Timer::Fanout, context.uptime + delay);
            return None;
        }
        let entries = iter::from_fn(|| self.replay_queue.pop()).take(MAX_SCANNED_OFFERS);
        let offers = entries.map(|(epoch, entry)| Offer { epoch, entry, push: None });
        let (fetched, waiting) = select_offers(context, self.store, epochs, fetches, offers, REPLAY_FETCH_ENTRIES);
        for offer in waiting {
            self.replay_queue.insert(offer.epoch, offer.entry);
        }
        build_fetch(fetched)
    }

    fn start_listing(&mut self, context: &mut Context, epochs: &Epochs) -> Option<NextRequest> {
        self.listings.retain(|&epoch, _| epochs.contains(epoch));
        if self.confirmation.is_some() {
            return None;
        }
        let due_listing = self.listings.iter_mut().rev().find(|(_, listing)| context.uptime >= listing.start_time);
        let Some((&epoch, listing)) = due_listing else {
            context.set_timer(Timer::Fanout, self.listings.values().map(|listing| listing.start_time).min()?);
            return None;
        };
        let (prefixes, prefix_count) = listing.select_prefixes(epochs, epoch);
        let list = wire::ListPrefixes { prefixes, cursor: listing.cursor.clone() };
        Some((epoch, store_request::Body::ListPrefixes(list), Request::List(epoch, prefix_count)))
    }

    /// Ends the request in flight. The caller has delivered any messages in the response; `page` is any listing in it.
    pub fn finish_request(
        &mut self,
        epochs: &mut Epochs,
        fetches: &mut Fetches,
        request_id: u64,
        page: Option<wire::PrefixPage>,
    ) {
        match self.request.take_if(|(expected_id, _)| *expected_id == request_id) {
            Some((_, Request::Fetch(offers))) => {
                // A hedge may have taken over some of the claims, and keeps them.
                fetches.claims.retain(|_, claim| claim.request_id != request_id);
                self.finish_fetch(epochs, offers);
            }
            Some((_, Request::List(epoch, requested_count))) => {
                if let Some((listing, page)) = self.listings.remove(&epoch).zip(page) {
                    self.handle_page(epochs, epoch, listing, requested_count, page);
                }
            }
            None => {}
        }
    }

    fn finish_fetch(&mut self, epochs: &Epochs, offers: Vec<Offer>) {
        if offers.first().is_some_and(|first| epochs.is_needed(first.epoch, &first.entry)) {
            // The store has failed to supply what it offered, so its listing no longer counts.
            if let Some(confirmation) = self.confirmation.take() {
                self.listings.remove(&confirmation.epoch);
            }
        } else {
            // The response may have ended at its size limit.
            let received_count = offers.iter().position(|offer| epochs.is_needed(offer.epoch, &offer.entry));
            self.max_fetch_entries = received_count.unwrap_or((2 * self.max_fetch_entries).min(FETCH_ENTRIES));
            for offer in offers.into_iter().rev() {
                self.offers.push_front(offer);
            }
        }
    }

    fn handle_page(
        &mut self,
        epochs: &mut Epochs,
        epoch: Epoch,
        mut listing: Listing,
        requested_count: usize,
        page: wire::PrefixPage,
    ) {
        let Ok(mut entries) = Entry::decode_list(&page.entries, MAX_PAGE_ENTRIES) else { return };
        let listed_count =
            if page.truncated { requested_count.min(page.next_prefix_index as usize) } else { requested_count };
        if let Some(witness) = epochs.get_witness(epoch) {
            witness.record_page(self.store, &listing.prefixes, listed_count, &page.complete, &entries);
        }
        entries.retain(|entry| epochs.is_needed(epoch, entry));
        self.offers.truncate(MAX_OFFERS);
        self.replay_queue.truncate();
        for &entry in &entries {
            if epochs.take_replay_allowance(epoch, &entry) {
                self.offers.push_back(Offer { epoch, entry, push: None });
            } else {
                self.replay_queue.insert(epoch, entry);
            }
        }

        let is_complete = |index| is_prefix_complete(&page.complete, index);
        let listed_prefixes = listing.prefixes.drain(..listed_count).enumerate();
        let prefixes = listed_prefixes.filter(|&(index, _)| is_complete(index)).map(|(_, prefix)| prefix).collect();
        self.confirmation = Some(Confirmation { epoch, entries, prefixes });
        // No honest cursor is longer than an entry. The copy frees the frame's buffer.
        if !listing.prefixes.is_empty() && page.cursor.len() <= Entry::BYTES {
            self.listings.insert(epoch, Listing { cursor: Bytes::copy_from_slice(&page.cursor), ..listing });
        }
    }
}
