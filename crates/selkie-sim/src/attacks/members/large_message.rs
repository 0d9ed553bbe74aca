//! `large_message`: sends valid messages of the largest size class, within the quota.

use selkie_client::Result;

use super::Behavior;
use super::source::Source;

#[derive(Default)]
pub(in crate::attacks) struct LargeMessage;

impl Behavior for LargeMessage {
    async fn take_turn(&self, source: &Source, _: u64) -> Result<()> {
        let channel = source.attack.run.get_plan().channels.draw_channel(&mut rand::rng());
        source.publish_within_quota(channel).await
    }
}
