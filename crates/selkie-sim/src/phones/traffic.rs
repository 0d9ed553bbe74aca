//! Sends the schedule, open loop: no message waits for another.

use std::sync::atomic::Ordering;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::Result;
use selkie_client::Quota;

use super::HonestMessage;
use super::chats::prepare_message;
use super::subscribers::Phone;
use crate::history::{ChannelIndex, Event, GeneratorTotals, KeySpace, MemberIndex, MessageKey, TimeMs};
use crate::plan::PlannedMessage;
use crate::run::Run;

/// The user starts typing, and the app calls `prepare`, this long before a send.
const TYPING_MS: TimeMs = 2_000;
/// A phone whose next epoch starts this soon counts as having quota: its clock differs slightly from the plan's.
const EPOCH_TOLERANCE: Duration = Duration::from_millis(250);
/// How many subscribers, and how many other phones, are asked for quota when the planned sender has none.
const MAX_SUBSTITUTE_COUNT: usize = 64;

/// Records the generator's totals once every task that shares it has handed over its message.
struct Tally(Arc<Run>, Mutex<GeneratorTotals>);

impl Tally {
    fn edit_totals(&self, edit: impl FnOnce(&mut GeneratorTotals)) {
        edit(&mut self.1.lock().expect("no task panics while it holds the totals"));
    }
}

impl Drop for Tally {
    fn drop(&mut self) {
        self.edit_totals(|totals| self.0.recorder.record_event(Event::GeneratorTotals(std::mem::take(totals))));
    }
}

pub(super) async fn send_schedule(run: Arc<Run>) -> Result<()> {
    let (tally, shard) = (Arc::new(Tally(run.clone(), Mutex::default())), &run.testbed.shard);
    if shard.phone_machines.contains(&shard.machine) {
        tally.edit_totals(|totals| _ = totals.lag_counts.insert(0, 0));
    }
    for (index, message) in (0..).zip(&run.schedule) {
        match message.sender {
            Some(sender) if run.testbed.shard.has_phone(sender) => {
                // Even an expired timer spends this task's tokio budget, which would cap the rate of sends.
                if run.clock.get_time_ms() < message.time_ms - TYPING_MS {
                    run.clock.sleep_until(message.time_ms - TYPING_MS).await;
                }
                run.spawn_task(send_scheduled(tally.clone(), index, sender));
            }
            None if run.testbed.shard.has_phone(index) => tally.edit_totals(|totals| totals.not_offered += 1),
            _ => {}
        }
    }
    Ok(())
}

async fn send_scheduled(tally: Arc<Tally>, index: u32, planned_sender: MemberIndex) -> Result<()> {
    let run = tally.0.clone();
    let PlannedMessage { time_ms: scheduled_ms, channel, size, is_attachment, .. } = run.schedule[index as usize];
    let typing_duration = Duration::from_millis((scheduled_ms - run.clock.get_time_ms()).max(0) as u64);
    let has_later_quota = |phone: &Phone, quota: Quota| {
        quota.remaining > phone.typing_count.load(Ordering::Relaxed) || quota.resets_in < typing_duration
    };
    let typist = select_sender(&run, planned_sender, channel, has_later_quota)?.unwrap_or(planned_sender);
    let Phone { client, typing_count, .. } = &run.subscribers.phones[&typist];
    if run.get_plan().workload.traffic.is_prepared(index) {
        prepare_message(&run.testbed, client, channel)?;
    }
    typing_count.fetch_add(1, Ordering::Relaxed);
    run.clock.sleep_until(scheduled_ms).await;
    typing_count.fetch_sub(1, Ordering::Relaxed);

    let has_quota = |_: &Phone, quota: Quota| quota.remaining > 0 || quota.resets_in < EPOCH_TOLERANCE;
    let Some(member) = select_sender(&run, typist, channel, has_quota)? else {
        tally.edit_totals(|totals| totals.not_offered += 1);
        return Ok(());
    };
    let lag_ms = (run.clock.get_time_ms() - scheduled_ms).max(0) as u32;
    tally.edit_totals(|totals| *totals.lag_counts.entry(lag_ms).or_default() += 1);
    drop(tally);
    let message = HonestMessage {
        key: MessageKey::new(KeySpace::Schedule, index),
        member,
        channel,
        size,
        is_attachment,
        scheduled_ms,
    };
    message.send(&run, &run.subscribers.phones[&member].client).await
}

/// Retries and lost reservations can use up quota that the plan counted on. If `preferred_sender` fails `has_quota`, this
/// returns another local subscriber, or else any local phone that can write to `channel`.
fn select_sender(
    run: &Run,
    preferred_sender: MemberIndex,
    channel: ChannelIndex,
    has_quota: impl Fn(&Phone, Quota) -> bool,
) -> Result<Option<MemberIndex>> {
    let (plan, phones) = (run.get_plan(), &run.subscribers.phones);
    let preferred = &phones[&preferred_sender];
    if has_quota(preferred, preferred.client.get_quota()?) {
        return Ok(Some(preferred_sender));
    }
    let subscribers = plan.list_online_subscribers(channel).iter().filter_map(|member| phones.get_key_value(member));
    let others = phones.range(rand::random_range(plan.members.online.clone())..).chain(phones);
    let other_count = if plan.is_private(channel) { 0 } else { MAX_SUBSTITUTE_COUNT };
    for (member, phone) in subscribers.take(MAX_SUBSTITUTE_COUNT).chain(others.take(other_count)) {
        if phone.is_online.load(Ordering::Relaxed) && has_quota(phone, phone.client.get_quota()?) {
            return Ok(Some(*member));
        }
    }
    Ok(None)
}
