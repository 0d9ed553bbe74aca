//! Fetches the open epochs' messages that other stores of a group have and this one lacks.
//!
//! A store follows the log of each neighbor with a cursor. It therefore depends on what the others really stored, not
//! on what a coordinator says or on what anyone remembers across a restart. Reconciliation takes over at the seal.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use selkie_protocol::wire::{self, store_message, store_request, store_response};
use selkie_protocol::{Epoch, MessageId, RelayId, STORE_GROUP_SIZE, SignatureChecker};

use super::entry::{Entry, MAX_FETCH_ENTRIES, MAX_PAGE_ENTRIES, verify_messages};
use super::sealing::Sealing;
use super::writer::Writer;
use super::{Completion, send_to_store};
use crate::Lane;
use crate::chain::Chain;
use crate::context::Context;

/// The interval between listings of one log that find nothing missing, or fail.
const LIST_INTERVAL: Duration = Duration::from_secs(2);
/// The interval between checks for messages that are on their way from other stores.
const RECHECK_INTERVAL: Duration = Duration::from_millis(200);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);
/// A message is requested from a second store this long after the first, so a liar delays it by no more.
const CLAIM_TIMEOUT: Duration = Duration::from_secs(2);
const CLAIM_LIFETIME: Duration = Duration::from_secs(20);

/// An epoch and the store whose log is followed.
pub(super) type LogKey = (Epoch, RelayId);
/// For each recently requested message, the store that was asked first and the uptime of that request.
type Claims = HashMap<MessageId, (RelayId, Duration)>;

/// The progress in one log.
#[derive(Default)]
struct Follower {
    cursor: Bytes,
    /// Whether the short ids at `cursor` include one that this store lacks.
    needs_entries: bool,
    /// The entries before `cursor` that are not on this store's disk yet; at most [`MAX_PAGE_ENTRIES`].
    missing: Vec<Entry>,
    /// The id of the unanswered request, and the entries that it fetches.
    request: Option<(u64, Vec<Entry>)>,
    /// The uptime of the next request.
    due_time: Duration,
}

#[derive(Default)]
pub(super) struct Backfill {
    followers: BTreeMap<LogKey, Follower>,
    claims: Claims,
    request_count: u64,
    /// The uptime at which `followers` is next compared with the open epochs.
    update_time: Duration,
    /// Separate from the relay's, whose recent signatures old messages would evict.
    checker: Arc<SignatureChecker>,
}

impl Follower {
    /// Starts again at the beginning of the log, after a refusal or an invalid response.
    fn reset(&mut self, uptime: Duration) {
        *self = Self { due_time: uptime + LIST_INTERVAL, ..Self::default() };
    }

    /// Returns the missing entries that are neither on their way to the disk nor expected from another store.
    fn claim_entries(
        &self,
        (epoch, source): LogKey,
        uptime: Duration,
        writer: &Writer,
        claims: &mut Claims,
    ) -> Vec<Entry> {
        let can_fetch = |entry: &Entry| {
            let (owner, claim_time) = *claims.entry(entry.id).or_insert((source, uptime));
            (owner == source || uptime >= claim_time + CLAIM_TIMEOUT) && !writer.contains(epoch, entry.id)
        };
        self.missing.iter().copied().filter(can_fetch).take(MAX_FETCH_ENTRIES).collect()
    }

    /// `is_stored` says whether this store's disk has a message with the short id.
    fn handle_page(&mut self, uptime: Duration, page: wire::LogPage, is_stored: impl Fn(u64) -> bool) {
        let Ok(entries) = Entry::decode_list(&page.entries, MAX_PAGE_ENTRIES) else { return self.reset(uptime) };
        self.missing = entries;
        self.needs_entries = !page.short_ids.into_iter().all(is_stored);
        if !self.needs_entries {
            self.cursor = Bytes::copy_from_slice(&page.cursor);
        }
        let has_work = self.needs_entries || page.is_truncated || !self.missing.is_empty();
        self.due_time = if has_work { uptime } else { uptime + LIST_INTERVAL };
    }
}

