//! Fetches the shares of closed epochs again after a loss of the disk.
//!
//! A certified share waits on its voters' disks for the handoff of an offender's other share. Only an absent validator can
//! still have that, so an epoch is repaired only if one of its validators is unreachable.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use selkie_protocol::wire::validation_message::Body as Validation;
use selkie_protocol::{Epoch, Group, RelayId, Roster, wire};
use selkie_storage::{SegmentId, Storage, StorageError};

use super::ledger::Ledger;
use super::records::{MAX_PAGE_RECORDS, Record, RecordLog};
use super::recovery::MAX_MERGE_PAGES;
use super::{Completion, send_validation};
use crate::Lane;
use crate::chain::Chain;
use crate::context::Context;

/// Exists while a repair is unfinished, so that the next start repeats it.
const MARKER: SegmentId = SegmentId { kind: "share-repair-v1", number: 0 };
/// Until then, an unreachable peer's link may still be coming up.
const START_DELAY: Duration = Duration::from_secs(5);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
/// How long an epoch waits for its last peer, which may lie.
const STRAGGLER_TIMEOUT: Duration = Duration::from_secs(1);
/// How soon the pending epochs are checked again if none can start.
const POLL_INTERVAL: Duration = Duration::from_secs(2);

/// The progress with one peer.
#[derive(Default)]
struct Cursor {
    page_index: u32,
    request_time: Duration,
}

struct EpochRepair {
    epoch: Epoch,
    /// Of the peers that have not sent their last page.
    cursors: BTreeMap<RelayId, Cursor>,
    /// The first peer that has sent each encoded record.
    senders: BTreeMap<Bytes, RelayId>,
    /// The records that two peers have sent, so that no made-up one takes disk space.
    confirmed_records: BTreeMap<Bytes, Record>,
    straggler_deadline: Option<Duration>,
}

/// Whether some group of `own_id` has a vote quorum with the peers that are `is_included`.
fn has_quorum(roster: &Roster, own_id: RelayId, is_included: impl Fn(RelayId) -> bool) -> bool {
    let mut groups = roster.list_cells_of(own_id);
    groups.any(|group| group.ids().filter(|&id| id == own_id || is_included(id)).count() >= group.vote_quorum())
}

impl EpochRepair {
    /// Sends the requests that are due, and returns whether no further page is awaited.
    fn request_pages(&mut self, context: &mut Context, roster: &Roster) -> bool {
        let mut awaited_count = 0;
        for (&peer, cursor) in &mut self.cursors {
            awaited_count += usize::from(context.peers.is_reachable(peer));
            if context.peers.is_reachable(peer) && context.is_due(cursor.request_time) {
                cursor.request_time = context.uptime + REQUEST_TIMEOUT;
                let request = wire::ShareRepairRequest { epoch: self.epoch.0, page_index: cursor.page_index };
                send_validation(context, peer, Validation::RepairRequest(request));
            }
        }
        if awaited_count > 1 || !has_quorum(roster, context.id, |peer| !self.cursors.contains_key(&peer)) {
            return false;
        }
        let deadline = *self.straggler_deadline.get_or_insert(context.uptime + STRAGGLER_TIMEOUT);
        awaited_count == 0 || context.is_due(deadline)
    }

    /// Appends the confirmed records that the disk lacks.
    fn start_write(self, context: &mut Context) {
        let (Self { epoch, confirmed_records: mut records, .. }, time) = (self, context.now);
        context.spawn(Lane::Records, move |services| {
            let scanned = RecordLog::ALL.scan_pages(&services.storage, epoch, |_, page| {
                page.iter().for_each(|record| _ = records.remove(&Record::encode_list([record])));
            });
            let records = Vec::from_iter(records.into_values());
            Completion::Repaired(
                epoch,
                scanned.and_then(|_| RecordLog::ALL.append(&services.storage, epoch, time, &records)),
            )
        });
    }
}

#[derive(Default)]
pub struct Repair {
    /// Whether the start has found [`MARKER`].
    pub is_resumed: bool,
    has_started: bool,
    /// `None` unless a repair is running.
    pending_epochs: Option<BTreeSet<Epoch>>,
    current: Option<EpochRepair>,
    /// The uptime at which the next epoch is chosen; [`Duration::MAX`] while a write runs.
    resume_time: Duration,
    /// The peers for which a page is being read.
    served_peers: BTreeSet<RelayId>,
}

