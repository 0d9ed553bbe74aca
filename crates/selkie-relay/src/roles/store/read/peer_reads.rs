//! Serves the requests of fanouts and other stores, fairly among relays.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use selkie_protocol::wire::{self, fanout_message, store_message, store_request, store_response};
use selkie_protocol::{
    Directory, Epoch, Group, GroupId, Hash, InboxSignature, Rejection, RejectionCode, RelayId, Roster,
};
use selkie_storage::{Location, Storage, StorageError};

use super::lookup::{LogGeneration, Lookup, StoreView};
use crate::Lane;
use crate::chain::Chain;
use crate::common::context::Context;
use crate::common::entry::{Entry, MAX_FETCH_ENTRIES, MAX_PAGE_BYTES, MAX_PAGE_ENTRIES};
use crate::common::fair_queue::FairQueue;
use crate::network::flow::Subject;
use crate::roles::shared::stores::{decode_inbox_signatures, wrap_store_message};
use crate::roles::store::index::{IndexReader, read_index};
use crate::roles::store::lifecycle::is_old_epoch;
use crate::roles::store::provenance::Provenance;
use crate::roles::store::write::notifier::wrap_fanout_message;
use crate::roles::store::{Completion, log};

/// An honest relay has at most 64 requests outstanding as a store, and one as a fanout.
const MAX_QUEUED_REQUESTS: usize = 1024;
/// A `ListLog` leaves out younger messages, whose writes may still be on the way to the requester.
const MIN_LISTED_AGE: Duration = Duration::from_secs(2);

/// The role that sent a request, and to which the response goes.
#[derive(Clone, Copy)]
pub(crate) enum RequesterRole {
    Fanout,
    Store,
}

pub(crate) struct PeerRead {
    requester: Requester,
    epoch: Epoch,
    max_bytes: usize,
    /// Verified by the first slice.
    inbox_signatures: Option<Vec<InboxSignature>>,
    operation: Operation,
    lane: Lane,
}

#[derive(Clone, Copy)]
struct Requester {
    relay_id: RelayId,
    role: RequesterRole,
    request_id: u64,
}

enum Operation {
    ListGroup {
        group_id: GroupId,
        first: Entry,
        digest: Option<Hash>,
    },
    ListPrefixes(Box<Lookup>),
    ListLog(LogListing),
    Fetch(Vec<Entry>),
    /// The disk is damaged, or the requester has named a false location.
    RefuseFetch,
    Respond(store_response::Body),
}

/// A validated `ListLog`.
struct LogListing {
    requester: RelayId,
    roster: Arc<Roster>,
    generation: LogGeneration,
    /// The last record of the previous page.
    previous: Option<Location>,
    end_time: Duration,
    needs_entries: bool,
}

pub(crate) struct PeerReads {
    lanes: BTreeMap<Lane, LaneQueue>,
}

struct LaneQueue {
    reads: FairQueue<RelayId, PeerRead>,
    is_running: bool,
}

impl PeerRead {
    /// Returns the requester, unless it asks as a fanout.
    pub fn get_requesting_store(&self) -> Option<RelayId> {
        matches!(self.requester.role, RequesterRole::Store).then_some(self.requester.relay_id)
    }

    /// Returns what remains of the read, and any error that shows a fault of this store's disk.
    fn run_slice(mut self, storage: &Storage, view: &StoreView) -> (Self, Option<StorageError>) {
        if let Err(rejection) = self.authorize_inboxes(&view.directory) {
            self.operation = Operation::Respond(store_response::Body::Refusal(rejection.into()));
        }
        let (operation, error) = self.operation.run_slice(storage, view, self.epoch, self.max_bytes);
        (Self { operation, ..self }, error)
    }

