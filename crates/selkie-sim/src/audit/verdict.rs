//! Judges the merged samples of a run.

use std::collections::{BTreeSet, HashMap};
use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::fields::ROOT_FIELD;
use super::matching::{MatchingResult, Observation, match_messages};
use super::sample::{Evidence, Sample, Search};
use super::sender_mentions::find_sender_mentions;
use super::shards::judge_shards;
use super::{ProxyLinks, ResidualLeaks};
use crate::history::{Event, History, MemberIndex, TimeMs};
use crate::workload::FaultAction;

/// After a return or a heal, a phone may use roots of its own until an epoch root is newer: 70 s at most.
const SETTLING_MS: TimeMs = 75_000;
/// A root that a phone fetched as the newest serves it for less than this, retries included.
const ROOT_LIFETIME_MS: TimeMs = 30_000;
/// A root sets its user apart only if this many other members sent in the epoch without it.
const MIN_CROWD_SIZE: usize = 8;

/// The audit's figures in the report. Its verdict is among the checks.
#[derive(Clone, Debug, Default, Deserialize, Serialize)]
#[serde(default)]
pub struct PrivacyFigures {
    /// The messages of followed members that relays saw.
    pub traced_messages: u64,
    pub matching: Vec<MatchingResult>,
    pub proxy_links: ProxyLinks,
    /// Captured requests to fanouts and witnesses.
    pub subscriptions: u64,
    /// Those whose relay got the same channels from the same proxy for the previous epoch.
    pub repeated_subscriptions: u64,
    pub residual_leaks: ResidualLeaks,
    /// The same for channels in which only one member sent: linking their tags links that member's messages.
    pub single_writer_residual_leaks: ResidualLeaks,
}

/// Returns an [`Event::ExternalCheck`] for each check, and the figures. A history without samples has neither.
pub fn judge_samples(history: &History) -> Option<(Vec<Event>, PrivacyFigures)> {
    let get_sample =
        |event: &Event| if let Event::AuditSample(sample) = event { Some(Sample::clone(sample)) } else { None };
    let sample = history.events.iter().filter_map(get_sample).reduce(Sample::merge)?;
    let messages = list_observations(&sample, history);
    let matching = match_messages(&messages);
    let get_search = |evidence| sample.searches.get(&evidence).cloned().unwrap_or_default();
    let searches = [
        ("private_logs", get_search(Evidence::LogLine)),
        ("private_metrics", get_search(Evidence::MetricsLine)),
        ("private_disks", get_search(Evidence::File)),
        ("private_frames", get_search(Evidence::Frame)),
        ("private_inbox_reads", get_search(Evidence::InboxRead)),
        ("private_gateway", get_search(Evidence::Gateway)),
        ("scattered_tokens", get_search(Evidence::Forwarders)),
        ("no_sender_beside", find_sender_mentions(&sample)),
        ("no_shared_value", find_shared_values(&sample)),
        ("no_personal_root", find_personal_roots(&messages)),
        ("unmatchable", judge_matching(&matching)),
    ];
    let build_check = |(name, search): (&str, Search)| Event::ExternalCheck {
        promise: "P5".into(),
        name: name.into(),
        judged_count: search.judged_count,
        violations: search.findings,
    };
    let mut writers = HashMap::new();
    for send in &history.sends {
        writers.entry(send.channel).or_insert(Some(send.member)).take_if(|member| *member != send.member);
    }
    let count_others = |members: BTreeSet<MemberIndex>| (members.len().max(2) - 1) as f64;
    let sender_count = count_others(history.sends.iter().map(|send| send.member).collect());
    let followed_count = count_others(sample.traces.keys().map(|slot| slot.member).collect());
    let figures = PrivacyFigures {
        traced_messages: sample.traces.len() as u64,
        matching,
        proxy_links: ProxyLinks::measure(&messages, (sender_count / followed_count).max(1.0)),
        subscriptions: get_search(Evidence::Subscription).judged_count,
        repeated_subscriptions: get_search(Evidence::RepeatedSubscription).judged_count,
        residual_leaks: ResidualLeaks::measure(&sample, |_| true),
        single_writer_residual_leaks: ResidualLeaks::measure(&sample, |channel| {
            writers.get(&channel).is_some_and(Option::is_some)
        }),
    };
    Some((searches.into_iter().chain(judge_shards(&sample, history)).map(build_check).collect(), figures))
}

