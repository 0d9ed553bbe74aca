//! Fetches the shares of closed epochs again after a loss of the disk.
//!
//! A certified share waits on its voters' disks for the forwarding of an offender's other share. Only an absent validator can
//! still have that, so an epoch is repaired only if one of its validators is unreachable. It stays pending until a vote
//! quorum has answered in full. Meanwhile the validator takes what it can get, because one voter can be the last.
//! That voter can also lie, so its records get only a small part of the disk.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use selkie_protocol::wire::validation_message::Body as Validation;
use selkie_protocol::{Epoch, Group, RelayId, Roster, Timestamp, wire};
use selkie_storage::{SegmentId, Storage, StorageError};

use super::Completion;
use super::records::{MAX_PAGE_RECORDS, Record, RecordLog, compute_single_source_limit};
use crate::Lane;
use crate::chain::Chain;
use crate::common::context::Context;
use crate::roles::shared::vote_request::send_validation;

/// Exists while a repair is unfinished, so that the next start repeats it. Its first record is a zero byte. Each other
/// is a peer's id and the number of unconfirmed records taken from it, in 4 and 8 little-endian bytes.
const MARKER: SegmentId = SegmentId { kind: "share-repair-v1", number: 0 };
/// The most pages that one peer can make this validator hold. That is twice a cell's epoch at ten times the peak.
const MAX_REPAIR_PAGES: usize = 256;
/// Until then, an unreachable peer's link may still be coming up.
const START_DELAY: Duration = Duration::from_secs(5);
/// After this time without a page, an attempt goes on without that peer.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
/// The delay before an epoch's next attempt starts at [`REQUEST_TIMEOUT`], and doubles this many times.
const MAX_BACKOFF_EXPONENT: u32 = 10;
/// How long an epoch waits for its last peer, which may lie.
const STRAGGLER_TIMEOUT: Duration = Duration::from_secs(1);
/// How soon the pending epochs are checked again if none can start.
const POLL_INTERVAL: Duration = Duration::from_secs(2);

/// The progress with one peer.
#[derive(Default)]
struct Cursor {
    page_index: u32,
    /// `None` until the page is requested.
    deadline: Option<Duration>,
    is_incomplete: bool,
}

#[derive(Default)]
struct PendingEpoch {
    /// The peers whose full answers are on disk.
    merged_peers: BTreeSet<RelayId>,
    attempt_count: u32,
    retry_time: Duration,
}

struct EpochRepair {
    epoch: Epoch,
    /// Of the peers that have not sent their last page.
    cursors: BTreeMap<RelayId, Cursor>,
    /// The peers that have sent all their records.
    complete_peers: BTreeSet<RelayId>,
    /// The first peer that has sent each encoded record.
    senders: BTreeMap<Bytes, RelayId>,
    /// The records that two peers have sent, and that no liar has made up therefore.
    confirmed_records: BTreeMap<Bytes, Record>,
    straggler_deadline: Option<Duration>,
}

/// Whether each group of `own_id` has a vote quorum with the peers that are `is_included`.
fn has_quorum(roster: &Roster, own_id: RelayId, is_included: impl Fn(RelayId) -> bool) -> bool {
    let mut groups = roster.list_cells_of(own_id);
    groups.all(|group| group.ids().filter(|&id| id == own_id || is_included(id)).count() >= group.vote_quorum())
}

impl EpochRepair {
    /// Sends the requests that are due, and returns whether no further page is awaited.
    fn request_pages(&mut self, context: &mut Context, roster: &Roster) -> bool {
        self.cursors.retain(|&peer, cursor| {
            if cursor.deadline.is_none() {
                let request = wire::ShareRepairRequest { epoch: self.epoch.0, page_index: cursor.page_index };
                send_validation(context, peer, Validation::RepairRequest(request));
            }
            let deadline = *cursor.deadline.get_or_insert(context.uptime + REQUEST_TIMEOUT);
            context.peers.is_reachable(peer) && !context.is_due(deadline)
        });
        if self.cursors.len() != 1 || !self.is_complete(roster, context.id) {
            return self.cursors.is_empty();
        }
        let deadline = *self.straggler_deadline.get_or_insert(context.uptime + STRAGGLER_TIMEOUT);
        context.is_due(deadline)
    }

    fn is_complete(&self, roster: &Roster, own_id: RelayId) -> bool {
        has_quorum(roster, own_id, |peer| self.complete_peers.contains(&peer))
    }

    /// Appends the records that the disk lacks: the confirmed ones, and those that only one of `single_sources` has sent.
    fn start_write(self, context: &mut Context, single_sources: BTreeSet<RelayId>) {
        let time = context.now;
        context.spawn(Lane::Records, move |services| {
            Completion::Repaired(self.epoch, self.write_records(&services.storage, time, &single_sources))
        });
    }

