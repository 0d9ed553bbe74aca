//! One epoch of a set of channels. A fanout delivers the messages, and a witness reports a digest of those that the stores
//! hold. The epoch is complete only if the two agree, so neither can hide a message.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use rand::RngExt;
use selkie_protocol::wire::{self, reply};
use selkie_protocol::{
    Epoch, Group, InboxKey, InboxSignature, MAX_SUBSCRIBE_TAGS, Rejection, RejectionCode, RelayId, RequestKind, Tag,
    TagPrefix, Timestamp, compute_epoch_digest, hash_message_ids,
};

use super::targets::{Exclusions, UsedRelays, draw_fanout, draw_witness, has_spare_fanout};
use crate::core::RequestId;
use crate::core::connections::{EPOCH_MARGIN, Proxy};
use crate::core::context::Context;
use crate::core::receive_state::ReceiveState;
use crate::core::requests::{Reply, Requests, Schedule};
use crate::core::second_hops::list_second_hops;
use crate::error::reject_unexpected_reply;
use crate::store::{Channel, ChannelId, ChannelKind};
use crate::timing::compute_backoff;
use crate::view::verify_message;
use crate::{NetworkView, ReaderKey};

/// How long before an epoch the proxy releases the fanout's request. A fixed moment would link a phone's epochs.
const FANOUT_RELEASE_LEAD: Range<Duration> = Duration::from_secs(8)..Duration::from_secs(30);
/// How long before the freeze the witness gets its request.
const WITNESS_RELEASE_LEAD: Range<Duration> = Duration::from_secs(10)..Duration::from_secs(70);
/// The fewest tags in a request.
const MIN_TAG_COUNT: usize = 4;
/// Added to the round trips before a fanout that has not confirmed is replaced. It doubles with each timeout.
const CONFIRMATION_MARGIN: Duration = Duration::from_secs(1);
/// By this long after the freeze, a fanout has finished its first listings.
const USUAL_COMPLETION_TIME: Duration = Duration::from_millis(9100);
/// An epoch that its fanout or witness has not completed this long after the freeze is left to catch-up.
const COMPLETION_TIMEOUT: Duration = Duration::from_secs(30);
/// Added if too few stores are reachable, as in a partition. A fanout keeps trying for 180 s, for all its phones at once,
/// while their own reads would start together and complete nothing.
const COMPLETION_EXTENSION: Range<Duration> = Duration::from_secs(80)..Duration::from_secs(140);
const RETRY_DELAYS: Range<Duration> = Duration::from_millis(100)..Duration::from_secs(4);
/// On the minority's side of a partition, this many failures of fanouts do not prolong the backoff. Most relays are
/// unreachable there, so draws keep failing until the views show the whole cut.
const MAX_CUT_FAILURES: u32 = 3;
/// A failure that follows the previous retry within this time prolongs the backoff, even if the fanout had confirmed.
const FAILURE_MEMORY: Duration = Duration::from_secs(10);
/// No delivery waits for a witness or a closed epoch's fanout, so their replacements are spread over this period, or half of the
/// time until the freeze.
const MAX_RETRY_SPREAD: Duration = Duration::from_secs(10);
/// From [`EPOCH_MARGIN`] after an epoch's end, only retries and a few prepared messages wait for its fanout. The first
/// replacements are then spread over this period, so that those of the current epoch are done first.
const ENDED_EPOCH_SPREAD: Duration = Duration::from_secs(6);
/// This long after the loss of a witness, the view shows whether other relays are lost too.
const LOSS_REPORT_DELAY: Duration = Duration::from_secs(1);
/// How many fanouts that lack stores are replaced although every proxy lacks them too. In a partition none reaches them.
const MAX_DEGRADED_FANOUTS: usize = 4;
/// A fanout's replay has no end marker, and counts as delivered this long after the request.
const REPLAY_DURATION: Duration = Duration::from_secs(2);
const ROLES: [Role; 2] = [Role::Fanout, Role::Witness];

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Role {
    Fanout,
    Witness,
}

