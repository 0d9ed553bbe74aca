//! Which frozen epochs need reconciliation, and when. The newest always goes first.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use selkie_protocol::{Epoch, RelayId, compute_backoff};

use crate::common::context::Context;

/// The delay before an incomplete epoch is retried doubles with each attempt that makes no progress.
const MIN_RETRY_DELAY: Duration = Duration::from_secs(1);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(600);

/// Each epoch of `retries` is in exactly one of the three sets.
#[derive(Default)]
pub(crate) struct Schedule {
    /// Each waiting epoch's failed attempts, and the uptime of its next one.
    retries: BTreeMap<Epoch, (u32, Duration)>,
    untried: BTreeSet<Epoch>,
    delayed: BTreeSet<(Duration, Epoch)>,
    due: BTreeSet<Epoch>,
    /// Unreachable relays that a delayed epoch needs. The return of one ends every delay.
    awaited_peers: BTreeSet<RelayId>,
    /// The same for reachable stores that refuse writes, this one included.
    failing_stores: BTreeSet<RelayId>,
}

impl Schedule {
    pub fn len(&self) -> usize {
        self.retries.len()
    }

    pub fn contains(&self, epoch: Epoch) -> bool {
        self.retries.contains_key(&epoch)
    }

    /// The waiting epochs, oldest first.
    pub fn list_epochs(&self) -> impl Iterator<Item = Epoch> {
        self.retries.keys().copied()
    }

    pub fn add_epochs(&mut self, epochs: impl IntoIterator<Item = Epoch>) {
        for epoch in epochs {
            self.remove_epoch(epoch);
            self.retries.insert(epoch, Default::default());
            self.untried.insert(epoch);
        }
    }

    /// Schedules another attempt for `epoch`, which could not merge `failed_sources` after `failure_count` earlier failures.
    pub fn delay_epoch(&mut self, context: &Context, epoch: Epoch, failure_count: u32, failed_sources: Vec<RelayId>) {
        self.awaited_peers.extend(failed_sources.into_iter().filter(|&peer| !context.peers.is_reachable(peer)));
        if !self.contains(epoch) {
            let delay = compute_backoff(failure_count, MIN_RETRY_DELAY..MAX_RETRY_DELAY);
            self.retries.insert(epoch, (failure_count + 1, context.uptime + delay));
            self.delayed.insert((context.uptime + delay, epoch));
        }
    }

    /// Notes which of a delayed epoch's `holders` refuse writes. They cannot index the epoch until that ends.
    pub fn track_failing_stores(&mut self, context: &Context, holders: BTreeSet<RelayId>) {
        let is_failing = |&store: &RelayId| context.peers.is_reachable(store) && !context.peers.is_storing(store);
        self.failing_stores.extend(holders.into_iter().chain([context.id]).filter(is_failing));
    }

    /// Ends the delays that are over.
    pub fn handle_timeout(&mut self, context: &mut Context, has_write_failed: bool) {
        if has_write_failed {
            self.track_failing_stores(context, BTreeSet::new());
        }
        let returned_peers = self.awaited_peers.extract_if(.., |&peer| context.peers.is_reachable(peer));
        let recovered_stores = self.failing_stores.extract_if(.., |&store| context.peers.is_storing(store));
        if returned_peers.count() + recovered_stores.count() > 0 {
            self.add_epochs(Vec::from_iter(self.list_epochs()));
        }
        while self.delayed.first().is_some_and(|&(retry_time, _)| context.is_due(retry_time)) {
            self.due.extend(self.delayed.pop_first().map(|(_, epoch)| epoch));
        }
    }

    /// Takes the newest epoch from `oldest_epoch` on for which `can_start` holds, and returns it with its failure count.
    /// An epoch that has been tried before must also be at least `oldest_retried_epoch`.
    pub fn take_newest(
        &mut self,
        oldest_epoch: Epoch,
        oldest_retried_epoch: Epoch,
        can_start: impl Fn(Epoch) -> bool,
    ) -> Option<(Epoch, u32)> {
        let candidates = [self.untried.range(oldest_epoch..), self.due.range(oldest_epoch.max(oldest_retried_epoch)..)];
        let epoch = *candidates.into_iter().filter_map(|mut epochs| epochs.rfind(|&&epoch| can_start(epoch))).max()?;
        Some((epoch, self.remove_epoch(epoch)?))
    }

    pub fn remove_expired(&mut self, first_retained_epoch: Epoch) {
        while let Some((&epoch, _)) = self.retries.range(..first_retained_epoch).next() {
            self.remove_epoch(epoch);
        }
    }

    /// Returns the epoch's failure count.
    fn remove_epoch(&mut self, epoch: Epoch) -> Option<u32> {
        let (delay, retry_time) = self.retries.remove(&epoch)?;
        self.untried.remove(&epoch);
        self.delayed.remove(&(retry_time, epoch));
        self.due.remove(&epoch);
        Some(delay)
    }
}
