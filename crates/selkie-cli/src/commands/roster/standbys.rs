//! `selkie roster set-standbys`.

use anyhow::Result;
use selkie_protocol::wire::operator_command::Action;
use selkie_protocol::{Directory, RelayId, wire};
use serde_json::json;

use super::{CommandSigner, Summary, resolve_label};

/// Names the standbys of `directory`, and the replicas that none of them may replace.
pub fn describe_standbys(directory: &Directory) -> String {
    let join_names = |ids: &mut dyn Iterator<Item = RelayId>| {
        Vec::from_iter(ids.filter_map(|id| directory.get_relay(id)).map(|relay| relay.name.as_str())).join(", ")
    };
    let names = join_names(&mut directory.standby_ids().iter().copied());
    let uncovered = join_names(&mut directory.replicas().ids().filter(|&id| directory.rank_standbys(id).is_empty()));
    match (names.is_empty(), uncovered.is_empty()) {
        (true, _) => "none, so only the operator replaces a failed replica".into(),
        (false, true) => names,
        (false, false) => format!("{names}; none can replace {uncovered}, for lack of a separate owner or provider"),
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
            directory.standby_ids().iter().eq(remaining_ids).then(|| describe_standbys(directory))
        };
        let text = format!("The registry's standbys: {}.", self.client.wait_for_directory(describe_if_current).await?);
        Ok((text, json!({ "standby_ids": Vec::from_iter(ids.iter().map(RelayId::to_string)) })))
    }
}
