//! Live delivery: plans each epoch's subscriptions ahead of time, and follows changes of the channels.

mod subscription;
mod targets;

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use selkie_protocol::wire::reply::Body;
use selkie_protocol::{Epoch, MAX_SUBSCRIBE_TAGS, RelayId, Timestamp};

use self::subscription::Subscription;
use self::targets::UsedRelays;
use super::context::Context;
use super::receive_state::ReceiveState;
use super::requests::{Reply, Requests};
use crate::store::{Channel, ChannelId};
use crate::{NetworkView, ReaderKey};

/// How long before an epoch the phone hands its subscription to the proxy.
const PLAN_LEAD: Range<Duration> = Duration::from_secs(32)..Duration::from_secs(58);
/// A phone that has not handed them over this long after the planned time is asleep, and its proxy wakes it.
const ALARM_DELAY: Duration = Duration::from_secs(5);
/// How many epochs' subscriptions an idle phone hands over at one wake-up.
const IDLE_EPOCH_BATCH: u64 = 5;
/// A new subscription replaces one with at most this many times its channels. An epoch then has few subscriptions, and a
/// tag is sent a logarithmic number of times, however the joins are spaced.
const MERGE_RATIO: usize = 4;
/// It always replaces one with at most this many channels.
const ALWAYS_MERGED_CHANNELS: usize = 16;

#[derive(Default)]
pub struct Subscriber {
    subscriptions: Vec<Subscription>,
    /// The relays of the subscriptions that ended last.
    recent_relays: Vec<(Epoch, RelayId)>,
    /// Every relay that was sent a request, even if that has been replaced or cancelled.
    requested_relays: BTreeSet<(Epoch, RelayId)>,
    /// The first epoch that has no subscriptions yet, and the network time at which it gets them.
    next_plan: Option<(Epoch, Timestamp)>,
    /// Set when a frozen epoch may have messages that no subscription has delivered or will deliver.
    pub has_missed_epochs: bool,
}

impl Subscriber {
    /// Whether every epoch that has started and is not frozen has a working fanout.
    pub fn is_subscribed(&self, network_time: Timestamp) -> bool {
        let mut started = self.subscriptions.iter().filter(|subscription| subscription.epoch <= network_time.epoch());
        self.next_plan.is_some_and(|(epoch, _)| epoch > network_time.epoch())
            && started.all(|other| other.has_fanout() || other.awaits_own_proxy())
    }

    /// Whether a subscription is still responsible for `channel` in `epoch`.
    pub fn covers(&self, epoch: Epoch, channel: &Channel) -> bool {
        self.find_subscription(epoch, channel).is_some()
    }

    fn find_subscription(&self, epoch: Epoch, channel: &Channel) -> Option<&Subscription> {
        let mut subscriptions = self.subscriptions.iter().filter(|other| other.epoch == epoch);
        subscriptions.find(|other| other.channels.contains_key(&channel.derive_tag(epoch)))
    }

    /// Returns the epochs and channels for which a subscription is still responsible.
    pub fn list_covered(&self) -> impl Iterator<Item = (Epoch, ChannelId)> {
        self.subscriptions.iter().flat_map(|other| other.channels.values().map(|&channel_id| (other.epoch, channel_id)))
    }

    /// Cancels every subscription, so that the next pass plans them again.
    pub fn reset(&mut self, context: &mut Context, requests: &mut Requests, receive_state: &mut ReceiveState) {
        self.plan_again(context, requests, |_| true);
        receive_state.has_new_gaps = true;
    }

    /// Returns the network time before which a subscription has delivered the messages of `channel` in `epoch`, or 0.
    pub fn get_delivery_time(
        &self,
        context: &Context,
        requests: &Requests,
        epoch: Epoch,
        channel: &Channel,
    ) -> Timestamp {
        let subscription = self.find_subscription(epoch, channel);
        subscription.and_then(|subscription| subscription.get_delivery_time(context, requests)).unwrap_or_default()
    }

    /// Whether a silent proxy can have messages of a frozen epoch.
    pub fn has_overdue_epoch(&self, context: &Context, requests: &Requests) -> bool {
        let unfrozen_epoch = context.get_network_time().first_unfrozen_epoch();
        let frozen = self.subscriptions.iter().filter(|other| other.epoch < unfrozen_epoch);
        let mut proxies =
            frozen.filter_map(|other| requests.find_request_proxy(other.find_unflushed_request(context, requests)?));
        proxies.any(|proxy| proxy.is_overdue(context.now))
    }

    /// Whether no fanout has replayed the messages of `channel` in `epoch` from before its subscription.
    pub fn awaits_replay(&self, context: &Context, epoch: Epoch, channel: &Channel) -> bool {
        self.find_subscription(epoch, channel).is_none_or(|subscription| subscription.awaits_replay(context))
    }

