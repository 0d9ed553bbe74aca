//! Which root a proof uses, and the tree requests that fetch the path to it.
//!
//! A root must not set its user apart. A phone proves against the epoch's root, as all others do. Until an epoch root
//! postdates its arrival it takes the newest root, as every new member must, and keeps that for one short period.
//! If the newest root is still one of the previous epoch, it takes the epoch's root at once, provided that holds the member.
//! Otherwise it keeps the newest root, unless it or another device can have used that in the previous epoch. It then
//! waits for the next checkpoint.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use selkie_protocol::wire::{self, reply};
use selkie_protocol::{
    ADMISSION_ROOT_AGE, Checkpoint, Directory, EPOCH_DURATION, EPOCH_ROOT_AGE, Epoch, Rejection, RejectionCode,
    RequestKind, Timestamp,
};
use selkie_rln::TreeNode;

use super::RequestId;
use super::context::Context;
use super::requests::{Reply, Requests, Schedule};
use crate::device_state::Finding;
use crate::error::reject_unexpected_reply;
use crate::store::{CacheKey, DeviceNumber, Member};
use crate::tree::{BucketVersion, check_epoch_root, check_newest_root};
use crate::{MemberPath, Result};

/// A fetched root counts as the newest until the next multiple of this in network time. That limits a phone to five
/// such requests in an epoch, and it takes none of these roots into the next epoch.
const NEWEST_ROOT_PERIOD_MS: u64 = EPOCH_DURATION.as_millis() as u64 / 5;
/// Added to the round trips before a second relay is asked. The first may have to fetch the bucket.
const HEDGE_MARGIN: Duration = Duration::from_millis(150);
const MAX_HEDGED_REQUESTS: usize = 3;
const RETRY_DELAYS: Range<Duration> = Duration::from_millis(50)..Duration::from_secs(2);
/// After this many failures to fetch an epoch root, the epoch's proofs use the newest root.
const MAX_EPOCH_ROOT_FAILURES: u32 = 4;
/// After this many wrong answers in a row, a request asks for the whole bucket.
const MAX_INVALID_ANSWERS: u32 = 2;
/// How often a sender whose newest root would link two epochs asks for a later checkpoint.
const LATE_ROOT_VIEW_INTERVAL: Duration = Duration::from_secs(1);
/// How often a sender with a provisional epoch root asks for a later checkpoint.
const PROVISIONAL_VIEW_INTERVAL: Duration = Duration::from_secs(2);

/// The epoch whose root is asked for, or `None` for the newest root.
type Target = Option<Epoch>;

pub struct Roots {
    leaf_index: u32,
    leaf: TreeNode,
    has_included_height: bool,
    /// Of the chain that the held checkpoints belong to.
    restore_time: Timestamp,
    /// Whether a signed root shows that the member was removed.
    pub is_removed: bool,
    /// The bucket as last fetched, from which the next request asks for changes.
    version: Option<BucketVersion>,
    /// The last path that held the member, and the network time up to which it counts as recent.
    latest: Option<(Arc<MemberPath>, Timestamp)>,
    /// The period in which `latest` counts as the newest root.
    newest_period: Option<u64>,
    epoch_paths: BTreeMap<Epoch, Arc<MemberPath>>,
    /// The epochs whose root came without a successor. Either the registry was idle, or the relay and the proxy lagged.
    provisional_epochs: BTreeSet<Epoch>,
    /// The epoch whose provisional root is not used until a recent view shows whether the relays still lag.
    unchecked_epoch: Option<Epoch>,
    /// The first epoch whose root postdates the phone's arrival.
    first_settled_epoch: Option<Epoch>,
    /// The epoch whose root was last tried in place of a newest root of the previous epoch.
    early_epoch: Option<Epoch>,
    /// See [`DeviceNumber::LateRootTime`].
    late_root_time: Timestamp,
    /// The first path that this pass asked for and did not get.
    missing: Option<Target>,
    fetch: Option<Fetch>,
    failure_count: u32,
    retry_time: Timestamp,
    /// How many answers in a row were wrong. An unlucky prefix in the request can cause one, and a `version` of another chain all.
    invalid_answer_count: u32,
    /// The size of all answers so far. A hedged request's answer counts for each of its requests.
    pub received_bytes: u64,
}

struct Fetch {
    target: Target,
    request_ids: Vec<RequestId>,
    hedge_time: Timestamp,
}

