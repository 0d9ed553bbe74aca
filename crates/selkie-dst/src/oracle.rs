//! Watches the run from outside the state machines, and reports each broken promise.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use selkie_client::MessageUid;
use selkie_protocol::wire::peer_frame::Body;
use selkie_protocol::wire::validation_message::Body as Validation;
use selkie_protocol::{
    Ballot, CertifiedMessage, Envelope, MessageId, SignatureChecker, VoteSet, WRITE_QUORUM, hash_receipt, wire,
};
use selkie_relay::scan_stored_messages;
use selkie_rln::{Nullifier, PublicInputs, Signal};
use selkie_sim::relay::{LieMode, sign_false_vote};
use selkie_storage::{MemoryDisk, Storage};

use crate::scenario::{Crash, PHONE_COUNT};
use crate::world::World;

/// A share that a relay verified this shortly before a crash may not have reached its disk.
const COMMIT_DELAY: Duration = Duration::from_secs(1);

/// How many cases of each kind were checked.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Totals(pub BTreeMap<&'static str, u64>);

impl Totals {
    /// Adds the counts of two runs.
    pub fn merge(mut self, other: Self) -> Self {
        for (name, count) in other.0 {
            self.add(name, count);
        }
        self
    }

    pub(crate) fn add(&mut self, name: &'static str, count: u64) {
        *self.0.entry(name).or_default() += count;
    }
}

impl fmt::Display for Totals {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter
            .write_str(&self.0.iter().map(|(name, count)| format!("{count} {name}")).collect::<Vec<_>>().join(", "))
    }
}

/// The result of one seed.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Outcome {
    /// Empty if every promise held.
    pub violations: Vec<String>,
    /// What was checked.
    pub totals: Totals,
    /// A hash of every frame between relays and its time. Two runs of one seed have the same.
    pub digest: [u8; 32],
}

struct AttackMessage {
    envelope: Envelope,
    member: usize,
    uid: MessageUid,
    /// It was made after every relay had learned of its sender's removal.
    is_after_removal: bool,
    /// Every vote that was sent for it, and the liar's.
    votes: Option<VoteSet>,
    is_certified: bool,
}

struct VerifiedShare {
    relay: usize,
    time: Duration,
    nullifier: Nullifier,
    x: Signal,
}

#[derive(Default)]
pub struct Oracle {
    violations: Vec<String>,
    pub totals: Totals,
    hasher: blake3::Hasher,
    checker: SignatureChecker,
    /// Honest messages and their senders.
    pub sent: BTreeMap<MessageUid, usize>,
    delivered: BTreeSet<(MessageUid, usize)>,
    envelopes: BTreeMap<MessageId, Envelope>,
    proofs: BTreeMap<MessageId, wire::MembershipProof>,
    attacks: BTreeMap<MessageId, AttackMessage>,
    invalid_ids: BTreeSet<MessageId>,
    /// The shares that honest relays have verified and cannot have lost.
    verified_shares: Vec<VerifiedShare>,
    exempt_nullifiers: BTreeSet<Nullifier>,
    /// The stores that have signed for each message.
    receipts: BTreeMap<MessageId, BTreeSet<usize>>,
    pub removed_everywhere: BTreeSet<usize>,
}

/// The messages that `disk` would hold after a power loss.
fn list_durable_messages(disk: &MemoryDisk) -> BTreeMap<MessageId, Envelope> {
    let (copy, mut messages) = (disk.clone(), BTreeMap::new());
    copy.set_fault(None);
    copy.lose_power(0);
    let scan = |storage| scan_stored_messages(&storage, |envelope| _ = messages.insert(envelope.id(), envelope));
    Storage::new(Arc::new(copy)).and_then(scan).expect("a disk without a fault is readable");
    messages
}

impl Oracle {
    pub fn report(&mut self, violation: String) {
        self.violations.push(violation);
    }

    pub fn finish(self, unmet_obligations: Vec<String>) -> Outcome {
        Outcome {
            violations: [self.violations, unmet_obligations].concat(),
            totals: self.totals,
            digest: self.hasher.finalize().into(),
        }
    }

    pub fn is_delivered(&self, uid: MessageUid, phone: usize) -> bool {
        self.delivered.contains(&(uid, phone))
    }

    pub fn record_delivery(&mut self, phone: usize, uid: MessageUid) {
        self.totals.add("deliveries", 1);
        if !self.delivered.insert((uid, phone)) {
            self.report(format!("P4: phone {phone} received message {uid} twice"));
        }
        if !self.sent.contains_key(&uid)
            && !self.attacks.values().any(|attack| attack.uid == uid && attack.is_certified)
        {
            self.report(format!("P2: phone {phone} received message {uid}, which has no certificate"));
        }
    }

