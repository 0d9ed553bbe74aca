//! Batches the prefixes that a fanout registers with each store.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use selkie_protocol::wire::{self, store_message};
use selkie_protocol::{Epoch, Group, InboxSignature, RelayId, TagPrefix, Timestamp};

use super::epochs::Epochs;
use crate::chain::Chain;
use crate::common::context::Context;
use crate::common::timers::Timer;
use crate::roles::shared::stores::{MAX_INBOX_SIGNATURES, send_to_store};

/// A registration for a future epoch waits up to this long for others to the same store.
const MAX_BATCH_DELAY: Duration = Duration::from_secs(10);
/// It leaves at least this long before validators open the epoch.
const MIN_LEAD_TIME: Duration = Duration::from_secs(2);
/// The last batches of an epoch leave within this period.
const DEADLINE_SPREAD: Duration = Duration::from_millis(800);
/// The least time between two rounds of registrations for open epochs, among 400 relays or more. A subscription reaches about a hundred stores, and
/// a fault moves thousands of subscriptions at once, whose packets would otherwise congest every relay.
const MIN_ROUND_INTERVAL: Duration = Duration::from_millis(150);
/// A smaller roster has shorter intervals, which give the same rate of packets.
const INTERVAL_PER_STORE: Duration = Duration::from_micros(375);
/// How often a prefix is replayed while its pushes and announcements can both be missed.
const POLL_INTERVAL: Duration = Duration::from_secs(3);
/// The stores that tell the fanouts of a message: its entry store and its attester.
const NOTIFYING_STORE_COUNT: usize = 2;
/// 192 KiB.
const MAX_FRAME_PREFIXES: usize = 16_384;

struct Batch {
    /// In order of arrival, with repetitions. A subscription adds each of its prefixes to seven batches.
    prefixes: Vec<TagPrefix>,
    send_time: Timestamp,
}

#[derive(Default)]
pub(super) struct Registrar {
    batches: BTreeMap<(Epoch, RelayId), Batch>,
    /// No batch is due before this time.
    next_send_time: Timestamp,
    /// The time of the last or next round for open epochs.
    round_time: Timestamp,
    /// The uptime of the last poll, in units of [`POLL_INTERVAL`].
    poll_index: usize,
    /// The epochs whose rosters had [`NOTIFYING_STORE_COUNT`] unreachable relays then.
    degraded_epochs: BTreeSet<Epoch>,
}

/// All fanouts get an epoch's first subscriptions at the same time, so each pair of fanout and store has its own phase.
fn plan_send_time(now: Timestamp, epoch: Epoch, fanout: RelayId, store: RelayId) -> Timestamp {
    let period_ms = MAX_BATCH_DELAY.as_millis() as u64;
    let phase_ms = u64::from(fanout.0 ^ store.0) % period_ms;
    let deadline = epoch.open_time() - MIN_LEAD_TIME - DEADLINE_SPREAD * phase_ms as u32 / period_ms as u32;
    if deadline <= now + MAX_BATCH_DELAY {
        deadline
    } else {
        Timestamp(now.0 + period_ms - (now.0 + phase_ms) % period_ms)
    }
}

impl Registrar {
    pub fn queue_prefix(&mut self, context: &Context, epoch: Epoch, store: RelayId, prefix: TagPrefix) {
        let now = context.now;
        let batch = self.batches.entry((epoch, store)).or_insert_with(|| {
            let mut send_time = plan_send_time(now, epoch, context.id, store);
            if send_time <= now {
                let min_interval = MIN_ROUND_INTERVAL.min(INTERVAL_PER_STORE * context.peers.count_reachable() as u32);
                let interval = if self.round_time < now { min_interval } else { Duration::ZERO };
                self.round_time = (self.round_time + interval).clamp(now, now + min_interval);
                send_time = self.round_time;
            }
            Batch { prefixes: Vec::new(), send_time }
        });
        batch.prefixes.push(prefix);
        if batch.prefixes.len() >= MAX_FRAME_PREFIXES {
            batch.send_time = now;
        }
        self.next_send_time = self.next_send_time.min(batch.send_time);
    }

