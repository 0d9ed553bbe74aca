//! What a proxy reports about the network, verified against the registry's signatures.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use prost::Message;
use selkie_protocol::{
    CertifiedMessage, Checkpoint, Directory, Epoch, Group, MAX_ROLLBACK_RANGES, MAX_ROLLBACK_RELAY_IDS,
    MIN_ROLLBACK_RELAYS, Rejection, RejectionCode, RelayId, RelayInfo, Roster, TagPrefix, Timestamp, WRITE_QUORUM,
    hash_bytes, require_field, wire,
};

use crate::Environment;
use crate::rollback_counts::RollbackCounts;

/// Assumed for a region that the proxy has not measured, and the most that its report is believed.
const MAX_ROUND_TRIP: Duration = Duration::from_millis(400);
/// Two clocks that differ by at most this much confirm each other.
const MAX_CONFIRMING_DISTANCE: Duration = Duration::from_secs(5);

/// The newest checkpoint and directory that a proxy holds, and its own measurements.
#[derive(Clone)]
pub struct NetworkView {
    /// Signed by a quorum of the registry's replicas.
    pub checkpoint: Arc<Checkpoint>,
    /// The directory that `checkpoint` names.
    pub directory: Arc<Directory>,
    /// The relays that the proxy cannot reach, sorted. The phone cannot verify this.
    pub unreachable_relays: Vec<RelayId>,
    /// How many of them are in the checkpoint's roster.
    pub(crate) unreachable_member_count: usize,
    /// Whether those are most of that roster.
    is_minority: bool,
    pub(crate) round_trips: Vec<(String, Duration)>,
    /// The phone cannot verify these.
    pub(crate) rollback_counts: RollbackCounts,
    /// The ranges with at least [`WRITE_QUORUM`] relays.
    large_rollbacks: Vec<wire::RollbackRange>,
}

impl NetworkView {
    /// Verifies the answer to a `GetView` that named `held_directory`.
    pub(crate) fn verify(
        environment: &Environment,
        view: &wire::View,
        held_directory: &Arc<Directory>,
    ) -> Result<Self, Rejection> {
        let directory = match view.extract_directory(held_directory.encoded())? {
            None => held_directory.clone(),
            Some(encoded) => environment.cache.directories.get_or_insert_with(&hash_bytes(&encoded), || {
                Directory::decode(&environment.network, encoded.clone()).map(Arc::new)
            })?,
        };
        environment.network.check_unrevoked(directory.replicas(), held_directory)?;
        let checkpoint = verify_checkpoint(environment, &directory, view.checkpoint.as_ref())?;
        if checkpoint.directory_hash != *directory.hash() {
            return Err(Rejection::new(RejectionCode::BadCertificate, "the checkpoint names another directory"));
        }
        let relay_count = directory.relays().count();
        let mut unreachable_relays: Vec<_> =
            view.unreachable_relays.iter().take(relay_count).copied().map(RelayId).collect();
        unreachable_relays.sort_unstable();
        let round_trips = (view.round_trips.iter().take(relay_count))
            .map(|entry| (entry.region.clone(), Duration::from_millis(entry.round_trip_ms.into()).min(MAX_ROUND_TRIP)))
            .collect();
        let is_reachable = |relay_id| unreachable_relays.binary_search(&relay_id).is_err();
        let roster = directory.get_roster(checkpoint.time.epoch());
        let unreachable_member_count =
            roster.map_or(unreachable_relays.len(), |roster| roster.count_unreachable(is_reachable));
        let is_minority = roster.is_some_and(|roster| roster.is_minority(is_reachable));
        let rollback_ranges = (view.rollback_ranges.iter().take(MAX_ROLLBACK_RANGES)).filter(|range| {
            (MIN_ROLLBACK_RELAYS..=relay_count as u32).contains(&range.relay_count)
                && range.relay_ids.len() <= MAX_ROLLBACK_RELAY_IDS
        });
        let rollback_counts = rollback_ranges.clone().cloned().collect();
        let large_rollbacks =
            rollback_ranges.filter(|range| range.relay_count as usize >= WRITE_QUORUM).cloned().collect();
        Ok(Self {
            checkpoint,
            directory,
            unreachable_relays,
            unreachable_member_count,
            is_minority,
            round_trips,
            rollback_counts,
            large_rollbacks,
        })
    }

    /// Whether the proxy reports so many rollbacks among the stores of `prefix` that they can have lost an accepted message.
    pub(crate) fn reports_quorum_rollback(&self, epoch: Epoch, prefix: TagPrefix) -> bool {
        let mut ranges =
            self.large_rollbacks.iter().filter(|range| (range.first_epoch..range.end_epoch).contains(&epoch.0));
        ranges.any(|range| {
            let roster = self.directory.get_roster(epoch).filter(|_| !range.relay_ids.is_empty());
            roster.is_none_or(|roster| {
                roster.get_stores(prefix).ids().filter(|id| range.relay_ids.contains(&id.0)).count() >= WRITE_QUORUM
            })
        })
    }

