//! Grants: a validator's statements that reservations are on its disk.
//!
//! A coordinator sends its reservations in batches, and each validator signs the Merkle root of a batch once. A phone gets
//! its reservation's path, and the aggregate of a quorum's signatures.

use bytes::Bytes;

use crate::batch_tree::{MAX_LEAF_COUNT, build_tree, follow_path};
use crate::ed25519::{SignedDigest, aggregate_signatures};
use crate::vote::{Vote, are_consistent, find_consistent_quorum, get_signer_mask, list_signer_indices};
use crate::{Group, Hash, RelayKeys, Reservation, Roster, SignatureChecker, hash_parts, wire};

/// The most reservations in one request to a validator.
pub const MAX_RESERVATION_BATCH: usize = MAX_LEAF_COUNT;

/// A refused reservation's leaf, which no reservation hashes to.
const REFUSED_LEAF: Hash = [0; 32];

fn hash_leaf(reservation: &Reservation, other_digests: &[u8]) -> Hash {
    let (epoch, key) = (reservation.epoch.0.to_le_bytes(), reservation.key.locator());
    hash_parts("selkie reservation leaf v1", &[&epoch, key.as_bytes(), reservation.digest.as_bytes(), other_digests])
}

fn hash_grant(roster: &Roster, root: &Hash, incarnations: &[u64]) -> Hash {
    let numbers = Vec::from_iter(incarnations.iter().flat_map(|number| number.to_le_bytes()));
    hash_parts("selkie reservation grant v3", &[roster.hash(), root, &numbers])
}

/// One validator's grant of one reservation. Its signature may be invalid.
#[derive(Clone)]
pub struct Grant {
    vote: Vote,
    /// What the signature is on.
    digest: Hash,
    other_digests: Bytes,
    batch_index: u32,
    batch_path: Bytes,
}

impl Grant {
    fn to_claim<'a>(&self, group: Group<'a>) -> SignedDigest<'a> {
        self.vote.to_claim(group, self.digest)
    }

    fn to_wire(&self, group: Group) -> wire::ReservationGrant {
        wire::ReservationGrant {
            other_digests: self.other_digests.clone(),
            incarnations: self.vote.incarnations[..group.size()].to_vec(),
            batch_index: self.batch_index,
            batch_path: self.batch_path.clone(),
        }
    }

    /// Whether the signature is valid, which then holds for all grants of the same answer. `group` is the signer's cell.
    pub fn is_signed(&self, group: Group, checker: &SignatureChecker) -> bool {
        checker.are_valid([self.to_claim(group)])
    }

    /// Returns the `grants` of a vote quorum of `group`, of which none comes from an incarnation that another knows to be
    /// over: its successor can have merged before the reservation reached the others. It checks no signature.
    pub fn select_quorum<'a>(grants: &'a [Self], group: Group) -> Option<Vec<&'a Self>> {
        Some(find_consistent_quorum(grants, |grant| &grant.vote, group.vote_quorum())?.collect())
    }
}

impl wire::ReservationAnswer {
    /// The status of the reservation with `index` in the request.
    pub fn get_status(&self, index: usize) -> wire::ReservationStatus {
        self.statuses.get(index).cloned().unwrap_or_default()
    }

    fn build_tree(&self, batch: &[Reservation]) -> (Hash, Vec<u8>) {
        let compute_leaf = |(index, reservation)| match self.get_status(index) {
            wire::ReservationStatus { is_refused: true, .. } => REFUSED_LEAF,
            wire::ReservationStatus { other_digests, .. } => hash_leaf(reservation, &other_digests),
        };
        build_tree(&Vec::from_iter(batch.iter().enumerate().map(compute_leaf)))
    }

    /// Signs the `statuses` and `incarnations` for `batch`, which is not empty. `roster` is that of its epoch.
    pub fn sign_batch(&mut self, keys: &RelayKeys, roster: &Roster, batch: &[Reservation]) {
        self.signature = keys.select_for_roster(roster).sign_digest(&hash_grant(
            roster,
            &self.build_tree(batch).0,
            &self.incarnations,
        ));
    }

    /// Returns the grant of each reservation of `batch` that the validator with `signer_index` has not refused, with its
    /// index. A malformed answer has none.
    pub fn list_grants(&self, roster: &Roster, batch: &[Reservation], signer_index: usize) -> Vec<(usize, Grant)> {
        let group = roster.get_validators(batch[0].key.locator());
        let Ok(vote) = Vote::new(group, signer_index, &self.incarnations, &self.signature) else { return Vec::new() };
        let (root, paths) = self.build_tree(batch);
        let (digest, path_bytes) = (hash_grant(roster, &root, &self.incarnations), paths.len() / batch.len());
        let paths = Bytes::from(paths);
        let create_grant = |index: usize| {
            let wire::ReservationStatus { is_refused, other_digests } = self.get_status(index);
            let batch_path = paths.slice(index * path_bytes..(index + 1) * path_bytes);
            (!is_refused)
                .then_some((index, Grant { vote, digest, other_digests, batch_index: index as u32, batch_path }))
        };
        (0..batch.len()).filter_map(create_grant).collect()
    }
}