impl Roots {
    pub fn new(context: &Context, member: &Member, directory: &Directory) -> Result<Self> {
        let verify = |tree| BucketVersion::verify(&context.environment, directory, member.leaf_index, None, &tree).ok();
        let version = context.store.load_cached(CacheKey::Tree)?.and_then(verify);
        let leaf = member.identity.secret.compute_commitment().into();
        let latest = version.as_ref().filter(|version| version.path.leaf == leaf);
        // A wake-up or a registry call can have saved the directory of a restore that no `Roots` has followed.
        let revocation_time = directory.replicas().revocation_time();
        let restore_time =
            context.store.load_followed_revocation_time()?.unwrap_or(revocation_time).min(revocation_time);
        Ok(Self {
            leaf_index: member.leaf_index,
            leaf,
            has_included_height: member.included_height.is_some(),
            restore_time,
            is_removed: false,
            latest: latest.map(|version| (version.path.clone(), version.path.checkpoint.time)),
            version,
            newest_period: Some(context.store.load_number(DeviceNumber::NewestRootPeriod)?),
            epoch_paths: BTreeMap::new(),
            provisional_epochs: BTreeSet::new(),
            unchecked_epoch: None,
            first_settled_epoch: None,
            early_epoch: None,
            late_root_time: Timestamp(context.store.load_number(DeviceNumber::LateRootTime)?),
            missing: None,
            fetch: None,
            failure_count: 0,
            retry_time: Timestamp(0),
            invalid_answer_count: 0,
            received_bytes: 0,
        })
    }

    /// Keeps the bucket, and makes the next connection count as a new arrival.
    pub fn handle_offline(&mut self) {
        (self.first_settled_epoch, self.early_epoch, self.missing, self.fetch) = (None, None, None, None);
        (self.failure_count, self.retry_time) = (0, Timestamp(0));
    }

    /// Makes the next proofs fetch their root again, because a relay has refused it.
    pub fn discard_paths(&mut self) {
        self.latest = None;
        self.epoch_paths.clear();
    }

    /// Forgets the checkpoints of a chain that a restore has replaced, because their heights mean nothing in the new one.
    pub fn follow_restore(&mut self, context: &mut Context, requests: &mut Requests) -> Result<()> {
        let restore_time = requests.view().directory().replicas().revocation_time();
        if std::mem::replace(&mut self.restore_time, restore_time) == restore_time {
            return Ok(());
        }
        for request_id in self.fetch.take().into_iter().flat_map(|fetch| fetch.request_ids) {
            requests.cancel_request(context, request_id);
        }
        (self.version, self.newest_period) = (None, None);
        self.discard_paths();
        self.handle_offline();
        // Two restores onto the same replicas have the same signers, so the next start could verify the saved bucket.
        context.store.remove_cached(CacheKey::Tree)?;
        context.store.follow_revocation(restore_time, context.get_network_time().hour())
    }

    /// Forgets what depends on a network time that was wrong. Asked too early for an epoch's root, a relay gives its
    /// newest, which no other phone will use in that epoch.
    pub fn handle_clock_correction(&mut self, network_time: Timestamp) {
        self.epoch_paths.clear();
        self.newest_period = None;
        self.fetch.take_if(|fetch| fetch.target.is_some());
        self.first_settled_epoch = self.first_settled_epoch.min(Some(get_first_settled_epoch(network_time)));
    }

    /// Whether the proofs of `epoch` use that epoch's root.
    pub fn is_settled(&self, epoch: Epoch) -> bool {
        self.first_settled_epoch.is_some_and(|first_epoch| first_epoch <= epoch)
    }

    /// Whether the root of `epoch` is at hand and can no longer change, so that its proofs can start before it does.
    pub fn has_final_root(&self, epoch: Epoch) -> bool {
        self.is_settled(epoch) && self.epoch_paths.contains_key(&epoch) && !self.provisional_epochs.contains(&epoch)
    }

