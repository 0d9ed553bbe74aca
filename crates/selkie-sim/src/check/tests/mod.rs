//! Each test plants one fault in a history that keeps every promise, and expects exactly the checks that cover it.

mod attachments;
mod deadlines;
mod messages;

use super::*;
use crate::history::{Delivery, DiskContents, MemberIndex, MessageKey, Origin, Outcome, SentMessage, WakeResult};
use crate::workload::FaultAction;

const RELAY_COUNT: u32 = 7;
const SENDER: MemberIndex = 0;
const SUBSCRIBERS: [MemberIndex; 2] = [1, 2];
const JOINER: MemberIndex = 3;
const OFFENDER: MemberIndex = 4;
const WITHDRAWER: MemberIndex = 5;
const EPOCH: u32 = 100;
const SLOT: Origin = Origin::Raw { epoch: EPOCH, message_id: 0 };
const OFFENCE_MS: TimeMs = 20_000;

/// A run in which `JOINER` registers at 1 s, `OFFENDER` reuses a slot at 20 s and `WITHDRAWER` is removed at 30 s.
struct Scenario {
    topology: Topology,
    history: History,
}

impl Scenario {
    fn new() -> Self {
        let topology = Topology {
            relay_count: RELAY_COUNT,
            replica_count: 5,
            subscribers: vec![SUBSCRIBERS.into()],
            ..Topology::default()
        };
        let disks = (0..RELAY_COUNT).map(|relay| DiskContents { relay, keys: Vec::new() }).collect();
        let mut scenario = Self { topology, history: History { end_ms: 200_000, disks, ..History::default() } };
        for time_ms in 0..20 {
            scenario.add_accepted(SENDER, Origin::Honest, time_ms);
        }
        scenario.add_rejected(SENDER, Origin::Honest, 50, "overloaded");
        scenario.add_rejected(SENDER, Origin::Invalid, 60, "bad_proof");
        scenario.add_accepted(OFFENDER, SLOT, OFFENCE_MS);
        scenario.add_rejected(OFFENDER, SLOT, OFFENCE_MS, "nullifier_used");
        scenario.add_rejected(WITHDRAWER, SLOT, 31_000, "stale_root");
        scenario.history.events.extend([
            Event::RegistrationStarted { member: JOINER, time_ms: 1_000 },
            Event::Registered { member: JOINER, time_ms: 2_000, height: 2 },
            Event::LeafChecked { member: JOINER, is_present: true },
            Event::CheckpointSeen { height: 2, digest: 2, time_ms: 2_000, slashed: Vec::new() },
            Event::CheckpointSeen { height: 3, digest: 3, time_ms: 22_000, slashed: vec![OFFENDER] },
            Event::Removed { member: WITHDRAWER, time_ms: 30_000 },
        ]);
        for relay in 0..RELAY_COUNT {
            scenario.history.events.push(Event::RootAccepted { relay, height: 2, time_ms: 3_000 });
            scenario.history.events.push(Event::RootAccepted { relay, height: 3, time_ms: 22_500 });
        }
        scenario
    }

    fn add_send(&mut self, member: MemberIndex, origin: Origin, scheduled_ms: TimeMs, outcome: Outcome) -> MessageKey {
        let key = MessageKey(self.history.sends.len() as u64);
        self.history.sends.push(SentMessage { key, member, channel: 0, origin, scheduled_ms, outcome });
        key
    }

    fn add_rejected(&mut self, member: MemberIndex, origin: Origin, time_ms: TimeMs, reason: &str) -> MessageKey {
        self.add_send(member, origin, time_ms, Outcome::Rejected { time_ms, reason: reason.into() })
    }

