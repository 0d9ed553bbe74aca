//! The grants of reservations: a validator's answer for a batch, and the aggregate that a phone gets.

use prost::Message;
use selkie_protocol::{Reservation, ReservationDigest, ReservationKey, SignatureChecker, wire};

use crate::fixture::{FIRST_EPOCH, MEMBERS, TEST};

fn create_reservation(byte: u8) -> Reservation {
    let key = ReservationKey::from_bytes(&[byte; 32]).unwrap();
    Reservation { epoch: FIRST_EPOCH, key, digest: ReservationDigest::compute(&MEMBERS[0], &key, &[0; 32]) }
}

fn create_batch() -> [Reservation; 3] {
    [1, 2, 3].map(create_reservation)
}

pub fn sign_answer(signer_index: usize) -> wire::ReservationAnswer {
    let (roster, batch) = (TEST.roster(), create_batch());
    let group = roster.get_validators(batch[0].key.locator());
    let mut answer = wire::ReservationAnswer { incarnations: vec![1; group.size()], ..Default::default() };
    answer.sign_batch(TEST.get_keys(group.get_member(signer_index).unwrap().id), roster, &batch);
    answer
}

pub fn verify_answer(input: &[u8]) -> bool {
    let (roster, batch) = (TEST.roster(), create_batch());
    let grants = wire::ReservationAnswer::decode(input).unwrap_or_default().list_grants(roster, &batch, 0);
    grants
        .iter()
        .any(|(_, grant)| grant.is_signed(roster.get_validators(batch[0].key.locator()), &SignatureChecker::default()))
}

pub fn build_aggregate() -> Vec<u8> {
    let (roster, batch) = (TEST.roster(), create_batch());
    let group = roster.get_validators(batch[0].key.locator());
    let grants = Vec::from_iter(
        (0..group.vote_quorum()).map(|index| sign_answer(index).list_grants(roster, &batch, index).remove(0).1),
    );
    wire::Reserved::new(Default::default(), grants.iter().collect(), group).encode_to_vec()
}

/// No edit may grant a reservation that no validator has signed.
pub fn verify_aggregate(input: &[u8]) -> bool {
    let reserved = wire::Reserved::decode(input).unwrap_or_default();
    let has_quorum = |byte| reserved.has_quorum(&create_reservation(byte), TEST.roster(), &SignatureChecker::default());
    assert!(!has_quorum(4));
    has_quorum(1)
}