    /// Registers the prefixes again whose messages can be written through unreachable stores alone, which replays them.
    /// The reachable stores take turns, because one can lack a message. While it is storing, a relay's own store announces
    /// what it backfills. If a whole write quorum is unreachable, the subscribers are told.
    pub fn poll_stores(&mut self, context: &mut Context, chain: &Chain, epochs: &mut Epochs) {
        let poll_index = (context.uptime.as_secs() / POLL_INTERVAL.as_secs()) as usize;
        if std::mem::replace(&mut self.poll_index, poll_index) == poll_index {
            return;
        }
        let previous_epochs = std::mem::take(&mut self.degraded_epochs);
        for (epoch, subscriptions) in epochs.list_subscriptions() {
            let Ok(roster) = chain.get_roster(epoch) else { continue };
            let unreachable_relays = roster.relays().iter().filter(|relay| !context.peers.is_reachable(relay.id));
            if unreachable_relays.count() < NOTIFYING_STORE_COUNT {
                continue;
            }
            self.degraded_epochs.insert(epoch);
            // In the first interval of a fault, the failover needs the links.
            if !previous_epochs.contains(&epoch) || !(epoch.open_time()..epoch.freeze_time()).contains(&context.now) {
                continue;
            }
            let is_degraded = |group: Group| {
                group.ids().filter(|&store| !context.peers.is_reachable(store)).count() >= NOTIFYING_STORE_COUNT
            };
            for prefix in subscriptions.select_prefixes(roster, is_degraded) {
                let group = roster.get_stores(prefix);
                let stores = Vec::from_iter(group.ids().filter(|&store| context.peers.is_reachable(store)));
                if !group.intersects_write_quorums(stores.len()) {
                    subscriptions.report_missing_stores(context, prefix);
                }
                let is_backfilling = group.contains(context.id) && context.peers.is_storing(context.id);
                if !is_backfilling && !stores.is_empty() {
                    self.queue_prefix(context, epoch, stores[poll_index % stores.len()], prefix);
                }
            }
        }
    }

    /// Sends the batches that are due.
    pub fn send_batches(&mut self, context: &mut Context, epochs: &mut Epochs) {
        let now = context.now;
        if !context.has_reached(self.next_send_time) {
            return;
        }
        for ((epoch, store), mut batch) in self.batches.extract_if(.., |_, batch| now >= batch.send_time) {
            let surplus = epochs.get_subscriptions(epoch).map(|state| state.take_surplus(store)).unwrap_or_default();
            // The order hides from the store which prefixes belong to one phone.
            batch.prefixes.sort_unstable();
            batch.prefixes.dedup();
            batch.prefixes.retain(|prefix| !surplus.contains(prefix));
            for frame in Vec::from_iter(surplus).chunks(MAX_FRAME_PREFIXES) {
                let [released_prefixes, released_inbox_prefixes] = [false, true].map(|is_inbox| {
                    TagPrefix::encode_list(frame.iter().copied().filter(|prefix| prefix.is_inbox() == is_inbox))
                });
                let request = wire::RegisterPrefixes {
                    epoch: epoch.0,
                    released_prefixes,
                    released_inbox_prefixes,
                    ..Default::default()
                };
                send_to_store(context, store, store_message::Body::Register(request));
            }
            let mut channels = batch.prefixes.iter().copied().filter(|prefix| !prefix.is_inbox());
            let mut signatures = batch.prefixes.iter().filter_map(|&prefix| epochs.find_inbox_signature(epoch, prefix));
            loop {
                let prefixes = TagPrefix::encode_list(channels.by_ref().take(MAX_FRAME_PREFIXES));
                let inbox_signatures = InboxSignature::encode_list(signatures.by_ref().take(MAX_INBOX_SIGNATURES));
                if prefixes.is_empty() && inbox_signatures.is_empty() {
                    break;
                }
                let request =
                    wire::RegisterPrefixes { epoch: epoch.0, prefixes, inbox_signatures, ..Default::default() };
                send_to_store(context, store, store_message::Body::Register(request));
            }
        }
        self.next_send_time = self.batches.values().map(|batch| batch.send_time).min().unwrap_or(Timestamp(u64::MAX));
        context.set_timer(Timer::Flush, context.uptime + self.next_send_time.duration_since(now));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn batches_of_all_fanouts_reach_a_store_spread_out_and_in_time() {
        let epoch = Epoch(100);
        for lead_s in [25, 4] {
            let (now, mut batch_counts) = (epoch.open_time() - Duration::from_secs(lead_s), BTreeMap::<_, u32>::new());
            for fanout in (0..400u32).map(|index| RelayId(index.wrapping_mul(0x9e37_79b9))) {
                let send_time = plan_send_time(now, epoch, fanout, RelayId(7));
                assert!(send_time <= (now + MAX_BATCH_DELAY).min(epoch.open_time() - MIN_LEAD_TIME));
                *batch_counts.entry(send_time.0 / 100).or_default() += 1;
            }
            assert!(batch_counts.values().all(|&count| count < 80), "{batch_counts:?}");
        }
    }
}