/// Leaves out the time of partitions, in which each side has its own root and signers and so shows a sender's side.
fn list_observations<'a>(sample: &'a Sample, history: &History) -> Vec<Observation<'a>> {
    let mut partitions = HashMap::<u32, Range<TimeMs>>::new();
    let mut returns = HashMap::<MemberIndex, Vec<Range<TimeMs>>>::new();
    for event in &history.events {
        match *event {
            Event::FaultStarted { index, action: FaultAction::Partition, time_ms, .. } => {
                partitions.entry(index).or_insert(time_ms..TimeMs::MAX);
            }
            Event::FaultEnded { index, time_ms, .. } => {
                partitions.entry(index).and_modify(|period| period.end = time_ms + SETTLING_MS);
            }
            Event::Reconnected { member, returned_ms, time_ms } => {
                returns.entry(member).or_default().push(returned_ms..time_ms + SETTLING_MS);
            }
            _ => {}
        }
    }
    let observations = sample.traces.iter().filter_map(|(slot, trace)| {
        let arrival = trace.arrival?;
        let is_during = |period: &Range<TimeMs>| period.contains(&arrival.time_ms);
        let is_returning = returns.get(&slot.member).is_some_and(|periods| periods.iter().any(is_during));
        (!partitions.values().any(is_during)).then_some(Observation { slot: *slot, arrival, trace, is_returning })
    });
    let mut observations: Vec<_> = observations.collect();
    observations.sort_by_key(|observation| observation.arrival);
    observations
}

/// Finds a value, other than a root, in one member's messages of two epochs. The cases are the messages that have an
/// earlier epoch to be compared with.
fn find_shared_values(sample: &Sample) -> Search {
    let (mut search, mut first_epochs, mut value_epochs) = (Search::default(), HashMap::new(), HashMap::new());
    let mut leaks = BTreeSet::new();
    for (slot, trace) in &sample.traces {
        search.judged_count += u64::from(*first_epochs.entry(slot.member).or_insert(slot.epoch) != slot.epoch);
        for (field, values) in trace.values.iter().filter(|(field, _)| *field != ROOT_FIELD) {
            for value in values {
                if *value_epochs.entry((slot.member, value)).or_insert(slot.epoch) != slot.epoch {
                    leaks.insert((slot.member, field));
                }
            }
        }
    }
    search.add_findings(
        leaks.iter().map(|(member, field)| format!("member {member} has the same {field} in two epochs")),
    );
    search
}

/// Finds a root that one member keeps across epochs and no other member uses then.
fn find_personal_roots(messages: &[Observation]) -> Search {
    let (mut crowds, mut users) = (HashMap::<_, BTreeSet<_>>::new(), HashMap::<_, BTreeSet<_>>::new());
    for message in messages {
        crowds.entry(message.slot.epoch).or_default().extend((!message.is_returning).then_some(message.slot.member));
        for root in message.list_values(ROOT_FIELD) {
            users.entry((message.slot.epoch, root)).or_default().insert(message.slot.member);
        }
    }
    let (mut search, mut first_uses, mut leaks) = (Search::default(), HashMap::new(), BTreeSet::new());
    let mut first_epochs = HashMap::new();
    for message @ Observation { slot, arrival, .. } in messages {
        let is_judged = *first_epochs.entry(slot.member).or_insert(slot.epoch) < slot.epoch
            && crowds[&slot.epoch].len() > MIN_CROWD_SIZE;
        search.judged_count += u64::from(is_judged);
        for root in message.list_values(ROOT_FIELD) {
            let (first_epoch, first_ms) =
                *first_uses.entry((slot.member, root)).or_insert((slot.epoch, arrival.time_ms));
            let is_kept = first_epoch < slot.epoch && arrival.time_ms - first_ms > ROOT_LIFETIME_MS;
            if is_judged && is_kept && users[&(slot.epoch, root)].len() == 1 {
                leaks.insert(slot.member);
            }
        }
    }
    search.add_findings(leaks.iter().map(|member| format!("member {member} keeps a root that no other member uses")));
    search
}

fn judge_matching(results: &[MatchingResult]) -> Search {
    let describe = |MatchingResult { feature, right, wrong, .. }: &MatchingResult| {
        format!("{feature} matches messages across epochs: {right} right and {wrong} wrong assignments")
    };
    Search {
        judged_count: results.iter().map(|result| result.trials).sum(),
        findings: results.iter().filter(|result| result.is_significant()).map(describe).collect(),
    }
}
