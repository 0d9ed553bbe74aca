//! The statistical test: can one feature of messages tell whose they are?
//!
//! A trial takes two messages of different members that have the same size class and are neighbors in time. The matcher
//! knows both members' messages of the previous epoch, and assigns the two by similarity. Size class and time cannot
//! help it, so without a leak each assignment is right with probability one half, independently of the others.

use std::collections::{BTreeMap, HashMap, HashSet};

use selkie_protocol::EPOCH_DURATION;
use serde::{Deserialize, Serialize};

use super::fields::{ROOT_FIELD, TAG_FIELD};
use super::sample::{Arrival, Mention, MessageSlot, Trace};
use super::significance::{FALSE_ALARM_RATE, bound_tail};
use crate::history::{MemberIndex, RelayIndex, TimeMs};

const EPOCH_MS: TimeMs = EPOCH_DURATION.as_millis() as TimeMs;
/// An arrival this close to its epoch shows latency, and not the sender's clock.
const CLOCK_TOLERANCE_MS: TimeMs = 2_000;

/// A message whose arrival was seen.
#[derive(Clone, Copy)]
pub struct Observation<'a> {
    pub slot: MessageSlot,
    pub arrival: Arrival,
    pub trace: &'a Trace,
    /// Its phone has just come back online, and so proves against the newest root by design.
    pub is_returning: bool,
}

impl Observation<'_> {
    pub fn list_values(&self, field: &str) -> Vec<u64> {
        self.trace.values.get(field).into_iter().flatten().copied().collect()
    }
}

/// Messages that share a feature's value by design are one trial, because their results would not be independent.
#[derive(Clone, Copy)]
enum Unit {
    Message,
    /// A member's first message in each epoch.
    Member,
    /// The first message with each tag.
    Tag,
}

struct Feature {
    name: &'static str,
    unit: Unit,
    extract: fn(&Observation) -> Vec<u64>,
    /// What the matcher remembers of a message in the previous epoch.
    extract_known: fn(&Observation) -> Vec<u64>,
    /// Values of the member's previous epoch that cannot bear on this message.
    extract_ignored: fn(&Observation) -> Vec<u64>,
    /// Values that count for neither message of a trial.
    extract_excluded: fn(&Observation) -> Vec<u64>,
    get_epoch: fn(&Observation) -> u64,
}

impl Feature {
    const fn new(name: &'static str, unit: Unit, extract: fn(&Observation) -> Vec<u64>) -> Self {
        Self {
            name,
            unit,
            extract,
            extract_known: extract,
            extract_ignored: |_| Vec::new(),
            extract_excluded: |_| Vec::new(),
            get_epoch: |message| message.slot.epoch,
        }
    }
}

const FEATURES: [Feature; 14] = [
    Feature::new(
        "root",
        Unit::Member,
        |message| {
            if message.is_returning { Vec::new() } else { message.list_values(ROOT_FIELD) }
        },
    ),
    Feature::new("tag", Unit::Message, |message| message.list_values(TAG_FIELD)),
    Feature::new("stores", Unit::Tag, list_stores),
    Feature::new("entry_store", Unit::Tag, |message| list_mentioned(message, Mention::EntryStore)),
    Feature::new("attesters", Unit::Tag, |message| list_mentioned(message, Mention::Attester)),
    Feature::new("signers", Unit::Message, list_signers),
    // This matcher is told the member's proxies, which is more than it could infer from any number of nullifiers.
    // One that is a store could not carry the message under any nullifier. A coordinator sends no frame to itself, so
    // the captures list it neither as a store nor as a signer.
    Feature {
        extract_known: list_proxies,
        extract_ignored: list_stores,
        extract_excluded: list_coordinator,
        ..Feature::new("proxy_avoidance", Unit::Message, list_signers)
    },
    Feature { extract_known: list_proxies, ..Feature::new("coordinator_avoidance", Unit::Message, list_coordinator) },
    Feature::new("coordinator", Unit::Message, list_coordinator),
    Feature::new("transfer_proxy", Unit::Member, |message| list_mentioned(message, Mention::TransferProxy)),
    Feature::new("slot", Unit::Message, |message| vec![message.slot.message_id.into()]),
    Feature::new("first_slot", Unit::Member, |message| vec![message.slot.message_id.into()]),
    Feature::new("named_relays", Unit::Message, |message| list_mentioned(message, Mention::Relay)),
    // Messages that arrive together but claim different epochs show their senders' clocks.
    Feature {
        get_epoch: |message| {
            message.slot.epoch.saturating_add_signed(message.arrival.epoch_offset_ms.div_euclid(EPOCH_MS))
        },
        ..Feature::new("clock", Unit::Message, |message| match message.arrival.epoch_offset_ms {
            offset_ms if offset_ms < -CLOCK_TOLERANCE_MS => vec![0],
            offset_ms if offset_ms > EPOCH_MS + CLOCK_TOLERANCE_MS => vec![1],
            _ => Vec::new(),
        })
    },
];

