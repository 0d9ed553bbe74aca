//! `busy_channel`: sends valid messages to the busiest channel, within the quota.

use std::sync::OnceLock;

use selkie_client::Result;

use super::Behavior;
use super::source::Source;
use crate::history::ChannelIndex;

#[derive(Default)]
pub(in crate::attacks) struct BusyChannel {
    channel: OnceLock<ChannelIndex>,
}

impl Behavior for BusyChannel {
    async fn take_turn(&self, source: &Source, _: u64) -> Result<()> {
        let channel = *self.channel.get_or_init(|| source.attack.run.get_plan().channels.list_busiest(1)[0]);
        source.publish_within_quota(channel).await
    }
}
