//! P1: a registration is usable at every relay within 10 s, and is never lost.

use std::collections::BTreeMap;

use super::deadline::{Deadline, WorstProgress};
use super::{Check, Context, Verdict};
use crate::history::{Event, TimeMs};
use crate::link::Node;

const VISIBILITY_LIMIT_MS: TimeMs = 10_000;
/// A probe may notice a checkpoint this long after a phone got it from the same relay.
const PROBE_DELAY_MS: TimeMs = 1_000;

pub(super) fn check_registrations(context: &Context, verdict: &mut Verdict) {
    check_visibility(context, verdict);
    verdict.checks.extend([check_spreading(context), check_leaves(context), check_chain(context)]);
}

/// A client cannot see when a majority acknowledged its registration, so the clock starts earlier, at its request.
fn check_visibility(context: &Context, verdict: &mut Verdict) {
    let Context { history, outages, .. } = context;
    let mut check = Check::new("P1", "registration_visible");
    let list_outages = |relay| {
        outages.collect_intervals(|time| {
            !outages.is_serving(relay, time) || !outages.reaches_registry(Node::Relay(relay), time)
        })
    };
    let relay_outages: Vec<_> = outages.list_relays().map(|relay| (relay, list_outages(relay))).collect();
    let heights = history.events.iter().filter_map(|event| match *event {
        Event::Registered { member, height, .. } => Some((member, height)),
        _ => None,
    });
    let heights = BTreeMap::from_iter(heights);

    for event in &history.events {
        let Event::RegistrationStarted { member, time_ms } = *event else { continue };
        let deadline = Deadline { start_ms: time_ms, limit_ms: VISIBILITY_LIMIT_MS };
        let phone_outages = outages.collect_intervals(|time| !outages.reaches_registry(Node::Phone(member), time));
        let progress = WorstProgress::from_iter(relay_outages.iter().map(|(relay, relay_outages)| {
            let mut both_outages = [&relay_outages[..], &phone_outages].concat();
            both_outages.sort_unstable_by_key(|outage| outage.start);
            let done_ms = heights.get(&member).and_then(|height| context.find_height_time(*relay, *height));
            (*relay, deadline.measure_progress(&both_outages, done_ms, history.end_ms))
        }));
        verdict.counts.open_obligations += u64::from(progress.is_open);
        verdict.registration_visible_ms.extend(progress.get_elapsed_ms());
        if let Some(miss) = progress.describe_miss(VISIBILITY_LIMIT_MS) {
            let state = if heights.contains_key(&member) { "answered" } else { "unanswered" };
            check.judge_case(false, || format!("the {state} registration of member {member} at {time_ms} ms {miss}"));
        } else {
            check.add_cases(progress.get_elapsed_ms().is_some().into());
        }
    }
    verdict.checks.push(check);
}

/// An answer carries a signed checkpoint, which needs no registry to spread: only a relay that holds it.
fn check_spreading(context: &Context) -> Check {
    let Context { history, outages, .. } = context;
    let mut check = Check::new("P1", "checkpoint_spreads");
    for event in &history.events {
        let Event::Registered { member, time_ms: start_ms, height } = *event else { continue };
        let done_times: Vec<_> =
            outages.list_relays().map(|relay| (relay, context.find_height_time(relay, height))).collect();
        let holders =
            done_times.iter().filter(|(_, done_ms)| done_ms.is_some_and(|time| time <= start_ms + PROBE_DELAY_MS));
        let reaches_holder = |relay, time: TimeMs| {
            holders.clone().any(|&(holder, _)| {
                outages.is_serving(holder, time)
                    && outages.are_connected(Node::Relay(relay), holder, time)
                    && !outages.has_lost_disk(holder, &(start_ms..time.saturating_add(1)))
            })
        };
        let deadline = Deadline { start_ms, limit_ms: VISIBILITY_LIMIT_MS };
        let late =
            done_times.iter().filter(|(_, done_ms)| done_ms.is_none_or(|time| time > start_ms + VISIBILITY_LIMIT_MS));
        let progress = WorstProgress::from_iter(late.map(|&(relay, done_ms)| {
            let intervals =
                outages.collect_intervals(|time| !outages.is_serving(relay, time) || !reaches_holder(relay, time));
            (relay, deadline.measure_progress(&intervals, done_ms, history.end_ms))
        }));
        match progress.describe_miss(VISIBILITY_LIMIT_MS) {
            Some(miss) => check.judge_case(false, || format!("the answer to member {member} at {start_ms} ms {miss}")),
            None => check.add_cases((!progress.is_open).into()),
        }
    }
    check
}

/// A leaf that no relay serves counts as lost, unless a fault is still in force.
fn check_leaves(context: &Context) -> Check {
    let Context { history, outages, .. } = context;
    let mut check = Check::new("P1", "registration_kept");
    let (mut answer_times, mut read_ms) = (BTreeMap::new(), None);
    for event in &history.events {
        match *event {
            Event::Registered { member, time_ms, .. } => _ = answer_times.insert(member, time_ms),
            Event::LeafChecksStarted { time_ms } => read_ms = Some(read_ms.unwrap_or(time_ms).min(time_ms)),
            _ => {}
        }
    }
    for event in &history.events {
        if let Event::LeafChecked { member, is_present } = *event {
            answer_times.remove(&member);
            check.judge_case(is_present, || format!("member {member} registered, but is not in the final tree"));
        }
    }
    let read_ms = read_ms.filter(|time_ms| outages.find_recovery_time(*time_ms).is_some());
    for (member, _) in answer_times.iter().filter(|(_, time_ms)| Some(**time_ms) < read_ms) {
        check.judge_case(false, || format!("member {member} registered, but no relay served its leaf at the end"));
    }
    check
}

/// Two different checkpoints at one height mean that the registry lost committed entries.
fn check_chain(context: &Context) -> Check {
    let mut check = Check::new("P1", "checkpoint_unique");
    let mut digests: BTreeMap<_, Vec<_>> = BTreeMap::new();
    for event in &context.history.events {
        if let Event::CheckpointSeen { height, digest, .. } = *event {
            digests.entry(height).or_default().push(digest);
        }
    }
    for (height, digests) in digests {
        let is_unique = digests.iter().all(|digest| *digest == digests[0]);
        check.judge_case(is_unique, || format!("relays served different checkpoints at height {height}"));
    }
    check
}