pub struct Subscription {
    pub epoch: Epoch,
    pub channels: BTreeMap<Tag, ChannelId>,
    /// Whether it serves one inbox that must not be seen beside the phone's other tags.
    pub is_alone: bool,
    /// Requests name it after `padded_tags`, by a signature.
    inbox: Option<(Tag, InboxKey)>,
    /// Of the channels. Sorted. Both relays get the same padding, or a store could tell the real tags by their two listings.
    padded_tags: Vec<Tag>,
    fanout: Request,
    witness: Request,
    /// When to stop waiting for the confirmation of a request that the proxy does not hold.
    confirmation_deadline: Option<Timestamp>,
    /// By when the fanout of a held request must have confirmed. The proxy holds that reply back too.
    held_deadline: Option<Timestamp>,
    /// The fanouts in a row that have missed one of these deadlines.
    timeout_count: u32,
    /// Decided once [`COMPLETION_TIMEOUT`] has passed.
    completion_extension: Option<Duration>,
    has_invalid_delivery: bool,
    /// Whether any fanout has reported too few stores. After a heal the view recovers before the missed messages arrive.
    has_fanout_lacked_stores: bool,
    /// The fanouts that were replaced for lacking stores while every proxy lacked them too.
    degraded_fanouts: Vec<RelayId>,
    /// When a witness that could not be replaced any more has failed.
    witness_loss_time: Option<Timestamp>,
    /// Whether the fanout has reached the stores until the epoch's close, so that a read is likely to find nothing new.
    pub was_served_until_close: bool,
    /// Whether [`Self::get_delivery_time`] has reached the epoch's end.
    pub was_delivered: bool,
}

#[derive(Default)]
struct Request {
    /// Set while the request is open.
    id: Option<RequestId>,
    /// The relay of the open or last attempt.
    target: Option<RelayId>,
    /// Whether the checkpoint marked it then, so that there was no alternative.
    was_marked: bool,
    /// The network time before which the relay should not get the request.
    release_time: Timestamp,
    /// When the open or last attempt has left the phone.
    send_time: Timestamp,
    retry_time: Timestamp,
    failure_count: u32,
    completion: Option<wire::EpochComplete>,
}

impl Request {
    fn is_unsent(&self) -> bool {
        self.id.is_none() && self.completion.is_none()
    }

    fn is_due(&self, context: &mut Context) -> bool {
        self.is_unsent() && context.is_due(self.retry_time)
    }
}

/// Returns how many tags a request for `count` channels has. Above [`MIN_TAG_COUNT`], that is a power of two from 8 on, and one
/// more for the devices' channel.
fn pad_tag_count(count: usize) -> usize {
    match count {
        ..=MIN_TAG_COUNT => MIN_TAG_COUNT,
        _ => ((count - 1).next_power_of_two().max(2 * MIN_TAG_COUNT) + 1).min(MAX_SUBSCRIBE_TAGS),
    }
}

impl Subscription {
    /// At most one of `members` can be an inbox.
    pub fn new(context: &mut Context, epoch: Epoch, members: &[&Channel], is_alone: bool) -> Self {
        let (mut channels, mut padded_tags, mut device_tag, mut inbox) = (BTreeMap::new(), Vec::new(), None, None);
        for channel in members {
            let key = channel.get_reader_key(epoch);
            let tag = key.derive_tag(epoch);
            channels.insert(tag, channel.id);
            match key {
                ReaderKey::Channel(_) if matches!(channel.kind, ChannelKind::Devices) && device_tag.is_none() => {
                    device_tag = Some(tag)
                }
                ReaderKey::Channel(_) => padded_tags.push(tag),
                ReaderKey::Inbox(key) | ReaderKey::PublishedInbox(key) => inbox = Some((tag, key)),
            }
        }
        let tag_count = pad_tag_count(padded_tags.len() + usize::from(device_tag.is_some()));
        padded_tags.resize_with(tag_count, || context.rng.random::<[u8; Tag::BYTES]>().into());
        // It replaces a random tag, so that one seed gives a home and a client in memory the same draws.
        if let Some(tag) = device_tag {
            padded_tags[tag_count - 1] = tag;
        }
        padded_tags.sort_unstable();
        let [fanout, witness] =
            [(epoch.start_time(), FANOUT_RELEASE_LEAD), (epoch.freeze_time(), WITNESS_RELEASE_LEAD)]
                .map(|(time, lead)| Request { release_time: time - context.draw_duration(lead), ..Request::default() });
        let (confirmation_deadline, held_deadline, has_invalid_delivery) = Default::default();
        Self {
            epoch,
            channels,
            is_alone,
            inbox,
            padded_tags,
            fanout,
            witness,
            confirmation_deadline,
            held_deadline,
            timeout_count: 0,
            completion_extension: None,
            has_invalid_delivery,
            has_fanout_lacked_stores: false,
            degraded_fanouts: Vec::new(),
            witness_loss_time: None,
            was_served_until_close: false,
            was_delivered: false,
        }
    }