    /// Adds a message that is on the relays 0, 1 and 2 and reached both subscribers.
    fn add_accepted(&mut self, member: MemberIndex, origin: Origin, time_ms: TimeMs) -> MessageKey {
        let key = self.add_send(member, origin, time_ms, Outcome::Accepted { time_ms });
        self.history.disks[..3].iter_mut().for_each(|disk| disk.keys.push(key));
        SUBSCRIBERS.iter().for_each(|subscriber| self.add_delivery(key, *subscriber));
        key
    }

    fn add_delivery(&mut self, key: MessageKey, member: MemberIndex) {
        self.history.deliveries.push(Delivery { key, member, time_ms: 1_000, epoch: EPOCH });
    }

    fn add_fault(&mut self, action: FaultAction, relays: &[RelayIndex], time_ms: TimeMs, end_ms: Option<TimeMs>) {
        let index = self.history.events.len() as u32;
        self.history.events.push(Event::FaultStarted { index, action, time_ms, relays: relays.into(), phones: vec![] });
        self.history.events.extend(end_ms.map(|time_ms| Event::FaultEnded { index, time_ms, relays: relays.into() }));
    }

    /// Makes `relay` accept the roots from `height` on at `time_ms`, or never.
    fn delay_roots(&mut self, relay: RelayIndex, height: u64, time_ms: Option<TimeMs>) {
        self.history.events.retain(|event| {
            !matches!(*event, Event::RootAccepted { relay: other, height: seen, .. } if other == relay && seen >= height)
        });
        self.history.events.extend(time_ms.map(|time_ms| Event::RootAccepted { relay, height: 3, time_ms }));
    }

    #[track_caller]
    fn expect_failures(&self, expected_names: &[&str]) -> Verdict {
        let verdict = check_history(&self.topology, &mut self.history.clone());
        let failed = verdict.checks.iter().filter(|check| check.status == CheckStatus::Violated);
        let names: Vec<_> = failed.map(|check| check.name.as_str()).collect();
        assert_eq!(names, expected_names, "{:#?}", verdict.list_violations());
        verdict
    }
}

#[test]
fn correct_history_keeps_every_promise() {
    let verdict = Scenario::new().expect_failures(&[]);
    assert!(verdict.checks.iter().all(|check| check.status == CheckStatus::Kept), "{:#?}", verdict.checks);
    assert_eq!((verdict.counts.offenders, verdict.counts.offenders_removed, verdict.min_replicas), (1, 1, Some(3)));
    assert_eq!((verdict.registration_visible_ms, verdict.removal_ms), (vec![2_000], vec![2_500]));
}

#[test]
fn empty_history_tests_nothing() {
    let verdict = check_history(&Topology::default(), &mut History::default());
    assert!(verdict.checks.iter().all(|check| check.status == CheckStatus::NotTested));
}

#[test]
fn relay_crash_and_external_finding_are_violations() {
    let mut scenario = Scenario::new();
    let violations = vec!["a tag repeats".to_string(); 25];
    scenario.history.events.extend([
        Event::RelayCrashed { relay: 1, time_ms: 5, detail: "exit status 101".into() },
        Event::ExternalCheck { promise: "P5".into(), name: "audit".into(), judged_count: 30, violations },
    ]);
    let violations = scenario.expect_failures(&["relay_running", "audit"]).list_violations();
    assert_eq!(violations.last(), Some(&Violation { promise: "P5".into(), detail: "audit: 5 more violations".into() }));
}

#[test]
fn liar_must_not_exhaust_the_memory_of_another_relay() {
    let mut scenario = Scenario::new();
    scenario.add_fault(FaultAction::Lie, &[6], 0, None);
    for (relay, max_rss_bytes, expected_failures) in
        [(6, u64::MAX, &[][..]), (5, MAX_RSS_BYTES, &[]), (4, MAX_RSS_BYTES + 1, &["memory_bounded"])]
    {
        scenario.history.events.push(Event::RelayUsage(RelayUsage { relay, max_rss_bytes, ..RelayUsage::default() }));
        scenario.expect_failures(expected_failures);
    }
}
