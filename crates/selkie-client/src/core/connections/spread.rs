//! Holds proxies with which almost every message has one outside both of its groups.
//!
//! A message's nullifier is drawn without regard to the proxies. Without these it would often wait for a new connection
//! and an admission proof: with two proxies, 28% of the messages among 20 relays, and 0.07% among 400.
//!
//! One of them is in another region, so that it can alert the phone if all relays of its own fall silent.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

pub use selkie_protocol::MIN_SEPARATING_ROSTER;
use selkie_protocol::RelayInfo;

use super::cover::{BlockedPairs, Candidate};
use super::dialing::{MAX_PROXIES, TARGET_PROXY_COUNT};
use super::{Connections, Proxy};
use crate::Result;
use crate::core::context::Context;
use crate::draw::{get_candidate_share, shuffle_relays};

/// With a tenth of the relays down, 1% of the phones would lose both of two proxies, and get no alert.
const MIN_ACTIVE_PROXIES: usize = 3;
/// After this many failed dials in a row, further proxies are opened only for messages that need them.
pub(super) const MAX_SPREAD_FAILURES: u32 = 4;
/// All phones of a relay lose it at once, and their handshakes would compete with the subscriptions that have to move.
const REPLACEMENT_DELAYS: Range<Duration> = Duration::from_secs(2)..Duration::from_secs(30);
/// Divides that delay unless several relays are unreachable, so that the phone has all its proxies within 5 s.
const SINGLE_LOSS_DIVISOR: u32 = 8;
/// By then the views show how many relays are lost.
const MIN_REPLACEMENT_DELAY: Duration = Duration::from_secs(1);
/// A phone does not wait if it has sent or announced a message since this long before the loss.
const SENDING_PERIOD: Duration = Duration::from_secs(5);

impl Connections {
    /// Postpones the replacement of a lost proxy. The standby does not wait for this.
    pub(super) fn delay_spread(&mut self, context: &mut Context) {
        if context.now >= self.spread_pause.end {
            self.spread_pause = context.now..context.now + context.draw_duration(REPLACEMENT_DELAYS);
        }
    }

    fn is_spread_paused(&self, context: &mut Context) -> bool {
        let Range { start, end } = self.spread_pause;
        let has_several_losses = self.view.merged().is_some_and(|view| view.unreachable_member_count > 1);
        let delay = end.duration_since(start) / if has_several_losses { 1 } else { SINGLE_LOSS_DIVISOR };
        context.last_send_time + SENDING_PERIOD < start && !context.is_due(start + delay.max(MIN_REPLACEMENT_DELAY))
    }

    /// Dials more proxies if the phone is active and too many messages would find none. An idle phone keeps only its
    /// standby.
    pub(super) fn advance_spread(&mut self, context: &mut Context) -> Result<()> {
        if context.is_idle() {
            self.close_unused_proxies(context, TARGET_PROXY_COUNT + usize::from(self.is_leaving_minority()));
            return Ok(());
        }
        let is_ready = self.is_spread_stale && self.is_admitted() && self.proxies.len() >= TARGET_PROXY_COUNT;
        if !is_ready || self.is_view_misleading(context.now) || !context.is_due(self.redial_time.max(self.standby_time))
        {
            return Ok(());
        }
        if self.is_spread_paused(context) {
            return Ok(());
        }
        self.is_spread_stale = false;
        let Some(plan) = self.plan_proxies(context)? else { return Ok(()) };
        // One new admission proof at a time, so that a message's proof does not wait for several. A returning phone has
        // its proofs, and dials all its proxies at once.
        let can_prove = self.proxies.iter().all(Proxy::is_admitted);
        if plan.is_empty() && can_prove && self.proxies.len() < MIN_ACTIVE_PROXIES {
            return self.dial_relay(context, |_| true);
        }
        let (new, proven): (Vec<&Candidate>, Vec<_>) =
            plan.iter().filter(|next| !self.is_proxy(next.id)).partition(|next| next.needs_proof);
        for next in proven.into_iter().chain(new.into_iter().filter(|_| can_prove).min_by_key(|next| next.distance)) {
            if self.make_room(context, &plan) {
                self.dial_relay(context, |relay| relay.id == next.id)?;
            }
        }
        Ok(())
    }

