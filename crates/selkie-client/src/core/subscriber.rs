//! Live delivery: a new fanout for each epoch, registered ahead of time and drawn again when it fails.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use rand::RngExt;
use selkie_protocol::wire::{self, reply};
use selkie_protocol::{Epoch, MAX_SUBSCRIBE_TAGS, Rejection, RejectionCode, RelayId, RequestKind, Tag, Timestamp};

use super::RequestId;
use super::context::Context;
use super::mailbox::Mailbox;
use super::proxies::{Proxies, Reply, Schedule};
use crate::NetworkView;
use crate::error::reject_unexpected_reply;
use crate::store::ChannelId;
use crate::view::verify_message;

/// How long before an epoch the phone hands its subscription to the proxy.
const PLAN_LEAD: Range<Duration> = Duration::from_secs(32)..Duration::from_secs(58);
/// How long before an epoch the proxy releases it. A fixed moment would link a phone's epochs.
const RELEASE_LEAD: Range<Duration> = Duration::from_secs(8)..Duration::from_secs(30);
/// How many epochs' subscriptions an idle phone hands over at one wake-up.
const IDLE_EPOCH_BATCH: u64 = 5;
/// The fewest tags in a request. Above it, the number is a power of two.
const MIN_TAG_COUNT: usize = 4;
/// Added to the round trips before a fanout that has not confirmed is replaced. It doubles with each failure.
const CONFIRMATION_MARGIN: Duration = Duration::from_secs(1);
/// An epoch that its fanout has not completed this long after the seal is left to catch-up.
const COMPLETION_TIMEOUT: Duration = Duration::from_secs(30);
const RETRY_DELAYS: Range<Duration> = Duration::from_millis(100)..Duration::from_secs(4);

#[derive(Default)]
pub struct Subscriber {
    subscriptions: Vec<Subscription>,
    /// The first epoch that has no subscriptions yet, and the network time at which it gets them.
    next_plan: Option<(Epoch, Timestamp)>,
}

struct Subscription {
    epoch: Epoch,
    channels: BTreeMap<Tag, ChannelId>,
    request_id: Option<RequestId>,
    /// The fanout of the open or last request.
    fanout: Option<RelayId>,
    /// When to send the request or, for one that the proxy does not hold, to stop waiting for its confirmation.
    timer: Option<Timestamp>,
    /// By when the fanout of a held request must have confirmed. The proxy holds that reply back too.
    held_deadline: Option<Timestamp>,
    failure_count: u32,
}

impl Subscriber {
    /// Whether every epoch that has started and is not sealed has a working fanout.
    pub fn is_subscribed(&self, network_time: Timestamp) -> bool {
        let mut started = self.subscriptions.iter().filter(|subscription| subscription.epoch <= network_time.epoch());
        self.next_plan.is_some_and(|(epoch, _)| epoch > network_time.epoch())
            && started.all(|subscription| subscription.timer.is_none())
    }

    /// Whether a fanout is still responsible for `epoch`.
    pub fn covers(&self, epoch: Epoch) -> bool {
        self.subscriptions.iter().any(|subscription| subscription.epoch == epoch)
    }

    /// Cancels every subscription, so that the next pass plans them for the current channels.
    pub fn reset(&mut self, context: &mut Context, proxies: &mut Proxies, mailbox: &mut Mailbox) {
        for request_id in std::mem::take(self).subscriptions.iter().filter_map(|subscription| subscription.request_id) {
            proxies.cancel_request(context, request_id);
        }
        mailbox.has_new_holes = true;
    }

    pub fn advance(&mut self, context: &mut Context, proxies: &mut Proxies, mailbox: &mut Mailbox) {
        let Some(view) = proxies.get_view().filter(|_| proxies.is_admitted()) else { return };
        self.plan_epochs(context, proxies, mailbox, &view);
        self.subscriptions.retain_mut(|subscription| {
            let is_live = subscription.check_timeouts(context, proxies);
            mailbox.has_new_holes |= !is_live;
            is_live
        });
        for index in 0..self.subscriptions.len() {
            let Subscription { epoch, request_id, timer, .. } = self.subscriptions[index];
            if request_id.is_none() && timer.is_some_and(|time| context.is_due(time)) {
                // One fanout with two neighboring epochs of a phone could link their tags.
                let neighbors = self.subscriptions.iter().filter(|other| other.epoch.0.abs_diff(epoch.0) <= 1);
                let used_fanouts: Vec<_> = neighbors.filter_map(|other| other.fanout).collect();
                self.subscriptions[index].send_request(context, proxies, mailbox, &view, &used_fanouts);
            }
        }
    }

