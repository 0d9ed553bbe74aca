//! Judges a history against each promise. The checks read what clients saw and what is on disk, never relay metrics.
//!
//! # What each check reports as a violation
//!
//! - `registration_visible` (P1): a relay does not accept a proof against a root with the new member within 10 s of its
//!   request to register.
//! - `checkpoint_spreads` (P1): the same within 10 s of the answer, while the relay reaches any relay that held the
//!   checkpoint, with or without a registry.
//! - `registration_kept` (P1): an acknowledged member is not in the final tree, or no relay serves its leaf when no
//!   fault is in force.
//! - `checkpoint_unique` (P1): two signed checkpoints have one height.
//! - `rate_cap` (P2): more than 20 messages of one member and epoch are delivered over all subscribers, or two in one
//!   slot, also during a partition. Each part of a delivered attachment counts as a message.
//! - `offender_blocked` (P3): a relay blocks an offender neither by checkpoint nor by evidence within 30 s of the
//!   offense or the heal.
//! - `offender_slashed` (P3): no checkpoint slashes the offender in that time.
//! - `stored_on_three` (P4): an accepted, unexpired message can be decrypted from fewer than three disks after all
//!   relays were killed.
//! - `delivered_to_all` (P4): a subscriber, online or returned, lacks an accepted message at the end, or 3 s after its
//!   acceptance if that is later. The message is *lost* if no disk has it or the phone has read past it, *late* if it
//!   came afterwards, and otherwise *still awaited*. To tell them apart, the suspended phones return after the drain.
//! - `delivered_once` (P4): an app received a message twice.
//! - `rejected_not_delivered` (P4): a message is delivered after a final rejection.
//! - `send_resolved` (P4): an honest send is pending at the end, after 90 s without a fault. If the run
//!   ends sooner with a pending send, the check is `not tested`.
//! - `attachment_stored`: a part of a delivered, unexpired attachment has too few shards to decode it on the disks of the
//!   relays that never lied.
//! - `attachment_fetched`: an online subscriber does not get the file that was sent, on delivery or again after the last
//!   fault. A download may stay pending for 90 s after its start and after the last fault.
//! - `honest_not_slashed`: a member that reused no slot is slashed.
//! - `removed_cannot_send`: a message is accepted or delivered that was sent after its member was reported removed, or
//!   while every running relay blocked it.
//! - `invalid_not_delivered`: a delivered message has no valid proof, an altered payload, or another channel.
//! - `invalid_not_stored`: such a message is on the disk of a relay that never lied.
//! - `disk_level` and `memory_level` (soak): a relay exceeds its maximum of the first three retention periods by 10%
//!   for the disk, or 20% for memory.
//! - `accepted_without_gap` (soak): of the messages scheduled in 2 s, none is accepted within 2 s.
//! - `relay_running`: a relay process ended by itself.
//! - `memory_bounded`: in a run with a liar, another relay has over 1 GB resident.
//!
//! Probes observe each relay through the public protocol. A deadline's clock restarts when a killed, paused or lying
//! relay returns, when a relay or phone regains a majority of the replicas (P1), and at a heal (P3).
//!
//! # Gaps
//!
//! - Disks are read once, after repair. An acceptance with too few copies is found only if a fault then destroys them.
//! - Like P4 itself, `delivered_to_all` has no deadline. It and P3 are not judged across a partition that never heals.
//! - A relay that accepts the slashing checkpoint's root counts as blocking the offender, even if no probe was refused.
//! - `lie` forges no `slashed`, `nullifier_used` or `no_quorum` refusal, because the checks identify offenders by
//!   those.

mod attachments;
mod deadline;
mod delivery;
mod outages;
mod rate_cap;
mod registration;
mod removal;
pub mod soak;
#[cfg(test)]
mod tests;
mod trace;
mod validity;

use std::collections::BTreeMap;

use outages::Outages;
use serde::{Deserialize, Serialize};

use crate::audit::{self, PrivacyFigures};
use crate::history::{AttachmentRecord, Event, History, MessageKey, RelayIndex, RelayUsage, TimeMs, Topology};

