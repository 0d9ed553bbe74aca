//! `over_limit`: 100 messages in one epoch, which uses each slot five times.

use futures_util::future::try_join_all;
use selkie_client::Result;
use selkie_protocol::{EPOCH_DURATION, MESSAGE_LIMIT};

use super::Behavior;
use super::source::Source;
use crate::workload::Attack;

const MESSAGES_PER_EPOCH: u16 = 100;

#[derive(Default)]
pub(in crate::attacks) struct OverLimit;

impl Behavior for OverLimit {
    const IS_OFFENDER: bool = true;

    /// `rate_per_s` counts messages, and a source takes one turn per epoch at most.
    fn get_turn_rate(spec: &Attack) -> f64 {
        (spec.rate_per_s / f64::from(MESSAGES_PER_EPOCH)).min(f64::from(spec.sources) / EPOCH_DURATION.as_secs_f64())
    }

    async fn take_turn(&self, source: &Source, _: u64) -> Result<()> {
        let connection = &source.connect(source.draw_target()).await?;
        let send_message = |index| async move {
            let message_id = index % MESSAGE_LIMIT;
            let message = source.build_message(connection, &connection.path, connection.epoch, message_id).await?;
            source.publish(connection, &message).await
        };
        // The quota is used up first, so that any further delivery exceeds it. The rest race the evidence.
        try_join_all((0..MESSAGE_LIMIT).map(send_message)).await?;
        try_join_all((MESSAGE_LIMIT..MESSAGES_PER_EPOCH).map(send_message)).await.map(drop)
    }
}