    pub fn record_attack(&mut self, member: usize, uid: MessageUid, envelope: &Envelope) {
        let is_after_removal = self.removed_everywhere.contains(&member);
        self.totals.add(if is_after_removal { "messages after removal" } else { "offenders' messages" }, 1);
        let attack = AttackMessage {
            envelope: envelope.clone(),
            member,
            uid,
            is_after_removal,
            votes: None,
            is_certified: false,
        };
        self.attacks.entry(envelope.id()).or_insert(attack);
    }

    pub fn record_invalid(&mut self, message_id: MessageId) {
        self.invalid_ids.insert(message_id);
    }

    /// A lying coordinator keeps this nullifier's shares apart, so its owner need not be found.
    pub fn exempt_offender(&mut self, nullifier: Nullifier) {
        self.exempt_nullifiers.insert(nullifier);
    }

    pub fn record_verified_share(&mut self, relay: usize, inputs: &PublicInputs, time: Duration) {
        self.verified_shares.push(VerifiedShare { relay, time, nullifier: inputs.nullifier, x: inputs.x });
    }

    pub fn remove_verified_shares(&mut self, relay: usize) {
        self.verified_shares.retain(|share| share.relay != relay);
    }

    pub fn record_crash(&mut self, relay: usize, crash: Crash, time: Duration) {
        self.totals.add("crashes", 1);
        let keeps_disk = matches!(crash, Crash::Kill | Crash::PowerLoss);
        self.verified_shares.retain(|share| share.relay != relay || (keeps_disk && share.time + COMMIT_DELAY < time));
    }

    /// The messages seen between relays, with their proofs.
    pub fn list_published(&self) -> Vec<(Envelope, wire::MembershipProof)> {
        self.envelopes
            .iter()
            .filter_map(|(id, envelope)| Some((envelope.clone(), self.proofs.get(id)?.clone())))
            .collect()
    }

    /// The members of whom two shares of one nullifier were verified.
    pub fn list_offenders(&self) -> BTreeSet<usize> {
        let is_verified = |ballot: &Ballot| {
            self.verified_shares.iter().any(|seen| (seen.nullifier, seen.x) == (ballot.nullifier, ballot.x))
        };
        let verified = self.attacks.values().filter(|attack| is_verified(attack.envelope.ballot()));
        let mut nullifiers = BTreeSet::new();
        let repeated = verified
            .map(|attack| (attack.member, attack.envelope.ballot().nullifier))
            .filter(|(_, nullifier)| !nullifiers.insert(*nullifier));
        repeated
            .filter(|(_, nullifier)| !self.exempt_nullifiers.contains(nullifier))
            .map(|(member, _)| member)
            .collect()
    }
}

