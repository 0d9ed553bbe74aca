//! Honest members, on the real client library: subscribers and their traffic, suspended phones, new members, and withdrawing ones.

mod attachments;
mod chats;
mod joiner;
mod raw;
mod sleepers;
mod subscribers;
mod traffic;
mod withdrawer;

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
pub use attachments::Attachments;
pub use raw::{RawMember, RawMessage, build_registration, describe_error};
use selkie_client::{Client, Error, Message, MessageUid, SendState};
pub use sleepers::{Sleepers, return_all_sleepers};
pub use subscribers::{Subscribers, record_cursors};

use crate::history::{ChannelIndex, Delivery, Event, MemberIndex, MessageKey, Origin, Outcome, SentMessage, TimeMs};
use crate::payload::{decode_payload, encode_payload};
use crate::run::Run;

/// How long a simulated app waits before it repeats a call that failed.
pub const RETRY_DELAY: Duration = Duration::from_millis(250);
/// Files are fetched again this long after the last planned event, which is before the drain first examines the history.
const REPEAT_DELAY_MS: TimeMs = 2_000;

/// Starts everything that this machine's honest phones do.
pub fn start_phones(run: &Arc<Run>) -> Result<()> {
    let (members, shard) = (&run.get_plan().members, &run.testbed.shard);
    subscribers::start_subscribers(run);
    sleepers::start_sleepers(run);
    run.spawn_task(traffic::send_schedule(run.clone()));
    run.spawn_task(attachments::repeat_fetches(run.clone(), run.get_plan().get_last_event_ms() + REPEAT_DELAY_MS));
    for &(member, time_ms) in members.withdrawals.iter().filter(|(member, _)| shard.has_phone(*member)) {
        run.spawn_task(withdrawer::withdraw_and_keep_sending(run.clone(), member, time_ms));
    }
    // P1 counts from a new member's request, which must not queue behind thousands of other phones' tasks.
    let joiner_runtime = run.start_runtime()?;
    let _context = joiner_runtime.enter();
    for &(member, time_ms) in members.joins.iter().filter(|(member, _)| shard.has_phone(*member)) {
        run.spawn_task(joiner::join_network(run.clone(), member, time_ms));
    }
    Ok(())
}

/// Records that the app of `member` has `message`.
fn record_delivery(run: &Run, member: MemberIndex, message: &Message) {
    let (time_ms, epoch) = (run.clock.get_time_ms(), message.epoch.0 as u32);
    let key = decode_payload(&message.payload);
    attachments::record_parts(run, key, message);
    run.recorder.record_delivery(Delivery { key, member, time_ms, epoch });
}

/// Repeats `attempt` until it succeeds.
pub async fn retry_until_success<T, E, F: Future<Output = Result<T, E>>>(mut attempt: impl FnMut() -> F) -> T {
    loop {
        if let Ok(value) = attempt().await {
            return value;
        }
        tokio::time::sleep(RETRY_DELAY).await;
    }
}

/// A message for the client library to send.
struct HonestMessage {
    key: MessageKey,
    member: MemberIndex,
    channel: ChannelIndex,
    size: u32,
    is_attachment: bool,
    scheduled_ms: TimeMs,
}

impl HonestMessage {
    /// Hands the message to `client`, and records it and its outcome.
    async fn send(self, run: &Run, client: &Client) -> Result<()> {
        let Self { key, member, channel, size, is_attachment, scheduled_ms } = self;
        let send =
            SentMessage { key, member, channel, origin: Origin::Honest, scheduled_ms, outcome: Outcome::Unresolved };
        let handle = run.recorder.record_send(send);
        let file = is_attachment.then(|| attachments::create_file(run, key, member, size)).transpose()?;
        let result = match &file {
            Some((file, _)) => chats::send_file(&run.testbed, client, channel, file),
            None => chats::send_message(&run.testbed, client, channel, &encode_payload(key, size as usize)),
        };
        let reason = match result {
            Ok(id) => match wait_for_outcome(run, client, key, id).await? {
                SendState::Rejected { code, .. } => Some(code.name()),
                SendState::Unconfirmed => anyhow::bail!("the member was removed while its message was unanswered"),
                SendState::Accepted { epoch } if epoch != run.clock.get_timestamp(scheduled_ms).epoch() => {
                    run.recorder.record_event(Event::EpochChanged { key, epoch: epoch.0 as u32 });
                    None
                }
                _ => None,
            },
            Err(Error::Membership(membership)) => Some(membership.name().into()),
            Err(Error::LimitReached { .. }) => Some("outbox_full".into()),
            Err(error) => return Err(error.into()),
        };
        run.recorder.resolve_send(handle, Outcome::new(run.clock.get_time_ms(), reason));
        Ok(())
    }
}

/// Waits until the message `id` is settled, and records when it is deferred.
async fn wait_for_outcome(run: &Run, client: &Client, key: MessageKey, id: MessageUid) -> Result<SendState, Error> {
    match client.wait_until_answered(id).await? {
        SendState::Pending => run.record_now(|time_ms| Event::Deferred { key, time_ms }),
        state => return Ok(state),
    }
    client.wait_until_settled(id).await
}
