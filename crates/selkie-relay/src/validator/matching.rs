//! Matches peers' handoffs for closed epochs against the shares on disk, one at a time for each peer.

use std::collections::{BTreeMap, HashSet, VecDeque};

use selkie_protocol::{Epoch, Evidence, RelayId};

use super::Completion;
use super::epoch_records::EpochRecords;
use super::handoff::{MAX_WINDOW_PAGES, MAX_WINDOW_RECORDS};
use super::records::{Record, RecordLog};
use crate::Lane;
use crate::context::Context;

/// One page that a peer has handed off.
pub struct ReceivedHandoff {
    pub handoff_id: u64,
    pub epoch: Epoch,
    pub records: Vec<Record>,
}

impl ReceivedHandoff {
    pub fn find_evidence(&self, peer: RelayId, known: &mut EpochRecords) -> Vec<Evidence> {
        self.records.iter().filter_map(|&record| known.match_handoff(peer, record)).collect()
    }
}

#[derive(Default)]
pub struct Matching {
    /// A peer has an entry while a task runs for it. The queue has the handoffs behind that one.
    queues: BTreeMap<RelayId, VecDeque<ReceivedHandoff>>,
}

impl Matching {
    /// Drops a handoff that exceeds the peer's window. The peer repeats it.
    pub fn queue_handoff(&mut self, context: &mut Context, peer: RelayId, handoff: ReceivedHandoff) {
        let Some(queue) = self.queues.get_mut(&peer) else {
            self.queues.insert(peer, VecDeque::new());
            return spawn_task(context, peer, handoff);
        };
        let record_count: usize = queue.iter().map(|handoff| handoff.records.len()).sum();
        if queue.len() < MAX_WINDOW_PAGES && record_count < MAX_WINDOW_RECORDS {
            queue.push_back(handoff);
        }
    }

    /// Starts the next task of `peer`, whose last one has ended.
    pub fn finish_task(&mut self, context: &mut Context, peer: RelayId) {
        match self.queues.get_mut(&peer).and_then(VecDeque::pop_front) {
            Some(handoff) => spawn_task(context, peer, handoff),
            None => drop(self.queues.remove(&peer)),
        }
    }
}

fn spawn_task(context: &mut Context, peer: RelayId, handoff: ReceivedHandoff) {
    context.spawn(Lane::Reads, move |services| {
        let nullifiers = HashSet::<_>::from_iter(handoff.records.iter().map(|record| record.nullifier));
        let evidence = RecordLog::ALL.read_records(&services.storage, handoff.epoch).map(|mut records| {
            records.retain(|record| nullifiers.contains(&record.nullifier));
            handoff.find_evidence(peer, &mut EpochRecords::restore(records))
        });
        Completion::Matched { peer, handoff_id: handoff.handoff_id, evidence }
    });
}