    /// Without this check for a fetch, a validator that has an inbox's address could test which of its ids are the inbox's.
    fn authorize_inboxes(&mut self, directory: &Directory) -> Result<(), Rejection> {
        let Some(signatures) = self.inbox_signatures.take() else { return Ok(()) };
        let (epoch, relay_id) = (self.epoch, self.requester.relay_id);
        let prefixes = signatures.iter().map(|signature| Ok(signature.verify(epoch, relay_id)?.prefix()));
        let prefixes = prefixes.collect::<Result<Vec<_>, Rejection>>()?;
        let is_allowed = |entry: &Entry| {
            !entry.prefix.is_inbox()
                || prefixes.contains(&entry.prefix)
                || (directory.get_roster(epoch))
                    .is_some_and(|roster| is_holder(directory, epoch, roster.get_stores(entry.prefix), relay_id))
        };
        match &mut self.operation {
            Operation::ListPrefixes(lookup) => lookup.add_inboxes(epoch, prefixes),
            Operation::Fetch(entries) if !entries.iter().all(is_allowed) => {
                return Err(Rejection::malformed("inbox_signatures lacks the inbox of an entry"));
            }
            _ => {}
        }
        Ok(())
    }
}

impl Requester {
    fn respond(self, context: &mut Context, body: store_response::Body) {
        let response = wire::StoreResponse { request_id: self.request_id, body: Some(body) };
        let body = match self.role {
            RequesterRole::Fanout => wrap_fanout_message(fanout_message::Body::Response(response)),
            RequesterRole::Store => wrap_store_message(store_message::Body::Response(response)),
        };
        context.send_payload(self.relay_id, Subject::Response(self.request_id), body);
    }
}

fn make_refusal(code: RejectionCode, detail: String) -> store_response::Body {
    store_response::Body::Refusal(Rejection::new(code, detail).into())
}

impl PeerReads {
    pub fn new() -> Self {
        let create_queue = |lane| (lane, LaneQueue { reads: FairQueue::new(MAX_QUEUED_REQUESTS), is_running: false });
        Self { lanes: [Lane::Reads, Lane::RepairReads].map(create_queue).into() }
    }

    fn get_queue(&mut self, lane: Lane) -> &mut LaneQueue {
        self.lanes.get_mut(&lane).expect("a read has one of the two lanes")
    }

    pub fn queue_request(
        &mut self,
        context: &mut Context,
        chain: &Chain,
        (relay_id, role): (RelayId, RequesterRole),
        request: wire::StoreRequest,
        generation: LogGeneration,
    ) {
        let requester = Requester { relay_id, role, request_id: request.request_id };
        let epoch = Epoch(request.epoch);
        let max_bytes =
            request.max_bytes.map_or(MAX_PAGE_BYTES, |bytes| (bytes as usize).clamp(Entry::BYTES, MAX_PAGE_BYTES));
        let read = decode_inbox_signatures(&request.inbox_signatures).and_then(|signatures| {
            let operation = validate_request(context, chain, relay_id, request, generation)?;
            let is_repair = matches!((role, &operation), (RequesterRole::Store, Operation::Fetch(_)))
                && is_old_epoch(epoch, context.now);
            let lane = if is_repair { Lane::RepairReads } else { Lane::Reads };
            Ok(PeerRead { requester, epoch, max_bytes, inbox_signatures: Some(signatures), operation, lane })
        });
        match read {
            Ok(read) => self.queue_read(context, read),
            Err(rejection) => requester.respond(context, store_response::Body::Refusal(rejection.into())),
        }
    }

    fn queue_read(&mut self, context: &mut Context, read: PeerRead) {
        if let Some(shed) = self.get_queue(read.lane).reads.push(read.requester.relay_id, read) {
            let detail = format!("{MAX_QUEUED_REQUESTS} store requests are queued");
            shed.requester.respond(context, make_refusal(RejectionCode::Overloaded, detail));
        }
    }

    /// Starts the next slice of each lane, unless one is running there.
    pub fn start_slice(&mut self, context: &mut Context, get_view: impl Fn() -> StoreView) {
        for queue in self.lanes.values_mut().filter(|queue| !queue.is_running) {
            let Some(read) = queue.reads.pop() else { continue };
            queue.is_running = true;
            let view = get_view();
            context.spawn(read.lane, move |services| {
                let (read, error) = read.run_slice(&services.storage, &view);
                let failure = error.map(|error| (read.epoch, error));
                Completion::PeerSliceRead(read, failure)
            });
        }
    }

