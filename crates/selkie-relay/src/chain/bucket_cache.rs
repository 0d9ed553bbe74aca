//! Verified buckets of the membership tree, fetched on demand and kept current with the leaf log.
//!
//! Each bucket has one *home* relay, which fetches it from a replica. Other relays fetch it from there, so the
//! replicas serve a bucket about once however many phones ask for it. If no replica answers, the relays that keep
//! the bucket do.

use std::collections::BTreeMap;
use std::num::NonZeroUsize;
use std::time::Duration;

use bytes::Bytes;
use lru::LruCache;
use rand::seq::IteratorRandom;
use selkie_protocol::wire::{registry_request, registry_response};
use selkie_protocol::{RelayId, decode_nodes, encode_nodes, wire};
use selkie_rln::Bucket;

use super::Completion;
use super::calls::{Calls, Target, list_replicas};
use super::chain_state::ChainState;
use super::kept_buckets::{is_kept_bucket, list_kept_buckets};
use super::leaf_log::LeafLog;
use super::stored_buckets::{BucketLeaves, StoredBuckets};
use crate::Lane;
use crate::common::context::Context;

/// 32 MiB: every bucket of a million members.
const MAX_CACHED_COUNT: NonZeroUsize = NonZeroUsize::new(1024).unwrap();
/// How long a bucket from a source that is ahead on the chain waits for its checkpoint.
const MAX_CHECKPOINT_DELAY: Duration = Duration::from_millis(1500);
/// One kept bucket is fetched in each interval: 64 kbit/s, and all of them in 35 minutes.
const PREFETCH_INTERVAL: Duration = Duration::from_secs(4);
/// A relay that has just started has more urgent work.
const FIRST_PREFETCH_DELAY: Duration = Duration::from_secs(30);
const MAX_ASKED_KEEPER_COUNT: usize = 8;

struct Fetch {
    /// The targets that have not given a wrong answer.
    targets: Vec<Target>,
    /// Who gave the answer that is being checked.
    source: Option<RelayId>,
    /// An answer that has not been checked, and the uptime until which it may wait for its checkpoint.
    answer: Option<(BucketLeaves, Duration)>,
}

pub struct BucketCache {
    buckets: LruCache<u32, BucketLeaves>,
    pub stored: StoredBuckets,
    /// The tree's size at the last prefetch.
    bucket_count: u32,
    fetches: BTreeMap<u32, Fetch>,
    calls: Calls<u32>,
    /// Buckets whose fetch has ended, with or without success.
    finished: Vec<u32>,
    /// Set by the first flush.
    prefetch_time: Option<Duration>,
}

impl BucketCache {
    pub fn new(stored: StoredBuckets) -> Self {
        let buckets = LruCache::new(MAX_CACHED_COUNT);
        Self {
            buckets,
            stored,
            bucket_count: 0,
            fetches: BTreeMap::new(),
            calls: Calls::new(),
            finished: Vec::new(),
            prefetch_time: None,
        }
    }

    /// The encoded leaves of a cached bucket at `height`.
    pub fn get_leaves(&mut self, leaf_log: &LeafLog, bucket_index: u32, height: u64) -> Option<Bytes> {
        let bucket = self.buckets.get_mut(&bucket_index)?;
        bucket.move_to_height(leaf_log, bucket_index, height)?;
        Some(encode_nodes(&bucket.leaves))
    }

    /// Forgets the buckets, which may be those of a chain that a restore has replaced.
    pub fn clear_buckets(&mut self) {
        self.buckets.clear();
    }

    pub fn is_fetching(&self, bucket_index: u32) -> bool {
        self.fetches.contains_key(&bucket_index)
    }

    /// Fetches a bucket from a replica, unless the stored one is valid. With `uses_home`, it asks its home relay before
    /// the replicas and its keepers after them.
    pub fn start_fetch(
        &mut self,
        context: &mut Context,
        chain_state: &mut ChainState,
        bucket_index: u32,
        uses_home: bool,
    ) {
        let bucket_count = count_buckets(chain_state);
        let roster = chain_state.directory().get_roster(context.now.epoch()).filter(|_| uses_home);
        let home = roster.map(|roster| roster.relays()[bucket_index as usize % roster.relays().len()].id);
        let mut targets = Vec::from_iter(home.filter(|&home| home != context.id).map(Target::Cache));
        targets.extend(list_replicas(context, chain_state.directory()));
        let keepers = (context.peers.list_reachable())
            .filter(|&peer| uses_home && Some(peer) != home && is_kept_bucket(peer, bucket_count, bucket_index));
        targets.extend(keepers.take(MAX_ASKED_KEEPER_COUNT).map(Target::Cache));
        self.fetches.insert(bucket_index, Fetch { targets, source: None, answer: None });
        let stored = self.stored.unverified.get(&bucket_index).cloned();
        if stored.and_then(|bucket| start_verification(context, chain_state, bucket_index, bucket)).is_none() {
            self.call_remaining_targets(context, bucket_index);
        }
    }