/// A check lists this many violations in full, and counts the rest.
const MAX_LISTED_VIOLATIONS: usize = 20;
/// The memory that a relay with a replica is sized for.
const MAX_RSS_BYTES: u64 = 1_000_000_000;

/// The result of one check.
#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct Check {
    pub promise: String,
    pub name: String,
    /// The number of cases that could have broken the promise.
    pub judged: u64,
    pub violated: u64,
    pub status: CheckStatus,
    #[serde(skip)]
    details: Vec<String>,
}

/// A check that judged no case has shown nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize, Serialize)]
pub enum CheckStatus {
    #[serde(rename = "not tested")]
    NotTested,
    #[serde(rename = "kept")]
    Kept,
    #[serde(rename = "violated")]
    Violated,
}

/// One broken promise.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize, Serialize)]
pub struct Violation {
    pub promise: String,
    pub detail: String,
}

impl Check {
    fn new(promise: &str, name: &str) -> Self {
        let status = CheckStatus::NotTested;
        Self { promise: promise.into(), name: name.into(), judged: 0, violated: 0, status, details: Vec::new() }
    }

    /// Counts one case, which is a violation unless `is_kept`.
    fn judge_case(&mut self, is_kept: bool, describe: impl FnOnce() -> String) {
        self.add_cases(1);
        if !is_kept {
            self.add_violation(describe);
        }
    }

    fn add_cases(&mut self, count: u64) {
        self.judged += count;
        if self.judged > 0 && self.status == CheckStatus::NotTested {
            self.status = CheckStatus::Kept;
        }
    }

    fn add_violation(&mut self, describe: impl FnOnce() -> String) {
        self.violated += 1;
        self.status = CheckStatus::Violated;
        if self.details.len() < MAX_LISTED_VIOLATIONS {
            self.details.push(describe());
        }
    }

    fn list_violations(&self) -> impl Iterator<Item = Violation> {
        let unlisted_count = self.violated - self.details.len() as u64;
        let summary = (unlisted_count > 0).then(|| format!("{unlisted_count} more violations"));
        let details = self.details.iter().cloned().chain(summary);
        details.map(|detail| Violation { promise: self.promise.clone(), detail: format!("{}: {detail}", self.name) })
    }
}

/// What the checks count, beside their cases.
#[derive(Clone, Copy, Debug, Default, Deserialize, Serialize)]
pub struct CheckCounts {
    /// Of honest messages.
    pub missing_deliveries: u64,
    /// Those of the missing deliveries that a longer drain would not bring: no disk has the message, or the phone
    /// counts its epoch as read.
    #[serde(default)]
    pub lost_deliveries: u64,
    /// Those that came after the end of the drain, as when a suspended phone finds a message on its final return.
    #[serde(default)]
    pub late_deliveries: u64,
    /// Of honest messages.
    pub duplicate_deliveries: u64,
    /// Deliveries that are not due, because a fault that was never undone separates the subscriber from every copy.
    pub unreachable_deliveries: u64,
    pub excess_delivered: u64,
    pub invalid_delivered: u64,
    pub offenders: u64,
    pub offenders_removed: u64,
    pub honest_slashed: u64,
    /// Obligations that were unmet at the end of the history although their deadlines had not passed.
    pub open_obligations: u64,
}

/// All checks of a history, and the figures that they computed.
#[derive(Clone, Debug, Default)]
pub struct Verdict {
    pub checks: Vec<Check>,
    /// The missing deliveries of all accepted messages.
    pub undelivered: u64,
    pub counts: CheckCounts,
    /// `None` if no message was accepted.
    pub min_replicas: Option<u32>,
    pub min_providers: Option<u32>,
    /// For each registration, the time until the last reachable relay accepted its root.
    pub registration_visible_ms: Vec<TimeMs>,
    /// For each offender, the time until the last reachable relay blocked it.
    pub removal_ms: Vec<TimeMs>,
    pub privacy: PrivacyFigures,
}

