//! The ids that phones have claimed. They only inform a member's other devices, and affect no vote.
//!
//! A share can be in transit for as long as its epoch is open. So a validator never drops a granted reservation before
//! that, and after a start grants none until the merge has brought back those of its peers.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::time::Duration;

use prost::Message;
use selkie_protocol::wire::validation_message::Body as Validation;
use selkie_protocol::{
    Epoch, Group, GroupId, MAX_RESERVATION_BATCH, Rejection, RejectionCode, RelayId, Reservation, ReservationDigest,
    ReservationKey, Roster, TokenBucket, wire,
};
use selkie_storage::{SegmentId, Storage, StorageError};
use smallvec::SmallVec;

use super::floor::close_epochs_before;
use super::{Validator, log_failure, reject_not_ready};
use crate::chain::Chain;
use crate::common::context::Context;
use crate::roles::shared::reservation_rate::ReservationRate;
use crate::roles::shared::vote_request::{find_shared_group, send_validation};

/// One segment for each epoch. A record is the coordinator's id, as 4 little-endian bytes, and a `wire::Reservation`.
const SEGMENT_KIND: &str = "reservations-v1";

/// A batch of reservations that has no answer yet.
pub struct ReservationRequest {
    coordinator: RelayId,
    request_id: u64,
    /// Not empty.
    reservations: Vec<Reservation>,
    /// The indices of those that the validator has taken.
    accepted_indices: Vec<usize>,
}

/// Keys that share it only add digests that their phones find not to be authentic.
type KeyPrefix = [u8; 8];

fn get_prefix(key: &ReservationKey) -> KeyPrefix {
    std::array::from_fn(|index| key.locator().as_bytes()[index])
}

#[derive(Default)]
struct EpochReservations {
    /// It only grows, so an index is a stable cursor.
    entries: Vec<Reservation>,
    indices: HashMap<KeyPrefix, SmallVec<[u32; 2]>>,
    /// The entry that each coordinator has sent first for each key.
    first_indices: HashMap<(RelayId, KeyPrefix), u32>,
    /// By coordinator and cell.
    quotas: BTreeMap<(RelayId, Option<GroupId>), TokenBucket>,
}

impl EpochReservations {
    /// Returns the entry's index, or `None` if the key has too many digests for any grant.
    fn insert_entry(&mut self, reservation: Reservation) -> Option<u32> {
        let indices = self.indices.entry(get_prefix(&reservation.key)).or_default();
        let known = indices.iter().copied().find(|&index| self.entries[index as usize].digest == reservation.digest);
        if known.is_some() || indices.len() > Reservation::MAX_OTHER_DIGESTS + 1 {
            return known;
        }
        indices.push(self.entries.len() as u32);
        self.entries.push(reservation);
        indices.last().copied()
    }
}

#[derive(Default)]
pub struct Reservations {
    tables: BTreeMap<Epoch, EpochReservations>,
}

impl Reservations {
    pub fn load(storage: &Storage, first_epoch: Epoch) -> Result<Self, StorageError> {
        let mut reservations = Self::default();
        for number in storage.list(SEGMENT_KIND)?.into_iter().filter(|&number| number >= first_epoch.0) {
            let result = storage.scan_with(SegmentId { kind: SEGMENT_KIND, number }, |_, bytes| {
                if let Some((coordinator, encoded)) = bytes.split_first_chunk()
                    && let Ok(reservation) = wire::Reservation::decode(encoded)
                    && let Ok(reservation) = Reservation::from_wire(&reservation)
                {
                    _ = reservations.insert(RelayId(u32::from_le_bytes(*coordinator)), reservation);
                }
            });
            // The merge replaces what is unreadable.
            log_failure(result);
        }
        Ok(reservations)
    }