    pub fn handle_reply(&mut self, context: &mut Context, proxies: &mut Proxies, mailbox: &mut Mailbox, reply: Reply) {
        let Some(index) =
            self.subscriptions.iter().position(|subscription| subscription.request_id == Some(reply.request_id))
        else {
            return;
        };
        let subscription = &mut self.subscriptions[index];
        let result = match reply.body {
            Ok(reply::Body::EpochComplete(_)) => {
                for &channel_id in subscription.channels.values() {
                    mailbox.mark_complete(channel_id, subscription.epoch);
                }
                proxies.cancel_request(context, reply.request_id);
                self.subscriptions.remove(index);
                return;
            }
            Ok(_) if reply.is_last => Err(reject_unexpected_reply()),
            Ok(body) => subscription.handle_body(context, proxies, mailbox, body),
            Err(rejection) => Err(rejection),
        };
        if let Err(rejection) = result {
            tracing::debug!(%rejection, "subscription failed");
            if rejection.code != RejectionCode::Unreachable {
                proxies.avoid_relay(context.now, reply.target);
                proxies.invalidate_view();
            }
            subscription.fail(context, proxies);
        }
    }

    fn plan_epochs(&mut self, context: &mut Context, proxies: &mut Proxies, mailbox: &mut Mailbox, view: &NetworkView) {
        loop {
            let unsealed_epoch = context.get_network_time().first_unsealed_epoch();
            let (planned_epoch, plan_time) = self.next_plan.unwrap_or_default();
            if !context.is_network_time_due(plan_time) {
                return;
            }
            mailbox.has_new_holes |= planned_epoch < unsealed_epoch;
            let first_epoch = planned_epoch.max(unsealed_epoch);
            let end_epoch = Epoch(first_epoch.0 + if context.is_idle() { IDLE_EPOCH_BATCH } else { 1 });
            for epoch in
                first_epoch.through(end_epoch.previous()).filter(|&epoch| view.directory.get_roster(epoch).is_some())
            {
                self.add_subscriptions(context, mailbox, epoch);
            }
            self.next_plan = Some((end_epoch, end_epoch.start_time() - context.draw_duration(PLAN_LEAD)));
            if view.checkpoint.lease_end_epoch < end_epoch {
                proxies.invalidate_view();
            } else if context.is_idle() {
                proxies.probe_all(context);
            }
        }
    }

    fn add_subscriptions(&mut self, context: &Context, mailbox: &Mailbox, epoch: Epoch) {
        let channels = mailbox.channels.values().filter(|channel| channel.needs_epoch(epoch));
        let tags: Vec<_> = channels.map(|channel| (channel.invite.derive_tag(epoch), channel.id)).collect();
        self.subscriptions.extend(tags.chunks(MAX_SUBSCRIBE_TAGS).map(|chunk| Subscription {
            epoch,
            channels: chunk.iter().copied().collect(),
            request_id: None,
            fanout: None,
            timer: Some(context.now),
            held_deadline: None,
            failure_count: 0,
        }));
    }
}

impl Subscription {
    /// Leaves a proxy that does not answer, or a fanout that does not confirm. Returns false once the epoch is left to catch-up.
    fn check_timeouts(&mut self, context: &mut Context, proxies: &mut Proxies) -> bool {
        if let Some((request_id, fanout)) = self.request_id.zip(self.fanout) {
            let completion_deadline = context.clock_offset.to_local_time(self.epoch.seal_time() + COMPLETION_TIMEOUT);
            if has_missed(context, proxies, request_id, completion_deadline) {
                proxies.expire_request(context, request_id);
                return false;
            }
            if proxies.is_stalled(context.now, request_id) {
                self.fail(context, proxies);
                return true;
            }
            if !self.timer.is_some_and(|time| context.is_due(time))
                && !self.held_deadline.is_some_and(|deadline| has_missed(context, proxies, request_id, deadline))
            {
                return true;
            }
            proxies.probe_request_proxy(context, request_id);
            proxies.avoid_relay(context.now, fanout);
            proxies.expire_request(context, request_id);
            self.fail(context, proxies);
        }
        !context.is_network_time_due(self.epoch.seal_time())
    }

