//! `selkie roster add-replica` and `remove-replica`. Each also cancels the other while that is pending.

use anyhow::{Result, bail, ensure};
use selkie_protocol::wire::operator_command::Action;
use selkie_protocol::{Directory, RelayId, RelayInfo, wire};
use serde_json::json;

use super::{CommandSigner, Summary, resolve_label};

/// Which of the two commands runs.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum CountChange {
    Add,
    Remove,
}

impl CountChange {
    /// Returns what a timeout leaves behind, and how to end it.
    pub fn describe_timeout(self, label: &str) -> String {
        let (condition, reverse_command) = match self {
            Self::Add => (format!("{label} runs and has caught up"), "remove-replica"),
            Self::Remove => ("at most two of the remaining replicas are down".into(), "add-replica"),
        };
        format!(
            "the change may be pending until {condition}; repeat the command to wait for it, or cancel it with \
             `{reverse_command} {label}`"
        )
    }

    /// Returns the command that makes this change for `relay` after `status`, or `None` if it is pending already.
    fn plan_action(
        self,
        directory: &Directory,
        status: &wire::RegistryStatus,
        relay: &RelayInfo,
    ) -> Result<Option<Action>> {
        let (public_key, is_addition) = (relay.public_key.as_bytes().to_vec().into(), self == Self::Add);
        let is_done = status.signer_ids.contains(&relay.id.0) == is_addition;
        let Some(pending) = status.pending_replacement else {
            return Ok(Some(match self {
                // The reverse command can be uncommitted, so one without effect takes its sequence number.
                _ if is_done => Action::AdvanceSequence(wire::AdvanceSequence {}),
                Self::Add => {
                    Action::ReplaceReplica(wire::ReplaceReplica { new_public_key: public_key, ..Default::default() })
                }
                Self::Remove => {
                    Action::ReplaceReplica(wire::ReplaceReplica { old_public_key: public_key, ..Default::default() })
                }
            }));
        };
        if pending.old_id.xor(pending.new_id) != Some(relay.id.0) {
            bail!(describe_pending_change(directory, pending));
        }
        Ok(is_done.then_some(Action::CancelReplacement(wire::CancelReplacement {})))
    }
}

/// Names the change of the replica set that takes out `old_name` and puts in `new_name`.
pub fn describe_change(old_name: Option<&str>, new_name: Option<&str>) -> String {
    match (old_name, new_name) {
        (Some(old_name), Some(new_name)) => format!("the replacement of {old_name} by {new_name}"),
        (Some(name), None) => format!("the removal of replica {name}"),
        (None, name) => format!("the addition of replica {}", name.unwrap_or_default()),
    }
}

/// Returns the error of a command that has to wait for `pending`.
pub fn describe_pending_change(directory: &Directory, pending: wire::PendingReplacement) -> String {
    let get_name = |id| directory.get_relay(RelayId(id)).map_or(RelayId(id).to_string(), |relay| relay.name.clone());
    let change = describe_change(pending.old_id.map(get_name).as_deref(), pending.new_id.map(get_name).as_deref());
    format!("{change} is pending; wait for it, or cancel it with the reverse command")
}

impl CommandSigner {
    pub(super) async fn change_replica_count(&self, label: &str, change: CountChange) -> Result<Summary> {
        let (relay, sequence) = loop {
            let (status, directory) = (self.client.fetch_current_status().await?, self.client.fetch_directory().await?);
            let relay = resolve_label(&directory, label)?;
            let sequence = match change.plan_action(&directory, &status, relay)? {
                Some(action) => self.submit_after(status.command_sequence, action).await?,
                None => Some(status.command_sequence),
            };
            // The plan holds only for the command that follows `status`.
            if let Some(sequence) = sequence {
                break (relay.clone(), sequence);
            }
        };
        let voter_ids = self.wait_for_voters(sequence).await?;
        let (name, is_replica, replica_count) = (&relay.name, voter_ids.contains(&relay.id.0), voter_ids.len());
        ensure!(is_replica == (change == CountChange::Add), "another command has cancelled the change of relay {name}");
        let state = if is_replica { "is" } else { "is not" };
        let text = format!("Relay {name} {state} a registry replica. There are {replica_count}.");
        Ok((text, json!({ "id": relay.id.to_string(), "replica_count": replica_count })))
    }
}