    /// Whether the fanout has confirmed, or the proxy holds its request.
    pub fn has_fanout(&self) -> bool {
        !self.fanout.is_unsent() && self.confirmation_deadline.is_none()
    }

    /// Whether it is unsent because the phone has only one proxy. The epoch's messages are then read after the freeze.
    pub fn awaits_own_proxy(&self) -> bool {
        self.is_alone && self.fanout.is_unsent()
    }

    pub fn get_fanout_request(&self) -> Option<(RequestId, Epoch)> {
        Some((self.fanout.id?, self.epoch))
    }

    /// Returns the network time before which the fanout's messages have arrived. Its proxy has sent them ahead of a probe's answer.
    pub fn get_delivery_time(&self, context: &Context, requests: &Requests) -> Option<Timestamp> {
        if self.fanout.completion.is_some() {
            return Some(self.epoch.end_time());
        }
        let flush_time = requests.find_request_proxy(self.fanout.id?)?.flush_time;
        (self.has_fanout() && flush_time >= self.fanout.send_time + REPLAY_DURATION)
            .then(|| context.clock_offset.to_network_time(flush_time))
    }

    /// Whether the fanout's request is unsent, or has left during the epoch and less than [`REPLAY_DURATION`] ago.
    pub fn awaits_replay(&self, context: &Context) -> bool {
        self.fanout.is_unsent()
            || (context.clock_offset.to_network_time(self.fanout.send_time) >= self.epoch.open_time()
                && context.now < self.fanout.send_time + REPLAY_DURATION)
    }

    /// Returns the fanout's open request if its proxy has answered no probe from after the epoch's end.
    pub fn find_unflushed_request(&self, context: &Context, requests: &Requests) -> Option<RequestId> {
        let flush_time = requests.find_request_proxy(self.fanout.id?)?.flush_time;
        self.fanout.id.filter(|_| context.clock_offset.to_network_time(flush_time) < self.epoch.end_time())
    }

    pub fn list_request_ids(&self) -> impl Iterator<Item = RequestId> + use<> {
        self.fanout.id.into_iter().chain(self.witness.id)
    }

    /// Returns the tags in the order of a witness's digest.
    fn list_requested_tags(&self) -> impl Iterator<Item = &Tag> {
        self.padded_tags.iter().chain(self.inbox.as_ref().map(|(tag, _)| tag))
    }

    /// Whether both relays have completed the epoch.
    pub fn is_answered(&self) -> bool {
        self.fanout.completion.is_some() && self.witness.completion.is_some()
    }

    pub fn list_relays(&self) -> impl Iterator<Item = (Epoch, RelayId)> {
        self.fanout.target.into_iter().chain(self.witness.target).map(|relay_id| (self.epoch, relay_id))
    }

    pub fn find_role(&self, request_id: RequestId) -> Option<Role> {
        [self.fanout.id, self.witness.id].iter().position(|&id| id == Some(request_id)).map(|index| ROLES[index])
    }

    /// Returns a role whose request is to be sent now. A phone that is awake anyway holds the witness's request itself.
    pub fn find_due_role(&self, context: &mut Context) -> Option<Role> {
        if self.fanout.is_due(context) {
            return Some(Role::Fanout);
        }
        let is_due = self.witness_loss_time.is_none()
            && self.witness.is_due(context)
            && (context.is_idle() || context.is_network_time_due(self.witness.release_time));
        is_due.then_some(Role::Witness)
    }