    /// Returns the roster of `epoch`, if the registry has fixed it.
    pub fn get_roster(&self, epoch: Epoch) -> Result<&Arc<Roster>, Rejection> {
        self.directory.get_leased_roster(&self.checkpoint, epoch)
    }

    /// Whether this view has the later checkpoint. A restored chain replaces the former one at any height.
    pub(crate) fn is_ahead_of(&self, other: &Self) -> bool {
        let get_position = |view: &Self| (view.directory.replicas().revocation_time(), view.checkpoint.height);
        get_position(self) > get_position(other)
    }

    /// Whether the proxy reaches `relay_id`.
    pub fn is_reachable(&self, relay_id: RelayId) -> bool {
        self.unreachable_relays.binary_search(&relay_id).is_err()
    }

    pub(crate) fn has_vote_quorum(&self, validators: Group) -> bool {
        self.count_reachable(validators) >= validators.vote_quorum()
    }

    pub(crate) fn count_reachable(&self, group: Group) -> usize {
        group.ids().filter(|&relay_id| self.is_reachable(relay_id)).count()
    }

    /// Whether the proxy reaches no other relay.
    pub(crate) fn is_isolated(&self) -> bool {
        self.unreachable_relays.len() + 1 >= self.directory.relays().count()
    }

    /// Whether the proxy is cut off from most relays.
    pub(crate) fn is_minority(&self) -> bool {
        self.is_minority
    }

    /// Whether the proxy reaches a signing quorum of the registry's replicas.
    pub fn can_reach_registry(&self) -> bool {
        let replicas = self.directory.replicas();
        replicas.ids().filter(|&relay_id| self.is_reachable(relay_id)).count() >= replicas.signing_quorum()
    }

    /// Returns the round-trip time from the proxy to `region`.
    pub(crate) fn get_round_trip(&self, region: &str) -> Duration {
        self.round_trips.iter().find(|(name, _)| name == region).map_or(MAX_ROUND_TRIP, |&(_, round_trip)| round_trip)
    }

    /// Returns the round-trip time from the proxy to the farthest region.
    pub(crate) fn get_longest_round_trip(&self) -> Duration {
        self.round_trips.iter().map(|&(_, round_trip)| round_trip).max().unwrap_or(MAX_ROUND_TRIP)
    }

    /// Orders relays by their distance from a phone in `home_region`.
    pub(crate) fn get_distance(&self, home_region: &str, relay: &RelayInfo) -> Option<Duration> {
        (relay.region != home_region).then(|| self.get_round_trip(&relay.region))
    }
}

/// Authenticates a checkpoint with the replica sets of `directory`.
pub(crate) fn verify_checkpoint(
    environment: &Environment,
    directory: &Directory,
    signed: Option<&wire::SignedCheckpoint>,
) -> Result<Arc<Checkpoint>, Rejection> {
    let signed = require_field("checkpoint", signed)?;
    let verify = || directory.verify_checkpoint(signed).map(Arc::new);
    let key = hash_bytes(&[&directory.hash()[..], &signed.encode_to_vec()].concat());
    environment.cache.checkpoints.get_or_insert_with(&key, verify)
}

/// Checks a delivered message's certificate.
pub(crate) fn verify_message(
    environment: &Environment,
    directory: &Directory,
    message: wire::CertifiedEnvelope,
) -> Result<CertifiedMessage, Rejection> {
    // Votes sign the roster's hash, so a roster past the lease verifies nothing unless it is the right one.
    let roster = require_field("the epoch's roster", directory.get_roster(message.epoch()))?;
    CertifiedMessage::from_wire(message, roster, &environment.cache.signatures)
}

/// The relays of the regions without coordinators, which have a third of the others' load. Returns none if they are under
/// a third of the roster, and so too few for everyone's requests.
pub(crate) fn list_spare_relays(roster: &Roster) -> BTreeSet<RelayId> {
    let coordinators = roster.relays().iter().filter(|relay| roster.is_coordinator(relay.id));
    let hub_regions = BTreeSet::from_iter(coordinators.map(|relay| &relay.region));
    let others = roster.relays().iter().filter(|relay| !hub_regions.contains(&relay.region));
    let spare_ids = BTreeSet::from_iter(others.map(|relay| relay.id));
    if roster.has_cells() && 3 * spare_ids.len() >= roster.relays().len() { spare_ids } else { BTreeSet::new() }
}