    /// Returns the path for a message of `epoch`, or has it fetched.
    pub fn require_message_path(&mut self, context: &Context, epoch: Epoch) -> Option<Arc<MemberPath>> {
        if self.is_settled(epoch) {
            let path = self.require(Some(epoch), self.epoch_paths.get(&epoch).cloned());
            return path.filter(|_| self.unchecked_epoch != Some(epoch));
        }
        let newest = self.latest.as_ref().filter(|_| self.newest_period == Some(get_period(context)));
        let is_of_previous_epoch = newest.is_some_and(|(path, _)| is_late_root(&path.checkpoint, epoch));
        if is_of_previous_epoch && self.early_epoch.replace(epoch) != Some(epoch) {
            self.first_settled_epoch = Some(epoch);
            return self.require_message_path(context, epoch);
        }
        let path = self.require(None, newest.map(|(path, _)| path.clone()));
        path.filter(|path| !self.links_epochs(context, &path.checkpoint, epoch))
    }

    /// Notes that a proof of `epoch` is about to use `checkpoint`.
    pub fn record_use(&mut self, context: &Context, epoch: Epoch, checkpoint: &Checkpoint) -> Result<()> {
        if is_late_root(checkpoint, epoch.next()) && checkpoint.time != self.late_root_time {
            context.store.save_number(DeviceNumber::LateRootTime, checkpoint.time.0)?;
            self.late_root_time = checkpoint.time;
        }
        Ok(())
    }

    /// Whether a proof of the epoch before `epoch` can have used `checkpoint`, which hardly any other phone uses in `epoch`.
    fn links_epochs(&self, context: &Context, checkpoint: &Checkpoint, epoch: Epoch) -> bool {
        is_late_root(checkpoint, epoch)
            && (checkpoint.time <= self.late_root_time || context.store.has_other_devices().unwrap_or(true))
    }

    /// Polls the view while the newest root would link two epochs, and discards that root once `head` would not.
    fn check_late_root(&mut self, context: &mut Context, requests: &mut Requests, head: &Checkpoint, epoch: Epoch) {
        let Some((path, _)) = self.latest.as_ref().filter(|_| !self.is_settled(epoch)) else { return };
        if self.links_epochs(context, &path.checkpoint, epoch) {
            match head.time > path.checkpoint.time && !self.links_epochs(context, head, epoch) {
                true => self.newest_period = None,
                false => requests.connections.poll_view(context, LATE_ROOT_VIEW_INTERVAL),
            }
        }
    }

    /// Discards the roots of `epoch` that `head` shows to be unsuitable, and polls the view while that is open.
    pub fn check_roots(&mut self, context: &mut Context, requests: &mut Requests, head: &Checkpoint, epoch: Epoch) {
        let side_head = requests.view().side_head().cloned();
        let head = side_head.as_deref().unwrap_or(head);
        self.check_provisional_root(context, requests, head, epoch);
        self.check_late_root(context, requests, head, epoch);
    }

    /// Polls the view until it is past a provisional root of `epoch`, and discards that if the tree has changed since.
    fn check_provisional_root(
        &mut self,
        context: &mut Context,
        requests: &mut Requests,
        head: &Checkpoint,
        epoch: Epoch,
    ) {
        self.unchecked_epoch = None;
        let Some(path) = self.epoch_paths.get(&epoch).filter(|_| self.provisional_epochs.contains(&epoch)) else {
            return;
        };
        if head.height > path.checkpoint.height && head.root != path.root {
            self.epoch_paths.remove(&epoch);
        } else if head.precedes_epoch(epoch) {
            // Every connected relay has the epoch's root by the epoch's start.
            let start_time = context.clock_offset.to_local_time(epoch.start_time());
            self.unchecked_epoch = (!requests.connections.require_recent_view(context, start_time)).then_some(epoch);
            requests.connections.poll_view(context, PROVISIONAL_VIEW_INTERVAL);
        }
    }

    /// Returns a path whose root admits until `last_time` and that root's expiry, or has one fetched.
    pub fn require_admission_path(&mut self, last_time: Timestamp) -> Option<(Arc<MemberPath>, Timestamp)> {
        let end_time = self.latest.as_ref().map_or(Timestamp(0), |(_, time)| *time + ADMISSION_ROOT_AGE);
        let recent = self.latest.as_ref().filter(|_| last_time < end_time);
        Some((self.require(None, recent.map(|(path, _)| path.clone()))?, end_time))
    }

    fn require(&mut self, target: Target, path: Option<Arc<MemberPath>>) -> Option<Arc<MemberPath>> {
        if path.is_none() {
            self.missing.get_or_insert(target);
        }
        path.filter(|_| !self.is_removed)
    }