fn list_coordinator(message: &Observation) -> Vec<u64> {
    vec![message.arrival.coordinator.into()]
}

fn list_stores(message: &Observation) -> Vec<u64> {
    message.trace.stores.iter().map(|relay| u64::from(*relay)).collect()
}

fn list_signers(message: &Observation) -> Vec<u64> {
    message.trace.signers.iter().map(|relay| u64::from(*relay)).collect()
}

pub fn list_proxies(message: &Observation) -> Vec<u64> {
    list_mentioned(message, Mention::Proxy)
}

/// Returns the relays whose mentions are of the variant `role`.
pub fn list_mentioned(message: &Observation, role: fn(RelayIndex) -> Mention) -> Vec<u64> {
    let mentions = message.trace.mentions.range(role(0)..=role(RelayIndex::MAX));
    mentions.map(|mention| mention.get_index().into()).collect()
}

/// How well one feature matched messages across epochs.
#[derive(Clone, Debug, Default, Deserialize, Serialize)]
pub struct MatchingResult {
    pub feature: String,
    pub trials: u64,
    /// Trials with a right assignment. In those that are neither right nor wrong, the feature gave no preference.
    pub right: u64,
    pub wrong: u64,
}

impl MatchingResult {
    /// Returns whether chance cannot explain the result. Too many wrong answers count too: they can be inverted.
    pub fn is_significant(&self) -> bool {
        bound_tail(self.right, self.right + self.wrong, 0.5) < FALSE_ALARM_RATE
    }
}

/// Runs the trials of every feature. `messages` are in order of arrival.
pub fn match_messages(messages: &[Observation]) -> Vec<MatchingResult> {
    FEATURES.iter().map(|feature| match_by_feature(feature, messages)).collect()
}

/// A message that a trial assigns.
struct Candidate {
    member: MemberIndex,
    values: Vec<u64>,
    ignored_values: Vec<u64>,
    excluded_values: Vec<u64>,
}

/// How often each value occurs in one member's messages of one epoch.
#[derive(Default)]
struct Profile {
    message_count: i64,
    value_counts: HashMap<u64, i64>,
}

impl Profile {
    /// Returns how many more matches `own` has than `other`.
    fn compare_matches(&self, own: &Candidate, other: &Candidate) -> i64 {
        let count_matches = |values: &[u64]| -> i64 {
            let skipped = [&own.ignored_values, &own.excluded_values, &other.excluded_values];
            let relevant = values.iter().filter(|value| !skipped.iter().any(|values| values.contains(value)));
            relevant.filter_map(|value| self.value_counts.get(value)).sum()
        };
        count_matches(&own.values) - count_matches(&other.values)
    }
}

fn match_by_feature(feature: &Feature, messages: &[Observation]) -> MatchingResult {
    let mut profiles = HashMap::<(MemberIndex, u64), Profile>::new();
    let mut strata = BTreeMap::<_, Vec<_>>::new();
    let mut used_units = HashSet::new();
    for message in messages {
        let (member, epoch) = (message.slot.member, (feature.get_epoch)(message));
        let is_first = match feature.unit {
            Unit::Message => true,
            Unit::Member => used_units.insert((epoch, vec![member.into()])),
            Unit::Tag => used_units.insert((epoch, message.list_values(TAG_FIELD))),
        };
        if is_first {
            let profile = profiles.entry((member, epoch)).or_default();
            profile.message_count += 1;
            for value in (feature.extract_known)(message) {
                *profile.value_counts.entry(value).or_default() += 1;
            }
            let (values, ignored_values) = ((feature.extract)(message), (feature.extract_ignored)(message));
            let candidate =
                Candidate { member, values, ignored_values, excluded_values: (feature.extract_excluded)(message) };
            strata.entry((epoch, message.trace.payload_bytes)).or_default().push(candidate);
        }
    }
    let mut result = MatchingResult { feature: feature.name.into(), ..MatchingResult::default() };
    for ((epoch, _), stratum) in &strata {
        let known = stratum.iter().filter_map(|message| Some((message, profiles.get(&(message.member, epoch - 1))?)));
        for [(left, left_profile), (right, right_profile)] in known.collect::<Vec<_>>().as_chunks().0 {
            if left.member != right.member {
                let preference = left_profile.compare_matches(left, right) * right_profile.message_count
                    + right_profile.compare_matches(right, left) * left_profile.message_count;
                result.trials += 1;
                result.right += u64::from(preference > 0);
                result.wrong += u64::from(preference < 0);
            }
        }
    }
    result
}
