//! Matches peers' forwarded shares for closed epochs against the shares on disk, one at a time for each peer.

use std::collections::{BTreeMap, HashSet, VecDeque};

use selkie_protocol::{Epoch, Evidence, RelayId};
use selkie_storage::{Storage, StorageError};

use super::Completion;
use super::epoch_records::EpochRecords;
use super::forwarding::{MAX_WINDOW_PAGES, MAX_WINDOW_RECORDS};
use super::records::{Record, RecordLog};
use crate::Lane;
use crate::common::context::Context;

/// One page that a peer has forwarded.
pub struct ReceivedPage {
    pub page_id: u64,
    pub epoch: Epoch,
    pub records: Vec<Record>,
    pub is_kept: bool,
}

/// What a [`ReceivedPage`] adds to the known shares.
pub struct MatchedPage {
    pub page_id: u64,
    pub epoch: Epoch,
    pub evidence: Vec<Evidence>,
    /// Those that this validator may have to keep. Another share of the nullifier, which can be made up, excludes none.
    pub new_records: Vec<Record>,
    /// Whether some stored shares were unreadable.
    pub is_incomplete: bool,
}

impl ReceivedPage {
    pub fn match_records(self, peer: RelayId, known: &mut EpochRecords) -> MatchedPage {
        let Self { page_id, epoch, records, is_kept } = self;
        let (mut evidence, mut new_records) = (Vec::new(), Vec::new());
        for record in records {
            evidence.extend(known.find_evidence(record));
            if known.add_forwarded_share(peer, is_kept, record)
                && !is_kept
                && !known.has_requested_share(&record.nullifier)
            {
                new_records.push(record);
            }
        }
        MatchedPage { page_id, epoch, evidence, new_records, is_incomplete: known.is_incomplete }
    }
}

#[derive(Default)]
pub struct Matching {
    /// A peer has an entry while a task runs for it. The queue has the pages behind that one.
    queues: BTreeMap<RelayId, VecDeque<ReceivedPage>>,
}

impl Matching {
    /// Drops a page that exceeds the peer's window. The peer repeats it.
    pub fn queue_page(&mut self, context: &mut Context, peer: RelayId, received_page: ReceivedPage) {
        let Some(queue) = self.queues.get_mut(&peer) else {
            self.queues.insert(peer, VecDeque::new());
            return spawn_task(context, peer, received_page);
        };
        let record_count: usize = queue.iter().map(|received_page| received_page.records.len()).sum();
        if queue.len() < MAX_WINDOW_PAGES && record_count < MAX_WINDOW_RECORDS {
            queue.push_back(received_page);
        }
    }

    /// Starts the next task of `peer`, whose last one has ended.
    pub fn finish_task(&mut self, context: &mut Context, peer: RelayId) {
        match self.queues.get_mut(&peer).and_then(VecDeque::pop_front) {
            Some(received_page) => spawn_task(context, peer, received_page),
            None => drop(self.queues.remove(&peer)),
        }
    }
}

fn spawn_task(context: &mut Context, peer: RelayId, received_page: ReceivedPage) {
    let own_id = context.id;
    context.spawn(Lane::Reads, move |services| {
        Completion::Matched(peer, match_stored_shares(&services.storage, own_id, peer, received_page))
    });
}

/// Matches `received_page` against the recorded and the kept shares of its nullifiers.
fn match_stored_shares(
    storage: &Storage,
    own_id: RelayId,
    peer: RelayId,
    received_page: ReceivedPage,
) -> Result<MatchedPage, StorageError> {
    let nullifiers = HashSet::<_>::from_iter(received_page.records.iter().map(|record| record.nullifier));
    let mut is_complete = true;
    let mut read_records = |log: RecordLog| {
        let mut records = Vec::new();
        is_complete &= log.scan_pages(storage, received_page.epoch, |_, page| {
            records.extend(page.into_iter().filter(|record| nullifiers.contains(&record.nullifier)));
        })?;
        Ok::<_, StorageError>(records)
    };
    let (uncertified, kept) = (read_records(RecordLog::UNCERTIFIED)?, read_records(RecordLog::KEPT)?);
    let recorded = [&read_records(RecordLog::ALL)?[..], &uncertified].concat();
    let mut known = EpochRecords::restore(recorded, is_complete);
    kept.iter().for_each(|&record| _ = known.add_forwarded_share(own_id, true, record));
    let encode_record = |record: &Record| Record::encode_list([record]);
    let backlog = HashSet::<_>::from_iter(uncertified.iter().chain(&kept).map(encode_record));
    let mut matched = received_page.match_records(peer, &mut known);
    matched.new_records.retain(|record| !backlog.contains(&encode_record(record)));
    Ok(matched)
}