impl Backfill {
    /// Sends the requests that are due, unless `writer` cannot take their results.
    pub fn handle_tick(&mut self, context: &mut Context, chain: &Chain, sealing: &Sealing, writer: &Writer) {
        let uptime = context.uptime;
        if uptime >= self.update_time {
            self.update_time = uptime + LIST_INTERVAL;
            self.update_followers(context, chain, sealing);
            self.claims.retain(|_, &mut (_, claim_time)| uptime < claim_time + CLAIM_LIFETIME);
        }
        if writer.check_capacity(true).is_err() {
            return;
        }
        for (&key @ (epoch, source), follower) in &mut self.followers {
            if uptime < follower.due_time || !context.peers.is_reachable(source) {
                continue;
            }
            follower.missing.retain(|entry| !writer.has_short_id(epoch, entry.get_short_id()));
            let entries = follower.claim_entries(key, uptime, writer, &mut self.claims);
            let body = if follower.missing.is_empty() {
                let (cursor, needs_entries) = (follower.cursor.clone(), follower.needs_entries);
                store_request::Body::ListLog(wire::ListLog { cursor, needs_entries })
            } else if entries.is_empty() {
                follower.due_time = uptime + RECHECK_INTERVAL;
                continue;
            } else {
                store_request::Body::Fetch(wire::FetchMessages { entries: Entry::encode_list(&entries) })
            };
            self.request_count += 1;
            (follower.request, follower.due_time) = (Some((self.request_count, entries)), uptime + REQUEST_TIMEOUT);
            let request = wire::StoreRequest { request_id: self.request_count, epoch: epoch.0, body: Some(body) };
            send_to_store(context, source, store_message::Body::BackfillRequest(request));
        }
    }

    /// Follows the log of each neighbor in each open epoch, and no other.
    fn update_followers(&mut self, context: &Context, chain: &Chain, sealing: &Sealing) {
        let mut old_followers = std::mem::take(&mut self.followers);
        let epochs = context.now.first_unsealed_epoch().through(*context.now.open_epochs().end());
        for epoch in epochs.filter(|&epoch| sealing.check_open(context, epoch).is_ok()) {
            let Ok(roster) = chain.get_roster(epoch) else { continue };
            for source in roster.list_neighbors(context.id, STORE_GROUP_SIZE) {
                self.followers.insert((epoch, source), old_followers.remove(&(epoch, source)).unwrap_or_default());
            }
        }
    }

    pub fn handle_response(
        &mut self,
        context: &mut Context,
        chain: &Chain,
        writer: &Writer,
        source: RelayId,
        response: wire::StoreResponse,
    ) {
        let answered = self.followers.iter_mut().find_map(|(&key, follower)| {
            let (_, entries) = follower.request.take_if(|(id, _)| key.1 == source && *id == response.request_id)?;
            Some((key, follower, entries))
        });
        let Some((key @ (epoch, _), follower, entries)) = answered else { return };
        match (response.body, chain.get_roster(epoch)) {
            (Some(store_response::Body::LogPage(page)), _) if entries.is_empty() => {
                follower.handle_page(context.uptime, page, |short_id| writer.has_short_id(epoch, short_id));
            }
            (Some(store_response::Body::Messages(wire::Push { messages })), Ok(roster)) => {
                follower.due_time = Duration::MAX;
                let (roster, checker) = (roster.clone(), self.checker.clone());
                context.spawn(Lane::Archive, move |_| {
                    let messages = verify_messages(epoch, &roster, &checker, &entries, messages).collect();
                    Completion::BackfillVerified { key, messages }
                });
            }
            _ => follower.reset(context.uptime),
        }
    }

    /// Continues after a fetch, which `has_succeeded` if the writer has taken at least one of its messages.
    pub fn finish_fetch(&mut self, context: &Context, key: LogKey, has_succeeded: bool) {
        match self.followers.get_mut(&key) {
            Some(follower) if has_succeeded => follower.due_time = context.uptime,
            Some(follower) => follower.reset(context.uptime),
            None => {}
        }
    }

    /// Repeats the requests that were lost with the link to `peer`, as soon as it is back.
    pub fn handle_link_down(&mut self, peer: RelayId) {
        for (_, follower) in self.followers.iter_mut().filter(|(key, _)| key.1 == peer) {
            if follower.request.take().is_some() {
                follower.due_time = Duration::ZERO;
            }
        }
    }
}
