//! Calls to the registry, with failover from one replica to the next.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use rand::RngExt;
use rand::seq::SliceRandom;
use selkie_protocol::wire::{chain_message, registry_message, registry_request, registry_response};
use selkie_protocol::{Directory, Rejection, RejectionCode, RelayId, RetryClass, require_field, wire};

use super::{send_chain_message, send_registry_message};
use crate::common::context::Context;

/// A call goes to the next target too after this long. A registration takes up to about 2 s to be signed.
const HEDGE_DELAY: Duration = Duration::from_secs(3);
const CALL_TIMEOUT: Duration = Duration::from_secs(10);
/// A response is passed on to a phone. It holds a bucket of 32 KiB, or 380 bytes for each replica handover.
const MAX_RESPONSE_BYTES: usize = 128 << 10;
/// Replicas whose round trips differ by less than this share the calls.
const ROUND_TRIP_RESOLUTION: Duration = Duration::from_millis(30);

/// Who can answer a call.
#[derive(Clone, Copy)]
pub enum Target {
    Replica(RelayId),
    /// A relay's bucket cache.
    Cache(RelayId),
}

impl Target {
    pub fn relay_id(self) -> RelayId {
        let (Self::Replica(relay_id) | Self::Cache(relay_id)) = self;
        relay_id
    }
}

/// The replicas, nearest first.
pub fn list_replicas(context: &mut Context, directory: &Directory) -> Vec<Target> {
    let mut replicas: Vec<_> = directory.replicas().ids().collect();
    replicas.shuffle(&mut context.rng);
    replicas
        .sort_by_key(|&replica| context.peers.get_round_trip(replica).as_millis() / ROUND_TRIP_RESOLUTION.as_millis());
    replicas.into_iter().map(Target::Replica).collect()
}

/// Who answered and what, final refusals included, or the retryable reason why nobody did.
pub type Outcome = Result<(RelayId, registry_response::Body), Rejection>;

struct Call<C> {
    caller: C,
    request: wire::RegistryRequest,
    untried: VecDeque<Target>,
    /// The targets that may still answer, in the order of asking.
    asked: Vec<RelayId>,
    last_rejection: Rejection,
    /// The highest status from a replica that follows no leader. It is the answer only if no other replica follows one.
    leaderless_status: Option<(RelayId, wire::RegistryStatus)>,
    hedge_time: Duration,
    deadline: Duration,
}

impl<C> Call<C> {
    /// Returns whether there was a target left.
    fn ask_next_target(&mut self, context: &mut Context, call_id: u64) -> bool {
        self.hedge_time = context.uptime + HEDGE_DELAY;
        let mut targets = std::iter::from_fn(|| self.untried.pop_front());
        let Some(target) = targets.find(|target| context.peers.is_reachable(target.relay_id())) else { return false };
        self.asked.push(target.relay_id());
        let call = wire::RegistryCall { call_id, request: Some(self.request.clone()) };
        match target {
            Target::Replica(replica) => send_registry_message(context, replica, registry_message::Body::Call(call)),
            Target::Cache(peer) => send_chain_message(context, peer, chain_message::Body::Call(call)),
        }
        true
    }
}

/// The calls in flight, each on behalf of a `C`. Requests are idempotent, so several targets may execute one.
pub struct Calls<C> {
    calls: BTreeMap<u64, Call<C>>,
    finished: VecDeque<(C, Outcome)>,
}

impl<C> Calls<C> {
    pub fn new() -> Self {
        Self { calls: BTreeMap::new(), finished: VecDeque::new() }
    }

    pub fn len(&self) -> usize {
        self.calls.len()
    }

    pub fn start_call(&mut self, context: &mut Context, caller: C, body: registry_request::Body, targets: Vec<Target>) {
        // Random, so that a reply to an earlier process or to another set of calls matches nothing.
        let call_id = context.rng.random();
        let call = Call {
            caller,
            request: wire::RegistryRequest { body: Some(body) },
            untried: targets.into(),
            asked: Vec::new(),
            last_rejection: Rejection::new(RejectionCode::NoQuorum, "no registry replica is reachable"),
            leaderless_status: None,
            hedge_time: context.uptime,
            deadline: context.uptime + CALL_TIMEOUT,
        };
        self.continue_call(context, call_id, call);
    }

    /// Takes the next finished call.
    pub fn poll_finished(&mut self) -> Option<(C, Outcome)> {
        self.finished.pop_front()
    }

    /// Handles `reply` if it answers one of these calls.
    pub fn handle_reply(&mut self, context: &mut Context, peer: RelayId, reply: &wire::RegistryReply) {
        if !self.calls.get(&reply.call_id).is_some_and(|call| call.asked.contains(&peer)) {
            return;
        }
        let Some(mut call) = self.calls.remove(&reply.call_id) else { return };
        call.last_rejection = match require_field("response", reply.response.clone().and_then(|response| response.body))
        {
            Ok(registry_response::Body::Refusal(refusal)) if refusal.code().retry_class() == RetryClass::Same => {
                refusal.into()
            }
            Ok(body) if body.encoded_len() > MAX_RESPONSE_BYTES => {
                Rejection::new(RejectionCode::NotReady, format!("the response exceeds {MAX_RESPONSE_BYTES} bytes"))
            }
            Ok(registry_response::Body::Status(status))
                if status.leader_id.is_none()
                    && matches!(call.request.body, Some(registry_request::Body::GetStatus(_))) =>
            {
                let statuses = call.leaderless_status.take().into_iter().chain([(peer, status)]);
                call.leaderless_status = statuses.max_by_key(|(_, status)| (status.height, status.command_sequence));
                call.last_rejection
            }
            Ok(body) => return self.finished.push_back((call.caller, Ok((peer, body)))),
            Err(rejection) => Rejection { code: RejectionCode::NotReady, ..rejection },
        };
        call.asked.retain(|&asked| asked != peer);
        self.continue_call(context, reply.call_id, call);
    }

    pub fn handle_timeout(&mut self, context: &mut Context) {
        let is_due = |_: &u64, call: &mut Call<C>| {
            let has_lost_target = call.asked.last().is_some_and(|&target| !context.peers.is_reachable(target));
            has_lost_target || context.is_due(call.hedge_time.min(call.deadline))
        };
        for (call_id, mut call) in self.calls.extract_if(.., is_due).collect::<Vec<_>>() {
            call.asked.retain(|&target| context.peers.is_reachable(target));
            call.last_rejection = Rejection::new(RejectionCode::Timeout, "no registry replica has answered");
            if context.uptime >= call.deadline {
                call.asked.clear();
                call.untried.clear();
            }
            self.continue_call(context, call_id, call);
        }
    }

    fn continue_call(&mut self, context: &mut Context, call_id: u64, mut call: Call<C>) {
        let has_asked = call.ask_next_target(context, call_id);
        if let Some((peer, status)) = call.leaderless_status.take_if(|_| !has_asked) {
            self.finished.push_back((call.caller, Ok((peer, registry_response::Body::Status(status)))));
        } else if call.asked.is_empty() {
            self.finished.push_back((call.caller, Err(call.last_rejection)));
        } else {
            self.calls.insert(call_id, call);
        }
    }
}