    pub fn cancel_requests(&self, context: &mut Context, requests: &mut Requests) {
        self.list_request_ids().for_each(|id| requests.cancel_request(context, id));
    }

    /// Leaves a proxy that does not answer, or a fanout that does not confirm. Returns false once the epoch is left to catch-up.
    pub fn check_timeouts(&mut self, context: &mut Context, requests: &mut Requests) -> bool {
        self.was_delivered =
            self.was_delivered || self.get_delivery_time(context, requests) >= Some(self.epoch.end_time());
        let completion_deadline = self.update_completion_deadline(context, requests);
        for role in ROLES {
            let Some(request_id) = self.get_request(role).id else { continue };
            if has_missed(context, requests, request_id, completion_deadline) {
                requests.expire_request(context, request_id);
                return false;
            }
            // The other requests can wait until the proxy has answered or failed.
            if requests.is_stalled(context.now, request_id)
                && role == Role::Fanout
                && self.is_live(context)
                && context.try_failover()
            {
                self.fail_request(role, context, requests);
            }
        }
        if let Some(request_id) = self.fanout.id.filter(|_| self.witness.completion.is_some()) {
            // Releases the fanout's completion, which the proxy would hold back until the next routine probe.
            let listing_end_time = context.clock_offset.to_local_time(self.epoch.freeze_time() + USUAL_COMPLETION_TIME);
            has_missed(context, requests, request_id, listing_end_time);
        }
        if let Some((request_id, fanout)) = self.fanout.id.zip(self.fanout.target)
            && (self.confirmation_deadline.is_some_and(|time| context.is_timed_out(time))
                || self.held_deadline.is_some_and(|deadline| has_missed(context, requests, request_id, deadline)))
            && context.try_failover()
        {
            requests.probe_request_proxy(context, request_id);
            requests.connections.avoid_relay(context.now, fanout);
            requests.expire_request(context, request_id);
            self.timeout_count += 1;
            self.fail_request(Role::Fanout, context, requests);
        }
        if self.fanout.id.is_some()
            && self
                .fanout
                .target
                .is_some_and(|fanout| requests.connections.is_marked(fanout) && !self.fanout.was_marked)
            && context.get_network_time() < self.epoch.end_time()
            && context.try_failover()
        {
            self.fail_request(Role::Fanout, context, requests);
        }
        !((self.fanout.is_unsent() || self.witness.is_unsent())
            && context.is_network_time_due(self.epoch.freeze_time()))
            || self.awaits_loss_report(context, requests)
    }

    /// Decides whether the read that stands in for a lost witness is urgent, and returns true until it has. After the loss of
    /// several relays, a third of all phones would read at once.
    fn awaits_loss_report(&mut self, context: &mut Context, requests: &Requests) -> bool {
        let Some(loss_time) = self
            .witness_loss_time
            .filter(|_| self.is_served(requests) && !self.has_invalid_delivery && !context.is_idle())
        else {
            return false;
        };
        self.was_served_until_close =
            requests.connections.get_view().is_some_and(|view| view.unreachable_member_count > 1);
        !self.was_served_until_close && !context.is_due(loss_time + LOSS_REPORT_DELAY)
    }

    /// Whether the fanout has confirmed, and reaches the stores.
    fn is_served(&self, requests: &Requests) -> bool {
        self.has_fanout()
            && !self.has_fanout_lacked_stores
            && !requests.connections.get_view().is_some_and(|view| self.lacks_stores(&view))
    }

