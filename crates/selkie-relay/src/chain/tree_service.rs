//! Answers phones' `GetTree` requests, and peers' requests for the buckets that this relay is home to.

use std::collections::BTreeMap;

use bytes::Bytes;
use prost::Message;
use selkie_protocol::wire::{chain_message, registry_request, registry_response, reply};
use selkie_protocol::{Epoch, Rejection, RejectionCode, RelayId, wire};
use selkie_rln::{BUCKET_COUNT, BUCKET_LEAF_COUNT, Bucket, TreeNode};

use super::bucket_cache::BucketCache;
use super::chain_state::ChainState;
use super::request_queue::RequestQueue;
use super::{refuse_without_checkpoint, send_chain_message};
use crate::common::context::Context;
use crate::common::stream::{Responder, SealedRequest};

/// Per second, 2,560 deltas or 280 whole buckets. The peak needs 50 deltas.
const MEMBER_CREDIT_PER_SECOND: f64 = 2560.0;
/// Per second, 70 whole buckets (18 Mbit/s) from the cache or 12 that must be fetched.
const GUEST_CREDIT_PER_SECOND: f64 = 640.0;
const LEAF_BYTES_PER_CREDIT: usize = 4096;
/// Verifying a fetched bucket takes 13 ms on another thread.
const FETCH_COST: usize = 48;
const MAX_WAITER_COUNT: usize = 1024;

/// A request that needs a whole bucket.
enum Waiter {
    Phone(wire::GetTree, Responder),
    Peer { peer: RelayId, call_id: u64 },
}

pub struct TreeService {
    /// For members' connections, and for those that are not admitted.
    queues: [RequestQueue; 2],
    pub cache: BucketCache,
    /// By bucket index.
    waiters: BTreeMap<u32, Vec<Waiter>>,
    waiter_count: usize,
}

impl TreeService {
    pub fn new(cache: BucketCache) -> Self {
        let queues = [MEMBER_CREDIT_PER_SECOND, GUEST_CREDIT_PER_SECOND].map(RequestQueue::new);
        Self { queues, cache, waiters: BTreeMap::new(), waiter_count: 0 }
    }

    pub fn handle_request(&mut self, context: &mut Context, request: SealedRequest) {
        self.queues[usize::from(!request.is_from_member)].push_request(context, request);
    }

    pub fn handle_call(
        &mut self,
        context: &mut Context,
        chain_state: Option<&mut ChainState>,
        peer: RelayId,
        call: wire::RegistryCall,
    ) {
        let waiter = Waiter::Peer { peer, call_id: call.call_id };
        match (chain_state, call.request.and_then(|request| request.body)) {
            (Some(chain_state), Some(registry_request::Body::GetBucket(request))) => {
                self.serve_or_wait(context, chain_state, request.bucket_index, waiter);
            }
            (Some(_), _) => waiter.refuse(context, Rejection::malformed("a relay answers only get_bucket")),
            (None, _) => waiter.refuse(context, refuse_without_checkpoint()),
        }
    }

    pub fn flush(&mut self, context: &mut Context, chain_state: &mut ChainState) {
        for queue_index in 0..self.queues.len() {
            while let Some(request) = self.queues[queue_index].pop_request(context) {
                let Some((request, responder)) = request.open::<wire::GetTree>(context) else { continue };
                let cost =
                    self.serve_or_wait(context, chain_state, request.bucket_index, Waiter::Phone(request, responder));
                self.queues[queue_index].charge_credit(context, cost);
            }
        }
        for bucket_index in self.cache.flush(context, chain_state) {
            for waiter in self.waiters.remove(&bucket_index).unwrap_or_default() {
                self.waiter_count -= 1;
                if let Err(waiter) = self.serve_waiter(context, chain_state, bucket_index, waiter) {
                    waiter.refuse(context, Rejection::new(RejectionCode::NotReady, "the bucket could not be fetched"));
                }
            }
        }
    }

    /// Returns the cost in credit.
    fn serve_or_wait(
        &mut self,
        context: &mut Context,
        chain_state: &mut ChainState,
        bucket_index: u32,
        waiter: Waiter,
    ) -> usize {
        if bucket_index >= BUCKET_COUNT {
            waiter.refuse(context, Rejection::malformed(format!("bucket_index is not below {BUCKET_COUNT}")));
            return 0;
        }
        let waiter = match self.serve_waiter(context, chain_state, bucket_index, waiter) {
            Ok(leaf_bytes) => return leaf_bytes / LEAF_BYTES_PER_CREDIT,
            Err(waiter) => *waiter,
        };
        if self.waiter_count >= MAX_WAITER_COUNT {
            waiter.refuse(context, Rejection::new(RejectionCode::Overloaded, "too many requests wait for buckets"));
            return 0;
        }
        if !self.cache.is_fetching(bucket_index) {
            self.cache.start_fetch(context, chain_state, bucket_index, matches!(waiter, Waiter::Phone(..)));
        }
        self.waiters.entry(bucket_index).or_default().push(waiter);
        self.waiter_count += 1;
        FETCH_COST
    }