impl Verdict {
    /// Returns the violations of all checks.
    pub fn list_violations(&self) -> Vec<Violation> {
        self.checks.iter().flat_map(Check::list_violations).collect()
    }
}

/// Sorts `history` and runs every check on it.
pub fn check_history(topology: &Topology, history: &mut History) -> Verdict {
    history.sort();
    let context = Context::new(topology, history);
    let mut verdict = Verdict::default();
    registration::check_registrations(&context, &mut verdict);
    rate_cap::check_rate_cap(&context, &mut verdict);
    removal::check_removals(&context, &mut verdict);
    delivery::check_deliveries(&context, &mut verdict);
    attachments::check_attachments(&context, &mut verdict);
    soak::check_soak(&context, &mut verdict);
    validity::check_validity(&context, &mut verdict);
    verdict.checks.push(check_relay_exits(&context));
    verdict.checks.extend(check_memory(&context));
    let (audit_checks, privacy) = audit::judge_samples(history).unwrap_or_default();
    verdict.checks.extend(collect_external_checks(history.events.iter().chain(&audit_checks)));
    verdict.privacy = privacy;
    verdict
}

/// A sorted history, with the indices that several checks share.
struct Context<'a> {
    topology: &'a Topology,
    history: &'a History,
    outages: Outages,
    attachments: BTreeMap<MessageKey, AttachmentRecord<'a>>,
    /// For each relay, the heights whose roots it accepted and when, in order of time.
    accepted_roots: BTreeMap<RelayIndex, Vec<(TimeMs, u64)>>,
}

impl<'a> Context<'a> {
    fn new(topology: &'a Topology, history: &'a History) -> Self {
        let mut accepted_roots: BTreeMap<_, Vec<_>> = BTreeMap::new();
        for event in &history.events {
            if let Event::RootAccepted { relay, height, time_ms } = *event {
                accepted_roots.entry(relay).or_default().push((time_ms, height));
            }
        }
        accepted_roots.values_mut().for_each(|roots| roots.sort_unstable());
        Self {
            topology,
            history,
            outages: Outages::new(topology, history),
            attachments: history.collect_attachments(),
            accepted_roots,
        }
    }

    /// Returns when `relay` first accepted the root at `height` or a later one.
    fn find_height_time(&self, relay: RelayIndex, height: u64) -> Option<TimeMs> {
        let roots = self.accepted_roots.get(&relay)?;
        roots.iter().find(|(_, accepted_height)| *accepted_height >= height).map(|(time_ms, _)| *time_ms)
    }
}

fn check_relay_exits(context: &Context) -> Check {
    let mut check = Check::new("relays do not crash", "relay_running");
    check.add_cases(context.outages.list_relays().len() as u64);
    for event in &context.history.events {
        if let Event::RelayCrashed { relay, time_ms, detail } = event {
            check.add_violation(|| format!("relay {relay} ended at {time_ms} ms: {detail}"));
        }
    }
    check
}

/// Applies only to a run with a liar.
fn check_memory(Context { history, outages, .. }: &Context) -> Option<Check> {
    outages.list_relays().find(|relay| outages.has_ever_lied(*relay))?;
    let mut check = Check::new("a liar exhausts no other relay's memory", "memory_bounded");
    for event in &history.events {
        if let Event::RelayUsage(RelayUsage { relay, max_rss_bytes, .. }) = *event
            && !outages.has_ever_lied(relay)
        {
            check.judge_case(max_rss_bytes <= MAX_RSS_BYTES, || format!("relay {relay} used {max_rss_bytes} bytes"));
        }
    }
    Some(check)
}

fn collect_external_checks<'a>(events: impl Iterator<Item = &'a Event>) -> impl Iterator<Item = Check> {
    let mut checks = BTreeMap::new();
    for event in events {
        if let Event::ExternalCheck { promise, name, judged_count, violations } = event {
            let check = checks.entry(name).or_insert_with(|| Check::new(promise, name));
            check.add_cases(*judged_count);
            violations.iter().for_each(|detail| check.add_violation(|| detail.clone()));
        }
    }
    checks.into_values()
}