    /// Ends the request of `role`, and plans its replacement.
    fn fail_request(&mut self, role: Role, context: &mut Context, requests: &mut Requests) {
        self.was_served_until_close |=
            role == Role::Fanout && context.get_network_time() >= self.epoch.close_time() && self.is_served(requests);
        if role == Role::Witness && context.get_network_time() >= self.epoch.freeze_time() {
            self.witness_loss_time = Some(context.now);
        }
        let spread = self.get_retry_spread(role, context.get_network_time());
        let is_cut_off = role == Role::Fanout && requests.connections.get_view().is_some_and(|view| view.is_minority());
        let request = self.get_request(role);
        if let Some(request_id) = request.id.take() {
            requests.cancel_request(context, request_id);
        }
        let is_repeated = context.now < request.retry_time + FAILURE_MEMORY;
        request.failure_count = if is_repeated { request.failure_count + 1 } else { 1 };
        let ignored_count = if is_cut_off { request.failure_count.saturating_sub(2).min(MAX_CUT_FAILURES) } else { 0 };
        request.retry_time = context.get_retry_time(request.failure_count - ignored_count, RETRY_DELAYS);
        if let Some(spread) = spread {
            let spread_time = context.get_network_time() + spread.mul_f64(context.rng.random());
            request.release_time = request.release_time.max(spread_time);
        }
    }

    /// Whether the fanout can have new messages. Otherwise the core runs again when it can.
    fn is_live(&self, context: &mut Context) -> bool {
        context.is_network_time_due(self.epoch.open_time()) && context.get_network_time() < self.epoch.freeze_time()
    }

    /// Returns the period over which replacements in `role` are spread, or `None` if a delivery may wait for them.
    fn get_retry_spread(&self, role: Role, network_time: Timestamp) -> Option<Duration> {
        let last_release_time = self.epoch.start_time() - FANOUT_RELEASE_LEAD.start;
        if role == Role::Witness || self.was_served_until_close {
            Some(MAX_RETRY_SPREAD.min(self.epoch.freeze_time().duration_since(network_time) / 2))
        } else if network_time >= self.epoch.end_time() + EPOCH_MARGIN {
            (self.fanout.failure_count == 0 && !self.has_fanout_lacked_stores && network_time < self.epoch.close_time())
                .then(|| ENDED_EPOCH_SPREAD.min(self.epoch.close_time().duration_since(network_time)))
        } else {
            (self.fanout.release_time..last_release_time)
                .contains(&network_time)
                .then(|| last_release_time.duration_since(network_time))
        }
    }

    fn list_store_groups<'a>(&'a self, view: &'a NetworkView) -> impl Iterator<Item = Group<'a>> {
        let roster = view.directory.get_roster(self.epoch);
        self.list_requested_tags().filter_map(move |tag| Some(roster?.get_stores(tag.prefix())))
    }

    /// Whether too few stores of a tag are reachable to complete the epoch.
    fn lacks_stores(&self, view: &NetworkView) -> bool {
        self.list_store_groups(view).any(|stores| view.count_reachable(stores) < stores.completeness_quorum())
    }

    /// Whether a fanout with `view` would find every accepted message.
    fn reaches_write_quorums(&self, view: &NetworkView) -> bool {
        self.list_store_groups(view).all(|stores| stores.intersects_write_quorums(view.count_reachable(stores)))
    }

    /// Returns the local time at which the epoch is left to catch-up.
    fn update_completion_deadline(&mut self, context: &mut Context, requests: &Requests) -> Timestamp {
        let deadline = context.clock_offset.to_local_time(self.epoch.freeze_time() + COMPLETION_TIMEOUT);
        if self.completion_extension.is_none()
            && context.now >= deadline
            && let Some(view) = requests.connections.get_view()
        {
            self.completion_extension = Some(if self.lacks_stores(&view) {
                context.draw_duration(COMPLETION_EXTENSION)
            } else {
                Duration::ZERO
            });
        }
        deadline + self.completion_extension.unwrap_or_default()
    }

