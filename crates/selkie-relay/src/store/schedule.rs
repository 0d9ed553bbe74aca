//! Which sealed epochs need reconciliation, and when. The newest always goes first.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use selkie_protocol::{Epoch, RelayId};

use crate::context::Context;

/// The delay before an incomplete epoch is retried doubles with each attempt that makes no progress.
const MIN_RETRY_DELAY: Duration = Duration::from_secs(1);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(600);

#[derive(Default)]
pub(super) struct Schedule {
    ready: BTreeSet<Epoch>,
    /// By the uptime of the retry.
    delayed: BTreeSet<(Duration, Epoch)>,
    /// The last delay of each epoch that is being retried.
    retry_delays: BTreeMap<Epoch, Duration>,
    /// Unreachable relays that a delayed epoch needs. The return of one ends every delay.
    awaited_peers: BTreeSet<RelayId>,
}

impl Schedule {
    pub fn add_epochs(&mut self, epochs: impl IntoIterator<Item = Epoch>) {
        for epoch in epochs {
            self.reset_delay(epoch);
            self.ready.insert(epoch);
        }
    }

    /// Makes the epoch's next delay the shortest.
    pub fn reset_delay(&mut self, epoch: Epoch) {
        self.retry_delays.remove(&epoch);
    }

    /// Schedules another attempt for `epoch`, which could not merge `failed_sources`.
    pub fn delay_epoch(&mut self, context: &Context, epoch: Epoch, failed_sources: impl IntoIterator<Item = RelayId>) {
        let delay = self.retry_delays.entry(epoch).or_default();
        *delay = (*delay * 2).clamp(MIN_RETRY_DELAY, MAX_RETRY_DELAY);
        self.delayed.retain(|&(_, other_epoch)| other_epoch != epoch);
        self.delayed.insert((context.uptime + *delay, epoch));
        self.awaited_peers.extend(failed_sources.into_iter().filter(|&peer| !context.peers.is_reachable(peer)));
    }

    /// Ends the delays that are over.
    pub fn handle_tick(&mut self, context: &Context) {
        let has_peer_returned = self.awaited_peers.extract_if(.., |&peer| context.peers.is_reachable(peer)).count() > 0;
        if has_peer_returned {
            self.retry_delays.clear();
        }
        while let Some(&(retry_time, epoch)) = self.delayed.first()
            && (has_peer_returned || context.uptime >= retry_time)
        {
            self.delayed.pop_first();
            self.ready.insert(epoch);
        }
    }

    /// Takes the newest ready epoch from `oldest_epoch` on for which `can_start` holds.
    pub fn take_newest(&mut self, oldest_epoch: Epoch, can_start: impl Fn(Epoch) -> bool) -> Option<Epoch> {
        let epoch = *self.ready.range(oldest_epoch..).rev().find(|&&epoch| can_start(epoch))?;
        self.ready.take(&epoch)
    }

    pub fn remove_expired(&mut self, first_retained_epoch: Epoch) {
        self.ready = self.ready.split_off(&first_retained_epoch);
        self.retry_delays = self.retry_delays.split_off(&first_retained_epoch);
        self.delayed.retain(|&(_, epoch)| epoch >= first_retained_epoch);
    }
}
