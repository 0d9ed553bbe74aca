//! `selkie roster rotate-key`.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use selkie_client::Session;
use selkie_protocol::wire::operator_command::Action;
use selkie_protocol::{Directory, RelayInfo};
use serde_json::json;

use super::{CommandSigner, Summary};
use crate::commands::relay::{read_entry_file, read_key_signatures};
use crate::output::describe_epoch;

impl CommandSigner {
    /// The operator names the relay, because anyone can write an entry that claims another relay's former keys.
    pub(super) async fn rotate_relay_key(
        &mut self,
        label: &str,
        entry_file: &Path,
        allows_unreachable: bool,
    ) -> Result<Summary> {
        let entry = read_entry_file(entry_file)?.to_wire()?;
        let (known, next) = (self.find_relay(label).await?, RelayInfo::from_wire(entry.clone())?);
        let RelayInfo { id, name, .. } = &known;
        ensure!(next.id == *id, "the entry belongs to relay {}, not to {name} ({id})", next.id);
        ensure!(!next.former_keys.is_empty(), "the entry has no new key; `selkie relay rotate-key` adds one");
        if known.public_key != next.public_key {
            if !allows_unreachable {
                let rotated = RelayInfo { public_key: next.public_key, ..known.clone() };
                Session::fetch_relay_statistics(&self.client.environment, &rotated).await.with_context(|| {
                    format!(
                        "relay {name} does not answer with the new key: have it restarted, or pass --allow-unreachable"
                    )
                })?;
            }
            let mut signatures = read_key_signatures(entry_file)?.into_iter();
            let signature = signatures.find(|signature| known.public_key.has_signed(&entry.hash_keys(), signature));
            self.relay_signature = signature.unwrap_or_default();
            self.submit_action(Action::RotateRelayKey(entry)).await?;
        }
        let find_first_epoch = |directory: &Directory| {
            let replicas = directory.replicas();
            let has_handover = !replicas.contains(*id) || replicas.keys().contains(&next.public_key);
            Some(directory.find_relay(&next.public_key).filter(|_| has_handover)?.former_keys.last()?.end_epoch)
        };
        let first_epoch = self.client.wait_for_directory(find_first_epoch).await?;
        let text = format!(
            "Relay {name} ({id}) links only with its new key, which signs its votes and receipts from {}.",
            describe_epoch(first_epoch)
        );
        Ok((text, json!({ "id": id.to_string(), "first_epoch": first_epoch.0 })))
    }
}