    /// Answers `waiter` and returns the size of the leaves read, or returns it if the bucket is not cached.
    fn serve_waiter(
        &mut self,
        context: &mut Context,
        chain_state: &mut ChainState,
        bucket_index: u32,
        waiter: Waiter,
    ) -> Result<usize, Box<Waiter>> {
        let height = chain_state.checkpoint().height;
        match waiter {
            Waiter::Phone(request, responder) => match self.build_tree(chain_state, &request) {
                Ok(Some(tree)) => {
                    // Comparing prefixes reads the whole bucket, however few of its leaves are sent.
                    let leaf_count =
                        if request.leaf_prefixes.is_empty() { tree.changes.len() } else { BUCKET_LEAF_COUNT as usize };
                    let leaf_bytes = tree.leaves.len().max(leaf_count * size_of::<TreeNode>());
                    responder.finish(context, reply::Body::Tree(tree));
                    Ok(leaf_bytes)
                }
                Ok(None) => Err(Box::new(Waiter::Phone(request, responder))),
                Err(rejection) => {
                    responder.refuse(context, rejection);
                    Ok(0)
                }
            },
            Waiter::Peer { peer, call_id } => {
                let leaves = self
                    .cache
                    .get_leaves(&chain_state.leaf_log, bucket_index, height)
                    .ok_or_else(|| Box::new(waiter))?;
                let body = registry_response::Body::Bucket(wire::Bucket { bucket_index, height, leaves });
                send_reply(context, peer, call_id, body);
                Ok(0)
            }
        }
    }

    /// Returns `None` if the answer needs a bucket that is not cached.
    fn build_tree(
        &mut self,
        chain_state: &mut ChainState,
        request: &wire::GetTree,
    ) -> Result<Option<wire::Tree>, Rejection> {
        let &wire::GetTree { bucket_index, known_height, epoch, .. } = request;
        let head_height = chain_state.checkpoint().height;
        if known_height > head_height {
            return Err(Rejection::new(RejectionCode::NotReady, "known_height is above this relay's height"));
        }
        let version = chain_state.get_version(epoch.map(Epoch))?;
        let height = version.checkpoint.height;
        let upper_path =
            version.tree.get_upper_path(bucket_index).map_err(|error| Rejection::malformed(error.to_string()))?;
        let upper_path = upper_path.to_bytes();
        let is_empty = version.tree.get_bucket_root(bucket_index) == Ok(Bucket::new().get_root());
        let mut tree = wire::Tree {
            checkpoint: Some(version.signed.clone()),
            successor: version.successor.clone(),
            ..wire::Tree::default()
        };
        if request.sibling_prefixes.is_empty() {
            tree.upper_path = upper_path.into();
        } else {
            tree.path_changes = Some(request.compute_path_changes(&upper_path)?);
        }
        let leaf_log = &chain_state.leaf_log;
        if let Some(difference) = leaf_log.compute_difference(bucket_index, known_height, height) {
            let changes = difference.iter().map(|(&index, value)| wire::NodeChange::new(index, value.as_bytes()));
            return Ok(Some(wire::Tree { changes: changes.collect(), ..tree }));
        }
        if !is_empty && !leaf_log.covers_height(bucket_index, height) {
            return Err(Rejection::new(RejectionCode::NotReady, "the bucket was bulk-loaded after the requested root"));
        }
        let leaves = if is_empty { Some(Bytes::new()) } else { self.cache.get_leaves(leaf_log, bucket_index, height) };
        leaves.map(|leaves| add_leaves(tree, request, leaves)).transpose()
    }
}

/// Completes `tree` with a bucket's `leaves`, or with those that the phone lacks if that is shorter.
fn add_leaves(tree: wire::Tree, request: &wire::GetTree, leaves: Bytes) -> Result<wire::Tree, Rejection> {
    let whole = wire::Tree { is_whole_bucket: true, leaves, ..tree.clone() };
    if request.leaf_prefixes.is_empty() {
        return Ok(whole);
    }
    let partial = wire::Tree { changes: request.compute_leaf_changes(&whole.leaves)?, ..tree };
    Ok(std::cmp::min_by_key(whole, partial, Message::encoded_len))
}

impl Waiter {
    fn refuse(self, context: &mut Context, rejection: Rejection) {
        match self {
            Self::Phone(_, responder) => responder.refuse(context, rejection),
            Self::Peer { peer, call_id } => {
                send_reply(context, peer, call_id, registry_response::Body::Refusal(rejection.into()));
            }
        }
    }
}

fn send_reply(context: &mut Context, peer: RelayId, call_id: u64, body: registry_response::Body) {
    let response = Some(wire::RegistryResponse { body: Some(body) });
    send_chain_message(context, peer, chain_message::Body::Reply(wire::RegistryReply { call_id, response }));
}
