//! The nullifiers of members whose secrets are public.
//!
//! One secret costs 40 Poseidon hashes in each epoch, so the hashing is queued and runs in small batches off the core
//! thread.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::ops::Range;
use std::time::Duration;

use selkie_protocol::{
    ADMISSION_LIMIT, ADMISSION_ROOT_AGE, EPOCH_ROOT_AGE, Epoch, MESSAGE_LIMIT, NetworkId, RelayId, Timestamp,
    hash_parts, take_prefix,
};
use selkie_rln::{ExternalNullifier, IdentitySecret, Nullifier};

/// Above this, the oldest slashed secrets are dropped. They can then hold connections, but still send nothing.
const MAX_SLASHED_COUNT: usize = 65_536;
/// About 7 ms of hashing, which is how long a write of the chain can wait behind it.
const MAX_BATCH_JOB_COUNT: usize = 8;
/// How long before its start the nullifiers of an epoch are computed.
const EPOCH_LEAD: Duration = Duration::from_secs(30);
/// The same for an hour of admissions.
const HOUR_LEAD: Duration = Duration::from_secs(300);

/// Lower priorities are hashed first.
type Priority = u32;
const SLASHED_PRIORITY: Priority = 0;
/// For the admission nullifiers of offenders that were known before the hour's list was started.
const BACKGROUND_PRIORITY: Priority = Priority::MAX;

/// A hash of an offender's secret.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct OffenderId(pub [u8; 16]);

impl OffenderId {
    pub fn derive(secret: &IdentitySecret) -> Self {
        Self(take_prefix(&hash_parts("selkie offender id v1", &[secret.expose_bytes()])))
    }
}

/// What an external nullifier is derived from.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Scope {
    Messages(Epoch),
    Admissions { hour: u64 },
}

struct Offender {
    secret: IdentitySecret,
    /// The time of the checkpoint that removed the member, once there is one.
    slash_time: Option<Timestamp>,
    priority: Priority,
}

impl Offender {
    /// Whether `scope` accepts a root that contains the member.
    fn can_prove_in(&self, scope: Scope) -> bool {
        match (scope, self.slash_time) {
            (Scope::Messages(epoch), Some(slash_time)) => slash_time + EPOCH_ROOT_AGE > epoch.start_time(),
            _ => true,
        }
    }
}

/// Secrets to hash, each in one scope.
pub struct HashBatch(Vec<(Scope, ExternalNullifier, IdentitySecret)>);

/// The result of a [`HashBatch`].
pub struct HashedBatch(Vec<(Scope, Nullifier)>);

impl HashBatch {
    pub fn compute_nullifiers(self) -> HashedBatch {
        let nullifiers = self.0.iter().flat_map(|(scope, external_nullifier, secret)| {
            let limit = if matches!(scope, Scope::Messages(_)) { MESSAGE_LIMIT } else { ADMISSION_LIMIT };
            (0..limit).map(|message_id| (*scope, secret.compute_nullifier(external_nullifier, message_id)))
        });
        HashedBatch(nullifiers.collect())
    }
}

pub struct Blocklist {
    network_id: NetworkId,
    relay_id: RelayId,
    offenders: BTreeMap<OffenderId, Offender>,
    slashings: BTreeSet<(Timestamp, OffenderId)>,
    nullifiers: BTreeMap<Scope, HashSet<Nullifier>>,
    jobs: BTreeSet<(Priority, Scope, OffenderId)>,
    /// The first priority of the batch that is being hashed.
    running_priority: Option<Priority>,
    /// The past hours in which this process may have admitted a connection that is still open.
    past_hours: Range<u64>,
}

impl Blocklist {
    pub fn new(network_id: NetworkId, relay_id: RelayId) -> Self {
        Self {
            network_id,
            relay_id,
            offenders: BTreeMap::new(),
            slashings: BTreeSet::new(),
            nullifiers: BTreeMap::new(),
            jobs: BTreeSet::new(),
            running_priority: None,
            past_hours: 0..0,
        }
    }

    pub fn contains_message_nullifier(&self, epoch: Epoch, nullifier: &Nullifier) -> bool {
        fail::fail_point!("blocklist", |_| false);
        self.nullifiers.get(&Scope::Messages(epoch)).is_some_and(|nullifiers| nullifiers.contains(nullifier))
    }

    pub fn contains_admission_nullifier(&self, nullifier: &Nullifier) -> bool {
        self.nullifiers.range(Scope::Admissions { hour: 0 }..).any(|(_, nullifiers)| nullifiers.contains(nullifier))
    }

    /// Whether a checkpoint of the last day has removed the offender.
    pub fn is_slashed(&self, id: OffenderId) -> bool {
        self.offenders.get(&id).is_some_and(|offender| offender.slash_time.is_some())
    }

    /// Whether the message nullifiers of some slashed secret are still to be computed.
    pub fn has_slashing_backlog(&self) -> bool {
        self.running_priority == Some(SLASHED_PRIORITY)
            || matches!(self.jobs.first(), Some((SLASHED_PRIORITY, Scope::Messages(_), _)))
    }

    /// Blocks a secret that evidence has revealed. `rank` counts the earlier evidence from the same origin, so that
    /// one origin's backlog delays no other's.
    pub fn add_suspect(&mut self, secret: &IdentitySecret, rank: usize) {
        let id = OffenderId::derive(secret);
        if !self.offenders.contains_key(&id) {
            let priority = SLASHED_PRIORITY + 1 + rank as Priority;
            self.insert_offender(id, Offender { secret: secret.clone(), slash_time: None, priority });
        }
    }

