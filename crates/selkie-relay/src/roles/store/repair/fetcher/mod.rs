//! Copies the messages that other stores list and a [`Destination`] lacks, as fast as the links allow.
//!
//! All sources of a listing are read at once, and each missing message is claimed by one of them. A slow response is
//! never cancelled: its claims lapse, so that another source is asked too, and whichever copy arrives first is taken.

mod transfer;
mod window;

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::time::Duration;

use bytes::Bytes;
use prost::Message;
use selkie_protocol::wire::{self, store_message, store_request, store_response};
use selkie_protocol::{CertifiedMessage, MAX_PAYLOAD_BYTES, MessageId, RelayId, SignatureChecker};

use self::transfer::Transfer;
pub(crate) use self::transfer::{Destination, Listing, TransferState};
use self::window::Window;
use crate::Lane;
use crate::chain::Chain;
use crate::common::context::Context;
use crate::common::entry::{Entry, MAX_FETCH_ENTRIES, MAX_PAGE_ENTRIES, verify_messages};
use crate::common::timers::Timer;
use crate::network::flow::Subject;
use crate::roles::shared::stores::send_to_store;
use crate::roles::store::Completion;
use crate::roles::store::lifecycle::is_old_epoch;

/// A transfer that has brought no message for this long counts as failed, and a request as lost. The largest message
/// takes this long at 4.4 kbit/s, which is less than a relay's heartbeats need.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(120);
/// A claim lapses after this long, plus twice the time that fetches have recently taken.
const MIN_CLAIM_TIMEOUT: Duration = Duration::from_secs(2);
/// After a failed fetch a source claims nothing for this long, so that the others get its messages.
const FAILURE_PAUSE: Duration = Duration::from_secs(1);
/// The interval between checks for messages that other sources have claimed.
const RECHECK_INTERVAL: Duration = Duration::from_millis(50);
/// A longer claim timeout shows that responses wait behind other frames, or that the link is far below 1 Mbit/s.
const QUEUED_CLAIM_TIMEOUT: Duration = Duration::from_secs(8);
/// A fetch whose response will queue for seconds asks for at least this many messages, in case they are small.
const MIN_QUEUED_FETCH_ENTRIES: usize = 8;
/// A source with this many listed messages that are still missing is asked for no further page.
const MAX_MISSING_ENTRIES: usize = 2 * MAX_PAGE_ENTRIES;

/// No old message is fetched while so many responses wait for their verification or their append: up to 20 MB.
const MAX_UNSTORED_RESPONSES: usize = 64;

/// A request and the entries that it fetches. A list request has none.
pub(crate) struct Request {
    source_id: RelayId,
    request_id: u64,
    pub listing: Listing,
    entries: Vec<Entry>,
}

/// The verified response to a fetch.
pub(crate) struct Fetched {
    pub request: Request,
    pub messages: Vec<CertifiedMessage>,
    /// Whether the source has sent as many valid messages as the request allowed.
    pub is_sufficient: bool,
}

#[derive(Default)]
struct Source {
    transfers: BTreeMap<Listing, Transfer>,
    window: Window<Request>,
    /// The largest and the mean message of the last fetch, and that fetch's response time.
    message_bytes: Option<usize>,
    mean_message_bytes: Option<usize>,
    fetch_duration: Duration,
    /// The earliest uptime of the next fetch.
    fetch_time: Duration,
}

#[derive(Clone, Copy)]
struct Claim {
    request_id: u64,
    /// The uptime of the request. `None` once its response is being verified, however long that takes.
    send_time: Option<Duration>,
}

/// Keeps the sources from fetching the same messages, and from overloading this relay's link together.
#[derive(Default)]
struct Claims {
    /// The last request for each message that is being fetched.
    messages: HashMap<MessageId, Claim>,
    /// The same for the one fetch that may exceed its source's window, which a single message does on a slow link.
    oversized_fetch: Option<Claim>,
    timeout: Duration,
}