impl wire::Reserved {
    /// Encodes `grants`, which have different signers in `group`.
    pub fn new(other_digests: Bytes, mut grants: Vec<&Grant>, group: Group) -> Self {
        grants.sort_unstable_by_key(|grant| grant.vote.signer_index);
        let is_uniform = grants.iter().all(|grant| grant.digest == grants[0].digest);
        let listed = grants.iter().take(if is_uniform { 1 } else { grants.len() });
        Self {
            other_digests,
            signer_mask: get_signer_mask(grants.iter().map(|grant| &grant.vote)),
            grants: listed.map(|grant| grant.to_wire(group)).collect(),
            signature: aggregate_signatures(&Vec::from_iter(grants.iter().map(|grant| grant.to_claim(group)))),
            substitute_id: None,
        }
    }

    /// Whether a vote quorum has granted `reservation`, and none of its grants outdates another. `roster` is that of the epoch.
    pub fn has_quorum(&self, reservation: &Reservation, roster: &Roster, checker: &SignatureChecker) -> bool {
        let group = roster.get_validators(reservation.key.locator());
        let quorum = group.vote_quorum();
        if self.signer_mask.count_ones() as usize != quorum || ![1, quorum].contains(&self.grants.len()) {
            return false;
        }
        let decode_grant = |(signer_index, grant): (_, &wire::ReservationGrant)| {
            let vote = Vote::without_signature(group, signer_index, &grant.incarnations).ok()?;
            let root = follow_path(hash_leaf(reservation, &grant.other_digests), grant.batch_index, &grant.batch_path)?;
            Some((vote, vote.to_statement(group, hash_grant(roster, &root, &grant.incarnations))))
        };
        let grants = list_signer_indices(self.signer_mask).zip(self.grants.iter().cycle()).map(decode_grant);
        grants.collect::<Option<(Vec<_>, Vec<_>)>>().is_some_and(|(votes, statements)| {
            are_consistent(votes.iter()) && checker.is_aggregate_valid(&statements, &self.signature)
        })
    }
}

#[cfg(test)]
mod tests {
    use selkie_rln::IdentitySecret;

    use super::*;
    use crate::testing::TestNetwork;
    use crate::{Epoch, ReservationDigest, ReservationKey};

    /// Eight relays have one cell.
    fn create_batch(count: u8) -> (TestNetwork, Vec<Reservation>) {
        let secret = IdentitySecret::from_bytes(&[1; 32]).unwrap();
        let create_reservation = |byte| {
            let key = ReservationKey::from_bytes(&[byte; 32]).unwrap();
            Reservation { epoch: Epoch(1), key, digest: ReservationDigest::compute(&secret, &key, &[0; 32]) }
        };
        (TestNetwork::new(8), (0..count).map(create_reservation).collect())
    }

    /// Returns the reply for the reservation with `index`, after the validators 1 to 5 have answered with `list_statuses`.
    fn build_reply(
        (test, batch): &(TestNetwork, Vec<Reservation>),
        index: usize,
        list_statuses: impl Fn(usize) -> Vec<wire::ReservationStatus>,
    ) -> wire::Reserved {
        let (roster, group) = (test.roster(), test.roster().get_validators(batch[0].key.locator()));
        let grants = Vec::from_iter((1..6).rev().flat_map(|signer_index| {
            let statuses = list_statuses(signer_index);
            let mut answer = wire::ReservationAnswer { statuses, incarnations: vec![1; 8], ..Default::default() };
            answer.sign_batch(test.get_keys(group.get_member(signer_index).unwrap().id), roster, batch);
            answer.list_grants(roster, batch, signer_index).into_iter().filter(|(other, _)| *other == index)
        }));
        wire::Reserved::new(Bytes::new(), grants.iter().map(|(_, grant)| grant).collect(), group)
    }

    fn list_granted((test, batch): &(TestNetwork, Vec<Reservation>), reply: &wire::Reserved) -> Vec<usize> {
        let checker = SignatureChecker::default();
        (0..batch.len()).filter(|&index| reply.has_quorum(&batch[index], test.roster(), &checker)).collect()
    }

    #[test]
    fn reply_grants_only_its_own_reservation_of_the_batch() {
        for count in [1, 2, 7, 16] {
            let batch = create_batch(count);
            for index in 0..count.into() {
                let reply = build_reply(&batch, index, |_| Vec::new());
                assert_eq!((reply.grants.len(), list_granted(&batch, &reply)), (1, vec![index]));
            }
        }
    }

    #[test]
    fn refusal_or_other_digest_affects_only_its_reservation_and_cannot_be_removed() {
        let batch = create_batch(3);
        let list_statuses = |signer_index| {
            let refused = wire::ReservationStatus { is_refused: signer_index == 2, ..Default::default() };
            let other_digests = vec![7; if signer_index == 4 { 48 } else { 0 }].into();
            vec![refused, wire::ReservationStatus { is_refused: false, other_digests }, Default::default()]
        };
        let mut replies = [0, 1, 2].map(|index| build_reply(&batch, index, list_statuses));
        assert_eq!(replies.each_ref().map(|reply| list_granted(&batch, reply)), [vec![], vec![1], vec![2]]);
        assert_eq!(std::mem::take(&mut replies[1].grants[3].other_digests).len(), 48);
        assert!(list_granted(&batch, &replies[1]).is_empty());
    }
}
