//! `selkie roster replace-replica`: starts, redirects or cancels a replacement, and waits for the new voters.

use anyhow::{Result, bail, ensure};
use selkie_protocol::wire::operator_command::Action;
use selkie_protocol::{Directory, RelayId, RelayInfo, ReplicaSet, wire};
use serde_json::json;
use tokio::time::sleep;

use super::replica_count::describe_pending_change;
use super::{CommandSigner, RETRY_DELAY, Summary, resolve_label};

/// Returns what a timeout leaves behind, and how to end it.
pub fn describe_timeout(old_label: &str, new_label: &str) -> String {
    format!(
        "the replacement may be pending until {new_label} runs and has caught up; repeat the command to wait for it, or \
         cancel it with `replace-replica {new_label} {old_label}`"
    )
}

/// What `replace-replica` has to submit.
#[derive(Debug, PartialEq, Eq)]
enum ReplacementPlan {
    Start,
    /// No change: the replacement is pending, or it is the last one that took place.
    Wait,
    /// A cancellation, and then the replacement by another successor.
    Redirect,
    Cancel {
        successor_id: RelayId,
    },
}

/// Returns the plan, the replica to replace and its successor. For a cancellation, both are the replica that remains.
fn plan_replacement<'a>(
    directory: &'a Directory,
    status: &wire::RegistryStatus,
    old_label: &str,
    new_label: &str,
) -> Result<(ReplacementPlan, &'a RelayInfo, &'a RelayInfo)> {
    let new = resolve_label(directory, new_label)?;
    let Some(pending) = status.pending_replacement else {
        let old = resolve_label(directory, old_label)?;
        let is_replaced = status.signer_ids.contains(&new.id.0) && !status.signer_ids.contains(&old.id.0);
        // The voters change only after the directory has the handover.
        let was_predecessor = status.voter_ids.contains(&old.id.0) && !status.voter_ids.contains(&new.id.0)
            || find_replaced_set(directory, old.id, new.id)
                .is_some_and(|set| set.contains(old.id) && !set.contains(new.id));
        let plan = if is_replaced && was_predecessor { ReplacementPlan::Wait } else { ReplacementPlan::Start };
        return Ok((plan, old, new));
    };
    let Some((replica_id, successor_id)) = pending.old_id.map(RelayId).zip(pending.new_id.map(RelayId)) else {
        // A replacement among six ends with the removal of the replaced replica.
        let old = resolve_label(directory, old_label)?;
        let is_last_step =
            pending.old_id == Some(old.id.0) && status.signer_ids.contains(&new.id.0) && old.id != new.id;
        ensure!(is_last_step, describe_pending_change(directory, pending));
        return Ok((ReplacementPlan::Wait, old, new));
    };
    let replica = resolve_label(directory, &replica_id.to_string())?;
    let successor = directory.get_relay(successor_id);
    let is_known = directory.relays().any(|relay| relay.name == old_label || relay.id.to_string() == old_label);
    // The directory forgets the name of a successor that has departed.
    let is_forgotten = !is_known && successor.is_none() && new.id == replica.id;
    let old_id = if is_forgotten { successor_id } else { resolve_label(directory, old_label)?.id };
    if (old_id, new.id) == (successor_id, replica.id) {
        return Ok((ReplacementPlan::Cancel { successor_id }, replica, replica));
    }
    if ![replica.id, successor_id].contains(&old_id) || old_id == new.id {
        let successor_name = successor.map_or_else(|| successor_id.to_string(), |relay| relay.name.clone());
        bail!(
            "the replacement of {0} is pending until {successor_name} runs and has caught up; wait for it, or cancel it \
             with `replace-replica {successor_name} {0}`",
            replica.name
        );
    }
    // The registry would refuse these only after the cancellation.
    ensure!(!status.signer_ids.contains(&new.id.0), "relay {} is a registry replica already", new.name);
    ensure!(
        new.end_epoch.is_none(),
        "relay {} has been removed from the roster; name another successor, or cancel the pending replacement with \
         `replace-replica {successor_id} {}`",
        new.name,
        replica.name
    );
    Ok((if new.id == successor_id { ReplacementPlan::Wait } else { ReplacementPlan::Redirect }, replica, new))
}

/// Returns the replica set before the last change, which among six passes through a set with both relays.
fn find_replaced_set(directory: &Directory, old_id: RelayId, new_id: RelayId) -> Option<&ReplicaSet> {
    directory.list_previous_replicas().take(2).find(|set| !(set.contains(old_id) && set.contains(new_id)))
}

fn build_replacement(old: &RelayInfo, new: &RelayInfo) -> Action {
    let [old_public_key, new_public_key] = [old, new].map(|relay| relay.public_key.as_bytes().to_vec().into());
    Action::ReplaceReplica(wire::ReplaceReplica { old_public_key, new_public_key })
}