#[derive(Default)]
pub(crate) struct Fetcher {
    sources: BTreeMap<RelayId, Source>,
    /// The sources that may have a request to send before the next timeout.
    changed_sources: BTreeSet<RelayId>,
    claims: Claims,
    request_count: u64,
    /// The responses that are being verified.
    verification_count: usize,
}

impl Claims {
    fn is_free(&self, claim: Option<&Claim>, context: &Context) -> bool {
        claim.is_none_or(|&Claim { request_id, send_time }| {
            send_time.is_some_and(|time| context.uptime >= time + self.timeout)
                && !context.is_in_transit(Subject::Response(request_id))
        })
    }

    /// The unanswered oversized fetch counts too, because no other one can finish while it waits.
    fn are_responses_queued(&self, uptime: Duration) -> bool {
        let wait_time =
            self.oversized_fetch.and_then(|claim| claim.send_time).map_or(Duration::ZERO, |time| uptime - time);
        self.timeout.max(MIN_CLAIM_TIMEOUT + 2 * wait_time) > QUEUED_CLAIM_TIMEOUT
    }

    fn hold_request(&mut self, request: &Request) {
        for entry in &request.entries {
            if let Some(claim) = self.messages.get_mut(&entry.id).filter(|claim| claim.request_id == request.request_id)
            {
                claim.send_time = None;
            }
        }
    }

    fn release_request(&mut self, request: &Request) {
        self.oversized_fetch.take_if(|claim| claim.request_id == request.request_id);
        for entry in &request.entries {
            if self.messages.get(&entry.id).is_some_and(|claim| claim.request_id == request.request_id) {
                self.messages.remove(&entry.id);
            }
        }
    }
}

impl Source {
    /// The transfer that waits for `request`, unless it has been stopped since.
    fn get_transfer(&mut self, request: &Request) -> Option<&mut Transfer> {
        self.transfers.get_mut(&request.listing).filter(|transfer| transfer.request_id == Some(request.request_id))
    }
}

impl Fetcher {
    /// Returns the state of the transfer of `listing` from `source_id`. The first call starts it.
    pub fn poll_transfer(&mut self, context: &Context, source_id: RelayId, listing: Listing) -> TransferState {
        let transfers = &mut self.sources.entry(source_id).or_default().transfers;
        let transfer = transfers.entry(listing).or_insert_with(|| Transfer::new(context.uptime));
        transfer.get_state(context.uptime, context.peers.is_reachable(source_id))
    }

    /// Stops the transfers of the listings for which `is_kept` does not hold.
    pub fn retain_listings(&mut self, is_kept: impl Fn(Listing) -> bool) {
        for source in self.sources.values_mut() {
            source.transfers.retain(|&listing, _| is_kept(listing));
        }
    }

    /// Counts the sources that have more of the log `listing` than has been copied.
    pub fn count_sources_ahead(&self, listing: Listing) -> usize {
        let transfers = self.sources.values().filter_map(|source| source.transfers.get(&listing));
        transfers.filter(|transfer| transfer.is_behind()).count()
    }

    pub fn handle_timeout(&mut self, context: &mut Context, destination: &impl Destination) {
        // One liar cannot raise the second longest duration.
        let mut durations: Vec<_> = self.sources.values().map(|source| source.fetch_duration).collect();
        durations.sort_unstable();
        self.claims.timeout = MIN_CLAIM_TIMEOUT + 2 * durations.into_iter().nth_back(1).unwrap_or_default();

        self.sources.retain(|_, source| !source.transfers.is_empty() || !source.window.is_empty());
        let mut source_ids: Vec<_> = self.sources.keys().copied().collect();
        source_ids.sort_by_key(|source_id| self.sources[source_id].fetch_time);
        for source_id in source_ids {
            self.expire_requests(source_id, context.uptime.saturating_sub(PROGRESS_TIMEOUT), context.uptime);
            self.send_source_requests(context, source_id, destination, true);
        }
    }

    /// Sends the requests that the last events have made possible. Oversized fetches start only at a timeout, in turn.
    pub fn send_requests(&mut self, context: &mut Context, destination: &impl Destination) {
        while let Some(source_id) = self.changed_sources.pop_first() {
            self.send_source_requests(context, source_id, destination, false);
        }
    }