    pub fn store_requests(storage: &Storage, requests: &[ReservationRequest]) -> Result<(), StorageError> {
        let mut records = BTreeMap::<u64, Vec<_>>::new();
        for ReservationRequest { coordinator, reservations, accepted_indices, .. } in requests {
            for reservation in accepted_indices.iter().map(|&index| &reservations[index]) {
                let record = [&coordinator.0.to_le_bytes()[..], &reservation.to_wire().encode_to_vec()].concat();
                records.entry(reservation.epoch.0).or_default().push(record);
            }
        }
        let append_records = |(number, records): (u64, Vec<Vec<u8>>)| {
            let segment = SegmentId { kind: SEGMENT_KIND, number };
            match storage.append(segment, &records) {
                Err(StorageError::Corrupt { .. }) => {
                    storage.discard_damage(segment).and_then(|()| storage.append(segment, &records))
                }
                result => result,
            }
            .map(drop)
        };
        records.into_iter().try_for_each(append_records)
    }

    pub fn remove_segments_before(storage: &Storage, first_epoch: Epoch) -> Result<(), StorageError> {
        let mut numbers = storage.list(SEGMENT_KIND)?;
        numbers.retain(|&number| number < first_epoch.0);
        // `first_epoch` itself can come from a clock that is days ahead.
        numbers.last().map_or(Ok(()), |&number| close_epochs_before(storage, Epoch(number).next()))?;
        numbers.into_iter().try_for_each(|number| storage.remove(SegmentId { kind: SEGMENT_KIND, number }))
    }

    fn insert(&mut self, coordinator: RelayId, reservation: Reservation) -> Result<(), Rejection> {
        let (Reservation { epoch, digest, .. }, prefix) = (reservation, get_prefix(&reservation.key));
        let known = self.tables.entry(epoch).or_default();
        let first_index = known.first_indices.get(&(coordinator, prefix));
        if first_index.is_some_and(|&index| known.entries[index as usize].digest != digest) {
            return Err(Rejection::new(RejectionCode::Conflict, "the coordinator has reserved another digest"));
        }
        let reject_excess =
            || Rejection::new(RejectionCode::Conflict, "the key has more digests than a grant can list");
        let index = known.insert_entry(reservation).ok_or_else(reject_excess)?;
        known.first_indices.insert((coordinator, prefix), index);
        Ok(())
    }

    /// Charges a request to its coordinator, so that none uses up another's capacity. Repeated requests count too,
    /// because each is written.
    fn take_quota(
        &mut self,
        uptime: Duration,
        epoch: Epoch,
        coordinator: RelayId,
        rate: ReservationRate,
    ) -> Result<(), Rejection> {
        let quota = self.tables.entry(epoch).or_default().quotas.entry((coordinator, rate.cell_id));
        if quota.or_insert_with(|| TokenBucket::new(rate.for_validator())).try_take(uptime, 1.0) {
            return Ok(());
        }
        let detail = format!("the coordinator exceeds {} reservations per second", rate.for_validator().per_second);
        Err(Rejection::new(RejectionCode::Overloaded, detail))
    }

    /// Keeps a peer's reservation in memory only, because the next start merges again or reads it from a clean stop.
    pub fn insert_merged(&mut self, reservation: Reservation) {
        self.tables.entry(reservation.epoch).or_default().insert_entry(reservation);
    }

    pub fn get_entries(&self, epoch: Epoch) -> &[Reservation] {
        self.tables.get(&epoch).map_or(&[], |known| &known.entries)
    }

    fn list_digests(&self, epoch: Epoch, key: ReservationKey) -> impl Iterator<Item = ReservationDigest> {
        let indices = self.tables.get(&epoch).and_then(|known| known.indices.get(&get_prefix(&key)));
        indices.into_iter().flatten().map(move |&index| self.get_entries(epoch)[index as usize].digest)
    }

    pub fn remove_before(&mut self, first_epoch: Epoch) {
        self.tables = self.tables.split_off(&first_epoch);
    }
}

