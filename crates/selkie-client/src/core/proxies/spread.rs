//! Holds proxies far enough apart on the ring that almost every message has one outside both of its groups.
//!
//! A message's nullifier is drawn without regard to the proxies. Without these it would often wait for a new connection
//! and an admission proof: with two proxies, 28% of the messages among 20 relays, and 0.07% among 400.

use rand::seq::SliceRandom;

use super::cover::{BlockedPairs, Candidate};
use super::dialing::{MAX_PROXIES, TARGET_PROXY_COUNT};
use super::{Proxies, Proxy};
use crate::Result;
use crate::core::context::Context;

/// From this size on, a roster always has relays outside both groups of a message, and only those may carry it.
pub const MIN_SEPARATING_ROSTER: usize = 20;
/// After this many failed dials in a row, further proxies are opened only for messages that need them.
pub(super) const MAX_SPREAD_FAILURES: u32 = 4;

impl Proxies {
    /// Dials more proxies if the phone is active and too many messages would find none. An idle phone keeps only its
    /// standby.
    pub(super) fn advance_spread(&mut self, context: &mut Context) -> Result<()> {
        if context.is_idle() {
            self.close_unused_proxies(context, TARGET_PROXY_COUNT);
            return Ok(());
        }
        let is_ready = self.is_spread_stale && self.is_admitted() && self.proxies.len() >= TARGET_PROXY_COUNT;
        if !is_ready || !context.is_due(self.redial_time) {
            return Ok(());
        }
        self.is_spread_stale = false;
        let plan = self.plan_proxies(context)?;
        // One new admission proof at a time, so that a message's proof does not wait for several. A returning phone has
        // its proofs, and dials all its proxies at once.
        let can_prove = self.proxies.iter().all(Proxy::is_admitted);
        let next_new = plan.iter().filter(|next| can_prove && next.needs_proof).min_by_key(|next| next.distance);
        (plan.iter().filter(|next| !next.needs_proof).chain(next_new))
            .try_for_each(|next| self.dial_relay(context, |relay| relay.id == next.id))
    }

    /// Returns the proxies that the phone lacks.
    fn plan_proxies(&self, context: &mut Context) -> Result<Vec<Candidate>> {
        let network_time = context.get_network_time();
        let roster = self.directory.get_roster(network_time.epoch());
        let Some(roster) = roster.filter(|roster| roster.relays().len() >= MIN_SEPARATING_ROSTER) else {
            return Ok(Vec::new());
        };
        let blocked_pairs = BlockedPairs::new(roster, self.proxies.iter().map(|proxy| proxy.relay.id));
        if blocked_pairs.is_acceptable() {
            return Ok(Vec::new());
        }
        let admitting_ids = context.store.list_admitting_relays(network_time.hour())?;
        let mut candidates: Vec<_> = (roster.relays().iter().enumerate())
            .filter(|(_, relay)| !self.is_avoided(context.now, relay.id))
            .map(|(position, relay)| Candidate {
                id: relay.id,
                position,
                needs_proof: !admitting_ids.contains(&relay.id),
                distance: self.estimate_round_trip(relay),
            })
            .collect();
        candidates.shuffle(&mut context.rng);
        Ok(blocked_pairs.find_cover(&candidates, MAX_PROXIES.saturating_sub(self.proxies.len())))
    }

    /// Closes the newest proxies that carry no request, until `kept_count` are left. The oldest always stays.
    pub(super) fn close_unused_proxies(&mut self, context: &mut Context, kept_count: usize) {
        while self.proxies.len() > kept_count
            && let Some(unused) = self.proxies.iter().skip(1).rfind(|proxy| self.is_unused(proxy))
        {
            self.close_proxy(context, unused.connection_id);
        }
    }

    fn is_unused(&self, proxy: &Proxy) -> bool {
        proxy.is_admitted() && self.requests.values().all(|request| request.connection_id != proxy.connection_id)
    }
}