    fn write_records(
        mut self,
        storage: &Storage,
        time: Timestamp,
        single_sources: &BTreeSet<RelayId>,
    ) -> Result<(), StorageError> {
        RecordLog::ALL.scan_pages(storage, self.epoch, |_, page| {
            page.iter().for_each(|record| _ = self.senders.remove(&Record::encode_list([record])));
        })?;
        let (max_count, mut counts) =
            (compute_single_source_limit(storage.measure_capacity()?), read_single_source_counts(storage)?);
        let (mut records, mut limited_peers) = (Vec::new(), BTreeSet::new());
        for (encoded, sender) in self.senders {
            if let Some(&record) = self.confirmed_records.get(&encoded) {
                records.push(record);
            } else if single_sources.contains(&sender) {
                let count = counts.entry(sender).or_default();
                if *count < max_count {
                    *count += 1;
                    records.extend(Record::decode_list(&encoded).into_iter().flatten());
                } else {
                    limited_peers.insert(sender);
                }
            }
        }
        for peer in limited_peers {
            tracing::warn!(%peer, epoch = %self.epoch, max_count, "dropped shares that no other validator confirms");
        }
        RecordLog::ALL.append(storage, self.epoch, time, &records)?;
        if single_sources.is_empty() { Ok(()) } else { write_marker(storage, &counts) }
    }
}

/// Returns how many unconfirmed records the running repair has taken from each peer, in earlier starts too.
fn read_single_source_counts(storage: &Storage) -> Result<BTreeMap<RelayId, u64>, StorageError> {
    let decode_count = |(_, bytes): (_, Bytes)| {
        let (peer, count) = bytes.split_first_chunk()?;
        Some((RelayId(u32::from_le_bytes(*peer)), u64::from_le_bytes(count.try_into().ok()?)))
    };
    Ok(storage.scan_intact(MARKER)?.into_iter().filter_map(decode_count).collect())
}

fn write_marker(storage: &Storage, counts: &BTreeMap<RelayId, u64>) -> Result<(), StorageError> {
    let records = counts.iter().map(|(peer, count)| [&peer.0.to_le_bytes()[..], &count.to_le_bytes()].concat());
    storage.replace(MARKER, [vec![0]].into_iter().chain(records)).map(drop)
}

#[derive(Default)]
pub struct Repair {
    /// Whether the start has found [`MARKER`], or peers have shown a loss of the disk.
    pub is_needed: bool,
    has_started: bool,
    /// `None` unless a repair is running.
    pending_epochs: Option<BTreeMap<Epoch, PendingEpoch>>,
    current: Option<EpochRepair>,
    /// The complete peers of the attempt that is being written, unless they are a quorum.
    partial_sources: Option<BTreeSet<RelayId>>,
    /// The uptime at which the next epoch is chosen; [`Duration::MAX`] while a write runs.
    resume_time: Duration,
    /// The peers for which a page is being read.
    served_peers: BTreeSet<RelayId>,
}

impl Repair {
    pub fn is_unfinished(storage: &Storage) -> Result<bool, StorageError> {
        Ok(!storage.list(MARKER.kind)?.is_empty())
    }

    pub fn handle_timeout(&mut self, context: &mut Context, chain: &Chain, has_closed: impl Fn(Epoch) -> bool) {
        let first_epoch = (context.now - context.network.parameters().evidence_retention()).epoch();
        if self.is_needed && !std::mem::replace(&mut self.has_started, true) {
            self.pending_epochs =
                Some(first_epoch.through(context.now.epoch()).map(|epoch| (epoch, PendingEpoch::default())).collect());
            self.resume_time = context.uptime + START_DELAY;
            context.spawn(Lane::Records, |services| {
                let counts = read_single_source_counts(&services.storage).unwrap_or_default();
                Completion::Maintained(write_marker(&services.storage, &counts))
            });
        }
        if let Some(mut repair) = self.current.take()
            && let Ok(roster) = chain.get_roster(repair.epoch)
            && let Some(pending) = self.pending_epochs.as_ref().and_then(|epochs| epochs.get(&repair.epoch))
        {
            if !repair.request_pages(context, roster) {
                self.current = Some(repair).filter(|repair| repair.epoch >= first_epoch);
                return;
            }
            self.partial_sources = (!repair.is_complete(roster, context.id)).then(|| repair.complete_peers.clone());
            let single_sources =
                self.partial_sources.as_ref().map(|peers| peers - &pending.merged_peers).unwrap_or_default();
            if repair.confirmed_records.is_empty() && !repair.senders.values().any(|peer| single_sources.contains(peer))
            {
                self.finish_epoch(context, repair.epoch, true);
            } else {
                self.resume_time = Duration::MAX;
                repair.start_write(context, single_sources);
            }
        }
        if context.uptime >= self.resume_time {
            self.start_epoch(context, chain, has_closed, first_epoch);
        }
    }

