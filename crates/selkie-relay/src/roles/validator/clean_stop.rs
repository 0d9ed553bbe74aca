//! The state that a validator writes once it has stopped voting, so that its next start needs fewer peers.
//!
//! The file can be a copy's, so it proves only that one incarnation has voted for nothing else. The peers must still show
//! that no later one has voted.

use std::collections::BTreeMap;

use bytes::Bytes;
use prost::Message;
use selkie_protocol::{Epoch, GroupId, Rejection, Reservation, wire};
use selkie_storage::{SegmentId, Storage, StorageError};

use super::epoch_records::Origin;
use super::incarnations::ClaimOutcome;
use super::records::{MAX_PAGE_RECORDS, Record};
use super::{Completion, Validator, log_failure};
use crate::Lane;
use crate::chain::Chain;
use crate::common::context::Context;

/// Its records are [`Page`]s. It depends on no other file, which a copy can have from another time.
const SEGMENT: SegmentId = SegmentId { kind: "clean-stop-v1", number: 0 };

#[derive(Clone, PartialEq, Message)]
#[prost(skip_debug)]
struct Page {
    #[prost(uint64, tag = 1)]
    epoch: u64,
    #[prost(uint32, repeated, tag = 2)]
    cell_ids: Vec<u32>,
    #[prost(bytes = "bytes", tag = 3)]
    records: Bytes,
    #[prost(message, repeated, tag = 4)]
    reservations: Vec<wire::Reservation>,
    /// Only the last page has any, so a truncated file has none.
    #[prost(message, repeated, tag = 5)]
    claims: Vec<wire::Incarnation>,
}

#[derive(Default)]
struct EpochState {
    /// The cells in which the validator could vote.
    cell_ids: Vec<GroupId>,
    records: Vec<Record>,
    reservations: Vec<Reservation>,
}

/// All that the votes and grants of a stopped incarnation depend on.
#[derive(Default)]
pub struct CleanStop {
    claims: Vec<wire::Incarnation>,
    epochs: BTreeMap<Epoch, EpochState>,
}

impl CleanStop {
    fn store(self, storage: &Storage) -> Result<(), StorageError> {
        let mut pages = Vec::new();
        for (Epoch(epoch), state) in self.epochs {
            let page = Page { epoch, ..Page::default() };
            for records in state.records.chunks(MAX_PAGE_RECORDS) {
                pages.push(Page { records: Record::encode_list(records), ..page.clone() });
            }
            for reservations in state.reservations.chunks(MAX_PAGE_RECORDS) {
                pages.push(Page {
                    reservations: reservations.iter().map(Reservation::to_wire).collect(),
                    ..page.clone()
                });
            }
            pages.push(Page { cell_ids: state.cell_ids.iter().map(|cell_id| cell_id.0).collect(), ..page });
        }
        pages.push(Page { claims: self.claims, ..Page::default() });
        storage.replace(SEGMENT, pages.iter().map(Message::encode_to_vec)).map(drop)
    }

    /// Reads and removes the file. Returns `None` if it is missing or damaged.
    pub fn take(storage: &Storage) -> Option<Self> {
        if storage.get_length(SEGMENT) == 0 {
            return None;
        }
        let records = log_failure(storage.scan(SEGMENT));
        log_failure(storage.remove(SEGMENT));
        Self::decode_pages(records?.into_iter().map(|(_, bytes)| bytes)).ok()
    }

    fn decode_pages(encoded_pages: impl Iterator<Item = Bytes>) -> Result<Self, Rejection> {
        let mut stop = Self::default();
        for bytes in encoded_pages {
            let page = Page::decode(bytes)?;
            let state = stop.epochs.entry(Epoch(page.epoch)).or_default();
            state.cell_ids.extend(page.cell_ids.into_iter().map(GroupId));
            state.records.extend(Record::decode_list(&page.records)?);
            for reservation in &page.reservations {
                state.reservations.push(Reservation::from_wire(reservation)?);
            }
            stop.claims = page.claims;
        }
        Ok(stop)
    }
}

impl Validator {
    /// Has the state written for the next start. It takes `self`, because no vote or grant may follow.
    pub fn stop(self, context: &mut Context, chain: &Chain) {
        let Some(open_records) = &self.open_records else { return };
        let mut stop = CleanStop { claims: self.recovery.incarnations.list_claims(), ..CleanStop::default() };
        for (epoch, cell_id) in self.recovery.list_resumable_cells(context, chain) {
            if !open_records.has_closed(epoch) {
                stop.epochs.entry(epoch).or_default().cell_ids.push(cell_id);
            }
        }
        for (&epoch, state) in &mut stop.epochs {
            let records = open_records.epochs.get(&epoch).map(|records| &records.as_slice()[..records.written_count]);
            state.records = records.unwrap_or_default().to_vec();
            state.reservations = open_records.reservations.get_entries(epoch).to_vec();
        }
        if !stop.epochs.is_empty() {
            context.spawn(Lane::Records, move |services| Completion::Maintained(stop.store(&services.storage)));
        }
    }

    /// Takes over the state of `stop`, if this start has the number after it.
    pub(super) fn resume_after_stop(&mut self, context: &mut Context, chain: &Chain, stop: CleanStop) {
        let (Some(open_records), incarnations) = (&mut self.open_records, &mut self.recovery.incarnations) else {
            return;
        };
        let (own_id, own_number) = (context.id, incarnations.get_number(context.id));
        if !stop.claims.iter().any(|claim| claim.relay_id == own_id.0 && claim.number + 1 == own_number) {
            return;
        }
        for claim in &stop.claims {
            if !matches!(incarnations.merge_claim(context, chain.get_directory(), claim), ClaimOutcome::NumberKept) {
                return;
            }
        }
        for (epoch, state) in stop.epochs {
            let Some(records) = open_records.get_records(context.now, epoch) else { continue };
            for record in state.records {
                records.insert(record, Origin::Merge);
            }
            for reservation in state.reservations {
                open_records.reservations.insert_merged(reservation);
            }
            self.recovery.add_resumable_cells(own_number, epoch, state.cell_ids);
        }
    }
}