    /// Probes each proxy that can have undelivered messages of `epochs`, which have ended. Returns whether any of them is
    /// likely to answer.
    pub fn probe_ended_epochs(&self, context: &mut Context, requests: &mut Requests, epochs: Range<Epoch>) -> bool {
        let mut awaits_answer = false;
        for subscription in self.subscriptions.iter().filter(|other| epochs.contains(&other.epoch)) {
            if let Some(request_id) = subscription.find_unflushed_request(context, requests) {
                requests.probe_request_proxy(context, request_id);
                awaits_answer |= !requests.is_stalled(context.now, request_id);
            }
        }
        awaits_answer
    }

    /// Cancels the subscriptions whose proxies owe [`Self::probe_ended_epochs`] an answer, because the catch-up skips what a
    /// subscription covers.
    pub fn cancel_unflushed_epochs(&mut self, context: &mut Context, requests: &mut Requests, epochs: Range<Epoch>) {
        let subscriptions = self.subscriptions.iter().filter(|other| epochs.contains(&other.epoch));
        let request_ids =
            Vec::from_iter(subscriptions.filter_map(|other| other.find_unflushed_request(context, requests)));
        if !request_ids.is_empty() {
            self.plan_again(context, requests, |other| other.list_request_ids().any(|id| request_ids.contains(&id)));
        }
    }

    /// Makes the next pass subscribe to the new channels. It cancels only the subscriptions that have a channel that was
    /// left or rotated, and those that an idle phone has planned far ahead.
    pub fn handle_channel_change(
        &mut self,
        context: &mut Context,
        requests: &mut Requests,
        receive_state: &ReceiveState,
    ) {
        let next_epoch = context.get_network_time().epoch().next();
        self.plan_again(context, requests, |Subscription { epoch, channels, .. }| {
            let is_outdated = |(tag, channel_id)| {
                let channel = receive_state.channels.get(channel_id);
                channel.is_none_or(|channel| {
                    channel.rotations.get_latest().is_some() && &channel.derive_tag(*epoch) != tag
                })
            };
            *epoch > next_epoch || channels.iter().any(is_outdated)
        });
    }

    pub fn advance(&mut self, context: &mut Context, requests: &mut Requests, receive_state: &mut ReceiveState) {
        let Some(view) = requests.connections.get_view().filter(|_| requests.connections.is_admitted()) else { return };
        self.plan_epochs(context, requests, receive_state, &view);
        self.subscriptions.retain_mut(|subscription| {
            let is_live = subscription.check_timeouts(context, requests);
            if !is_live {
                subscription.cancel_requests(context, requests);
                self.recent_relays.extend(subscription.list_relays());
                // After a sleep, a fanout seems to have served until its dead connection is noticed.
                let is_urgent =
                    !subscription.was_served_until_close || !subscription.was_delivered || context.is_idle();
                self.has_missed_epochs |= !subscription.was_delivered;
                receive_state.has_new_gaps |= is_urgent;
                receive_state.has_unconfirmed_epochs |= !is_urgent;
            }
            is_live
        });
        for index in 0..self.subscriptions.len() {
            while let Some(role) = self.subscriptions[index].find_due_role(context) {
                let used_relays = UsedRelays {
                    separated_proxy_ids: self.list_separated_proxies(requests, &self.subscriptions[index]),
                    ..self.list_used_relays(self.subscriptions[index].epoch)
                };
                let subscription = &mut self.subscriptions[index];
                if subscription.send_request(role, context, requests, receive_state, &view, &used_relays).is_none() {
                    break;
                }
                self.requested_relays.extend(subscription.list_relays());
            }
        }
        let fanout_requests = self.subscriptions.iter().filter_map(Subscription::get_fanout_request);
        requests.connections.set_fanout_requests(fanout_requests);
        if let Some(plan_time) = self.get_plan_time() {
            requests.connections.set_alarm(context, plan_time + ALARM_DELAY);
        }
    }

    /// Returns the network time at which the phone subscribes to further epochs.
    pub fn get_plan_time(&self) -> Option<Timestamp> {
        self.next_plan.map(|(_, plan_time)| plan_time)
    }

    /// One relay with two neighboring epochs of a phone could link their tags.
    fn list_used_relays(&self, epoch: Epoch) -> UsedRelays {
        let latest = self.subscriptions.iter().flat_map(Subscription::list_relays).chain(self.recent_relays.clone());
        let latest = latest.filter(|(other, _)| other.0.abs_diff(epoch.0) <= 1);
        let neighboring = self.requested_relays.iter().filter(|(other, _)| other.0.abs_diff(epoch.0) == 1);
        UsedRelays {
            latest_ids: latest.map(|(_, relay_id)| relay_id).collect(),
            neighboring_ids: neighboring.map(|&(_, relay_id)| relay_id).collect(),
            separated_proxy_ids: Vec::new(),
        }
    }

    /// An inbox that is subscribed alone has another proxy than the epoch's channels.
    fn list_separated_proxies(&self, requests: &Requests, subscription: &Subscription) -> Vec<RelayId> {
        let others = self.subscriptions.iter();
        let others =
            others.filter(|other| other.epoch == subscription.epoch && other.is_alone != subscription.is_alone);
        let proxies = others.flat_map(Subscription::list_request_ids).filter_map(|id| requests.find_request_proxy(id));
        proxies.map(|proxy| proxy.relay.id).collect()
    }

