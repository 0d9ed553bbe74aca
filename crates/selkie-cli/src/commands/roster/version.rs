//! `selkie roster activate-version`.

use anyhow::{Result, ensure};
use futures_util::{StreamExt, stream};
use selkie_client::Session;
use selkie_protocol::wire::operator_command::Action;
use selkie_protocol::{Directory, RelayInfo};
use serde_json::json;

use super::{CommandSigner, Summary};
use crate::commands::network::{MAX_CONCURRENT_QUERIES, QUERY_TIMEOUT};
use crate::commands::network_wait::apply_relay_timeout;
use crate::output::describe_epoch;

impl CommandSigner {
    pub(super) async fn activate_version(&self, version: u32, allows_lagging: bool) -> Result<Summary> {
        let directory = self.client.fetch_directory().await?;
        let (newest_version, _) = directory.versions().get_newest();
        ensure!(version >= newest_version, "version {version} is below the activated version {newest_version}");
        if version > newest_version {
            let lagging = self.list_lagging_relays(&directory, version).await;
            let replicas =
                Vec::from_iter(lagging.iter().copied().filter(|relay| directory.replicas().contains(relay.id)));
            ensure!(
                replicas.is_empty(),
                "these registry replicas lack version {version} or do not answer; upgrade or replace them: {}",
                join_names(&replicas)
            );
            ensure!(
                lagging.is_empty() || allows_lagging,
                "these relays lack version {version} or do not answer; upgrade them, or pass --allow-lagging: {}",
                join_names(&lagging)
            );
            self.submit_action(Action::ActivateVersion(version)).await?;
        }
        let get_activation =
            |directory: &Directory| Some(directory.versions().get_newest()).filter(|newest| newest.0 >= version);
        let (version, first_epoch) = self.client.wait_for_directory(get_activation).await?;
        let text = match first_epoch.0 {
            0 => format!("Protocol version {version} is active."),
            _ => format!("Protocol version {version} applies from {}.", describe_epoch(first_epoch)),
        };
        Ok((text, json!({ "version": version, "first_epoch": first_epoch.0 })))
    }

    /// Returns the relays that stay in the roster, and do not report that they support `version`.
    async fn list_lagging_relays<'a>(&self, directory: &'a Directory, version: u32) -> Vec<&'a RelayInfo> {
        let queries = directory.relays().filter(|relay| relay.end_epoch.is_none()).map(async |relay| {
            let answer = apply_relay_timeout(
                relay,
                QUERY_TIMEOUT,
                Session::fetch_relay_statistics(&self.client.environment, relay),
            )
            .await;
            let is_upgraded = matches!(answer, Ok(Ok(statistics)) if statistics.max_protocol_version >= version);
            (!is_upgraded).then_some(&**relay)
        });
        stream::iter(queries).buffered(MAX_CONCURRENT_QUERIES).collect::<Vec<_>>().await.into_iter().flatten().collect()
    }
}

fn join_names(relays: &[&RelayInfo]) -> String {
    Vec::from_iter(relays.iter().map(|relay| relay.name.as_str())).join(", ")
}
