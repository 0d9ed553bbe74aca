//! Passes phones' sealed requests to the registry, after the checks that need no registry state.

use std::num::NonZeroUsize;
use std::time::Duration;

use lru::LruCache;
use selkie_protocol::wire::{registry_request, registry_response, reply};
use selkie_protocol::{Directory, Network, Rejection, RejectionCode, RelayId, require_field, wire};
use selkie_registry::{Request, RequestKeys, verify_request};

use super::calls::{Calls, Outcome, Target, list_replicas};
use super::request_queue::RequestQueue;
use crate::common::context::Context;
use crate::common::stream::{Responder, SealedRequest};

/// 960 requests per second that are refused here, or 190 that reach a replica.
const CREDIT_PER_SECOND: f64 = 960.0;
const CALL_COST: usize = 4;
const MAX_CALL_COUNT: usize = 512;
const MAX_USED_VOUCHER_COUNT: NonZeroUsize = NonZeroUsize::new(4096).unwrap();
/// A successful registration can be replayed, and each answer to it carries a whole bucket. A phone whose answer is
/// lost must get another, so a voucher gets this many answers through this relay in each [`USED_VOUCHER_LIFETIME`].
const MAX_ANSWERS_PER_VOUCHER: u32 = 3;
const USED_VOUCHER_LIFETIME: Duration = Duration::from_secs(10);

struct Caller {
    responder: Responder,
    registration: Option<Registration>,
}

#[derive(Clone, Copy)]
struct Registration {
    /// That of the voucher.
    owner_key: [u8; 32],
    commitment: [u8; 32],
}

struct VoucherUse {
    expiry: Duration,
    answer_count: u32,
    /// The commitment that the registry has refused with `VoucherSpent`, which says nothing about any other.
    refusal: Option<([u8; 32], Rejection)>,
}

pub struct Gateway {
    queue: RequestQueue,
    calls: Calls<Caller>,
    keys: RequestKeys,
    /// By owner key.
    used_vouchers: LruCache<[u8; 32], VoucherUse>,
}

impl Gateway {
    pub fn new(network: &Network) -> Self {
        Self {
            queue: RequestQueue::new(CREDIT_PER_SECOND),
            calls: Calls::new(),
            keys: RequestKeys::new(network, &network.keys),
            used_vouchers: LruCache::new(MAX_USED_VOUCHER_COUNT),
        }
    }

    pub fn handle_request(&mut self, context: &mut Context, request: SealedRequest) {
        self.queue.push_request(context, request);
    }

    pub fn handle_reply(&mut self, context: &mut Context, peer: RelayId, reply: &wire::RegistryReply) {
        self.calls.handle_reply(context, peer, reply);
    }

    pub fn handle_timeout(&mut self, context: &mut Context) {
        self.queue.refuse_expired(context);
        self.calls.handle_timeout(context);
    }

    pub fn flush(&mut self, context: &mut Context, directory: &Directory) {
        let list = context.network.select_keys(directory);
        if !self.keys.has_list(list) {
            self.keys = RequestKeys::new(&context.network, list);
        }
        while self.calls.len() < MAX_CALL_COUNT
            && let Some(request) = self.queue.pop_request(context)
        {
            // Without the network time a replica is isolated, and only the operator sends requests through its relay.
            let is_local = !context.is_clock_checked && request.key.proxy == context.id;
            let Some((request, responder)) = request.open::<wire::RegistryRequest>(context) else { continue };
            match self.check_request(context, &request).and_then(|key| Ok((require_field("body", request.body)?, key)))
            {
                Ok((body, registration)) => {
                    self.queue.charge_credit(context, CALL_COST);
                    let replicas =
                        if is_local { vec![Target::Replica(context.id)] } else { list_replicas(context, directory) };
                    self.calls.start_call(context, Caller { responder, registration }, body, replicas);
                }
                Err(rejection) => responder.refuse(context, rejection),
            }
        }
        while let Some((caller, outcome)) = self.calls.poll_finished() {
            self.answer_caller(context, caller, outcome);
        }
    }

    fn check_request(
        &mut self,
        context: &Context,
        request: &wire::RegistryRequest,
    ) -> Result<Option<Registration>, Rejection> {
        if matches!(request.body, Some(registry_request::Body::Slash(_) | registry_request::Body::GetBucket(_))) {
            return Err(Rejection::new(RejectionCode::Unauthorized, "only relays send slash and get_bucket"));
        }
        // The replicas report an invalid key in the network file.
        if !self.keys.has_issuer_key() {
            return Ok(None);
        }
        let Request::Register { owner_key, commitment, .. } = verify_request(&context.network, &self.keys, request)?
        else {
            return Ok(None);
        };
        let registration = Registration { owner_key: *owner_key.as_bytes(), commitment: *commitment.as_bytes() };
        match self.used_vouchers.get(&registration.owner_key).filter(|used| context.uptime < used.expiry) {
            Some(VoucherUse { refusal: Some((refused, rejection)), .. }) if *refused == registration.commitment => {
                Err(rejection.clone())
            }
            Some(used) if used.refusal.is_some() || used.answer_count >= MAX_ANSWERS_PER_VOUCHER => {
                Err(Rejection::new(RejectionCode::Overloaded, "this relay has just answered for the same voucher"))
            }
            _ => Ok(Some(registration)),
        }
    }

    fn answer_caller(&mut self, context: &mut Context, Caller { responder, registration }: Caller, outcome: Outcome) {
        let body = match outcome {
            Ok((_, body)) => body,
            Err(rejection) => return responder.refuse(context, rejection),
        };
        if let Some(Registration { owner_key, commitment }) = registration {
            let previous = self.used_vouchers.pop(&owner_key).filter(|used| context.uptime < used.expiry);
            let (expiry, answer_count) = previous
                .map_or((context.uptime + USED_VOUCHER_LIFETIME, 1), |used| (used.expiry, used.answer_count + 1));
            let refusal = match &body {
                registry_response::Body::Refusal(refusal) if refusal.code() == RejectionCode::VoucherSpent => {
                    Some((commitment, refusal.clone().into()))
                }
                _ => None,
            };
            self.used_vouchers.put(owner_key, VoucherUse { expiry, answer_count, refusal });
        }
        match body {
            registry_response::Body::Refusal(refusal) => responder.refuse(context, refusal.into()),
            body => responder.finish(context, reply::Body::Registry(wire::RegistryResponse { body: Some(body) })),
        }
    }
}
