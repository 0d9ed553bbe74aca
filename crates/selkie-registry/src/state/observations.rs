//! The facts that are not in the log: the time, the relays' confirmations and its findings about them.
//!
//! Each replica signs what it observes, and the leader attaches the signed observations to its checkpoint order. The state
//! machine believes the order only as far as a majority of them support it.

use std::collections::BTreeMap;
use std::io;
use std::time::Duration;

use bytes::Bytes;
use selkie_protocol::{EPOCH_DURATION, Hash, RelayId, RelayKeys, Timestamp, hash_parts};
use serde::{Deserialize, Serialize};

use super::findings::Reports;
use super::{CheckpointOrder, Registry};
use crate::SIGNATURE_BYTES;

/// How far a checkpoint's time may exceed the observed one, which has aged on its way into the log.
const MAX_OBSERVATION_AGE_MS: u64 = 2000;
/// A running registry creates a checkpoint in every epoch, so a longer interval is an outage.
const MIN_OUTAGE_DURATION: Duration = Duration::from_secs(180);
/// How long relays have after an outage to reconnect and submit their evidence.
const OUTAGE_REFUND_DELAY: Duration = Duration::from_secs(3600);
/// A log entry has the findings of up to seven replicas, and a page of the log must fit into a frame.
pub const MAX_FINDINGS_BYTES: usize = 304;

/// What one replica sees.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Observation {
    /// Its network time.
    pub time_ms: u64,
    /// All but one relay of every leased group have confirmed this height to it.
    pub confirmed_height: u64,
    /// It holds a majority's signatures up to this height.
    pub signed_height: u64,
    /// The relays that it would drop. Only releases up to 0.3.0 name any.
    pub dead_relay_ids: Vec<u32>,
    /// An encoded [`selkie_protocol::wire::Findings`]. Only [`with_findings`] stores it.
    #[serde(skip)]
    pub findings: Bytes,
}

/// An observation, and its replica's signature on it and on the state that the replica started from.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct SignedObservation {
    pub observation: Observation,
    pub replica_id: u32,
    pub signature: Bytes,
}

impl SignedObservation {
    /// Returns whether it names `sender` as its replica and has a size that a valid one can have.
    pub fn is_well_formed(&self, sender: RelayId) -> bool {
        self.replica_id == sender.0
            && self.observation.dead_relay_ids.is_empty()
            && self.observation.findings.len() <= MAX_FINDINGS_BYTES
            && self.signature.len() <= SIGNATURE_BYTES
    }
}

/// The leader's order to create a checkpoint, with the observations that support it.
#[derive(Clone, Serialize, Deserialize)]
pub struct AttestedOrder {
    pub order: CheckpointOrder,
    pub observations: Vec<SignedObservation>,
}

impl AttestedOrder {
    /// Returns the order as the log stores it in a command without findings. That voids the observations which had any.
    pub fn remove_findings(mut self) -> Self {
        self.observations.iter_mut().for_each(|signed| signed.observation.findings.clear());
        self
    }
}

/// Serializes an [`AttestedOrder`] with its findings, as in `#[serde(with = "with_findings")]`.
pub mod with_findings {
    use serde::{Deserialize, Deserializer, Serialize, Serializer};

    use super::{AttestedOrder, Bytes};

    pub fn serialize<S: Serializer>(attested: &AttestedOrder, serializer: S) -> Result<S::Ok, S::Error> {
        let findings = Vec::from_iter(attested.observations.iter().map(|signed| &signed.observation.findings));
        (attested, findings).serialize(serializer)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<AttestedOrder, D::Error> {
        let (mut attested, findings) = <(AttestedOrder, Vec<Bytes>)>::deserialize(deserializer)?;
        for (signed, findings) in attested.observations.iter_mut().zip(findings) {
            signed.observation.findings = findings;
        }
        Ok(attested)
    }
}

/// The verified observations of at least a majority of the replicas, one for each.
struct Quorum<'a> {
    observations: Vec<&'a SignedObservation>,
    majority: usize,
}

impl Quorum<'_> {
    fn compute_floor(&self, get_value: impl Fn(&Observation) -> u64) -> u64 {
        let values = self.observations.iter().map(|signed| get_value(&signed.observation));
        compute_majority_floor(values.collect(), self.majority).unwrap_or(0)
    }

    /// Lists the observations that are at most an epoch older than `time`. A leader could repeat older ones.
    fn list_recent(&self, time: Timestamp) -> impl Iterator<Item = &Observation> + Clone {
        let observations = self.observations.iter().map(|signed| &signed.observation);
        observations.filter(move |observation| Timestamp(observation.time_ms) >= time - EPOCH_DURATION)
    }
}

/// Returns the greatest value that `majority` of `values` reach. No minority can raise it.
pub fn compute_majority_floor(mut values: Vec<u64>, majority: usize) -> Option<u64> {
    let index = values.len().checked_sub(majority)?;
    Some(*values.select_nth_unstable(index).1)
}

impl Registry {
    /// Signs `observation` as the replica that has `keys` and this state.
    pub fn sign_observation(&self, keys: &RelayKeys, observation: Observation) -> SignedObservation {
        let signature = self
            .select_replica_keys(keys)
            .sign_digest(&self.hash_observation(&self.metadata.genesis_digest, &observation));
        SignedObservation { observation, replica_id: keys.relay_id().0, signature }
    }