    /// Requests the missing path, and asks another relay when the answer is late.
    pub fn advance(&mut self, context: &mut Context, requests: &mut Requests) {
        let missing = self.missing.take().filter(|_| !self.is_removed);
        let Some(view) = requests.connections.get_view() else { return };
        let network_time = context.get_network_time();
        self.first_settled_epoch.get_or_insert(get_first_settled_epoch(network_time));
        self.epoch_paths.retain(|epoch, _| network_time < epoch.close_time());
        self.provisional_epochs.retain(|epoch| self.epoch_paths.contains_key(epoch));
        if let (None, Some(target)) = (&self.fetch, missing) {
            self.fetch = Some(Fetch { target, request_ids: Vec::new(), hedge_time: self.retry_time });
        }
        let Some(fetch) = &mut self.fetch else { return };
        let late_id = fetch.request_ids.last().copied();
        if !requests.is_request_due(context, late_id, fetch.hedge_time) {
            return;
        }
        let late_proxy =
            late_id.and_then(|request_id| requests.find_request_proxy(request_id)).map(|proxy| proxy.relay.id);
        let Some(proxy) = requests.connections.choose_proxy(context.now, |proxy| {
            (!proxy.is_overdue(context.now)).then_some(Some(proxy.relay.id) == late_proxy)
        }) else {
            return;
        };
        let is_late = |relay_id| requests.has_open_request(RequestKind::Tree, relay_id);
        // All recent senders fetch the next epoch's root within the same few seconds.
        let is_urgent = fetch.target <= Some(network_time.epoch());
        let Some(route) = requests.draw_route(context, proxy, is_urgent, is_late) else { return };
        let mut delay = proxy.round_trip.get_mean() + view.get_round_trip(&route.target.region) + HEDGE_MARGIN;
        if self.version.is_none() {
            delay += 2 * view.get_longest_round_trip();
        }
        // The proxy's checkpoint exposes an outdated root.
        requests.connections.refresh_view(context, route.connection_id);
        if late_id.is_some() {
            requests.connections.probe_all(context);
        }
        if fetch.request_ids.len() >= MAX_HEDGED_REQUESTS {
            requests.expire_request(context, fetch.request_ids.remove(0));
            self.failure_count += 1;
        }
        let base = self.version.as_ref().filter(|_| self.invalid_answer_count < MAX_INVALID_ANSWERS);
        let mut request = BucketVersion::build_request(self.leaf_index, base, fetch.target);
        if let Some(version) = base.filter(|_| self.invalid_answer_count == 0) {
            version.add_prefixes(&mut request, &view.checkpoint);
        }
        fetch.request_ids.push(requests.send_request(
            context,
            &route,
            RequestKind::Tree,
            &request,
            Schedule::Immediate,
        ));
        // With a tenth of the relays down two silent ones are common, so only a third suggests congestion.
        let backoff_factor = (fetch.request_ids.len() as u32 - 1).max(1) + self.failure_count.min(16);
        fetch.hedge_time = context.now + delay.max(context.get_min_hedge_delay()) * backoff_factor;
        context.wake_at(fetch.hedge_time);
    }

    pub fn handle_reply(&mut self, context: &mut Context, requests: &mut Requests, reply: Reply) -> Result<()> {
        let Some(mut fetch) = self.fetch.take_if(|fetch| fetch.request_ids.contains(&reply.request_id)) else {
            return Ok(());
        };
        let reply_bytes = reply.body.as_ref().map_or(0, |body| body.encoded_len() as u64);
        self.received_bytes += reply_bytes;
        // The relay may lack the checkpoint of `version`, which is from the other side of a partition.
        self.invalid_answer_count +=
            u32::from(reply.body.as_ref().is_err_and(|refusal| refusal.code == RejectionCode::NotReady));
        let result = reply.body.and_then(|body| {
            let result = self.verify_tree(context, requests, fetch.target, body);
            self.invalid_answer_count = if result.is_err() { self.invalid_answer_count + 1 } else { 0 };
            result
        });
        match result {
            Ok((version, tree)) => {
                self.received_bytes += reply_bytes * (fetch.request_ids.len() as u64 - 1);
                for request_id in fetch.request_ids {
                    requests.cancel_request(context, request_id);
                }
                return self.adopt_version(context, requests, fetch.target, version, tree);
            }
            Err(rejection) => {
                tracing::debug!(%rejection, "tree request failed");
                requests.connections.avoid_relay(context.now, reply.target);
                requests.view_mut().invalidate();
            }
        }
        self.record_failure(context, fetch.target);
        fetch.request_ids.retain(|&request_id| request_id != reply.request_id);
        self.fetch = Some(fetch).filter(|fetch| !fetch.request_ids.is_empty());
        Ok(())
    }

