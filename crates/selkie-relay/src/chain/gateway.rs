//! Passes phones' sealed requests to the registry, after the checks that need no registry state.

use std::num::NonZeroUsize;
use std::time::Duration;

use data_encoding::BASE64;
use lru::LruCache;
use selkie_protocol::wire::{registry_request, registry_response, reply};
use selkie_protocol::{Directory, Network, Rejection, RejectionCode, RelayId, require_field, wire};
use selkie_voucher::{IssuerPublicKey, OwnerPublicKey, Voucher};

use super::calls::{Calls, Outcome, list_replicas};
use super::request_queue::RequestQueue;
use crate::context::Context;
use crate::stream::{Responder, SealedRequest};

/// 960 requests per second that are refused here, or 190 that reach a replica.
const CREDIT_PER_TICK: i64 = 24;
const CALL_COST: usize = 4;
const MAX_CALL_COUNT: usize = 512;
const MAX_SPENT_VOUCHER_COUNT: NonZeroUsize = NonZeroUsize::new(4096).unwrap();
/// How long one replica's word that a voucher is spent is repeated without asking again.
const SPENT_VOUCHER_LIFETIME: Duration = Duration::from_secs(30);

struct Caller {
    responder: Responder,
    /// The voucher's owner key, for a registration.
    owner_key: Option<[u8; 32]>,
}

pub struct Gateway {
    queue: RequestQueue,
    calls: Calls<Caller>,
    /// `None` if the network file's key is invalid, in which case no voucher is valid.
    issuer_key: Option<IssuerPublicKey>,
    /// Expiry times by owner key.
    spent_vouchers: LruCache<[u8; 32], Duration>,
}

impl Gateway {
    pub fn new(network: &Network) -> Self {
        let issuer_key = BASE64.decode(network.file.issuer.public_key.trim().as_bytes()).ok();
        Self {
            queue: RequestQueue::new(CREDIT_PER_TICK),
            calls: Calls::new(),
            issuer_key: issuer_key.and_then(|der| IssuerPublicKey::from_der(&der).ok()),
            spent_vouchers: LruCache::new(MAX_SPENT_VOUCHER_COUNT),
        }
    }

    pub fn handle_request(&mut self, context: &mut Context, request: SealedRequest) {
        self.queue.push_request(context, request);
    }

    pub fn handle_reply(&mut self, context: &mut Context, peer: RelayId, reply: &wire::RegistryReply) {
        self.calls.handle_reply(context, peer, reply);
    }

    pub fn handle_tick(&mut self, context: &mut Context) {
        self.queue.handle_tick(context);
        self.calls.handle_tick(context);
    }

    pub fn flush(&mut self, context: &mut Context, directory: &Directory) {
        while self.calls.len() < MAX_CALL_COUNT
            && let Some(request) = self.queue.pop_request()
        {
            let Some((request, responder)) = request.open(context) else { continue };
            match self.check_request(context, request) {
                Ok((body, owner_key)) => {
                    self.queue.charge_credit(CALL_COST);
                    let replicas = list_replicas(context, directory);
                    self.calls.start_call(context, Caller { responder, owner_key }, body, replicas);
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
        request: wire::RegistryRequest,
    ) -> Result<(registry_request::Body, Option<[u8; 32]>), Rejection> {
        let body = require_field("body", request.body)?;
        let owner_key = match &body {
            registry_request::Body::Register(register) => Some(self.check_voucher(context, register)?),
            registry_request::Body::Slash(_) | registry_request::Body::GetBucket(_) => {
                return Err(Rejection::new(RejectionCode::Unauthorized, "only relays send slash and get_bucket"));
            }
            _ => None,
        };
        Ok((body, owner_key))
    }

    /// Returns the voucher's owner key.
    fn check_voucher(&mut self, context: &Context, register: &wire::Register) -> Result<[u8; 32], Rejection> {
        let refuse_voucher = |detail: String| Rejection::new(RejectionCode::BadVoucher, detail);
        let voucher = require_field("voucher", register.voucher.as_ref())?;
        let owner_key =
            OwnerPublicKey::from_bytes(&voucher.owner_key).map_err(|error| refuse_voucher(error.to_string()))?;
        if self.spent_vouchers.get(owner_key.as_bytes()).is_some_and(|&expiry| context.uptime < expiry) {
            return Err(Rejection::new(RejectionCode::VoucherSpent, "the voucher has been spent"));
        }
        let issuer_key =
            self.issuer_key.as_ref().ok_or_else(|| refuse_voucher("issuer.public_key is invalid".into()))?;
        let voucher = Voucher { owner_key, signature: voucher.signature.to_vec() };
        voucher.verify(issuer_key, &context.network.id.0).map_err(|error| refuse_voucher(error.to_string()))?;
        Ok(*owner_key.as_bytes())
    }

    fn answer_caller(&mut self, context: &mut Context, Caller { responder, owner_key }: Caller, outcome: Outcome) {
        match outcome {
            Ok((_, registry_response::Body::Refusal(refusal))) => {
                if let Some(owner_key) = owner_key.filter(|_| refusal.code() == RejectionCode::VoucherSpent) {
                    self.spent_vouchers.put(owner_key, context.uptime + SPENT_VOUCHER_LIFETIME);
                }
                responder.refuse(context, refusal.into());
            }
            Ok((_, body)) => {
                responder.finish(context, reply::Body::Registry(wire::RegistryResponse { body: Some(body) }))
            }
            Err(rejection) => responder.refuse(context, rejection),
        }
    }
}