/// Network time minus the phone's clock.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct ClockOffset(pub i64);

impl ClockOffset {
    /// Estimates the offset from a view that was requested at `sent_time` and arrived at `now`, both local.
    pub fn measure(view: &wire::View, sent_time: Timestamp, now: Timestamp) -> Self {
        Self(view.time_ms.checked_signed_diff(sent_time.0.midpoint(now.0)).unwrap_or_default())
    }

    pub fn agrees_with(self, other: Self) -> bool {
        self.get_distance(other) <= MAX_CONFIRMING_DISTANCE
    }

    pub fn to_network_time(self, local_time: Timestamp) -> Timestamp {
        Timestamp(local_time.0.saturating_add_signed(self.0))
    }

    pub fn to_local_time(self, network_time: Timestamp) -> Timestamp {
        Timestamp(network_time.0.saturating_sub_signed(self.0))
    }

    pub fn get_distance(self, other: Self) -> Duration {
        Duration::from_millis(self.0.abs_diff(other.0))
    }
}

#[cfg(test)]
mod tests {
    use selkie_protocol::testing::TestNetwork;
    use selkie_protocol::{ZoneSection, sign_restore};

    use super::*;

    #[test]
    fn spare_relays_are_outside_the_hubs_and_at_least_a_third() {
        for (remote_count, expected_count) in [(8, 8), (7, 0)] {
            let test = TestNetwork::with_edit(24, |file| {
                for (index, relay) in file.relays.iter_mut().enumerate() {
                    relay.region = if index < remote_count { "remote" } else { "hub" }.into();
                }
                file.cells.as_mut().unwrap().zones = vec![ZoneSection { weight: 1, regions: vec!["hub".into()] }];
            });
            assert_eq!(list_spare_relays(test.roster()).len(), expected_count);
        }
    }

    #[test]
    fn departed_relays_put_no_proxy_in_the_minority() {
        let test = TestNetwork::new(12);
        let mut directory = wire::Directory::decode(test.network.genesis.encoded().clone()).unwrap();
        for entry in &mut directory.relays {
            let relay_id = RelayInfo::from_wire(entry.clone()).unwrap().id;
            entry.end_epoch = test.list_relay_ids().skip(9).any(|id| id == relay_id).then_some(1);
        }
        let directory = Arc::new(Directory::decode(&test.network, directory.encode_to_vec().into()).unwrap());
        let checkpoint = test.sign_checkpoint(&wire::Checkpoint {
            time_ms: Epoch(5).start_time().0,
            previous_hash: vec![0; 32].into(),
            root: vec![0; 32].into(),
            directory_hash: directory.hash().to_vec().into(),
            delta_hash: vec![0; 32].into(),
            ..Default::default()
        });
        for (reachable_count, expected) in [(7, false), (5, false), (4, true)] {
            let unreachable_relays = test.list_relay_ids().skip(reachable_count).map(|id| id.0).collect();
            let view = wire::View { checkpoint: Some(checkpoint.clone()), unreachable_relays, ..Default::default() };
            let view = NetworkView::verify(&Environment::new(test.network.clone()), &view, &directory).unwrap();
            assert_eq!(view.is_minority(), expected, "reachable_count = {reachable_count}");
        }
    }

    #[test]
    fn phone_that_knows_of_a_restore_believes_no_former_replica() {
        let test = TestNetwork::new(9);
        let (environment, genesis) = (Environment::new(test.network.clone()), &test.network.genesis);
        let public_keys = test.relay_keys[4..].iter().map(|keys| keys.public_key().as_bytes().to_vec().into());
        let mut restored = wire::Directory::decode(genesis.encoded().clone()).unwrap();
        restored.handovers.push(sign_restore(
            &test.operator_keys,
            genesis.replicas(),
            public_keys.collect(),
            Timestamp(1),
        ));
        let restored = Arc::new(Directory::decode(&test.network, restored.encode_to_vec().into()).unwrap());
        let checkpoint = test.sign_checkpoint(&wire::Checkpoint {
            height: u64::MAX,
            previous_hash: vec![0; 32].into(),
            root: vec![0; 32].into(),
            directory_hash: genesis.hash().to_vec().into(),
            delta_hash: vec![0; 32].into(),
            ..Default::default()
        });
        let view =
            wire::View { checkpoint: Some(checkpoint), directory: genesis.encoded().clone(), ..Default::default() };
        for (directory, expected) in [(genesis, true), (&restored, false)] {
            assert_eq!(NetworkView::verify(&environment, &view, directory).is_ok(), expected);
            assert_eq!(verify_checkpoint(&environment, directory, view.checkpoint.as_ref()).is_ok(), expected);
        }
    }
}