    fn verify_tree(
        &self,
        context: &Context,
        requests: &Requests,
        target: Target,
        body: reply::Body,
    ) -> Result<(BucketVersion, wire::Tree), Rejection> {
        let (reply::Body::Tree(tree), Some(view)) = (body, requests.connections.get_view()) else {
            return Err(reject_unexpected_reply());
        };
        let version = BucketVersion::verify(
            &context.environment,
            &view.directory,
            self.leaf_index,
            self.version.as_ref(),
            &tree,
        )?;
        let head = requests.view().side_head().unwrap_or(&view.checkpoint);
        match target {
            Some(epoch) => check_epoch_root(epoch, &version.path.checkpoint, &tree.successor, head)?,
            None => check_newest_root(&version.path.checkpoint, head, context.get_network_time())?,
        }
        Ok((version, tree))
    }

    fn adopt_version(
        &mut self,
        context: &mut Context,
        requests: &Requests,
        target: Target,
        version: BucketVersion,
        tree: wire::Tree,
    ) -> Result<()> {
        let (path, height) = (version.path.clone(), version.path.checkpoint.height);
        self.provisional_epochs.extend(target.filter(|_| tree.successor.is_empty()));
        let has_changed = self.version.as_ref().is_none_or(|held| held.path.checkpoint.hash != path.checkpoint.hash);
        if has_changed && context.store.is_persistent() {
            context.store.save_cached(CacheKey::Tree, &version.to_whole_tree(tree))?;
        }
        self.version = Some(version);
        if path.leaf != self.leaf {
            return self.handle_absence(context, target, height);
        }
        if !self.has_included_height && context.store.record_restore_time(self.restore_time)? {
            context.store.save_included_height(height)?;
            self.has_included_height = true;
        }
        self.failure_count = 0;
        // Within such a period only the next epoch's root is fetched. It is as recent, and then serves instead.
        if target.is_none() {
            let period = self.newest_period.insert(get_period(context));
            if requests.view().has_opened(context.now, context.get_network_time().epoch()) {
                context.store.save_number(DeviceNumber::NewestRootPeriod, *period)?;
            }
        }
        self.latest = Some((path.clone(), context.get_network_time()));
        self.epoch_paths.extend(target.map(|epoch| (epoch, path)));
        Ok(())
    }

    /// The root at `height` lacks the member: it is either older than the registration, or newer than a removal.
    fn handle_absence(&mut self, context: &mut Context, target: Target, height: u64) -> Result<()> {
        context.store.record_restore_time(self.restore_time)?;
        let included_height = context.store.load_member()?.and_then(|member| member.included_height);
        if included_height.is_some_and(|included_height| included_height < height) {
            context.store.apply_finding(Finding::Absence)?;
            context.revision += 1;
            self.is_removed = true;
        } else if let Some(epoch) = target {
            self.first_settled_epoch = Some(epoch.next());
        } else {
            self.record_failure(context, target);
        }
        Ok(())
    }

    fn record_failure(&mut self, context: &mut Context, target: Target) {
        self.failure_count += 1;
        self.retry_time = context.get_retry_time(self.failure_count, RETRY_DELAYS);
        if let Some(epoch) = target.filter(|_| self.failure_count >= MAX_EPOCH_ROOT_FAILURES) {
            self.first_settled_epoch = Some(epoch.next());
        }
    }
}

/// Whether `checkpoint` lies between the root of `epoch` and its start.
fn is_late_root(checkpoint: &Checkpoint, epoch: Epoch) -> bool {
    checkpoint.time < epoch.start_time() && !checkpoint.precedes_epoch(epoch)
}

fn get_period(context: &Context) -> u64 {
    context.get_network_time().0 / NEWEST_ROOT_PERIOD_MS
}

/// Returns the first epoch whose root postdates `arrival_time`.
fn get_first_settled_epoch(arrival_time: Timestamp) -> Epoch {
    (arrival_time + EPOCH_ROOT_AGE).epoch().next()
}