    /// Sends the request of `role`, if possible to a relay outside `used_relays`. Returns `None` without a route.
    pub fn send_request(
        &mut self,
        role: Role,
        context: &mut Context,
        requests: &mut Requests,
        receive_state: &ReceiveState,
        view: &NetworkView,
        used_relays: &UsedRelays,
    ) -> Option<()> {
        // An idle phone's requests last for minutes, so they take the connection that expires last.
        let (now, is_idle) = (context.now, context.is_idle());
        let rank = |proxy: &Proxy| is_idle.then(|| (proxy.get_recent_failure(now), Reverse(proxy.admission.hour)));
        let connection_id = requests.connections.choose_epoch_proxy(context, self.epoch, |proxy| {
            let is_taken = used_relays.separated_proxy_ids.contains(&proxy.relay.id);
            (proxy.is_admitted() && !(is_taken && self.is_alone)).then(|| (is_taken, rank(proxy)))
        })?;
        let proxy = requests.connections.find_proxy(connection_id)?;
        // The proxy holds back the routine replies only of a request with a release time, so an idle phone always sets one.
        let (network_time, release_time) = (context.get_network_time(), self.get_request(role).release_time);
        let release_time = (release_time > network_time || context.is_idle()).then_some(release_time.max(network_time));
        let mut plaintext = wire::Subscribe { epoch: self.epoch.0, ..Default::default() };
        let second_hop_ids = list_second_hops(requests.view().directory(), self.epoch);
        let route = match role {
            Role::Fanout => {
                let exclusions = Exclusions { counterpart: self.witness.target, used_relays, second_hop_ids };
                let route = draw_fanout(context, requests, proxy, exclusions, &self.degraded_fanouts)?;
                let round_trip = proxy.round_trip.get_mean()
                    + view.get_round_trip(&route.target.region)
                    + view.get_longest_round_trip();
                let timeout =
                    round_trip + compute_backoff(self.timeout_count, CONFIRMATION_MARGIN..8 * CONFIRMATION_MARGIN);
                self.confirmation_deadline = release_time.is_none().then_some(context.now + timeout);
                self.held_deadline = release_time.map(|time| context.clock_offset.to_local_time(time) + timeout);
                self.confirmation_deadline.inspect(|&time| context.wake_at(time));
                plaintext.tags = Tag::encode_list(self.padded_tags.iter().copied());
                plaintext.known_ids =
                    receive_state.encode_known_ids(self.channels.values().map(|&id| (self.epoch, id)));
                route
            }
            Role::Witness => {
                plaintext.witness_prefixes = TagPrefix::encode_list(self.padded_tags.iter().map(|tag| tag.prefix()));
                let exclusions = Exclusions { counterpart: self.fanout.target, used_relays, second_hop_ids };
                draw_witness(context, requests, proxy, self.epoch, exclusions)?
            }
        };
        let signature = self.inbox.as_ref().map(|(_, key)| key.sign_request(self.epoch, route.target.id));
        plaintext.inbox_signature = InboxSignature::encode_list(&signature);
        let (request, schedule) = (self.get_request(role), release_time.map_or(Schedule::Immediate, Schedule::Held));
        request.id = Some(requests.send_request(context, &route, RequestKind::Subscribe, &plaintext, schedule));
        request.send_time = context.now;
        (request.target, request.was_marked) = (Some(route.target.id), requests.connections.is_marked(route.target.id));
        Some(())
    }

    pub fn handle_reply(
        &mut self,
        role: Role,
        context: &mut Context,
        requests: &mut Requests,
        receive_state: &mut ReceiveState,
        used_relays: &UsedRelays,
        reply: Reply,
    ) {
        let result = match reply.body {
            // A fanout that completed an epoch before its end would stop the live deliveries.
            Ok(reply::Body::EpochComplete(completion)) if context.get_network_time() >= self.epoch.end_time() => {
                requests.cancel_request(context, reply.request_id);
                let request = self.get_request(role);
                (request.id, request.completion) = (None, Some(completion));
                Ok(())
            }
            Ok(_) if reply.is_last || role == Role::Witness => Err(reject_unexpected_reply()),
            Ok(reply::Body::Subscribed(wire::Subscribed { lacks_stores: true }))
                if requests
                    .connections
                    .list_proxies()
                    .flat_map(|proxy| &proxy.view)
                    .any(|view| self.reaches_write_quorums(view)) =>
            {
                // Revokes the confirmation, so that the epoch does not count as served.
                self.confirmation_deadline = Some(context.now);
                Err(Rejection::new(RejectionCode::NoQuorum, "the fanout reaches too few stores of a tag"))
            }
            Ok(reply::Body::Subscribed(wire::Subscribed { lacks_stores })) => {
                self.has_fanout_lacked_stores |= lacks_stores;
                (self.confirmation_deadline, self.held_deadline, self.timeout_count) = (None, None, 0);
                // The views cannot tell a partition from broken links that the proxies share with this fanout. The relay
                // is not avoided, which in a partition would rank it with the unreachable ones.
                if lacks_stores
                    && self.degraded_fanouts.len() < MAX_DEGRADED_FANOUTS
                    && !self.degraded_fanouts.contains(&reply.target)
                    && has_spare_fanout(context.now, requests, self.epoch, used_relays, &self.degraded_fanouts)
                {
                    self.degraded_fanouts.push(reply.target);
                    self.fail_request(role, context, requests);
                    // The count bounds these requests, and a backoff would delay the deliveries within a partition.
                    (self.fanout.failure_count, self.fanout.retry_time) = (0, context.now);
                }
                Ok(())
            }
            Ok(reply::Body::Delivery(message)) => self.handle_delivery(context, requests, receive_state, message),
            Ok(_) => Err(reject_unexpected_reply()),
            Err(rejection) => Err(rejection),
        };
        if let Err(rejection) = result {
            tracing::debug!(%rejection, "subscription failed");
            if rejection.code != RejectionCode::Unreachable {
                requests.connections.avoid_relay(context.now, reply.target);
                requests.view_mut().invalidate();
            }
            self.fail_request(role, context, requests);
            self.was_served_until_close &= !reply.is_corrupt;
        }
    }

