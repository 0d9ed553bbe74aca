//! One phone's return.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use futures_util::TryFutureExt;
use selkie_client::{Client, Clock, SystemClock};
use selkie_protocol::{Epoch, Timestamp};
use serde::Serialize;

use crate::history::{KeySpace, MemberIndex, MessageKey, TimeMs};
use crate::payload::decode_payload;
use crate::plan::PlannedMessage;
use crate::testbed::Testbed;
use crate::world;

/// What one phone's return took. The times run from `resume`.
#[derive(Clone, Debug, Serialize)]
pub struct PhoneReturn {
    pub region: &'static str,
    pub channel_count: usize,
    pub message_count: usize,
    /// Until a proxy has admitted it.
    pub connect_ms: TimeMs,
    /// Until the app has every message.
    pub receive_ms: TimeMs,
    /// Until two complete stores have also shown that there are no others.
    pub complete_ms: TimeMs,
    /// With TLS, until then.
    pub sent_bytes: u64,
    pub received_bytes: u64,
}

/// The system's clock, minus a number of milliseconds.
struct LaggingClock(AtomicU64);

impl Clock for LaggingClock {
    fn get_time(&self) -> Timestamp {
        SystemClock.get_time() - Duration::from_millis(self.0.load(Ordering::Relaxed))
    }
}

/// Has `member` join its channels at `start_time`, stay offline until now, and read the epochs before `end_epoch`.
/// Fails unless it gets exactly its messages of `schedule`.
pub(super) async fn measure_return(
    testbed: &Arc<Testbed>,
    member: MemberIndex,
    schedule: &[PlannedMessage],
    start_time: Timestamp,
    end_epoch: Epoch,
) -> Result<PhoneReturn> {
    let (mut environment, dialer) = testbed.build_environment(member);
    let clock = Arc::new(LaggingClock(AtomicU64::new(SystemClock.get_time().0 - start_time.0)));
    // A phone of its own verifies every signature itself, and keeps its database on a disk.
    (environment.clock, environment.cache) = (clock.clone(), Arc::default());
    let home = tempfile::tempdir_in(testbed.layout.get_directory())?;
    let client = Client::open_with(Some(home.path()), environment)?;
    client.suspend();
    let plan = &testbed.plan;
    testbed.adopt_identity(&client, member)?;
    let channels = (0..).zip(&plan.topology.subscribers).filter(|(_, subscribers)| subscribers.contains(&member));
    let channels: BTreeSet<_> = channels.map(|(channel, _)| channel).collect();
    for channel in &channels {
        client.join_channel(&channel.to_string(), &testbed.keys.derive_invite(*channel).with_start_time(start_time))?;
    }
    let messages = (0..).zip(schedule).filter(|(_, message)| channels.contains(&message.channel));
    let expected: BTreeSet<_> = messages.map(|(index, _)| MessageKey::new(KeySpace::Schedule, index)).collect();
    let message_count = expected.len();

    clock.0.store(0, Ordering::Relaxed);
    let resume_time = Instant::now();
    client.resume();
    let get_elapsed_ms = |()| resume_time.elapsed().as_millis() as TimeMs;
    let (connect_ms, receive_ms, complete_ms) = tokio::try_join!(
        client.wait_until_connected().err_into().map_ok(get_elapsed_ms),
        receive_messages(&client, expected).map_ok(get_elapsed_ms),
        wait_until_complete(&client, end_epoch).map_ok(get_elapsed_ms),
    )?;
    let [sent_bytes, received_bytes] = dialer.get_byte_counts();
    Ok(PhoneReturn {
        region: world::get_regions()[plan.members.get_region(member)].name,
        channel_count: channels.len(),
        message_count,
        connect_ms,
        receive_ms,
        complete_ms,
        sent_bytes,
        received_bytes,
    })
}

async fn receive_messages(client: &Client, mut expected: BTreeSet<MessageKey>) -> Result<()> {
    while !expected.is_empty() {
        let key = decode_payload(&client.receive(None).await?.payload);
        ensure!(expected.remove(&key), "a phone got {key}, which is not one of its messages or came twice");
    }
    Ok(())
}

async fn wait_until_complete(client: &Client, end_epoch: Epoch) -> Result<()> {
    let mut changes = client.watch_changes();
    client.wait_until_caught_up().await?;
    while client.find_first_incomplete_epoch()?.is_some_and(|epoch| epoch < end_epoch) {
        changes.changed().await?;
    }
    Ok(())
}
