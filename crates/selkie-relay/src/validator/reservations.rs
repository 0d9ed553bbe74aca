//! The shares that phones have announced. They only inform a member's other copies, and affect no vote.

use std::collections::hash_map::Entry;
use std::collections::{BTreeMap, BTreeSet, HashMap, VecDeque};

use selkie_protocol::wire::validation_message::Body as Validation;
use selkie_protocol::{Epoch, Rejection, RelayId, Reservation, ShareDigest, require_field, wire};
use selkie_rln::Nullifier;

use super::request::find_shared_group;
use super::{Validator, send_validation};
use crate::chain::Chain;
use crate::context::Context;

/// For each coordinator. A reservation needs no proof, so a flood displaces the oldest instead of blocking new ones. The
/// share has normally been recorded long before.
const MAX_RESERVATIONS: usize = 16_384;

/// The first digest that one coordinator has sent for each nullifier. No coordinator can displace another's.
#[derive(Default)]
struct CoordinatorTable {
    digests: HashMap<(Epoch, Nullifier), ShareDigest>,
    /// The keys of `digests`, oldest first.
    keys: VecDeque<(Epoch, Nullifier)>,
}

#[derive(Default)]
pub struct Reservations(BTreeMap<RelayId, CoordinatorTable>);

impl Reservations {
    fn insert(&mut self, coordinator: RelayId, Reservation { epoch, nullifier, digest }: Reservation) {
        let table = self.0.entry(coordinator).or_default();
        if let Entry::Vacant(entry) = table.digests.entry((epoch, nullifier)) {
            entry.insert(digest);
            table.keys.push_back((epoch, nullifier));
        }
        if table.keys.len() > MAX_RESERVATIONS
            && let Some(key) = table.keys.pop_front()
        {
            table.digests.remove(&key);
        }
    }

    fn list_digests(&self, epoch: Epoch, nullifier: Nullifier) -> impl Iterator<Item = ShareDigest> {
        self.0.values().filter_map(move |table| table.digests.get(&(epoch, nullifier)).copied())
    }

    pub fn remove_before(&mut self, first_epoch: Epoch) {
        self.0.retain(|_, table| {
            while let Some(key) = table.keys.pop_front_if(|(epoch, _)| *epoch < first_epoch) {
                table.digests.remove(&key);
            }
            !table.keys.is_empty()
        });
    }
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
        let mut answer = wire::ReservationAnswer { request_id: request.request_id, ..Default::default() };
        match self.reserve_nullifier(context, chain, coordinator, reservation) {
            Ok(digests) => answer.other_digests = ShareDigest::encode_list(digests),
            Err(rejection) => answer.refusal = Some(rejection.into()),
        }
        send_validation(context, coordinator, Validation::ReservationAnswer(answer));
        Ok(())
    }

    /// Returns the digests of the nullifier's other shares.
    fn reserve_nullifier(
        &mut self,
        context: &Context,
        chain: &Chain,
        coordinator: RelayId,
        reservation @ Reservation { epoch, nullifier, digest }: Reservation,
    ) -> Result<BTreeSet<ShareDigest>, Rejection> {
        epoch.check_within(&context.now.open_epochs())?;
        find_shared_group(context, chain, coordinator, epoch, &nullifier)?;
        self.check_ready(chain, epoch, &nullifier)?;
        self.reservations.insert(coordinator, reservation);
        let records = self.ledger.as_ref().and_then(|ledger| ledger.epochs.get(&epoch));
        let recorded = records.into_iter().flat_map(|records| records.list_shares(&nullifier)).map(ShareDigest::new);
        let digests = recorded.chain(self.reservations.list_digests(epoch, nullifier));
        Ok(digests.filter(|&other| other != digest).take(Reservation::MAX_OTHER_DIGESTS).collect())
    }
}

#[cfg(test)]
mod tests {
    use selkie_rln::Signal;

    use super::*;

    fn create_reservation(index: usize) -> Reservation {
        let nullifier = Signal::derive("test", &[&index.to_le_bytes()]).as_bytes().to_vec().into();
        Reservation::from_wire(&wire::Reservation { epoch: 1, nullifier, share_digest: vec![0; 48].into() }).unwrap()
    }

    #[test]
    fn flood_displaces_only_the_oldest_reservations_of_its_coordinator() {
        let mut reservations = Reservations::default();
        reservations.insert(RelayId(1), create_reservation(0));
        (0..=MAX_RESERVATIONS).for_each(|index| reservations.insert(RelayId(2), create_reservation(index)));
        let count_digests = |index| reservations.list_digests(Epoch(1), create_reservation(index).nullifier).count();
        assert_eq!([0, 1, MAX_RESERVATIONS].map(count_digests), [1, 1, 1]);
        assert_eq!(reservations.0[&RelayId(2)].digests.len(), MAX_RESERVATIONS);
        reservations.remove_before(Epoch(1));
        assert_eq!(reservations.0.len(), 2);
        reservations.remove_before(Epoch(2));
        assert!(reservations.0.is_empty());
    }
}