impl World<'_> {
    pub fn observe_frame(&mut self, sender: usize, body: &Body) {
        let mut encoded = self.harness.now().as_nanos().to_le_bytes().to_vec();
        body.encode(&mut encoded);
        self.oracle.hasher.update(&encoded);
        let is_intact = self.scenario.lie_mode == LieMode::Scripted && matches!(body, Body::Write(_));
        if self.scenario.liar == Some(sender) && !is_intact {
            return;
        }
        match body {
            Body::Validation(wire::ValidationMessage { body: Some(Validation::VoteRequest(request)) }) => {
                if let (Ok(ballot), Some(proof)) = (Ballot::from_wire(request.ballot.as_ref()), &request.proof) {
                    self.oracle.proofs.insert(ballot.compute_message_id(), proof.clone());
                }
            }
            Body::Validation(wire::ValidationMessage { body: Some(Validation::Vote(cast)) }) => {
                let message_id = Ballot::from_wire(cast.ballot.as_ref()).map(|ballot| ballot.compute_message_id());
                self.observe_votes(message_id.expect("an honest vote names its message"), cast.vote.as_slice(), false);
            }
            Body::Validation(wire::ValidationMessage { body: Some(Validation::ReservationAnswer(answer)) }) => {
                let conflict_count = answer.statuses.iter().filter(|status| !status.other_digests.is_empty()).count();
                self.oracle.totals.add("reservation conflicts", conflict_count as u64);
                self.oracle.totals.add("reservation answers", 1);
            }
            Body::Write(wire::Write { message: Some(message), .. }) => self.observe_message(message.clone()),
            // A coordinator that is the only store on its side sends no write.
            Body::Fanout(wire::FanoutMessage { body: Some(wire::fanout_message::Body::Push(push)) }) => {
                for message in &push.messages {
                    self.observe_message(
                        prost::Message::decode(message.clone()).expect("an honest push is well formed"),
                    );
                }
            }
            Body::Store(wire::StoreMessage { body: Some(wire::store_message::Body::Receipts(batch)) }) => {
                self.observe_receipts(sender, batch);
            }
            _ => {}
        }
    }

    fn observe_message(&mut self, message: wire::CertifiedEnvelope) {
        let envelope = Envelope::from_wire(message.envelope.clone()).expect("a write has an envelope");
        let roster = self.registry.get_roster(envelope.epoch()).expect("an epoch with writes has a roster");
        let has_certificate = CertifiedMessage::from_wire(message, &roster, &self.oracle.checker).is_ok();
        self.observe_votes(envelope.id(), &[], has_certificate);
        self.oracle.envelopes.insert(envelope.id(), envelope);
    }

    fn observe_receipts(&mut self, store: usize, batch: &wire::SignedBatch) {
        let mut statements = BTreeSet::from_iter(batch.statements.as_chunks().0);
        self.oracle.totals.add("receipts", statements.len() as u64);
        for (message_id, envelope) in list_durable_messages(&self.relays[store].disk) {
            let roster = self.registry.get_roster(envelope.epoch()).expect("an epoch with messages has a roster");
            if statements.remove(&hash_receipt(&roster, &envelope)) {
                self.oracle.receipts.entry(message_id).or_default().insert(store);
            }
        }
        if !statements.is_empty() {
            self.oracle.report(format!("P4: relay {store} signed for a message that a power loss would remove"));
        }
    }

    /// Looks for any certificate that a lying coordinator could assemble from the votes sent so far.
    fn observe_votes(&mut self, message_id: MessageId, votes: &[wire::Vote], has_certificate: bool) {
        let oracle = &mut self.oracle;
        if oracle.invalid_ids.contains(&message_id) {
            return oracle.report("an invalid proof got a vote".into());
        }
        let Some(attack) = oracle.attacks.get_mut(&message_id).filter(|attack| !attack.is_certified) else { return };
        let ballot = &attack.envelope.ballot().clone();
        let roster = self.registry.get_roster(ballot.epoch).expect("an epoch with votes has a roster");
        let liar_vote = self.scenario.liar.and_then(|liar| sign_false_vote(&self.relays[liar].keys, &roster, ballot));
        let vote_set = attack.votes.get_or_insert_with(|| VoteSet::new(roster, *ballot));
        for vote in votes.iter().chain(&liar_vote) {
            vote_set.insert(vote, Some(&oracle.checker)).expect("the vote is signed");
        }
        attack.is_certified = has_certificate || vote_set.build_certificate().is_some();
        let (member, is_after_removal) = (attack.member, attack.is_after_removal);
        if attack.is_certified {
            oracle.totals.add("offenders' certificates", 1);
            let certified = oracle.attacks.values().filter(|attack| attack.is_certified);
            if certified.filter(|attack| attack.envelope.ballot().nullifier == ballot.nullifier).count() > 1 {
                oracle.report(format!("P2: a nullifier of member {member} has two certificates"));
            }
            if is_after_removal {
                oracle.report(format!("member {member} got a certificate after its removal"));
            }
        }
    }

    pub fn list_unslashed_offenders(&self) -> Vec<String> {
        let offenders = self.oracle.list_offenders();
        offenders
            .difference(&self.oracle.removed_everywhere)
            .map(|member| format!("P3: offender {member} is not removed at every relay"))
            .collect()
    }

    /// What must hold once the faults have ended, and does not hold yet.
    pub fn list_unmet_obligations(&mut self) -> Vec<String> {
        let mut unmet: Vec<_> = self
            .registry
            .slashed
            .range(..PHONE_COUNT)
            .map(|member| format!("honest member {member} is slashed"))
            .collect();
        for (&uid, &sender) in &self.oracle.sent {
            unmet.extend(
                self.phones[sender]
                    .describe_unaccepted(uid)
                    .map(|state| format!("message {uid} of phone {sender} is {state}")),
            );
            let missing = (0..PHONE_COUNT).filter(|&phone| !self.oracle.delivered.contains(&(uid, phone)));
            unmet.extend(missing.map(|phone| format!("P4: phone {phone} lacks message {uid} of phone {sender}")));
        }
        let disks: Vec<_> =
            self.relays.iter().filter(|host| !host.has_left).map(|host| list_durable_messages(&host.disk)).collect();
        // A receipt of the entry store, or of the liar, is not in `receipts`.
        for (message_id, _) in self.oracle.receipts.iter().filter(|(_, stores)| stores.len() >= WRITE_QUORUM - 1) {
            let copy_count = disks.iter().filter(|messages| messages.contains_key(message_id)).count();
            if copy_count < 3 {
                unmet.push(format!(
                    "P4: a message of epoch {} has {copy_count} copies",
                    self.oracle.envelopes[message_id].epoch()
                ));
            }
        }
        unmet
    }
}
