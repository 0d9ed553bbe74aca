//! `selkie roster replace-replica`: starts, redirects or cancels a replacement, and waits for the new voters.

use anyhow::{Result, bail, ensure};
use selkie_protocol::wire::operator_command::Action;
use selkie_protocol::{RelayId, RelayInfo, wire};
use serde_json::json;
use tokio::time::sleep;

use super::{CommandSigner, RETRY_DELAY, Summary};

/// Returns what a timeout leaves behind, and how to end it.
pub fn describe_timeout(old_label: &str, new_label: &str) -> String {
    format!(
        "the replacement may be pending until {new_label} runs and has caught up; repeat the command to wait for it, or \
         cancel it with `replace-replica {new_label} {old_label}`"
    )
}

impl CommandSigner {
    pub(super) async fn replace_replica(&self, old_label: &str, new_label: &str) -> Result<Summary> {
        let (mut old, new) = (self.find_relay(old_label).await?, self.find_relay(new_label).await?);
        let status = self.fetch_status().await?;
        let sequence = match status.pending_replacement {
            Some(pending) if (pending.old_id, pending.new_id) == (old.id.0, new.id.0) => status.command_sequence,
            Some(pending) if [pending.old_id, pending.new_id].contains(&old.id.0) && old.id != new.id => {
                old = self.find_relay(&RelayId(pending.old_id).to_string()).await?;
                let sequence = self.submit_action(Action::CancelReplacement(wire::CancelReplacement {})).await?;
                if old.id == new.id {
                    self.wait_for_voters(sequence).await?;
                    let text = format!("Cancelled the replacement. Relay {} remains a registry replica.", old.name);
                    let old_id = RelayId(pending.new_id).to_string();
                    return Ok((text, json!({ "old_id": old_id, "new_id": new.id.to_string() })));
                }
                self.submit_replacement(&old, &new).await?
            }
            Some(pending) => {
                let [old_id, new_id] = [pending.old_id, pending.new_id].map(|id| RelayId(id).to_string());
                let (old_name, new_name) = (self.find_relay(&old_id).await?.name, self.find_relay(&new_id).await?.name);
                bail!(
                    "the replacement of {old_name} is pending until {new_name} runs and has caught up; wait for it, or \
                     cancel it with `replace-replica {new_name} {old_name}`"
                )
            }
            None => self.submit_replacement(&old, &new).await?,
        };
        ensure!(
            self.wait_for_voters(sequence).await?.contains(&new.id.0),
            "relay {} has not become a replica: the replacement was cancelled, or a replica has left the roster",
            new.name
        );
        let text = format!("Relay {} has replaced {} as a registry replica.", new.name, old.name);
        Ok((text, json!({ "old_id": old.id.to_string(), "new_id": new.id.to_string() })))
    }

    async fn submit_replacement(&self, old: &RelayInfo, new: &RelayInfo) -> Result<u64> {
        let [old_public_key, new_public_key] = [old, new].map(|relay| relay.public_key.as_bytes().to_vec().into());
        self.submit_action(Action::ReplaceReplica(wire::ReplaceReplica { old_public_key, new_public_key })).await
    }

    /// Returns the voters once they are the replica set that the command `sequence` has led to.
    async fn wait_for_voters(&self, sequence: u64) -> Result<Vec<u32>> {
        loop {
            let mut status = self.fetch_status().await?;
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