    /// Moves the kept buckets to the head, before the leaf log forgets their changes, and fetches one that is missing.
    fn prefetch_bucket(&mut self, context: &mut Context, chain_state: &mut ChainState) {
        let prefetch_time = self.prefetch_time.get_or_insert(context.uptime + FIRST_PREFETCH_DELAY);
        if context.uptime < *prefetch_time {
            return;
        }
        *prefetch_time = context.uptime + PREFETCH_INTERVAL;
        let bucket_count = count_buckets(chain_state);
        self.bucket_count = bucket_count;
        let head = chain_state.checkpoint();
        self.stored.unverified.retain(|&index, bucket| {
            is_kept_bucket(context.id, bucket_count, index)
                && bucket.move_to_height(&chain_state.leaf_log, index, head.height).is_some()
        });
        self.stored.schedule_rewrite(context, head.root);
        let is_missing = |&index: &u32| {
            let bucket = self.buckets.get_mut(&index);
            bucket
                .and_then(|bucket| bucket.move_to_height(&chain_state.leaf_log, index, chain_state.checkpoint().height))
                .is_none()
                && !self.fetches.contains_key(&index)
        };
        let missing = list_kept_buckets(context.id, bucket_count).filter(is_missing);
        if let Some(bucket_index) = missing.choose(&mut context.rng) {
            self.start_fetch(context, chain_state, bucket_index, true);
        }
    }

    fn call_remaining_targets(&mut self, context: &mut Context, bucket_index: u32) {
        let Some(fetch) = self.fetches.get_mut(&bucket_index) else { return };
        fetch.targets.retain(|target| Some(target.relay_id()) != fetch.source);
        let request = registry_request::Body::GetBucket(wire::GetBucket { bucket_index });
        self.calls.start_call(context, bucket_index, request, fetch.targets.clone());
    }

    pub fn handle_reply(&mut self, context: &mut Context, peer: RelayId, reply: &wire::RegistryReply) {
        self.calls.handle_reply(context, peer, reply);
    }

    pub fn handle_timeout(&mut self, context: &mut Context) {
        self.calls.handle_timeout(context);
    }

    /// Advances the fetches, and returns the buckets whose fetch has ended.
    pub fn flush(&mut self, context: &mut Context, chain_state: &mut ChainState) -> Vec<u32> {
        self.prefetch_bucket(context, chain_state);
        let (relay_id, bucket_count) = (context.id, self.bucket_count);
        self.stored.start_write(
            context,
            self.buckets.iter().filter(|(index, _)| is_kept_bucket(relay_id, bucket_count, **index)),
        );
        while let Some((bucket_index, outcome)) = self.calls.poll_finished() {
            match outcome {
                Ok((source, body)) => self.handle_answer(context, bucket_index, source, body),
                Err(_) => self.end_fetch(bucket_index),
            }
        }
        let height = chain_state.checkpoint().height;
        let mut is_due =
            |(bucket, deadline): &mut (BucketLeaves, Duration)| bucket.height <= height || context.is_due(*deadline);
        let answers =
            self.fetches.iter_mut().filter_map(|(&index, fetch)| Some((index, fetch.answer.take_if(&mut is_due)?.0)));
        for (bucket_index, bucket) in answers.collect::<Vec<_>>() {
            if start_verification(context, chain_state, bucket_index, bucket).is_none() {
                self.call_remaining_targets(context, bucket_index);
            }
        }
        std::mem::take(&mut self.finished)
    }

    fn handle_answer(
        &mut self,
        context: &mut Context,
        bucket_index: u32,
        source: RelayId,
        body: registry_response::Body,
    ) {
        let Some(fetch) = self.fetches.get_mut(&bucket_index) else { return };
        fetch.source = Some(source);
        if let registry_response::Body::Bucket(wire::Bucket { height, leaves, .. }) = body
            && let Ok(leaves) = decode_nodes("leaves", &leaves)
        {
            fetch.answer = Some((BucketLeaves { height, leaves }, context.uptime + MAX_CHECKPOINT_DELAY));
        } else {
            self.call_remaining_targets(context, bucket_index);
        }
    }

    /// `bucket` is `None` if the leaves do not hash to the bucket's root.
    pub fn finish_verification(&mut self, context: &mut Context, bucket_index: u32, bucket: Option<BucketLeaves>) {
        self.stored.unverified.remove(&bucket_index);
        let Some(bucket) = bucket else { return self.call_remaining_targets(context, bucket_index) };
        if is_kept_bucket(context.id, self.bucket_count, bucket_index) {
            self.stored.add_bucket(bucket_index, &bucket);
        }
        self.buckets.put(bucket_index, bucket);
        self.end_fetch(bucket_index);
    }

    fn end_fetch(&mut self, bucket_index: u32) {
        self.fetches.remove(&bucket_index);
        self.finished.push(bucket_index);
    }
}

/// Returns the number of buckets up to the last one that is not empty.
fn count_buckets(chain_state: &mut ChainState) -> u32 {
    chain_state.get_hashed_head().tree.get_bucket_roots().len() as u32
}

/// Moves `bucket` to the head and hashes it off the core thread. Returns `None` if it cannot be moved.
fn start_verification(
    context: &mut Context,
    chain_state: &mut ChainState,
    bucket_index: u32,
    mut bucket: BucketLeaves,
) -> Option<()> {
    let height = Some(chain_state.checkpoint().height).filter(|&height| bucket.height <= height)?;
    bucket.move_to_height(&chain_state.leaf_log, bucket_index, height)?;
    let expected_root = chain_state.get_hashed_head().tree.get_bucket_root(bucket_index).ok()?;
    context.spawn(Lane::Reads, move |_| {
        let is_valid = Bucket::from_leaves(&bucket.leaves).is_ok_and(|hashed| hashed.get_root() == expected_root);
        Completion::BucketVerification { bucket_index, bucket: is_valid.then_some(bucket) }
    });
    Some(())
}
