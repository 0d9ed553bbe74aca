//! Lets a validator vote on a proof that two other validators have verified, of which at most one lies.
//!
//! The coordinator's request is its claim that the proof is valid. It names a second validator, the attester, which
//! sends its own claim over its own link. Whatever goes wrong, the validator verifies the proof itself.
//! `journal/attestation.md` has the argument and the measurements.

use std::collections::{BTreeMap, BTreeSet, HashMap, VecDeque};
use std::time::Duration;

use rand::RngExt;
use selkie_protocol::wire::validation_message::Body as Validation;
use selkie_protocol::{Hash, RelayId, wire};

use super::intake::{VoteRequest, send_validation};
use crate::context::Context;

/// A request waits for its attestation, or an attestation for its request, for a round trip to the attester plus this.
const MATCH_TIMEOUT: Duration = Duration::from_millis(200);
/// The attester controls its round trip, so a longer one counts as this.
const MAX_ROUND_TRIP: Duration = Duration::from_millis(200);
/// The requests and attestations of one attester that can start to wait within that time.
const MAX_STATEMENTS: usize = 1024;
/// One request in this many is verified regardless, which stops a coordinator and an attester that collude.
const SPOT_CHECK_INTERVAL: u32 = 32;

/// What to do with a request.
pub enum Decision {
    Verify(VoteRequest),
    Accept(VoteRequest),
    Wait,
}

/// What a validator knows about one statement of an attester.
enum Statement {
    Attested,
    Waiting(Box<VoteRequest>),
    /// Its request is being verified, because the attester is silent.
    Expected,
}

#[derive(Default)]
struct Attester {
    /// By digest.
    statements: HashMap<Hash, Statement>,
    /// When each digest expires, in order of arrival.
    expiries: VecDeque<(Duration, Hash)>,
    /// Set from a request's timeout until an attestation comes in time. Meanwhile no request waits.
    is_silent: bool,
}

#[derive(Default)]
pub struct Attestations {
    attesters: BTreeMap<RelayId, Attester>,
    /// The coordinators that have claimed an invalid proof to be valid.
    lying_coordinators: BTreeSet<RelayId>,
}

impl Attester {
    fn has_room(&self) -> bool {
        self.expiries.len() < MAX_STATEMENTS
    }

    fn insert_statement(&mut self, deadline: Duration, digest: Hash, statement: Statement) {
        self.statements.insert(digest, statement);
        self.expiries.push_back((deadline, digest));
    }
}

fn compute_deadline(context: &Context, attester: RelayId) -> Duration {
    context.uptime + context.peers.get_round_trip(attester).min(MAX_ROUND_TRIP) + MATCH_TIMEOUT
}

/// Tells the recipients that `requests` name that their proofs are valid.
pub fn send_attestations<'a>(context: &mut Context, requests: impl Iterator<Item = &'a VoteRequest>) {
    let mut digests = BTreeMap::<RelayId, Vec<u8>>::new();
    for request in requests.filter(|request| !request.attestation_recipients.is_empty()) {
        let digest = request.proof.hash_statement(&request.ballot);
        for &recipient in &request.attestation_recipients {
            digests.entry(recipient).or_default().extend_from_slice(&digest);
        }
    }
    for (recipient, digests) in digests {
        send_validation(context, recipient, Validation::Attestation(wire::Attestation { digests: digests.into() }));
    }
}

impl Attestations {
    /// Takes a request whose coordinator and attester are different members of its group.
    pub fn match_request(&mut self, context: &mut Context, request: VoteRequest) -> Decision {
        let Some(attester_id) = request.attester else { return Decision::Verify(request) };
        if self.lying_coordinators.contains(&request.coordinator) || context.rng.random_ratio(1, SPOT_CHECK_INTERVAL) {
            return Decision::Verify(request);
        }
        let attester = self.attesters.entry(attester_id).or_default();
        let digest = request.proof.hash_statement(&request.ballot);
        let deadline = compute_deadline(context, attester_id);
        match attester.statements.get(&digest) {
            Some(Statement::Attested) => Decision::Accept(request),
            Some(_) => Decision::Verify(request),
            None if !attester.has_room() || !context.peers.is_reachable(attester_id) => Decision::Verify(request),
            None if attester.is_silent => {
                attester.insert_statement(deadline, digest, Statement::Expected);
                Decision::Verify(request)
            }
            None => {
                attester.insert_statement(deadline, digest, Statement::Waiting(request.into()));
                Decision::Wait
            }
        }
    }

    /// Returns the waiting requests that `attester_id` has attested with `digests`.
    pub fn match_digests(&mut self, context: &Context, attester_id: RelayId, digests: &[Hash]) -> Vec<VoteRequest> {
        let (attester, mut attested) = (self.attesters.entry(attester_id).or_default(), Vec::new());
        for &digest in digests {
            match attester.statements.get_mut(&digest).map(|known| std::mem::replace(known, Statement::Attested)) {
                Some(Statement::Waiting(request)) => attested.push(*request),
                Some(Statement::Expected) => attester.is_silent = false,
                None if attester.has_room() => {
                    attester.insert_statement(compute_deadline(context, attester_id), digest, Statement::Attested)
                }
                Some(Statement::Attested) | None => {}
            }
        }
        attested
    }

    pub fn record_invalid_proof(&mut self, coordinator: RelayId) {
        self.lying_coordinators.insert(coordinator);
    }

    /// Returns the requests that have timed out, or whose attester is unreachable.
    pub fn take_expired(&mut self, context: &Context) -> Vec<VoteRequest> {
        let mut expired = Vec::new();
        for (&attester_id, attester) in &mut self.attesters {
            let is_reachable = context.peers.is_reachable(attester_id);
            let is_expired = |(deadline, _): &mut (Duration, Hash)| *deadline <= context.uptime || !is_reachable;
            while let Some((_, digest)) = attester.expiries.pop_front_if(is_expired) {
                if let Some(Statement::Waiting(request)) = attester.statements.remove(&digest) {
                    attester.is_silent = true;
                    // The wait must not use up the request's time in the verifier's queue.
                    expired.push(VoteRequest { arrival_time: context.uptime, ..*request });
                }
            }
        }
        expired
    }
}
