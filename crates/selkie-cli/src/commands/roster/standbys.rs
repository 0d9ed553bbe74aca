//! `selkie roster set-standbys`.

use anyhow::Result;
use selkie_protocol::wire::operator_command::Action;
use selkie_protocol::{Directory, RelayId, wire};
use serde_json::json;

use super::{CommandSigner, Summary, resolve_label};

/// Names the standbys of `directory`, and the replicas that none of those for which `is_running` holds may replace.
pub fn describe_standbys(directory: &Directory, is_running: impl Fn(RelayId) -> bool) -> String {
    let get_name = |relay_id| directory.get_relay(relay_id).map(|relay| relay.name.as_str());
    let describe = |&id: &RelayId| Some(format!("{}{}", get_name(id)?, if is_running(id) { "" } else { " (down)" }));
    let names = Vec::from_iter(directory.standby_ids().iter().filter_map(describe)).join(", ");
    let is_uncovered = |&replica_id: &RelayId| !directory.rank_standbys(replica_id).into_iter().any(&is_running);
    let uncovered = Vec::from_iter(directory.replicas().ids().filter(is_uncovered).filter_map(get_name)).join(", ");
    match (names.is_empty(), uncovered.is_empty()) {
        (true, _) => "none, so only the operator replaces a failed replica".into(),
        (false, true) => names,
        _ if !directory.standby_ids().iter().all(|&id| is_running(id)) => {
            format!("{names}; none can replace {uncovered}")
        }
        _ => format!("{names}; none can replace {uncovered}, for lack of a separate owner or provider"),
    }
}

impl CommandSigner {
    pub(super) async fn set_standbys(&self, labels: &[String]) -> Result<Summary> {
        let directory = self.client.fetch_directory().await?;
        let ids = labels.iter().map(|label| Ok(resolve_label(&directory, label)?.id)).collect::<Result<Vec<_>>>()?;
        directory.check_standbys(&ids)?;
        self.submit_action(Action::SetStandbys(wire::Standbys { relay_ids: ids.iter().map(|id| id.0).collect() }))
            .await?;
        // A standby can replace a failed replica at once, which takes it off the list.
        let describe_if_current = |directory: &Directory| {
            let remaining_ids = ids.iter().filter(|&&id| !directory.replicas().contains(id));
            directory.standby_ids().iter().eq(remaining_ids).then(|| describe_standbys(directory, |_| true))
        };
        let text = format!("The registry's standbys: {}.", self.client.wait_for_directory(describe_if_current).await?);
        Ok((text, json!({ "standby_ids": Vec::from_iter(ids.iter().map(RelayId::to_string)) })))
    }
}

#[cfg(test)]
mod tests {
    use selkie_protocol::testing::TestNetwork;

    use super::*;

    #[test]
    fn standby_that_is_down_covers_no_replica() {
        let test = TestNetwork::with_edit(7, |file| file.relays[5].is_standby = true);
        let describe = |is_running| describe_standbys(&test.network.plan_first_directory(), |_| is_running);
        assert_eq!(describe(true), "relay-5");
        assert!(describe(false).starts_with("relay-5 (down); none can replace relay-"), "{}", describe(false));
    }
}