impl Repair {
    pub fn is_unfinished(storage: &Storage) -> Result<bool, StorageError> {
        Ok(!storage.list(MARKER.kind)?.is_empty())
    }

    pub fn handle_timeout(&mut self, context: &mut Context, chain: &Chain, ledger: &Ledger) {
        let first_epoch = (context.now - context.network.parameters().evidence_retention()).epoch();
        if (context.has_lost_disk || self.is_resumed) && !std::mem::replace(&mut self.has_started, true) {
            self.pending_epochs = Some(first_epoch.through(context.now.epoch()).collect());
            self.resume_time = context.uptime + START_DELAY;
            context.spawn(Lane::Records, |services| {
                Completion::Maintained(services.storage.replace(MARKER, [[0]]).map(drop))
            });
        }
        if let Some(mut repair) = self.current.take()
            && let Ok(roster) = chain.get_roster(repair.epoch)
            && has_quorum(roster, context.id, |peer| context.peers.is_reachable(peer))
        {
            if !repair.request_pages(context, roster) {
                self.current = Some(repair).filter(|repair| repair.epoch >= first_epoch);
                return;
            } else if repair.confirmed_records.is_empty() {
                self.finish_epoch(context, repair.epoch, true);
            } else {
                self.resume_time = Duration::MAX;
                repair.start_write(context);
            }
        }
        if context.uptime >= self.resume_time {
            self.start_epoch(context, chain, ledger, first_epoch);
        }
    }

    /// Starts on the newest closed epoch that needs a repair and has enough reachable validators.
    fn start_epoch(&mut self, context: &mut Context, chain: &Chain, ledger: &Ledger, first_epoch: Epoch) {
        let Some(epochs) = &mut self.pending_epochs else { return };
        for epoch in Vec::from_iter(epochs.iter().rev().copied().filter(|&epoch| ledger.has_closed(epoch))) {
            let roster = chain.get_roster(epoch).ok().filter(|_| epoch >= first_epoch);
            let peers = roster.iter().flat_map(|roster| roster.list_cells_of(context.id)).flat_map(Group::ids);
            let cursors = BTreeMap::from_iter(peers.filter(|&id| id != context.id).map(|id| (id, Cursor::default())));
            let is_reachable = |peer| context.peers.is_reachable(peer);
            match roster.filter(|_| !cursors.keys().copied().all(is_reachable)) {
                // A relay that lags the chain can lack the roster.
                None if chain.is_caught_up() => _ = epochs.remove(&epoch),
                Some(roster) if has_quorum(roster, context.id, is_reachable) => {
                    let (senders, confirmed_records, straggler_deadline) = Default::default();
                    let repair = EpochRepair { epoch, cursors, senders, confirmed_records, straggler_deadline };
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
        is_last: bool,
    ) {
        let Some(repair) = self.current.as_mut().filter(|repair| repair.epoch.0 == request.epoch) else { return };
        let Some(cursor) = repair.cursors.get_mut(&peer).filter(|cursor| cursor.page_index == request.page_index)
        else {
            return;
        };
        *cursor = Cursor { page_index: cursor.page_index + 1, request_time: Duration::ZERO };
        if is_last || cursor.page_index as usize == MAX_MERGE_PAGES {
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
        if let Some(epochs) = self.pending_epochs.as_mut().filter(|_| is_durable) {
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
        context.spawn(Lane::Reads, move |services| {
            let mut records = Vec::new();
            let scanned = RecordLog::ALL.scan_pages(&services.storage, Epoch(request.epoch), |_, page| {
                records
                    .extend(page.into_iter().filter(|record| roster.get_validators(&record.nullifier).contains(peer)));
            });
            let mut pages = records.chunks(MAX_PAGE_RECORDS).skip(request.page_index as usize);
            let records = Record::encode_list(pages.next().unwrap_or_default());
            let page = wire::ShareRepairPage { request: Some(request), records, is_last: pages.next().is_none() };
            Completion::RepairPageRead(peer, scanned.map(|_| page))
        });
    }

    pub fn send_page(&mut self, context: &mut Context, peer: RelayId, page: Option<wire::ShareRepairPage>) {
        self.served_peers.remove(&peer);
        if let Some(page) = page {
            send_validation(context, peer, Validation::RepairPage(page));
        }
    }
}