    fn send_source_requests(
        &mut self,
        context: &mut Context,
        source_id: RelayId,
        destination: &impl Destination,
        allows_oversized: bool,
    ) {
        let Some(source) = self.sources.get_mut(&source_id) else { return };
        let (uptime, claims) = (context.uptime, &mut self.claims);
        let message_bytes = source.message_bytes.unwrap_or(MAX_PAYLOAD_BYTES);
        // By the largest size, responses would fill too little of the window for it to grow. A source stops at `max_bytes`.
        let mean_bytes = source.mean_message_bytes.unwrap_or(message_bytes);
        // Behind other large frames every response is late, whatever its size. Flow control then keeps the link responsive.
        let is_flow_controlled = context.peers.are_links_slow() && claims.are_responses_queued(uptime);
        let is_oversized = !is_flow_controlled && !source.window.can_carry(message_bytes);
        let is_reachable = context.peers.is_reachable(source_id);
        let has_room = self.verification_count + destination.count_running_appends() < MAX_UNSTORED_RESPONSES;
        let missing_count: usize = source.transfers.values().map(|transfer| transfer.missing.len()).sum();
        for (&listing, transfer) in source.transfers.iter_mut().rev() {
            if transfer.request_id.is_some() {
                continue;
            }
            if uptime < transfer.due_time {
                context.set_timer(Timer::Store, transfer.due_time);
                continue;
            }
            transfer.remove_stored(listing, destination);
            let Some(desired_bytes) = transfer.get_desired_bytes(mean_bytes) else { continue };
            let Some(max_bytes) = source.window.get_allowance(desired_bytes, is_flow_controlled) else { break };
            let can_fetch = uptime >= source.fetch_time
                && (has_room || !is_old_epoch(listing.epoch, context.now))
                && (!is_oversized || (allows_oversized && claims.is_free(claims.oversized_fetch.as_ref(), context)));
            let min_count = if is_flow_controlled { MIN_QUEUED_FETCH_ENTRIES } else { 1 };
            let max_count =
                if can_fetch { max_bytes.div_ceil(mean_bytes).clamp(min_count, MAX_FETCH_ENTRIES) } else { 0 };
            let is_available = |entry: &Entry| {
                claims.is_free(claims.messages.get(&entry.id), context)
                    && !context.is_in_transit(Subject::Write(entry.id))
                    && destination.can_take(listing, entry)
            };
            let entries: Vec<_> = transfer.missing.iter().copied().filter(is_available).take(max_count).collect();
            let can_list = transfer.missing.is_empty() && missing_count < MAX_MISSING_ENTRIES;
            if !is_reachable || (entries.is_empty() && !can_list) {
                if can_fetch || allows_oversized {
                    transfer.due_time = uptime + RECHECK_INTERVAL;
                }
                if is_reachable {
                    context.set_timer(Timer::Store, transfer.due_time.max(uptime));
                }
                continue;
            }

            self.request_count += 1;
            let request_id = self.request_count;
            let body = if entries.is_empty() {
                transfer.make_list_request(listing, destination.get_digest(listing))
            } else {
                source.fetch_time = uptime;
                let claim = Claim { request_id, send_time: Some(uptime) };
                claims.messages.extend(entries.iter().map(|entry| (entry.id, claim)));
                if is_oversized {
                    claims.oversized_fetch = Some(claim);
                }
                store_request::Body::Fetch(wire::FetchMessages { entries: Entry::encode_list(&entries) })
            };
            transfer.request_id = Some(request_id);
            source.window.add_request(
                request_id,
                Request { source_id, request_id, listing, entries },
                max_bytes,
                uptime,
            );
            let request = wire::StoreRequest {
                inbox_signatures: Default::default(),
                request_id,
                epoch: listing.epoch.0,
                max_bytes: Some(max_bytes as u32),
                body: Some(body),
            };
            send_to_store(context, source_id, store_message::Body::StoreRequest(request));
        }
    }

