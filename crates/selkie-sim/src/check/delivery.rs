//! P4: an accepted message is on three disks and reaches each subscriber exactly once. A rejected one reaches nobody.

use std::collections::HashMap;

use super::soak::find_retention;
use super::trace::describe_delivery;
use super::{Check, Context, Verdict};
use crate::history::{
    Event, MAX_TRANSIT_MS, MemberIndex, MessageKey, Origin, Outcome, SentMessage, TimeMs, WakeResult,
};
use crate::link::Node;

const MIN_REPLICA_COUNT: u32 = 3;
/// A retry may have to wait for the next epoch's quota, but no longer.
pub(super) const RESOLUTION_LIMIT_MS: TimeMs = 90_000;

pub(super) fn check_deliveries(context: &Context, verdict: &mut Verdict) {
    let replica_counts = count_replicas(context);
    let sends = context.history.sends.iter().zip(replica_counts);
    let accepted: Vec<_> = sends.filter(|(send, _)| send.is_accepted()).collect();
    let expiry_ms = find_retention(context.history).map(|retention_ms| context.history.end_ms - retention_ms);
    let retained: Vec<_> = accepted.iter().copied().filter(|(send, _)| Some(send.scheduled_ms) >= expiry_ms).collect();
    check_replicas(&retained, verdict);
    let provider_counts = context.history.sends.iter().zip(count_providers(context));
    let retained_counts =
        provider_counts.filter(|(send, _)| send.is_accepted() && Some(send.scheduled_ms) >= expiry_ms);
    verdict.min_providers = retained_counts.map(|(_, count)| count).min();
    check_completeness(context, &accepted, verdict);
    check_duplicates(context, verdict);
    verdict.checks.push(check_rejections(context));
    check_resolution(context, verdict);
}

/// Returns, for each send, the number of disks that hold it.
fn count_replicas(context: &Context) -> Vec<u32> {
    let history = context.history;
    let mut counts = vec![0; history.sends.len()];
    let keys = history.disks.iter().flat_map(|disk| &disk.keys);
    keys.filter_map(|key| history.find_send(*key)).for_each(|index| counts[index] += 1);
    counts
}

/// Returns, for each send, the number of providers whose disks hold it.
fn count_providers(context: &Context) -> Vec<u32> {
    let history = context.history;
    let get_provider = |relay: u32| context.topology.providers.get(relay as usize).copied().flatten().ok_or(relay);
    let mut disks = Vec::from_iter(history.disks.iter().map(|disk| (get_provider(disk.relay), disk)));
    disks.sort_by_key(|(provider, _)| *provider);
    // For each send, the last provider that was counted.
    let (mut counts, mut last_providers) = (vec![0; history.sends.len()], vec![None; history.sends.len()]);
    for (provider, disk) in disks {
        for index in disk.keys.iter().filter_map(|key| history.find_send(*key)) {
            counts[index] += u32::from(last_providers[index].replace(provider) != Some(provider));
        }
    }
    counts
}

fn check_replicas(accepted: &[(&SentMessage, u32)], verdict: &mut Verdict) {
    let mut check = Check::new("P4", "stored_on_three");
    for (SentMessage { key, scheduled_ms, .. }, count) in accepted {
        check.judge_case(*count >= MIN_REPLICA_COUNT, || {
            format!("{key}, sent at {scheduled_ms} ms, is on {count} disks")
        });
    }
    verdict.min_replicas = accepted.iter().map(|(_, count)| *count).min();
    verdict.checks.push(check);
}