    /// Returns the epoch of a fetch that has failed.
    pub fn finish_slice(&mut self, context: &mut Context, read: PeerRead) -> Option<Epoch> {
        self.get_queue(read.lane).is_running = false;
        match read.operation {
            Operation::Respond(body) => read.requester.respond(context, body),
            Operation::RefuseFetch => {
                let detail = format!("epoch {} lacks a requested entry", read.epoch);
                read.requester.respond(context, make_refusal(RejectionCode::DiskFailure, detail));
                return Some(read.epoch);
            }
            _ => self.queue_read(context, read),
        }
        None
    }

    pub fn remove_peer(&mut self, peer: RelayId) {
        self.lanes.values_mut().for_each(|queue| queue.reads.remove_source(peer));
    }
}

fn is_holder(directory: &Directory, epoch: Epoch, group: Group, relay_id: RelayId) -> bool {
    group.contains(relay_id)
        || directory.list_group_holders(epoch, group).iter().any(|holder| holder.relay.id == relay_id)
}

fn validate_request(
    context: &Context,
    chain: &Chain,
    requester: RelayId,
    request: wire::StoreRequest,
    generation: LogGeneration,
) -> Result<Operation, Rejection> {
    let epoch = Epoch(request.epoch);
    Ok(match selkie_protocol::require_field("body", request.body)? {
        store_request::Body::ListGroup(wire::ListGroup { group_id, first_entry, digest }) => {
            let group_id = GroupId(group_id);
            let group = chain.get_roster(epoch)?.get_store_group(group_id);
            if !is_holder(chain.get_directory(), epoch, group, requester) {
                let detail = format!("relay {requester} is no custodian of group {group_id} in epoch {epoch}");
                return Err(Rejection::new(RejectionCode::WrongRelay, detail));
            }
            let first = Entry::decode_list(&first_entry, 1)?.pop().unwrap_or(Entry::decode(&[0; Entry::BYTES]));
            Operation::ListGroup { group_id, first, digest: digest[..].try_into().ok() }
        }
        store_request::Body::ListPrefixes(list) => {
            Operation::ListPrefixes(Box::new(Lookup::from_list(epoch, list, generation)?))
        }
        store_request::Body::ListLog(wire::ListLog { cursor, needs_entries }) => Operation::ListLog(LogListing {
            requester,
            roster: chain.get_roster(epoch)?.clone(),
            generation,
            previous: generation.decode_cursor(&cursor),
            end_time: context.uptime.saturating_sub(MIN_LISTED_AGE + context.peers.get_timeout_slack()),
            needs_entries,
        }),
        store_request::Body::Fetch(fetch) => Operation::Fetch(Entry::decode_list(&fetch.entries, MAX_FETCH_ENTRIES)?),
    })
}

impl Operation {
    /// Returns what remains of the operation, and any error that shows a fault of this store's disk.
    fn run_slice(
        self,
        storage: &Storage,
        view: &StoreView,
        epoch: Epoch,
        max_bytes: usize,
    ) -> (Self, Option<StorageError>) {
        let refuse = |code, problem| Self::Respond(make_refusal(code, format!("epoch {epoch} {problem}")));
        match self {
            Self::ListGroup { group_id, first, digest } => {
                // A backup is removed after its records are indexed, so this check precedes the read.
                let has_unread_backup = log::find_backup(storage, epoch).is_some();
                let page = read_index(storage, epoch, |index| list_group(index, group_id, first, digest, max_bytes));
                let page = page
                    .map(|page| page.unwrap_or_else(|| list_unindexed_group(view, epoch, group_id, first, max_bytes)));
                match page.map(|page| page.zip(view.directory.get_roster(epoch))) {
                    Ok(Some(((provenance, page), roster))) => {
                        let group = roster.get_store_group(group_id);
                        let Provenance { coverage, sources } =
                            view.notices.remove_void_sources(epoch, group, view.store_id, provenance);
                        let page = wire::GroupPage { coverage: coverage.into(), sources, has_unread_backup, ..page };
                        (Self::Respond(store_response::Body::GroupPage(page)), None)
                    }
                    Ok(None) => (refuse(RejectionCode::NotReady, "is not frozen"), None),
                    Err(error) => (refuse(RejectionCode::DiskFailure, "is unreadable"), Some(error)),
                }
            }
            Self::ListPrefixes(mut lookup) => {
                let error = lookup.run_slice(storage, view).err().map(|(_, error)| error);
                if lookup.is_finished() {
                    (Self::Respond(store_response::Body::PrefixPage(lookup.into_prefix_page())), error)
                } else {
                    (Self::ListPrefixes(lookup), error)
                }
            }
            Self::ListLog(listing) => {
                (Self::Respond(store_response::Body::LogPage(listing.list_page(view, epoch, max_bytes))), None)
            }
            Self::Fetch(entries) => match log::read_page(storage, epoch, &entries, max_bytes) {
                Ok(messages) => (Self::Respond(store_response::Body::Messages(wire::Push { messages })), None),
                Err(_) => (Self::RefuseFetch, None),
            },
            Self::Respond(_) | Self::RefuseFetch => (self, None),
        }
    }
}

