//! A withdrawing member, which keeps trying to send under the last root that it saw itself in.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use selkie_client::{Error, Membership};
use selkie_protocol::MESSAGE_LIMIT;

use super::{RawMember, retry_until_success};
use crate::history::{Event, MemberIndex, TimeMs};
use crate::plan::derive_rng;
use crate::run::Run;

/// The time between two attempts. `MESSAGE_LIMIT` attempts take longer than an epoch, so no slot is used twice.
const ATTEMPT_INTERVAL: Duration = Duration::from_secs(10);

pub(super) async fn withdraw_and_keep_sending(run: Arc<Run>, member: MemberIndex, time_ms: TimeMs) -> Result<()> {
    run.clock.sleep_until(time_ms).await;
    let plan = run.get_plan();
    let mut sender = RawMember::new(run.clone(), member);
    sender.path = Arc::new(retry_until_success(|| sender.fetch_newest_path()).await);
    let (client, _) = run.testbed.open_client(member)?;
    let mut rng = derive_rng(plan.workload.seed, "withdrawn messages", member.into());

    let (mut session, mut is_removed) = (None, false);
    for message_id in (0..MESSAGE_LIMIT).cycle() {
        if !is_removed {
            is_removed = matches!(retry_until_success(|| client.withdraw()).await, Membership::Removed { .. });
            is_removed.then(|| run.record_now(|time_ms| Event::Removed { member, time_ms }));
        }
        if run.clock.get_time_ms() > plan.get_duration_ms() {
            break;
        }
        if session.is_none() {
            session = sender.connect(None).await.ok();
        }
        if let Some(connected) = &session {
            let channel = plan.channels.draw_channel(&mut rng);
            let epoch = connected.get_time().epoch();
            let message = sender.build_message(connected, &sender.path, epoch, message_id, channel).await?;
            if let Err(Error::Transport(_) | Error::Timeout(_)) = sender.publish(connected, &message, None).await {
                session = None;
            }
        }
        tokio::time::sleep(ATTEMPT_INTERVAL).await;
    }
    Ok(())
}
