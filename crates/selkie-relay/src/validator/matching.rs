//! Matches peers' handoffs for closed epochs against the shares on disk, one at a time for each peer.

use std::collections::{BTreeMap, HashSet, VecDeque};

use selkie_protocol::{Epoch, Evidence, RelayId};
use selkie_storage::{Storage, StorageError};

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

/// What a [`ReceivedHandoff`] adds to the known shares.
pub struct MatchedHandoff {
    pub handoff_id: u64,
    pub epoch: Epoch,
    pub evidence: Vec<Evidence>,
    /// Those whose nullifiers had no known share.
    pub new_records: Vec<Record>,
}

impl ReceivedHandoff {
    pub fn match_records(self, peer: RelayId, known: &mut EpochRecords) -> MatchedHandoff {
        let Self { handoff_id, epoch, records } = self;
        let (mut evidence, mut new_records) = (Vec::new(), Vec::new());
        for record in records {
            new_records.extend((!known.has_share(&record.nullifier)).then_some(record));
            evidence.extend(known.match_handoff(peer, record));
        }
        MatchedHandoff { handoff_id, epoch, evidence, new_records }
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
    let own_id = context.id;
    context.spawn(Lane::Reads, move |services| {
        let result = read_known_shares(&services.storage, own_id, &handoff);
        Completion::Matched(peer, result.map(|mut known| handoff.match_records(peer, &mut known)))
    });
}

/// Reads the recorded and the kept shares of the nullifiers in `handoff`.
fn read_known_shares(
    storage: &Storage,
    own_id: RelayId,
    handoff: &ReceivedHandoff,
) -> Result<EpochRecords, StorageError> {
    let nullifiers = HashSet::<_>::from_iter(handoff.records.iter().map(|record| record.nullifier));
    let read_records = |log: RecordLog| {
        let records = log.read_records(storage, handoff.epoch)?.into_iter();
        Ok::<_, StorageError>(records.filter(|record| nullifiers.contains(&record.nullifier)))
    };
    let mut known = EpochRecords::restore(read_records(RecordLog::ALL)?.collect());
    read_records(RecordLog::UNCERTIFIED)?.for_each(|record| _ = known.match_handoff(own_id, record));
    Ok(known)
}
