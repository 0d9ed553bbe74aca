//! The ids that phones have claimed. They only inform a member's other devices, and affect no vote.
//!
//! A share can be in transit for as long as its epoch is open. So a validator never drops a granted reservation before
//! that, and after a start grants none until the merge has brought back those of its peers.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::time::Duration;

use prost::Message;
use selkie_protocol::wire::validation_message::Body as Validation;
use selkie_protocol::{
    Epoch, GroupId, Rejection, RejectionCode, RelayId, Reservation, ReservationDigest, ReservationKey, TokenBucket,
    require_field, wire,
};
use selkie_storage::{SegmentId, Storage, StorageError};
use smallvec::SmallVec;

use super::{Validator, log_failure, reject_disk_failure, reject_not_ready};
use crate::chain::Chain;
use crate::common::context::Context;
use crate::roles::shared::reservation_rate::ReservationRate;
use crate::roles::shared::vote_request::{find_shared_group, send_validation};

/// One segment for each epoch. A record is the coordinator's id, as 4 little-endian bytes, and a `wire::Reservation`.
const SEGMENT_KIND: &str = "reservations-v1";

/// A reservation that has no answer yet.
#[derive(Clone, Copy)]
pub struct ReservationRequest {
    coordinator: RelayId,
    request_id: u64,
    reservation: Reservation,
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
        for ReservationRequest { coordinator, reservation, .. } in requests {
            let record = [&coordinator.0.to_le_bytes()[..], &reservation.to_wire().encode_to_vec()].concat();
            records.entry(reservation.epoch.0).or_default().push(record);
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
        let mut numbers = storage.list(SEGMENT_KIND)?.into_iter().filter(|&number| number < first_epoch.0);
        numbers.try_for_each(|number| storage.remove(SegmentId { kind: SEGMENT_KIND, number }))
    }

    fn insert(&mut self, coordinator: RelayId, reservation: Reservation) -> Result<(), Rejection> {
        let (Reservation { epoch, digest, .. }, prefix) = (reservation, get_prefix(&reservation.key));
        let known = self.tables.entry(epoch).or_default();
        let first_index = known.first_indices.get(&(coordinator, prefix));
        if first_index.is_some_and(|&index| known.entries[index as usize].digest != digest) {
            return Err(Rejection::new(RejectionCode::Conflict, "the coordinator has reserved another digest"));
        }
        let index = known.insert_entry(reservation).ok_or_else(reject_excess_digests)?;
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

    /// Keeps a peer's reservation in memory only, because the next start merges again.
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

fn reject_excess_digests() -> Rejection {
    Rejection::new(RejectionCode::Conflict, "the key has more other_digests than a grant can list")
}

impl Validator {
    pub(super) fn handle_reservation(
        &mut self,
        context: &mut Context,
        chain: &Chain,
        coordinator: RelayId,
        request: wire::ReservationRequest,
    ) -> Result<(), Rejection> {
        let reservation = Reservation::from_wire(&require_field("reservation", request.reservation)?)?;
        let request = ReservationRequest { coordinator, request_id: request.request_id, reservation };
        if let Err(rejection) = self.queue_reservation(context, chain, request) {
            self.refuse_reservation(context, &request, rejection);
        }
        Ok(())
    }

    /// Has the next group commit write the reservation.
    fn queue_reservation(
        &mut self,
        context: &Context,
        chain: &Chain,
        request: ReservationRequest,
    ) -> Result<(), Rejection> {
        self.check_reservation(context, chain, &request)?;
        let open_records = self.open_records.as_mut().ok_or_else(reject_disk_failure)?;
        let (ReservationRequest { coordinator, reservation, .. }, roster) =
            (request, chain.get_roster(request.reservation.epoch)?);
        let rate = ReservationRate::new(roster, roster.get_validators(reservation.key.locator()), coordinator);
        open_records.reservations.take_quota(context.uptime, reservation.epoch, coordinator, rate)?;
        open_records.reservations.insert(coordinator, reservation)?;
        open_records.waiters.reservations.push(request);
        Ok(())
    }

    fn check_reservation(
        &self,
        context: &Context,
        chain: &Chain,
        request: &ReservationRequest,
    ) -> Result<(), Rejection> {
        let (epoch, locator) = (request.reservation.epoch, request.reservation.key.locator());
        epoch.check_within(&context.now.open_epochs())?;
        find_shared_group(context, chain, request.coordinator, epoch, locator)?;
        self.check_ready(chain, epoch, locator)?;
        // The clock can have gone back.
        let has_closed = self.open_records.as_ref().is_some_and(|open_records| open_records.has_closed(epoch));
        if has_closed {
            Err(reject_not_ready("the validator has dropped the reservations of the epoch"))
        } else {
            Ok(())
        }
    }

    /// Answers a request whose reservation is on disk.
    pub(super) fn grant_reservation(&self, context: &mut Context, chain: &Chain, request: &ReservationRequest) {
        let checked = self.check_reservation(context, chain, request);
        let roster = match checked.and_then(|()| chain.get_roster(request.reservation.epoch)) {
            Ok(roster) => roster,
            Err(rejection) => return self.refuse_reservation(context, request, rejection),
        };
        let (mut answer, is_complete) = self.build_reservation_answer(request);
        if !is_complete {
            return self.refuse_reservation(context, request, reject_excess_digests());
        }
        let validators = roster.get_validators(request.reservation.key.locator()).ids();
        answer.incarnations = validators.map(|relay_id| self.recovery.incarnations.get_number(relay_id)).collect();
        let statement = request.reservation.hash_grant(roster, &answer.other_digests, &answer.incarnations);
        answer.signature = context.keys.sign_digest(&statement);
        send_validation(context, request.coordinator, Validation::ReservationAnswer(answer));
    }

    pub(super) fn refuse_reservation(&self, context: &mut Context, request: &ReservationRequest, rejection: Rejection) {
        let answer =
            wire::ReservationAnswer { refusal: Some(rejection.into()), ..self.build_reservation_answer(request).0 };
        send_validation(context, request.coordinator, Validation::ReservationAnswer(answer));
    }

    /// Returns an answer with only the key's other digests, and whether it has them all.
    fn build_reservation_answer(&self, request: &ReservationRequest) -> (wire::ReservationAnswer, bool) {
        let Reservation { epoch, key, digest } = request.reservation;
        let mut digests = BTreeSet::from_iter(
            self.open_records.iter().flat_map(|open_records| open_records.reservations.list_digests(epoch, key)),
        );
        digests.remove(&digest);
        let is_complete = digests.len() <= Reservation::MAX_OTHER_DIGESTS;
        let other_digests = ReservationDigest::encode_list(digests.into_iter().take(Reservation::MAX_OTHER_DIGESTS));
        (wire::ReservationAnswer { request_id: request.request_id, other_digests, ..Default::default() }, is_complete)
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