    /// Returns the proxies to hold beside the two oldest, which are none if the present ones are enough.
    /// Returns `None` for a roster that is too small.
    fn plan_proxies(&self, context: &mut Context) -> Result<Option<Vec<Candidate>>> {
        let network_time = context.get_network_time();
        let roster = self.view.directory().get_roster(network_time.epoch());
        let Some(roster) = roster.filter(|roster| roster.relays().len() >= MIN_SEPARATING_ROSTER) else {
            return Ok(None);
        };
        let held_ids = self.proxies.iter().map(|proxy| proxy.relay.id);
        let is_in_other_region = |relay: &RelayInfo| relay.region != self.proxies[0].relay.region;
        let is_usable = |relay: &&Arc<RelayInfo>| {
            !self.is_avoided(context.now, relay.id) && !self.refusals.is_refusal_likely(relay)
        };
        let needs_other_region = |proxies: &[Proxy]| {
            !proxies.iter().any(|proxy| is_in_other_region(&proxy.relay))
                && roster.relays().iter().filter(is_usable).any(|relay| is_in_other_region(relay))
        };
        if BlockedPairs::new(roster, held_ids.clone()).is_acceptable() && !needs_other_region(&self.proxies) {
            return Ok(Some(Vec::new()));
        }
        let admitting_ids = context.store.list_admitting_relays(network_time)?;
        let mut relays = Vec::from_iter(roster.relays().iter().filter(is_usable));
        shuffle_relays(self.view.directory(), network_time.epoch(), &mut context.rng, &mut relays);
        let mut candidates: Vec<_> = (relays.into_iter())
            .map(|relay| Candidate {
                id: relay.id,
                needs_proof: !self.is_proxy(relay.id) && !admitting_ids.contains(&relay.id),
                distance: self.estimate_round_trip(relay),
                is_light: !self.is_proxy(relay.id)
                    && get_candidate_share(self.view.directory(), network_time.epoch(), relay) < 1.0,
                is_in_other_region: is_in_other_region(relay),
            })
            .collect();
        // A proxy wins a tie, so that the next plan continues this one.
        candidates.sort_by_key(|candidate| !self.is_proxy(candidate.id));
        let mut blocked_pairs = BlockedPairs::new(roster, held_ids.take(TARGET_PROXY_COUNT));
        blocked_pairs.needs_other_region = needs_other_region(&self.proxies[..TARGET_PROXY_COUNT]);
        Ok(Some(blocked_pairs.find_cover(&candidates, MAX_PROXIES - TARGET_PROXY_COUNT)))
    }

    /// Returns whether there is room for another proxy, after closing an unused one outside `plan` if necessary.
    fn make_room(&mut self, context: &mut Context, plan: &[Candidate]) -> bool {
        let is_surplus = |proxy: &&Proxy| proxy.is_unused() && plan.iter().all(|kept| kept.id != proxy.relay.id);
        if self.proxies.len() >= MAX_PROXIES
            && let Some(surplus) = self.proxies.iter().skip(TARGET_PROXY_COUNT).find(is_surplus)
        {
            self.close_proxy(context, surplus.connection_id);
        }
        self.proxies.len() < MAX_PROXIES
    }

    /// Closes the newest proxies that carry no request, until `kept_count` are left. The oldest always stays.
    pub(super) fn close_unused_proxies(&mut self, context: &mut Context, kept_count: usize) {
        while self.proxies.len() > kept_count
            && let Some(unused) = self.proxies.iter().skip(1).rfind(|proxy| proxy.is_unused())
        {
            self.close_proxy(context, unused.connection_id);
        }
    }
}