    /// Returns the command to create a checkpoint at `now`, or `None` unless a majority's `observations` are valid.
    pub fn make_attested_order(&self, now: Timestamp, observations: &[SignedObservation]) -> Option<AttestedOrder> {
        let quorum = self.verify_observations(&self.metadata.genesis_digest, observations)?;
        let confirmed_height = quorum.compute_floor(|observation| observation.confirmed_height);
        let signed_height = quorum.compute_floor(|observation| observation.signed_height);
        let order = self.make_checkpoint_order(now, confirmed_height, signed_height);
        Some(AttestedOrder { order, observations: quorum.observations.into_iter().cloned().collect() })
    }

    /// Appends a checkpoint. Fails if a majority started from another state than this one, which is then unusable.
    ///
    /// An order without a majority still makes a checkpoint, so that a log's height is its number of orders, but one that
    /// advances neither the time nor any withdrawal. The checkpoint has at least `min_version`.
    pub fn apply_attested_order(
        &mut self,
        AttestedOrder { order, observations }: &AttestedOrder,
        min_version: u32,
    ) -> io::Result<()> {
        let version = min_version.max(self.get_checkpoint_version());
        let Some(quorum) = self.verify_observations(&order.genesis_digest, observations) else {
            return self.create_checkpoint(&self.make_checkpoint_order(Timestamp(0), 0, 0), version);
        };
        let max_time_ms =
            quorum.compute_floor(|observation| observation.time_ms).saturating_add(MAX_OBSERVATION_AGE_MS);
        let order = CheckpointOrder {
            time_ms: order.time_ms.min(max_time_ms),
            confirmed_height: quorum.compute_floor(|observation| observation.confirmed_height),
            signed_height: quorum.compute_floor(|observation| observation.signed_height),
            genesis_digest: order.genesis_digest,
        };
        self.drop_dead_relay(&quorum, Timestamp(order.time_ms));
        // A leader can give an order any earlier time, so the last checkpoint's also counts.
        let last_time = self.checkpoints.back().map_or(Timestamp(0), |committed| committed.checkpoint.time);
        let recent = quorum.list_recent(last_time.max(Timestamp(order.time_ms)));
        self.apply_findings(&Reports::decode(recent.map(|observation| &observation.findings), quorum.majority));
        if version >= 2 {
            self.postpone_refunds_after_outage(Timestamp(max_time_ms));
        }
        self.create_checkpoint(&order, version)
    }

    /// Relays hold evidence through an outage, and it must arrive before the offender's refund.
    fn postpone_refunds_after_outage(&mut self, now: Timestamp) {
        if self
            .checkpoints
            .back()
            .is_some_and(|committed| now.duration_since(committed.checkpoint.time) > MIN_OUTAGE_DURATION)
        {
            let delay = OUTAGE_REFUND_DELAY.min(self.network.parameters().unbonding());
            self.metadata.withdrawals.postpone_refunds(now + delay);
        }
    }

    /// Drops one relay with the first checkpoint of an epoch, as the logs of releases up to 0.3.0 require.
    fn drop_dead_relay(&mut self, quorum: &Quorum<'_>, time: Timestamp) {
        if self.checkpoints.back().is_none_or(|committed| committed.checkpoint.time.epoch() >= time.epoch()) {
            return;
        }
        let recent = quorum.list_recent(time);
        for &relay_id in recent.clone().flat_map(|observation| &observation.dead_relay_ids) {
            let reports = recent.clone().filter(|observation| observation.dead_relay_ids.contains(&relay_id));
            if reports.count() >= quorum.majority && self.drop_relay(RelayId(relay_id)).is_ok() {
                return tracing::warn!(relay_id = %RelayId(relay_id), "dropped a dead relay from the roster");
            }
        }
    }

    fn verify_observations<'a>(
        &self,
        genesis_digest: &Hash,
        observations: &'a [SignedObservation],
    ) -> Option<Quorum<'a>> {
        let replicas = self.directory.replicas();
        let by_id: BTreeMap<_, _> = observations.iter().map(|signed| (RelayId(signed.replica_id), signed)).collect();
        let valid = replicas.ids().zip(replicas.keys()).filter_map(|(id, key)| {
            by_id.get(&id).copied().filter(|signed| {
                key.has_signed(&self.hash_observation(genesis_digest, &signed.observation), &signed.signature)
            })
        });
        let quorum = Quorum { observations: valid.collect(), majority: replicas.majority() };
        (quorum.observations.len() >= quorum.majority).then_some(quorum)
    }

    fn hash_observation(&self, genesis_digest: &Hash, observation: &Observation) -> Hash {
        let Observation { time_ms, confirmed_height, signed_height, dead_relay_ids, findings } = observation;
        let numbers = [time_ms, confirmed_height, signed_height].map(|number| number.to_le_bytes());
        let ids: Vec<u8> = dead_relay_ids.iter().flat_map(|id| id.to_le_bytes()).collect();
        let parts = [&self.network.id.0, genesis_digest, numbers.as_flattened(), &ids];
        let hash = hash_parts("selkie replica observation v1", &parts);
        if findings.is_empty() { hash } else { hash_parts("selkie replica findings v1", &[&hash, findings]) }
    }
}
