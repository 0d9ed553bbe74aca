//! P3: an offender is removed everywhere within 30 s. Also: nobody else is slashed, and removal is final.

use std::collections::{BTreeMap, BTreeSet};

use super::deadline::{Deadline, Progress, WorstProgress};
use super::{Check, Context, Verdict};
use crate::history::{Event, History, MemberIndex, Origin, Outcome, RelayIndex, SentMessage, TimeMs};
use crate::link::Node;

const REMOVAL_LIMIT_MS: TimeMs = 30_000;
/// The refusals that a relay gives only after it has verified the proof and kept the share.
const EXAMINED_REASONS: [&str; 2] = ["nullifier_used", "no_quorum"];

pub(super) fn check_removals(context: &Context, verdict: &mut Verdict) {
    let slashings = Slashings::new(context);
    let reuses = find_slot_reuses(context.history, |_| true);
    // A slashing shows that both shares were examined, even if the offender saw no answer.
    let mut offences = find_slot_reuses(context.history, was_examined);
    let opened_reuses = find_slot_reuses(context.history, may_have_been_examined);
    for (member, time_ms) in reuses.iter().filter(|(member, _)| slashings.members.contains(member)) {
        offences.entry(*member).or_insert(*opened_reuses.get(member).unwrap_or(time_ms));
    }
    verdict.counts.offenders = offences.len() as u64;
    check_blocking(&slashings, &offences, verdict);
    check_commits(&slashings, &offences, verdict);
    check_honest_members(&slashings, &reuses, verdict);
    verdict.checks.push(check_removed_members(&slashings));
}

fn was_examined(send: &SentMessage) -> bool {
    match &send.outcome {
        Outcome::Accepted { .. } => true,
        Outcome::Rejected { reason, .. } => EXAMINED_REASONS.contains(&&**reason),
        Outcome::Unresolved => false,
    }
}

/// Overload is refused before the proof is verified, so no relay has the share.
fn may_have_been_examined(send: &SentMessage) -> bool {
    !matches!(&send.outcome, Outcome::Rejected { reason, .. } if &**reason == "overloaded")
}

/// Returns when each member first sent a second message in one slot, among the sends that pass `filter`.
fn find_slot_reuses(history: &History, filter: fn(&SentMessage) -> bool) -> BTreeMap<MemberIndex, TimeMs> {
    let sends = history.sends.iter().filter(|send| matches!(send.origin, Origin::Raw { .. }) && filter(send));
    let mut shares: Vec<_> = sends.map(|send| (send.scheduled_ms, send.member, send.origin)).collect();
    shares.sort_unstable();
    let mut used_slots = BTreeSet::new();
    let mut reuses = BTreeMap::new();
    for (time_ms, member, slot) in shares {
        if !used_slots.insert((member, slot)) {
            reuses.entry(member).or_insert(time_ms);
        }
    }
    reuses
}

/// What the probes saw of slashings.
struct Slashings<'a> {
    context: &'a Context<'a>,
    /// Everyone whom a checkpoint or a relay treats as slashed.
    members: BTreeSet<MemberIndex>,
    /// When the checkpoint that slashes a member, or a later one, was first seen, and the former's height.
    commits: BTreeMap<MemberIndex, (TimeMs, u64)>,
    refusals: BTreeMap<(MemberIndex, RelayIndex), TimeMs>,
}

impl<'a> Slashings<'a> {
    fn new(context: &'a Context) -> Self {
        fn keep_earliest<K: Ord, V: Ord + Copy>(map: &mut BTreeMap<K, V>, key: K, value: V) {
            map.entry(key).and_modify(|earliest| *earliest = value.min(*earliest)).or_insert(value);
        }
        let (mut slash_heights, mut seen_times, mut refusals) = (BTreeMap::new(), BTreeMap::new(), BTreeMap::new());
        for event in &context.history.events {
            match event {
                Event::CheckpointSeen { height, time_ms, slashed, .. } => {
                    keep_earliest(&mut seen_times, *height, *time_ms);
                    slashed.iter().for_each(|member| keep_earliest(&mut slash_heights, *member, *height));
                }
                Event::Blocked { relay, member, time_ms } => keep_earliest(&mut refusals, (*member, *relay), *time_ms),
                _ => {}
            }
        }
        let find_commit =
            |(member, height)| Some((member, (*seen_times.range(height..).map(|(_, time)| time).min()?, height)));
        let commits: BTreeMap<_, _> = slash_heights.into_iter().filter_map(find_commit).collect();
        let told = context.history.sends.iter().filter_map(|send| match &send.outcome {
            Outcome::Rejected { reason, .. } if &**reason == "slashed" => Some(send.member),
            _ => None,
        });
        let members = commits.keys().chain(refusals.keys().map(|(member, _)| member)).copied().chain(told).collect();
        Self { context, members, commits, refusals }
    }

    /// Returns when `relay` first blocked `member`, by checkpoint or by evidence.
    fn find_block_time(&self, member: MemberIndex, relay: RelayIndex) -> Option<TimeMs> {
        let by_checkpoint =
            self.commits.get(&member).and_then(|(_, height)| self.context.find_height_time(relay, *height));
        by_checkpoint.into_iter().chain(self.refusals.get(&(member, relay)).copied()).min()
    }
}