    /// Starts on the closed epoch with the fewest attempts, newest first, that a reachable validator can add to.
    fn start_epoch(
        &mut self,
        context: &mut Context,
        chain: &Chain,
        has_closed: impl Fn(Epoch) -> bool,
        first_epoch: Epoch,
    ) {
        let Some(epochs) = &mut self.pending_epochs else { return };
        let mut closed_epochs = Vec::from_iter(epochs.keys().rev().copied().filter(|&epoch| has_closed(epoch)));
        closed_epochs.sort_by_cached_key(|epoch| epochs[epoch].attempt_count);
        for epoch in closed_epochs {
            let roster = chain.get_roster(epoch).ok().filter(|_| epoch >= first_epoch);
            let peers = roster.iter().flat_map(|roster| roster.list_cells_of(context.id)).flat_map(Group::ids);
            let (reachable, unreachable): (BTreeSet<_>, _) =
                peers.filter(|&id| id != context.id).partition(|&id| context.peers.is_reachable(id));
            let pending = &epochs[&epoch];
            match roster.filter(|_| !unreachable.is_empty()) {
                // A relay that lags the chain can lack the roster.
                None if chain.is_caught_up() => _ = epochs.remove(&epoch),
                Some(roster) if context.uptime >= pending.retry_time && !reachable.is_subset(&pending.merged_peers) => {
                    let cursors = reachable.into_iter().map(|id| (id, Cursor::default())).collect();
                    let (complete_peers, senders, confirmed_records, straggler_deadline) = Default::default();
                    let repair =
                        EpochRepair { epoch, cursors, complete_peers, senders, confirmed_records, straggler_deadline };
                    self.current.insert(repair).request_pages(context, roster);
                    return;
                }
                _ => {}
            }
        }
        self.resume_time = context.uptime + POLL_INTERVAL;
        if self.pending_epochs.take_if(|epochs| epochs.is_empty()).is_some() {
            context.spawn(Lane::Records, |services| Completion::Maintained(services.storage.remove(MARKER)));
        }
    }

    pub fn handle_page(
        &mut self,
        peer: RelayId,
        request: wire::ShareRepairRequest,
        records: Vec<Record>,
        page: &wire::ShareRepairPage,
    ) {
        let Some(repair) = self.current.as_mut().filter(|repair| repair.epoch.0 == request.epoch) else { return };
        let Some(cursor) = repair.cursors.get_mut(&peer).filter(|cursor| cursor.page_index == request.page_index)
        else {
            return;
        };
        let is_incomplete = cursor.is_incomplete || page.is_incomplete;
        *cursor = Cursor { page_index: cursor.page_index + 1, deadline: None, is_incomplete };
        if page.is_last || cursor.page_index as usize == MAX_REPAIR_PAGES {
            repair.complete_peers.extend((!is_incomplete).then_some(peer));
            repair.cursors.remove(&peer);
        }
        for record in records {
            let encoded = Record::encode_list([&record]);
            if *repair.senders.entry(encoded.clone()).or_insert(peer) != peer {
                repair.confirmed_records.insert(encoded, record);
            }
        }
    }

    pub fn finish_epoch(&mut self, context: &Context, epoch: Epoch, is_durable: bool) {
        self.resume_time = context.uptime + if is_durable { Duration::ZERO } else { REQUEST_TIMEOUT };
        let Some(epochs) = self.pending_epochs.as_mut().filter(|_| is_durable) else { return };
        if let Some((peers, pending)) = self.partial_sources.take().zip(epochs.get_mut(&epoch)) {
            pending.merged_peers.extend(peers);
            pending.retry_time =
                context.uptime + REQUEST_TIMEOUT * (1 << pending.attempt_count.min(MAX_BACKOFF_EXPONENT));
            pending.attempt_count += 1;
        } else {
            epochs.remove(&epoch);
        }
    }

    /// Reads one page at a time for each peer, which repeats a request that gets no answer.
    pub fn handle_request(
        &mut self,
        context: &mut Context,
        chain: &Chain,
        peer: RelayId,
        request: wire::ShareRepairRequest,
    ) {
        let Ok(roster) = chain.get_roster(Epoch(request.epoch)).cloned() else { return };
        if !roster.list_cells_of(context.id).any(|group| group.contains(peer)) || !self.served_peers.insert(peer) {
            return;
        }
        let pending = self.pending_epochs.as_ref().and_then(|epochs| epochs.get(&Epoch(request.epoch)));
        let is_unrepaired = pending.is_some_and(|pending| pending.attempt_count == 0);
        context.spawn(Lane::Reads, move |services| {
            let mut records = Vec::new();
            let scanned = RecordLog::ALL.scan_pages(&services.storage, Epoch(request.epoch), |_, page| {
                records
                    .extend(page.into_iter().filter(|record| roster.get_validators(&record.nullifier).contains(peer)));
            });
            let mut pages = records.chunks(MAX_PAGE_RECORDS).skip(request.page_index as usize);
            let records = Record::encode_list(pages.next().unwrap_or_default());
            let page = scanned.map(|is_complete| wire::ShareRepairPage {
                request: Some(request),
                records,
                is_last: pages.next().is_none(),
                is_incomplete: is_unrepaired || !is_complete,
            });
            Completion::RepairPageRead(peer, page)
        });
    }

    pub fn send_page(&mut self, context: &mut Context, peer: RelayId, page: Option<wire::ShareRepairPage>) {
        self.served_peers.remove(&peer);
        if let Some(page) = page {
            send_validation(context, peer, Validation::RepairPage(page));
        }
    }
}
