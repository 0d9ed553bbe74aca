//! Finds a registry that has a leader and running replicas, and still does not work.

use std::collections::BTreeSet;
use std::time::Duration;

use selkie_protocol::{RelayId, Timestamp, wire};

use super::status::RelayReport;

/// Each epoch starts with a checkpoint that extends the lease. It may take this long, with an election before it.
const CHECKPOINT_TIMEOUT: Duration = Duration::from_secs(20);
/// Slashings make five checkpoints a second, and the replicas' reports can be 2 s old.
const MAX_REPLICA_LAG_HEIGHT: u64 = 16;

/// Returns the registry's problems at `now`, when the newest checkpoint is from `checkpoint_time`.
pub(super) fn list_registry_problems(
    checkpoint_time: Timestamp,
    now: Timestamp,
    status: Option<&wire::RegistryStatus>,
    relays: &[RelayReport],
) -> Vec<String> {
    let mut problems = Vec::new();
    if checkpoint_time.epoch() < (now - CHECKPOINT_TIMEOUT).epoch() {
        let age_s = now.duration_since(checkpoint_time).as_secs();
        problems.push(format!("the registry has signed no checkpoint for {age_s} s"));
    }
    let conflicts =
        relays.iter().filter_map(|relay| Some(format!("{} at height {}", relay.name, relay.conflict_height?)));
    let conflicts = Vec::from_iter(conflicts).join(", ");
    problems.extend((!conflicts.is_empty()).then(|| format!("signed checkpoints conflict, as seen by {conflicts}")));
    for id in BTreeSet::from_iter(relays.iter().filter_map(|relay| relay.blocking_relay_id)) {
        let name = relays.iter().find(|relay| relay.id == id).map_or(id.to_string(), |relay| relay.name.clone());
        problems.push(format!("the later chain of {name} blocks the restore"));
    }
    let Some(status) = status else { return problems };
    if status.voter_ids.iter().any(|id| !status.signer_ids.contains(id)) {
        problems.push("a former replica is still a voter".into());
    }
    for replica in status.replicas.iter().filter(|replica| replica.phase() == wire::ReplicaPhase::Running) {
        let lag_height = status.height.saturating_sub(replica.height);
        let relay = relays.iter().find(|relay| relay.id == RelayId(replica.relay_id));
        if let Some(relay) = relay.filter(|_| lag_height > MAX_REPLICA_LAG_HEIGHT) {
            problems.push(format!("replica {} is {lag_height} checkpoints behind", relay.name));
        }
    }
    problems
}

#[cfg(test)]
mod tests {
    use selkie_protocol::Epoch;

    use super::*;

    /// Checks a registry whose last checkpoint has started an epoch, `age_s` later and after `edit`.
    fn list_problems(age_s: u64, edit: fn(&mut wire::RegistryStatus, &mut RelayReport)) -> Vec<String> {
        let (time, mut relay) = (Epoch(100).start_time(), RelayReport::default());
        (relay.name, relay.id) = ("a".into(), RelayId(1));
        let replica =
            wire::ReplicaStatus { relay_id: 1, phase: wire::ReplicaPhase::Running.into(), height: 99, recovery_id: 0 };
        let mut status = wire::RegistryStatus {
            height: 100,
            replicas: vec![replica],
            signer_ids: vec![1, 2],
            voter_ids: vec![2, 1],
            ..Default::default()
        };
        edit(&mut status, &mut relay);
        list_registry_problems(time, time + Duration::from_secs(age_s), Some(&status), &[relay])
    }

    #[test]
    fn registry_that_misses_the_checkpoint_of_an_epoch_has_stopped() {
        assert!(list_problems(79, |_, _| {}).is_empty());
        assert_eq!(list_problems(80, |_, _| {}), ["the registry has signed no checkpoint for 80 s"]);
    }

    #[test]
    fn conflict_former_voter_and_lagging_replica_are_problems() {
        let conflict = list_problems(0, |_, relay| relay.conflict_height = Some(7));
        assert_eq!(conflict, ["signed checkpoints conflict, as seen by a at height 7"]);
        assert_eq!(list_problems(0, |status, _| status.voter_ids.push(3)), ["a former replica is still a voter"]);
        assert_eq!(list_problems(0, |status, _| status.height = 119), ["replica a is 20 checkpoints behind"]);
    }
}