impl ReservationRequest {
    fn from_wire(coordinator: RelayId, request: &wire::ReservationRequest) -> Result<Self, Rejection> {
        let count = request.reservations.len();
        if !(1..=MAX_RESERVATION_BATCH).contains(&count) {
            return Err(Rejection::malformed(format!("{count} reservations, expected 1 to {MAX_RESERVATION_BATCH}")));
        }
        let reservations: Vec<_> = request.reservations.iter().map(Reservation::from_wire).collect::<Result<_, _>>()?;
        if reservations.iter().any(|reservation| reservation.epoch != reservations[0].epoch) {
            return Err(Rejection::malformed("reservations has several epochs"));
        }
        Ok(Self { coordinator, request_id: request.request_id, reservations, accepted_indices: Vec::new() })
    }
}

impl Validator {
    /// Has the next group commit write the reservations.
    pub(super) fn handle_reservations(
        &mut self,
        context: &mut Context,
        chain: &Chain,
        coordinator: RelayId,
        request: &wire::ReservationRequest,
    ) -> Result<(), Rejection> {
        let mut request = ReservationRequest::from_wire(coordinator, request)?;
        if let Ok((roster, cell)) = self.check_reservations(context, chain, &request)
            && let Some(open_records) = &mut self.open_records
        {
            let (rate, known) = (ReservationRate::new(roster, cell, coordinator), &mut open_records.reservations);
            for (index, &reservation) in request.reservations.iter().enumerate() {
                let result = known.take_quota(context.uptime, reservation.epoch, coordinator, rate);
                request
                    .accepted_indices
                    .extend(result.and_then(|()| known.insert(coordinator, reservation)).map(|()| index));
            }
            if !request.accepted_indices.is_empty() {
                open_records.waiters.reservations.push(request);
                return Ok(());
            }
        }
        self.refuse_reservations(context, &request);
        Ok(())
    }

    /// Returns the roster and the cell of `request`, if this validator can grant it.
    fn check_reservations<'a>(
        &self,
        context: &Context,
        chain: &'a Chain,
        request: &ReservationRequest,
    ) -> Result<(&'a Roster, Group<'a>), Rejection> {
        let (epoch, locator) = (request.reservations[0].epoch, request.reservations[0].key.locator());
        epoch.check_within(&context.now.open_epochs())?;
        let cell = find_shared_group(context, chain, request.coordinator, epoch, locator)?;
        self.check_ready(chain, epoch, locator)?;
        // The clock can have gone back.
        if self.open_records.as_ref().is_some_and(|open_records| open_records.has_closed(epoch)) {
            return Err(reject_not_ready("the validator has dropped the reservations of the epoch"));
        }
        let roster = chain.get_roster(epoch)?;
        if request.reservations.iter().any(|other| roster.get_validators(other.key.locator()).id() != cell.id()) {
            return Err(Rejection::new(RejectionCode::WrongRelay, "the reservations have several cells"));
        }
        Ok((roster, cell))
    }

    /// Answers a request whose accepted reservations are on disk.
    pub(super) fn grant_reservations(&self, context: &mut Context, chain: &Chain, request: &ReservationRequest) {
        let Ok((roster, cell)) = self.check_reservations(context, chain, request) else {
            return self.refuse_reservations(context, request);
        };
        let mut answer = self.build_reservation_answer(request, &request.accepted_indices);
        answer.incarnations = cell.ids().map(|relay_id| self.recovery.incarnations.get_number(relay_id)).collect();
        answer.sign_batch(&context.keys, roster, &request.reservations);
        send_validation(context, request.coordinator, Validation::ReservationAnswer(answer));
    }

    pub(super) fn refuse_reservations(&self, context: &mut Context, request: &ReservationRequest) {
        let answer = self.build_reservation_answer(request, &[]);
        send_validation(context, request.coordinator, Validation::ReservationAnswer(answer));
    }

    /// Returns an answer with only the statuses. It also refuses a key with more other digests than a grant can list.
    fn build_reservation_answer(
        &self,
        request: &ReservationRequest,
        accepted_indices: &[usize],
    ) -> wire::ReservationAnswer {
        let build_status = |(index, &Reservation { epoch, key, digest })| {
            let digests = self.open_records.iter().flat_map(|records| records.reservations.list_digests(epoch, key));
            let digests = BTreeSet::from_iter(digests.filter(|other| *other != digest));
            wire::ReservationStatus {
                is_refused: !accepted_indices.contains(&index) || digests.len() > Reservation::MAX_OTHER_DIGESTS,
                other_digests: ReservationDigest::encode_list(digests.into_iter().take(Reservation::MAX_OTHER_DIGESTS)),
            }
        };
        let mut statuses = Vec::from_iter(request.reservations.iter().enumerate().map(build_status));
        if statuses.iter().all(|status| *status == wire::ReservationStatus::default()) {
            statuses.clear();
        }
        wire::ReservationAnswer { request_id: request.request_id, statuses, ..Default::default() }
    }
}