impl CommandSigner {
    pub(super) async fn replace_replica(&self, old_label: &str, new_label: &str) -> Result<Summary> {
        let (status, directory) = (self.client.fetch_current_status().await?, self.client.fetch_directory().await?);
        let (plan, old, new) = plan_replacement(&directory, &status, old_label, new_label)?;
        let cancellation = Action::CancelReplacement(wire::CancelReplacement {});
        let last_sequence = status.command_sequence;
        let sequence = match plan {
            ReplacementPlan::Start => self.submit_after(last_sequence, build_replacement(old, new)).await?,
            ReplacementPlan::Wait if status.pending_replacement.is_some() => Some(last_sequence),
            // These labels also cancel the reverse replacement, which can be uncommitted. A command without effect takes
            // its sequence number.
            ReplacementPlan::Wait => {
                self.submit_after(last_sequence, Action::AdvanceSequence(wire::AdvanceSequence {})).await?
            }
            ReplacementPlan::Redirect => match self.submit_after(last_sequence, cancellation).await? {
                // `old_label` can name the cancelled successor.
                Some(_) => Some(self.submit_action(build_replacement(old, new)).await?),
                None => None,
            },
            ReplacementPlan::Cancel { .. } => self.submit_after(last_sequence, cancellation).await?,
        };
        // The plan holds only for the command that follows `status`.
        let Some(sequence) = sequence else { return Box::pin(self.replace_replica(old_label, new_label)).await };
        let voter_ids = self.wait_for_voters(sequence).await?;
        if let ReplacementPlan::Cancel { successor_id } = plan {
            ensure!(
                !voter_ids.contains(&successor_id.0),
                "relay {successor_id} had become a replica already; undo that with `remove-replica {successor_id}`"
            );
            let text = format!("Cancelled the replacement. Relay {} remains a registry replica.", old.name);
            return Ok((text, json!({ "old_id": successor_id.to_string(), "new_id": new.id.to_string() })));
        }
        ensure!(
            voter_ids.contains(&new.id.0),
            "relay {} has not become a replica: the replacement was cancelled, or a replica has left the roster",
            new.name
        );
        let text = format!("Relay {} has replaced {} as a registry replica.", new.name, old.name);
        Ok((text, json!({ "old_id": old.id.to_string(), "new_id": new.id.to_string() })))
    }

    /// Returns the voters once they are the replica set that the command `sequence` has led to.
    pub(super) async fn wait_for_voters(&self, sequence: u64) -> Result<Vec<u32>> {
        loop {
            let mut status = self.client.fetch_status().await?;
            status.signer_ids.sort_unstable();
            status.voter_ids.sort_unstable();
            // No later command takes effect before this one's replacement has ended.
            let has_ended = status.command_sequence > sequence
                || status.command_sequence == sequence && status.pending_replacement.is_none();
            if has_ended && status.voter_ids == status.signer_ids {
                return Ok(status.voter_ids);
            }
            sleep(RETRY_DELAY).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use prost::Message;
    use selkie_protocol::testing::TestNetwork;

    use super::*;

    /// Plans a command while relay 5 is the pending successor of relay 0 and has been pruned, and relay 6 is leaving.
    fn plan_with_pruned_successor(old_label: &str, new_label: &str) -> Result<ReplacementPlan> {
        let test = TestNetwork::new(9);
        let ids: Vec<_> = test.list_relay_ids().map(|id| id.0).collect();
        let mut edited = wire::Directory::decode(test.network.genesis.encoded().clone()).unwrap();
        edited.relays.retain(|relay| relay.name != "relay-5");
        edited.relays.iter_mut().find(|relay| relay.name == "relay-6").unwrap().end_epoch = Some(100);
        let directory = Directory::decode(&test.network, edited.encode_to_vec().into()).unwrap();
        let status = wire::RegistryStatus {
            signer_ids: ids[..5].to_vec(),
            pending_replacement: Some(wire::PendingReplacement { old_id: Some(ids[0]), new_id: Some(ids[5]) }),
            ..Default::default()
        };
        plan_replacement(&directory, &status, old_label, new_label).map(|(plan, ..)| plan)
    }

    #[test]
    fn replacement_by_a_pruned_successor_can_be_cancelled_or_redirected() {
        let plan = plan_with_pruned_successor("relay-5", "relay-0").unwrap();
        let ReplacementPlan::Cancel { successor_id } = plan else { panic!("the plan is {plan:?}") };
        assert_eq!(plan_with_pruned_successor(&successor_id.to_string(), "relay-0").unwrap(), plan);
        assert_eq!(plan_with_pruned_successor("relay-0", "relay-7").unwrap(), ReplacementPlan::Redirect);
        let error = plan_with_pruned_successor("relay-1", "relay-7").unwrap_err().to_string();
        assert!(error.contains(&format!("`replace-replica {successor_id} relay-0`")), "{error}");
    }

    #[test]
    fn invalid_successor_is_refused_before_the_cancellation() {
        for (new_label, expected) in [("relay-1", "replica already"), ("relay-6", "has been removed")] {
            let error = plan_with_pruned_successor("relay-0", new_label).unwrap_err().to_string();
            assert!(error.contains(expected), "{error}");
        }
    }
}
