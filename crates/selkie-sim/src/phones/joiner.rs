//! A new member: it registers, sends one message as soon as it can, and leaves.

use std::sync::Arc;

use anyhow::{Context, Result};

use super::{HonestMessage, retry_until_success};
use crate::history::{Event, KeySpace, MemberIndex, MessageKey, TimeMs};
use crate::plan::derive_rng;
use crate::run::Run;

pub(super) async fn join_network(run: Arc<Run>, member: MemberIndex, time_ms: TimeMs) -> Result<()> {
    run.clock.sleep_until(time_ms).await;
    let (testbed, workload) = (&run.testbed, &run.get_plan().workload);
    let identity = testbed.keys.derive_identity(member);
    let voucher = testbed.keys.issuer.issue_voucher(&testbed.network.id.0, &identity.owner_key)?;
    let (client, _) = testbed.open_client(member)?;

    run.record_now(|time_ms| Event::RegistrationStarted { member, time_ms });
    retry_until_success(|| client.register_with(identity.clone(), voucher.clone())).await;
    let height = client.get_included_height()?.context("the client has no registration after it has registered")?;
    run.record_now(|time_ms| Event::Registered { member, time_ms, height });
    run.observations.watch_leaf(member, client.get_identity()?.1, height);

    let message = HonestMessage {
        key: MessageKey::new(KeySpace::Member(member), 0),
        member,
        is_attachment: false,
        channel: testbed.plan.channels.draw_channel(&mut derive_rng(workload.seed, "first message", member.into())),
        size: workload.traffic.payload_bytes[0].0,
        scheduled_ms: run.clock.get_time_ms(),
    };
    message.send(&run, &client).await
}