#[cfg(test)]
mod tests {
    use selkie_protocol::testing::TestNetwork;
    use selkie_rln::Signal;

    use super::*;

    fn create_reservation(index: usize) -> Reservation {
        let key = Signal::derive("test", &[&index.to_le_bytes()]).as_bytes().to_vec().into();
        Reservation::from_wire(&wire::Reservation { epoch: 1, key, digest: vec![0; 48].into(), ..Default::default() })
            .unwrap()
    }

    #[test]
    fn flood_displaces_no_reservation_and_blocks_only_its_coordinator() {
        let (mut reservations, network) = (Reservations::default(), TestNetwork::new(8));
        let (roster, cell) = (network.roster(), network.roster().list_cells().next().unwrap());
        let mut reserve = |uptime, seat_index, reservation| {
            let coordinator = cell.ids().nth(seat_index).unwrap();
            reservations.take_quota(uptime, Epoch(1), coordinator, ReservationRate::new(roster, cell, coordinator))?;
            reservations.insert(coordinator, reservation)
        };
        let mut indices = 0..;
        // For a whole epoch, one seat sends half of a cell's load at ten times the peak, and another floods.
        let counts = [(0, 2000), (1, 10_000)].map(|(seat_index, per_second)| {
            let times = (0..60 * per_second).map(|index| Duration::from_secs(index) / per_second as u32);
            let results =
                times.zip(&mut indices).map(|(time, index)| reserve(time, seat_index, create_reservation(index)));
            results.filter(Result::is_ok).count()
        });
        assert_eq!(counts[0], 120_000);
        assert!(counts[1].abs_diff(10_000 + 60 * 2500) <= 1, "{counts:?}");
        let digest = ReservationDigest::decode_list(&[1; 48], 1).unwrap()[0];
        assert!(reserve(Duration::from_secs(60), 2, Reservation { digest, ..create_reservation(1) }).is_ok());
        let count_digests = |index| reservations.list_digests(Epoch(1), create_reservation(index).key).count();
        assert_eq!([0, 1, 719_998].map(count_digests), [1, 2, 0]);
        reservations.remove_before(Epoch(1));
        assert_eq!(reservations.tables.len(), 1);
        reservations.remove_before(Epoch(2));
        assert!(reservations.tables.is_empty());
    }

    #[test]
    fn reservation_that_release_0_3_0_has_stored_is_loaded() {
        let storage = Storage::new(std::sync::Arc::new(selkie_storage::MemoryDisk::new())).unwrap();
        // Coordinator 2, epoch 1, a nullifier, and a digest of a share.
        let record = [&[2, 0, 0, 0, 0x08, 1, 0x12, 32][..], &[3; 32], &[0x1a, 48], &[4; 48]].concat();
        storage.append(SegmentId { kind: "reservations-v1", number: 1 }, &[record]).unwrap();
        let reservations = Reservations::load(&storage, Epoch(1)).unwrap();
        let entries = Vec::from_iter(reservations.get_entries(Epoch(1)).iter().map(Reservation::to_wire));
        assert!(
            entries
                == [wire::Reservation {
                    epoch: 1,
                    key: vec![3; 32].into(),
                    digest: vec![4; 48].into(),
                    ..Default::default()
                }]
        );
    }
}