fn check_completeness(context: &Context, accepted: &[(&SentMessage, u32)], verdict: &mut Verdict) {
    let mut check = Check::new("P4", "delivered_to_all");
    let cursors = context.history.events.iter().filter_map(|event| match *event {
        Event::CursorRead { member, until_ms } => Some((member, until_ms)),
        Event::PhoneWoke { member, start_ms, result: WakeResult::CaughtUp, .. } => Some((member, start_ms)),
        _ => None,
    });
    let cursors: HashMap<_, _> = cursors.collect();
    for &(send @ &SentMessage { key, origin, scheduled_ms, ref outcome, .. }, replica_count) in accepted {
        let Outcome::Accepted { time_ms: accepted_ms } = *outcome else { unreachable!("{key} is accepted") };
        let deadline_ms = context.history.end_ms.max(accepted_ms + MAX_TRANSIT_MS);
        let deliveries = context.history.get_deliveries(key);
        for member in context.topology.list_recipients(send) {
            let copies = &deliveries[deliveries.partition_point(|delivery| delivery.member < member)..];
            let first_copy = copies.first().filter(|delivery| delivery.member == member);
            let is_delivered = first_copy.is_some_and(|delivery| delivery.time_ms <= deadline_ms);
            if !is_delivered && replica_count > 0 && !reaches_copy(context, member, key) {
                verdict.counts.unreachable_deliveries += 1;
                continue;
            }
            verdict.counts.missing_deliveries += u64::from(!is_delivered && origin == Origin::Honest);
            // A copy is a later message of its own.
            let delay_ms = if context.topology.is_copy_recipient(send, member) { RESOLUTION_LIMIT_MS } else { 0 };
            let is_passed = |until_ms: &TimeMs| accepted_ms + delay_ms < *until_ms;
            let is_lost = first_copy.is_none() && (replica_count == 0 || cursors.get(&member).is_some_and(is_passed));
            verdict.counts.late_deliveries +=
                u64::from(!is_delivered && first_copy.is_some() && origin == Origin::Honest);
            verdict.counts.lost_deliveries += u64::from(is_lost && origin == Origin::Honest);
            check.judge_case(is_delivered, || {
                let state = match (first_copy, is_lost) {
                    (Some(_), _) => "was late to receive",
                    (None, true) => "has lost",
                    (None, false) => "is still waiting for",
                };
                let trace = describe_delivery(context, send, member);
                format!("member {member} {state} {key}, sent at {scheduled_ms} ms{trace}")
            });
        }
    }
    verdict.undelivered = check.violated;
    verdict.checks.push(check);
}

/// Returns whether, at the end of the run, a serving relay on the phone's side holds the message.
fn reaches_copy(context: &Context, member: MemberIndex, key: MessageKey) -> bool {
    let Context { history, outages, .. } = context;
    let mut holders = history.disks.iter().filter(|disk| disk.keys.binary_search(&key).is_ok());
    holders.any(|disk| {
        outages.is_serving(disk.relay, history.end_ms)
            && outages.are_connected(Node::Phone(member), disk.relay, history.end_ms)
    })
}

fn check_duplicates(context: &Context, verdict: &mut Verdict) {
    let history = context.history;
    let mut check = Check::new("P4", "delivered_once");
    for copies in history.deliveries.chunk_by(|left, right| (left.key, left.member) == (right.key, right.member)) {
        let (key, member, count) = (copies[0].key, copies[0].member, copies.len());
        if count > 1 && history.find_send(key).is_some_and(|index| history.sends[index].origin == Origin::Honest) {
            verdict.counts.duplicate_deliveries += count as u64 - 1;
        }
        check.judge_case(count == 1, || format!("member {member} got {key} {count} times"));
    }
    verdict.checks.push(check);
}

fn check_rejections(context: &Context) -> Check {
    let mut check = Check::new("P4", "rejected_not_delivered");
    for send in context.history.sends.iter().filter(|send| send.origin == Origin::Honest) {
        if let Outcome::Rejected { reason, .. } = &send.outcome {
            let is_kept = context.history.get_deliveries(send.key).is_empty();
            check.judge_case(is_kept, || format!("{} was rejected as {reason}, and delivered", send.key));
        }
    }
    check
}

/// Once no fault is in force, every honest send ends accepted or rejected. Only a pending send can violate that, so the
/// check has shown nothing if the history ends before the deadline of one.
fn check_resolution(context: &Context, verdict: &mut Verdict) {
    let Context { history, outages, .. } = context;
    let mut check = Check::new("P4", "send_resolved");
    let (recovery_ms, mut open_count) = (outages.find_recovery_time(history.end_ms), 0);
    for send in history.sends.iter().filter(|send| send.origin == Origin::Honest) {
        let is_resolved = send.outcome != Outcome::Unresolved;
        let is_due =
            recovery_ms.is_some_and(|time| time.max(send.scheduled_ms) + RESOLUTION_LIMIT_MS <= history.end_ms);
        if is_resolved || is_due {
            check.judge_case(is_resolved, || {
                format!("{}, sent at {} ms, is still pending", send.key, send.scheduled_ms)
            });
        } else {
            open_count += 1;
        }
    }
    if open_count > 0 && check.violated == 0 {
        check = Check::new(&check.promise, &check.name);
    }
    verdict.counts.open_obligations += open_count;
    verdict.checks.push(check);
}
