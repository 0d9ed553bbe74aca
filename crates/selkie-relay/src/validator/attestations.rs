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
/// The requests and attestations of one attester that can start to wait within that time.
const MAX_UNMATCHED: usize = 1024;
/// One request in this many is verified regardless, which stops a coordinator and an attester that collude.
const SPOT_CHECK_INTERVAL: u32 = 32;

/// What to do with a request.
pub enum Decision {
    Verify(VoteRequest),
    Accept(VoteRequest),
    Wait,
}

#[derive(Default)]
struct Attester {
    /// By statement digest: a request without its attestation, or `None` for an attestation without its request.
    unmatched: HashMap<Hash, Option<Box<VoteRequest>>>,
    /// When each digest expires, in order of arrival.
    expiries: VecDeque<(Duration, Hash)>,
    /// Set from a request's timeout until the next attestation. Meanwhile no request waits.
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
        self.expiries.len() < MAX_UNMATCHED
    }

    fn insert_unmatched(&mut self, deadline: Duration, digest: Hash, request: Option<Box<VoteRequest>>) {
        self.unmatched.insert(digest, request);
        self.expiries.push_back((deadline, digest));
    }
}

fn compute_deadline(context: &Context, attester: RelayId) -> Duration {
    context.uptime + context.peers.get_round_trip(attester) + MATCH_TIMEOUT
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
        match attester.unmatched.get(&digest) {
            Some(None) => Decision::Accept(request),
            None if attester.has_room() && !attester.is_silent && context.peers.is_reachable(attester_id) => {
                attester.insert_unmatched(compute_deadline(context, attester_id), digest, Some(request.into()));
                Decision::Wait
            }
            _ => Decision::Verify(request),
        }
    }

    /// Returns the waiting requests that `attester_id` has attested with `digests`.
    pub fn match_digests(&mut self, context: &Context, attester_id: RelayId, digests: &[Hash]) -> Vec<VoteRequest> {
        let (attester, mut attested) = (self.attesters.entry(attester_id).or_default(), Vec::new());
        attester.is_silent = false;
        for &digest in digests {
            if let Some(request) = attester.unmatched.get_mut(&digest) {
                attested.extend(request.take().map(|request| *request));
            } else if attester.has_room() {
                attester.insert_unmatched(compute_deadline(context, attester_id), digest, None);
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
                if let Some(Some(request)) = attester.unmatched.remove(&digest) {
                    attester.is_silent = true;
                    expired.push(*request);
                }
            }
        }
        expired
    }
}