fn check_blocking(slashings: &Slashings, offences: &BTreeMap<MemberIndex, TimeMs>, verdict: &mut Verdict) {
    let Context { history, outages, .. } = slashings.context;
    let mut check = Check::new("P3", "offender_blocked");
    let list_outages =
        |relay| outages.collect_intervals(|time| !outages.is_serving(relay, time) || outages.is_partitioned(time));
    let relay_outages: Vec<_> = outages.list_relays().map(|relay| (relay, list_outages(relay))).collect();
    for (&member, &start_ms) in offences {
        let deadline = Deadline { start_ms, limit_ms: REMOVAL_LIMIT_MS };
        let progress = WorstProgress::from_iter(relay_outages.iter().map(|(relay, relay_outages)| {
            (
                *relay,
                deadline.measure_progress(relay_outages, slashings.find_block_time(member, *relay), history.end_ms),
            )
        }));
        verdict.counts.open_obligations += u64::from(progress.is_open);
        verdict.removal_ms.extend(progress.get_elapsed_ms());
        if let Some(miss) = progress.describe_miss(REMOVAL_LIMIT_MS) {
            check.judge_case(false, || format!("blocking member {member}, who offended at {start_ms} ms, {miss}"));
        } else {
            check.add_cases(progress.get_elapsed_ms().is_some().into());
        }
    }
    verdict.counts.offenders_removed = verdict.removal_ms.len() as u64;
    verdict.checks.push(check);
}

fn check_commits(slashings: &Slashings, offences: &BTreeMap<MemberIndex, TimeMs>, verdict: &mut Verdict) {
    let Context { history, outages, .. } = slashings.context;
    let mut check = Check::new("P3", "offender_slashed");
    let registry_outages = outages
        .collect_intervals(|time| outages.is_partitioned(time) || !outages.reaches_registry(Node::Relay(0), time));
    for (&member, &start_ms) in offences {
        let deadline = Deadline { start_ms, limit_ms: REMOVAL_LIMIT_MS };
        let done_ms = slashings.commits.get(&member).map(|(time_ms, _)| *time_ms);
        let is_kept = match deadline.measure_progress(&registry_outages, done_ms, history.end_ms) {
            Progress::Done(elapsed_ms) => elapsed_ms <= REMOVAL_LIMIT_MS,
            Progress::Overdue => false,
            progress => {
                verdict.counts.open_obligations += u64::from(progress == Progress::Open);
                continue;
            }
        };
        check.judge_case(is_kept, || {
            format!(
                "no checkpoint slashed member {member} within {REMOVAL_LIMIT_MS} ms of its offence at {start_ms} ms"
            )
        });
    }
    verdict.checks.push(check);
}

fn check_honest_members(slashings: &Slashings, reuses: &BTreeMap<MemberIndex, TimeMs>, verdict: &mut Verdict) {
    let mut check = Check::new("an honest member is never slashed", "honest_not_slashed");
    let senders = slashings.context.history.sends.iter().map(|send| send.member);
    let members: BTreeSet<_> = senders.chain(slashings.members.iter().copied()).collect();
    for member in members.iter().filter(|member| !reuses.contains_key(member)) {
        check.judge_case(!slashings.members.contains(member), || format!("member {member} reused no slot"));
    }
    verdict.counts.honest_slashed = check.violated;
    verdict.checks.push(check);
}

/// Judges each send made after the registry reported its member removed, or while every serving relay blocked it.
fn check_removed_members(slashings: &Slashings) -> Check {
    let Context { history, outages, .. } = slashings.context;
    let mut check = Check::new("a removed member never sends again", "removed_cannot_send");
    let removals = history.events.iter().filter_map(|event| match *event {
        Event::Removed { member, time_ms } => Some((member, time_ms)),
        _ => None,
    });
    let removals = BTreeMap::from_iter(removals);
    let list_block_times =
        |member| outages.list_relays().map(move |relay| (relay, slashings.find_block_time(member, relay)));
    let block_times: BTreeMap<_, Vec<_>> =
        slashings.members.iter().map(|member| (*member, list_block_times(*member).collect())).collect();

    for send @ &SentMessage { key, member, scheduled_ms, .. } in &history.sends {
        let is_blocked =
            |(_, block_ms): &(RelayIndex, Option<TimeMs>)| block_ms.is_some_and(|time| time <= scheduled_ms);
        let is_blocked_everywhere = block_times.get(&member).is_some_and(|relays| {
            relays.iter().any(is_blocked)
                && relays.iter().all(|entry| is_blocked(entry) || !outages.is_serving(entry.0, scheduled_ms))
        });
        if is_blocked_everywhere || removals.get(&member).is_some_and(|time_ms| *time_ms <= scheduled_ms) {
            let is_kept = !send.is_accepted() && history.get_deliveries(key).is_empty();
            check.judge_case(is_kept, || format!("removed member {member} sent {key} at {scheduled_ms} ms"));
        }
    }
    check
}