    /// Takes a page, or starts to verify messages, which return as [`Completion::Fetched`].
    pub fn handle_response(
        &mut self,
        context: &mut Context,
        chain: &Chain,
        source_id: RelayId,
        response: wire::StoreResponse,
        destination: &impl Destination,
    ) {
        let (uptime, round_trip) = (context.uptime, context.peers.get_round_trip(source_id));
        let Some(source) = self.sources.get_mut(&source_id) else { return };
        source.window.raise_min_response_time(context.peers.get_min_round_trip(source_id).unwrap_or_default());
        let answered = source.window.finish_request(response.request_id, response.encoded_len(), uptime, round_trip);
        let Some(window::Request { purpose: request, max_bytes, send_time, .. }) = answered else { return };
        self.changed_sources.insert(source_id);
        let Listing { epoch, .. } = request.listing;
        match (response.body, chain.get_roster(epoch)) {
            (Some(page), _) if request.entries.is_empty() => {
                let Some(transfer) = source.get_transfer(&request) else { return };
                transfer.request_id = None;
                if transfer.handle_page(request.listing, page, uptime, destination).is_none() {
                    transfer.record_failure(uptime);
                }
            }
            (Some(store_response::Body::Messages(wire::Push { messages })), Ok(roster)) => {
                source.message_bytes = messages.iter().map(Bytes::len).max().filter(|&length| length > 0);
                source.fetch_duration = uptime - send_time;
                let total_bytes: usize = messages.iter().map(Bytes::len).sum();
                source.mean_message_bytes = total_bytes.checked_div(messages.len()).filter(|&length| length > 0);
                let is_full = total_bytes >= max_bytes;
                let expected_count = if is_full { messages.len() } else { request.entries.len() };
                let (roster, is_old) = (roster.clone(), is_old_epoch(epoch, context.now));
                self.verification_count += 1;
                self.claims.hold_request(&request);
                context.spawn(if is_old { Lane::Repair } else { Lane::Archive }, move |_| {
                    // The relay's checker would lose its recent signatures to these.
                    let checker =
                        if is_old { SignatureChecker::with_archive_tables() } else { SignatureChecker::with_tables() };
                    let messages: Vec<_> =
                        verify_messages(epoch, &roster, &checker, &request.entries, messages).collect();
                    Completion::Fetched(Fetched { request, is_sufficient: messages.len() == expected_count, messages })
                });
            }
            _ => self.finish_request(uptime, &request, false),
        }
    }

    /// Takes the request of a [`Completion::Fetched`], whose messages the destination must have taken.
    pub fn finish_verification(&mut self, uptime: Duration, request: &Request, has_succeeded: bool) {
        self.verification_count -= 1;
        self.finish_request(uptime, request, has_succeeded);
    }

    /// Continues the transfer of `request`, or restarts it.
    fn finish_request(&mut self, uptime: Duration, request: &Request, has_succeeded: bool) {
        self.claims.release_request(request);
        let Some(source) = self.sources.get_mut(&request.source_id) else { return };
        self.changed_sources.insert(request.source_id);
        if !has_succeeded {
            source.fetch_time = uptime + FAILURE_PAUSE;
        }
        match source.get_transfer(request) {
            Some(transfer) if has_succeeded => transfer.record_progress(uptime),
            Some(transfer) => transfer.record_failure(uptime),
            None => {}
        }
    }

    /// Ends the requests that were lost with the link to `source_id`.
    pub fn handle_link_down(&mut self, uptime: Duration, source_id: RelayId) {
        self.expire_requests(source_id, Duration::MAX, uptime);
        self.sources.entry(source_id).and_modify(|source| source.window = Window::default());
    }

    fn expire_requests(&mut self, source_id: RelayId, end_time: Duration, uptime: Duration) {
        let expired = self.sources.get_mut(&source_id).map(|source| source.window.take_expired(end_time));
        for request in expired.into_iter().flatten() {
            self.finish_request(uptime, &request, false);
        }
    }
}