    /// Stops blocking a suspect in the scopes that start later.
    pub fn remove_suspect(&mut self, id: OffenderId) {
        if !self.is_slashed(id) {
            self.offenders.remove(&id);
        }
    }

    /// Blocks a secret that the checkpoint at `slash_time` has removed.
    pub fn add_slashing(&mut self, secret: &IdentitySecret, slash_time: Timestamp) {
        let id = OffenderId::derive(secret);
        match self.offenders.get_mut(&id) {
            Some(Offender { slash_time: Some(_), .. }) => return,
            Some(suspect) => {
                for &scope in self.nullifiers.keys() {
                    if self.jobs.remove(&(suspect.priority, scope, id)) {
                        self.jobs.insert((SLASHED_PRIORITY, scope, id));
                    }
                }
                (suspect.slash_time, suspect.priority) = (Some(slash_time), SLASHED_PRIORITY);
            }
            None => {
                let offender =
                    Offender { secret: secret.clone(), slash_time: Some(slash_time), priority: SLASHED_PRIORITY };
                self.insert_offender(id, offender);
            }
        }
        self.slashings.insert((slash_time, id));
    }

    fn insert_offender(&mut self, id: OffenderId, mut offender: Offender) {
        let scopes: Vec<_> = self.nullifiers.keys().copied().filter(|&scope| offender.can_prove_in(scope)).collect();
        if offender.slash_time.is_some() && !matches!(scopes.first(), Some(Scope::Messages(_))) {
            offender.priority = BACKGROUND_PRIORITY;
        }
        let past_scopes = self.past_hours.clone().map(|hour| Scope::Admissions { hour });
        self.jobs.extend(scopes.into_iter().chain(past_scopes).map(|scope| (offender.priority, scope, id)));
        self.offenders.insert(id, offender);
    }

    /// Starts the lists of the scopes that are about to open, and drops what can no longer matter.
    pub fn advance_time(&mut self, now: Timestamp) {
        while let Some(&(slash_time, id)) = self.slashings.first()
            && (slash_time + ADMISSION_ROOT_AGE < now || self.slashings.len() > MAX_SLASHED_COUNT)
        {
            self.slashings.pop_first();
            self.offenders.remove(&id);
        }
        let epochs = now.open_epochs().start().through((now + EPOCH_LEAD).epoch()).map(Scope::Messages);
        let previous_hour = now.hour().saturating_sub(1);
        let first_hour = if self.nullifiers.is_empty() { previous_hour } else { self.past_hours.start };
        self.past_hours = first_hour.max((now - ADMISSION_ROOT_AGE).hour())..previous_hour;
        let hours = (previous_hour..=(now + HOUR_LEAD).hour()).map(|hour| Scope::Admissions { hour });
        let scopes: Vec<_> = epochs.chain(hours).collect();
        self.nullifiers.retain(|scope, _| scopes.contains(scope));
        for scope in scopes {
            if !self.nullifiers.contains_key(&scope) {
                self.start_scope(scope);
            }
        }
    }

    fn start_scope(&mut self, scope: Scope) {
        self.nullifiers.insert(scope, HashSet::new());
        for (&id, offender) in self.offenders.iter().filter(|(_, offender)| offender.can_prove_in(scope)) {
            let priority = match scope {
                Scope::Messages(_) if offender.slash_time.is_some() => SLASHED_PRIORITY,
                Scope::Messages(_) => offender.priority,
                Scope::Admissions { .. } => BACKGROUND_PRIORITY,
            };
            self.jobs.insert((priority, scope, id));
        }
    }

    /// The most urgent jobs, unless a batch is already running.
    pub fn start_batch(&mut self) -> Option<HashBatch> {
        if self.running_priority.is_some() {
            return None;
        }
        let mut batch = Vec::new();
        while batch.len() < MAX_BATCH_JOB_COUNT
            && let Some((priority, scope, id)) = self.jobs.pop_first()
        {
            let is_needed = matches!(scope, Scope::Admissions { .. }) || self.nullifiers.contains_key(&scope);
            if let Some(offender) = self.offenders.get(&id).filter(|_| is_needed) {
                self.running_priority.get_or_insert(priority);
                batch.push((scope, self.derive_external_nullifier(scope), offender.secret.clone()));
            }
        }
        (!batch.is_empty()).then_some(HashBatch(batch))
    }

    /// Adds the nullifiers of the running batch, and returns those that are admission nullifiers.
    pub fn finish_batch(&mut self, HashedBatch(results): HashedBatch) -> Vec<Nullifier> {
        self.running_priority = None;
        for (scope, nullifier) in &results {
            if let Some(nullifiers) = self.nullifiers.get_mut(scope) {
                nullifiers.insert(*nullifier);
            }
        }
        let admissions = results.into_iter().filter(|(scope, _)| matches!(scope, Scope::Admissions { .. }));
        admissions.map(|(_, nullifier)| nullifier).collect()
    }

    fn derive_external_nullifier(&self, scope: Scope) -> ExternalNullifier {
        match scope {
            Scope::Messages(epoch) => self.network_id.derive_external_nullifier(epoch),
            Scope::Admissions { hour } => {
                self.network_id.derive_admission_scope(self.relay_id, hour).external_nullifier
            }
        }
    }
}