    /// A fanout may pass on a store's forgery unchecked, and take it for the real message. The phone then asks the stores.
    /// Only the first forgery fails the request, because the next fanout can be given the same ones.
    fn handle_delivery(
        &mut self,
        context: &Context,
        requests: &Requests,
        receive_state: &mut ReceiveState,
        message: wire::CertifiedEnvelope,
    ) -> Result<(), Rejection> {
        // The tag may be one of the padding, under which any member can publish.
        let envelope = message.envelope.as_ref().filter(|envelope| envelope.epoch == self.epoch.0);
        let channel_id =
            envelope.and_then(|envelope| self.channels.get(&Tag::from_bytes(&envelope.tag).ok()?)).copied();
        match verify_message(&context.environment, requests.view().directory(), message) {
            Ok(message) => _ = channel_id.map(|channel_id| receive_state.accept_message(channel_id, &message)),
            Err(rejection) => {
                receive_state.disputes.extend(channel_id.map(|channel_id| (self.epoch, channel_id)));
                if !std::mem::replace(&mut self.has_invalid_delivery, true) {
                    return Err(rejection);
                }
            }
        }
        Ok(())
    }

    /// Marks the epoch complete if the witness confirms exactly the messages that arrived, and disputes it otherwise.
    pub fn finish(self, receive_state: &mut ReceiveState) {
        let digest = compute_epoch_digest(self.list_requested_tags().map(|tag| {
            let key = self.channels.get(tag).map(|&channel_id| (self.epoch, channel_id));
            hash_message_ids(receive_state.list_known_ids(key.into_iter()))
        }));
        let is_confirmed = self.witness.completion.is_some_and(|completion| completion.digest == digest)
            && self.witness.target != self.fanout.target
            && !self.has_invalid_delivery;
        tracing::debug!(is_confirmed, "subscription ended");
        for channel_id in self.channels.into_values() {
            if is_confirmed {
                receive_state.mark_complete(channel_id, self.epoch);
            } else {
                receive_state.disputes.insert((self.epoch, channel_id));
            }
        }
    }

    fn get_request(&mut self, role: Role) -> &mut Request {
        match role {
            Role::Fanout => &mut self.fanout,
            Role::Witness => &mut self.witness,
        }
    }
}

/// Whether a reply that the proxy may hold back was not sent by `deadline`. Once that has passed, a probe releases the
/// held replies, and its answer decides. An idle phone does not wake for this.
fn has_missed(context: &mut Context, requests: &mut Requests, request_id: RequestId, deadline: Timestamp) -> bool {
    let is_flushed = requests.find_request_proxy(request_id).is_some_and(|proxy| proxy.flush_time >= deadline);
    let has_passed = if context.is_idle() { context.now >= deadline } else { context.is_due(deadline) };
    if has_passed && !is_flushed {
        requests.probe_request_proxy(context, request_id);
    }
    is_flushed
}