    pub fn handle_reply(
        &mut self,
        context: &mut Context,
        requests: &mut Requests,
        receive_state: &mut ReceiveState,
        reply: Reply,
    ) {
        let mut subscriptions = self.subscriptions.iter().enumerate();
        let found = subscriptions.find_map(|(index, other)| Some((index, other.find_role(reply.request_id)?)));
        let Some((index, role)) = found else { return };
        let (epoch, is_delivery) = (self.subscriptions[index].epoch, matches!(reply.body, Ok(Body::Delivery(_))));
        let used_relays = if is_delivery { UsedRelays::default() } else { self.list_used_relays(epoch) };
        self.subscriptions[index].handle_reply(role, context, requests, receive_state, &used_relays, reply);
        if self.subscriptions[index].is_answered() {
            self.recent_relays.extend(self.subscriptions[index].list_relays());
            self.subscriptions.remove(index).finish(receive_state);
        }
    }

    fn plan_again(
        &mut self,
        context: &mut Context,
        requests: &mut Requests,
        is_outdated: impl Fn(&Subscription) -> bool,
    ) {
        let outdated = self.subscriptions.extract_if(.., |subscription| is_outdated(subscription));
        outdated.for_each(|subscription| subscription.cancel_requests(context, requests));
        self.next_plan = None;
    }

    fn plan_epochs(
        &mut self,
        context: &mut Context,
        requests: &mut Requests,
        receive_state: &mut ReceiveState,
        view: &NetworkView,
    ) {
        loop {
            let unfrozen_epoch = context.get_network_time().first_unfrozen_epoch();
            let (planned_epoch, plan_time) = self.next_plan.unwrap_or_default();
            if !context.is_network_time_due(plan_time) {
                return;
            }
            receive_state.has_new_gaps |= planned_epoch < unfrozen_epoch;
            self.has_missed_epochs |= planned_epoch < unfrozen_epoch;
            self.recent_relays.retain(|(epoch, _)| epoch.next() >= unfrozen_epoch);
            self.requested_relays.retain(|(epoch, _)| epoch.next() >= unfrozen_epoch);
            let first_epoch = planned_epoch.max(unfrozen_epoch);
            let end_epoch = Epoch(first_epoch.0 + if context.is_idle() { IDLE_EPOCH_BATCH } else { 1 });
            for epoch in
                first_epoch.through(end_epoch.previous()).filter(|&epoch| view.directory.get_roster(epoch).is_some())
            {
                self.add_subscriptions(context, requests, receive_state, epoch);
            }
            self.next_plan = Some((end_epoch, end_epoch.start_time() - context.draw_duration(PLAN_LEAD)));
            if view.checkpoint.lease_end_epoch < end_epoch {
                requests.view_mut().invalidate();
            } else if context.is_idle() {
                requests.connections.probe_all(context);
            }
        }
    }

    /// Subscribes to the channels that need `epoch` and have no subscription in it.
    fn add_subscriptions(
        &mut self,
        context: &mut Context,
        requests: &mut Requests,
        receive_state: &ReceiveState,
        epoch: Epoch,
    ) {
        let existing = self.subscriptions.iter().filter(|other| other.epoch == epoch);
        let covered_ids: BTreeSet<_> = existing.flat_map(|other| other.channels.values()).collect();
        let channels = receive_state
            .channels
            .values()
            .filter(|channel| channel.needs_epoch(epoch) && !covered_ids.contains(&channel.id));
        let mut channels = Vec::from_iter(channels);
        let is_inbox = |channel: &&Channel| matches!(channel.get_reader_key(epoch), ReaderKey::Inbox(_));
        let shared_inbox_id = receive_state.channels.values().rfind(is_inbox).map(|channel| channel.id);
        // A fanout could recognize a phone by its number of inboxes, and anyone could by its published one.
        let is_alone = |channel: &Channel| {
            Some(channel.id) != shared_inbox_id && !matches!(channel.get_reader_key(epoch), ReaderKey::Channel(_))
        };
        while !channels.iter().copied().all(is_alone) {
            let max_count = (MERGE_RATIO * channels.len()).clamp(ALWAYS_MERGED_CHANNELS, MAX_SUBSCRIBE_TAGS - 1);
            let is_merged =
                |other: &Subscription| other.epoch == epoch && !other.is_alone && other.channels.len() <= max_count;
            let Some(index) = self.subscriptions.iter().position(is_merged) else { break };
            let merged = self.subscriptions.remove(index);
            merged.cancel_requests(context, requests);
            channels.extend(merged.channels.values().filter_map(|channel_id| receive_state.channels.get(channel_id)));
        }
        let (alone, shared): (Vec<_>, Vec<_>) = channels.into_iter().partition(|channel| is_alone(channel));
        let chunks = shared.chunks(MAX_SUBSCRIBE_TAGS).map(|chunk| (chunk, false));
        let chunks = chunks.chain(alone.chunks(1).map(|chunk| (chunk, true)));
        self.subscriptions.extend(chunks.map(|(chunk, is_alone)| Subscription::new(context, epoch, chunk, is_alone)));
    }
}