    fn send_request(
        &mut self,
        context: &mut Context,
        proxies: &mut Proxies,
        mailbox: &Mailbox,
        view: &NetworkView,
        used_fanouts: &[RelayId],
    ) {
        let Some(proxy) = proxies.choose_proxy(context.now, |proxy| proxy.is_admitted().then_some(())) else { return };
        let Some(route) = proxies.draw_route(context, proxy, |relay_id| used_fanouts.contains(&relay_id)) else {
            return;
        };
        let release_time = self.epoch.start_time() - context.draw_duration(RELEASE_LEAD);
        // The proxy holds back the routine replies only of a request with a release time, so an idle phone always sets one.
        let network_time = context.get_network_time();
        let release_time = (release_time > network_time || context.is_idle()).then_some(release_time.max(network_time));
        let round_trip = proxy.round_trip + view.get_round_trip(&route.target.region) + view.get_longest_round_trip();
        let timeout = round_trip + CONFIRMATION_MARGIN * (1 << self.failure_count.min(3));
        self.timer = release_time.is_none().then_some(context.now + timeout);
        self.held_deadline = release_time.map(|time| context.clock_offset.to_local_time(time) + timeout);
        if let Some(time) = self.timer {
            context.wake_at(time);
        }

        let mut tags: Vec<Tag> = self.channels.keys().copied().collect();
        tags.resize_with(tags.len().next_power_of_two().max(MIN_TAG_COUNT), || {
            context.rng.random::<[u8; Tag::BYTES]>().into()
        });
        tags.sort_unstable();
        let known_ids = mailbox.encode_known_ids(self.channels.values().map(|&channel_id| (self.epoch, channel_id)));
        let request =
            wire::Subscribe { epoch: self.epoch.0, tags: Tag::encode_list(tags), known_ids, ..Default::default() };
        let schedule = release_time.map_or(Schedule::Immediate, Schedule::Held);
        self.request_id = Some(proxies.send_request(context, &route, RequestKind::Subscribe, &request, schedule));
        self.fanout = Some(route.target.id);
    }

    fn handle_body(
        &mut self,
        context: &Context,
        proxies: &Proxies,
        mailbox: &mut Mailbox,
        body: reply::Body,
    ) -> Result<(), Rejection> {
        match body {
            reply::Body::Subscribed(_) => (self.timer, self.held_deadline, self.failure_count) = (None, None, 0),
            reply::Body::Delivery(message) => {
                let message = verify_message(&context.environment, proxies.directory(), message)?;

                // The tag may be one of the padding, under which any member can publish.
                if message.envelope().epoch() == self.epoch
                    && let Some(&channel_id) = self.channels.get(&message.envelope().tag())
                {
                    mailbox.accept_message(channel_id, &message);
                }
            }
            _ => return Err(reject_unexpected_reply()),
        }
        Ok(())
    }

    fn fail(&mut self, context: &mut Context, proxies: &mut Proxies) {
        if let Some(request_id) = self.request_id.take() {
            proxies.cancel_request(context, request_id);
        }
        self.failure_count += 1;
        self.timer = Some(context.get_retry_time(self.failure_count, RETRY_DELAYS));
    }
}

/// Whether a reply that the proxy may hold back was not sent by `deadline`. Once that has passed, a probe releases the
/// held replies, and its answer decides. An idle phone does not wake for this.
fn has_missed(context: &mut Context, proxies: &mut Proxies, request_id: RequestId, deadline: Timestamp) -> bool {
    let is_flushed = proxies.find_request_proxy(request_id).is_some_and(|proxy| proxy.flush_time >= deadline);
    let has_passed = if context.is_idle() { context.now >= deadline } else { context.is_due(deadline) };
    if has_passed && !is_flushed {
        proxies.probe_request_proxy(context, request_id);
    }
    is_flushed
}