impl LogListing {
    fn list_page(&self, view: &StoreView, epoch: Epoch, max_bytes: usize) -> wire::LogPage {
        let item_bytes = if self.needs_entries { Entry::BYTES } else { size_of::<u64>() };
        let max_count = (max_bytes / item_bytes).min(MAX_PAGE_ENTRIES);
        let index = view.open_indexes.get(&epoch);
        let entries = index.map_or_else(Vec::new, |index| index.list_log(self.previous, self.end_time, max_count));
        let last_location = entries.last().map(|entry| entry.location).or(self.previous);
        let mut page = wire::LogPage {
            cursor: last_location.map(|location| self.generation.encode_cursor(location)).unwrap_or_default(),
            is_truncated: entries.len() == max_count,
            ..Default::default()
        };
        let shared = entries.iter().filter(|entry| self.roster.get_stores(entry.prefix).contains(self.requester));
        if self.needs_entries {
            page.entries = Entry::encode_list(shared);
        } else {
            page.short_ids = shared.map(Entry::get_short_id).collect();
        }
        page
    }
}

/// Returns `None` if the index lacks the group.
fn list_group(
    index: &mut IndexReader,
    group_id: GroupId,
    first: Entry,
    digest: Option<Hash>,
    max_bytes: usize,
) -> Result<Option<(Provenance, wire::GroupPage)>, StorageError> {
    let Some(group) = index.header.get_group(group_id) else { return Ok(None) };
    let (provenance, max_count) = (group.get_provenance(), max_bytes / Entry::BYTES);
    let entries = if digest.is_some_and(|digest| group.digest == digest[..]) {
        Vec::new()
    } else {
        index.list_entries(group_id, first, max_count + 1, |_| true)?
    };
    Ok(Some((provenance, make_group_page(&entries, max_count))))
}

/// Returns `None` unless the epoch is frozen and the disk has refused its index.
fn list_unindexed_group(
    view: &StoreView,
    epoch: Epoch,
    group_id: GroupId,
    first: Entry,
    max_bytes: usize,
) -> Option<(Provenance, wire::GroupPage)> {
    let (provenance, roster) =
        (view.defects.get(&epoch)?.unindexed_provenance.as_ref()?, view.directory.get_roster(epoch)?);
    let is_included = |entry: &Entry| *entry >= first && roster.get_stores(entry.prefix).id() == group_id;
    let entries = view.open_indexes.get(&epoch).map_or_else(Vec::new, |index| index.list_sorted(is_included));
    Some((provenance.clone(), make_group_page(&entries, max_bytes / Entry::BYTES)))
}

fn make_group_page(entries: &[Entry], max_count: usize) -> wire::GroupPage {
    let (page, rest) = entries.split_at(entries.len().min(max_count));
    let next_entry = Entry::encode_list(rest.first());
    wire::GroupPage { entries: Entry::encode_list(page), next_entry, ..Default::default() }
}
