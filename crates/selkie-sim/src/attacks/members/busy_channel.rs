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
        let connection = source.get_connection(&source.member.secret).await?;
        let Some(message_id) = source.take_slot(connection.epoch) else {
            source.attack.count_result("no_quota");
            return Ok(());
        };
        let channel = *self.channel.get_or_init(|| source.attack.run.get_plan().channels.list_busiest(1)[0]);
        let (session, path) = (&connection.session, &connection.path);
        let message = source.member.build_message(session, path, connection.epoch, message_id, channel).await?;
        source.publish(&connection, &message).await.map(drop)
    }
}
