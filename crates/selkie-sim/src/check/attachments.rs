//! An accepted attachment stays decodable from the disks of honest relays, and its subscribers get the file that was sent.

use super::delivery::RESOLUTION_LIMIT_MS;
use super::soak::find_retention;
use super::{Check, Context, Verdict};
use crate::history::{Event, TimeMs};

const PROMISE: &str = "an accepted attachment is readable";

pub(super) fn check_attachments(context: &Context, verdict: &mut Verdict) {
    let Context { history, outages, attachments, .. } = context;
    if attachments.is_empty() {
        return;
    }
    let (mut stored, mut fetched) =
        (Check::new(PROMISE, "attachment_stored"), Check::new(PROMISE, "attachment_fetched"));
    let (holders, retention_ms) = (history.collect_shard_holders(), find_retention(history).unwrap_or(TimeMs::MAX));
    let fault_times = history.events.iter().filter_map(|event| match *event {
        Event::FaultStarted { time_ms, .. } | Event::FaultEnded { time_ms, .. } => Some(time_ms),
        _ => None,
    });
    let last_fault_ms = fault_times.max().unwrap_or(0);
    for (key, attachment) in attachments {
        let Some(send) = history.find_send(*key).map(|index| &history.sends[index]) else { continue };
        let is_retained = |time_ms: TimeMs| time_ms - send.scheduled_ms < retention_ms;
        for (index, part) in attachment.parts.iter().enumerate().filter(|_| is_retained(history.end_ms)) {
            let count =
                holders.get(&part.id).into_iter().flatten().filter(|&&relay| !outages.has_ever_lied(relay)).count();
            stored.judge_case(count >= part.data_shard_count.into(), || {
                format!("part {index} of {key}, sent at {} ms, has {count} shards on honest relays", send.scheduled_ms)
            });
        }
        for (&(member, is_repeat), fetch) in &attachment.fetches {
            let is_overdue = fetch.start_ms.max(last_fault_ms) + RESOLUTION_LIMIT_MS <= history.end_ms
                && !outages.is_partitioned(history.end_ms);
            if fetch.end_ms.is_none() && !is_overdue {
                verdict.counts.open_obligations += 1;
            } else if is_retained(fetch.end_ms.unwrap_or(fetch.start_ms)) || fetch.end_ms.is_none() {
                let failure = fetch.failure.or(fetch.end_ms.is_none().then_some("it is still pending"));
                fetched.judge_case(failure.is_none(), || {
                    let (again, cause) = (if is_repeat { " again" } else { "" }, failure.unwrap_or_default());
                    format!("member {member} could not fetch {key}{again} from {} ms on: {cause}", fetch.start_ms)
                });
            }
        }
    }
    verdict.checks.extend([stored, fetched]);
}
