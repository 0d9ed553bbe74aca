//! Has each proxy watch the others, so that the phone hears of a silent one without probing it.
//!
//! A relay that knew a phone's other proxies could match its address with the requests that they forward. So a watch
//! names a fixed block of relays around each, and the phone answers every alert in the same way.

use std::collections::BTreeSet;

use selkie_protocol::wire::{self, client_frame};
use selkie_protocol::{Directory, RelayId, RelayInfo, Timestamp};

use super::Connections;
use crate::core::RequestId;
use crate::core::context::Context;

/// A block has this many relays or up to twice as many, unless the whole region has fewer.
const MIN_BLOCK_SIZE: usize = 8;

impl Connections {
    /// Has the proxies that carry subscriptions wake the phone at the network `time`.
    pub fn set_alarm(&mut self, context: &mut Context, time: Timestamp) {
        for proxy in &mut self.proxies {
            let alarm = wire::Alarm { time_ms: if proxy.has_subscription() { time.0 } else { 0 } };
            if std::mem::replace(&mut proxy.alarm, alarm) != alarm {
                proxy.send_frame(context, RequestId(0), client_frame::Body::Alarm(alarm));
            }
        }
    }

    /// Renews the watch of each proxy that does not cover all the others, or has an outdated `unreachable_count`.
    pub(super) fn advance_watches(&mut self, context: &mut Context) {
        for index in 0..self.proxies.len() {
            let watcher = &self.proxies[index];
            let others = self.proxies.iter().filter(|other| other.is_admitted() && other.relay.id != watcher.relay.id);
            let view = watcher.view.as_ref().filter(|_| self.awaits_returning_relay);
            let unreachable_count = view.map_or(0, |view| view.unreachable_relays.len() as u32);
            let is_current = watcher.watch.unreachable_count == unreachable_count
                && others.clone().all(|other| watcher.watch.relay_ids.contains(&other.relay.id.0));
            if !watcher.is_admitted() || is_current {
                continue;
            }
            // Without a watch, the phone has missed any alert about this epoch's checkpoint.
            if watcher.watch.relay_ids.is_empty()
                && context.clock_offset.to_network_time(watcher.view_time).epoch() < context.get_network_time().epoch()
            {
                self.view.invalidate();
            }
            let watched_ids =
                BTreeSet::from_iter(others.flat_map(|other| list_block(self.view.directory(), &other.relay)));
            let watch = wire::Watch { relay_ids: watched_ids.iter().map(|id| id.0).collect(), unreachable_count };
            self.proxies[index].start_request(context, client_frame::Body::Watch(watch.clone()));
            self.proxies[index].watch = watch;
        }
    }
}

/// Returns the block of `relay`: a run of its region's relays, in the order of their ids.
fn list_block(directory: &Directory, relay: &RelayInfo) -> Vec<RelayId> {
    let region = directory.relays().filter(|other| other.region == relay.region);
    let relay_ids = BTreeSet::from_iter(region.map(|other| other.id).chain([relay.id]));
    let block_count = (relay_ids.len() / MIN_BLOCK_SIZE).max(1);
    let get_block_index = |position: usize| position * block_count / relay_ids.len();
    let block_index = get_block_index(relay_ids.range(..relay.id).count());
    (0..).zip(&relay_ids).filter(|&(position, _)| get_block_index(position) == block_index).map(|(_, &id)| id).collect()
}

#[cfg(test)]
mod tests {
    use selkie_protocol::testing::TestNetwork;

    use super::*;

    #[test]
    fn every_relay_of_a_block_gives_the_same_block() {
        for (relay_count, expected_sizes) in [(9, 3..=3), (45, 15..=15), (100, 8..=9)] {
            let directory = TestNetwork::new(relay_count).network.genesis.clone();
            for relay in directory.relays() {
                let block = list_block(&directory, relay);
                assert!(block.contains(&relay.id) && expected_sizes.contains(&block.len()));
                assert!(block.iter().all(|&id| list_block(&directory, directory.get_relay(id).unwrap()) == block));
            }
        }
    }
}
