//! Holds proxies far enough apart on the ring that almost every message has one outside both of its groups.
//!
//! A message's nullifier is drawn without regard to the proxies. Without these it would often wait for a new connection
//! and an admission proof: with two proxies, 28% of the messages among 20 relays, and 0.07% among 400.

use std::collections::{BTreeMap, BTreeSet};

use selkie_protocol::{RelayId, Roster, STORE_GROUP_SIZE, VALIDATOR_GROUP_SIZE};

use super::dialing::{MAX_PROXIES, TARGET_PROXY_COUNT};
use super::{Proxies, Proxy};
use crate::Result;
use crate::core::context::Context;

/// From this size on, a roster always has relays outside both groups of a message, and only those may carry it.
pub const MIN_SEPARATING_ROSTER: usize = 20;
/// The share of messages that may have to wait for a new proxy. It is well below what the 99th percentile shows.
const MAX_BLOCKED_SHARE: f64 = 0.002;

impl Proxies {
    /// Dials one more proxy if the phone is active and too many messages would find none. The new one is the nearest
    /// relay that halves their share, or else the relay that lowers it most. An idle phone keeps only its standby.
    pub(super) fn advance_spread(&mut self, context: &mut Context) -> Result<()> {
        if context.is_idle() {
            self.close_unused_proxies(context, TARGET_PROXY_COUNT);
            return Ok(());
        }
        // One admission proof at a time, so that a message's proof does not wait for several.
        let is_settled = (TARGET_PROXY_COUNT..MAX_PROXIES).contains(&self.proxies.len())
            && self.proxies.iter().all(Proxy::is_admitted);
        if !is_settled || !std::mem::take(&mut self.is_spread_stale) {
            return Ok(());
        }
        let roster = self.directory.get_roster(context.get_network_time().epoch());
        let Some(roster) = roster.filter(|roster| roster.relays().len() >= MIN_SEPARATING_ROSTER) else {
            return Ok(());
        };
        let held_ids: Vec<_> = self.proxies.iter().map(|proxy| proxy.relay.id).collect();
        let blocked_share = compute_blocked_share(roster, &held_ids);
        if blocked_share <= MAX_BLOCKED_SHARE {
            return Ok(());
        }
        let candidates = roster.relays().iter().map(|relay| relay.id).filter(|&id| !self.is_avoided(context.now, id));
        let shares: Vec<_> =
            candidates.map(|id| (id, compute_blocked_share(roster, &[&held_ids[..], &[id]].concat()))).collect();
        let lowest_share = shares.iter().map(|&(_, share)| share).fold(blocked_share, f64::min);
        let is_useful = |share| share < blocked_share && share <= lowest_share.max(blocked_share / 2.0);
        let useful_ids: BTreeSet<_> =
            shares.into_iter().filter(|&(_, share)| is_useful(share)).map(|(id, _)| id).collect();
        self.dial_relay(context, |relay| useful_ids.contains(&relay.id))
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

/// Returns the share of messages whose validators and stores together contain all of `proxy_ids`.
fn compute_blocked_share(roster: &Roster, proxy_ids: &[RelayId]) -> f64 {
    let relay_count = roster.relays().len();
    // Maps a set of proxies, as a bit mask, to the number of groups that contain exactly those.
    let count_groups = |group_size| {
        let mut masks = vec![0u32; relay_count];
        for (index, &proxy_id) in proxy_ids.iter().enumerate() {
            roster.list_groups_of(proxy_id, group_size).for_each(|group| masks[group.position()] |= 1 << index);
        }
        let mut counts = BTreeMap::<u32, usize>::new();
        masks.into_iter().for_each(|mask| *counts.entry(mask).or_default() += 1);
        counts
    };
    let (validator_counts, store_counts) = (count_groups(VALIDATOR_GROUP_SIZE), count_groups(STORE_GROUP_SIZE));
    let mut blocked_count = 0;
    for (validator_mask, validator_count) in validator_counts {
        let is_blocking = |store_mask: u32| (validator_mask | store_mask).count_ones() as usize == proxy_ids.len();
        let blocking = store_counts.iter().filter(|(store_mask, _)| is_blocking(**store_mask));
        blocked_count += validator_count * blocking.map(|(_, store_count)| store_count).sum::<usize>();
    }
    blocked_count as f64 / relay_count.pow(2) as f64
}

#[cfg(test)]
mod tests {
    use selkie_protocol::testing::TestNetwork;

    use super::*;

    #[test]
    fn blocked_share_counts_the_group_pairs_that_contain_every_proxy() {
        let test = TestNetwork::new(24);
        let count_pairs = |positions: &[usize]| {
            let proxy_ids: Vec<_> = positions.iter().map(|&position| test.roster().relays()[position].id).collect();
            (compute_blocked_share(test.roster(), &proxy_ids) * 576.0).round()
        };
        assert_eq!(count_pairs(&[3]), 576.0 - 16.0 * 17.0);
        assert_eq!(count_pairs(&[3, 15]), 2.0 * 8.0 * 7.0);
        assert_eq!(count_pairs(&[3, 11, 19]), 0.0);
    }
}
