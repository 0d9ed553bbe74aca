//! Trades a loaded relay's latency for CPU time.
//!
//! Whatever its size, a batch of proofs or writes costs a wake-up, an fsync or a final exponentiation, and a packet on
//! each link. So each kind of batch starts on average at most once in each slot of network time. Work that finds its slot unused
//! starts at once, and an idle relay delays nothing. Under load, batches start at the slots' boundaries on all relays
//! together, so that the frames of a cell's coordinators share their voters' commits. `journal/message-path.md` has the
//! measurements. While CPU time is spare, the slowest messages wait for no slot.

use std::time::Duration;

use super::context::Context;
use super::timers::find_slot;

/// A delivery waits for two batches of proofs.
pub(crate) const PROOF_SLOT: Duration = Duration::from_millis(20);
/// A delivery waits for one commit of a validator.
pub(crate) const VOTE_SLOT: Duration = Duration::from_millis(10);
/// Only an unprepared message waits for a batch of reservations.
pub(crate) const RESERVATION_SLOT: Duration = Duration::from_millis(40);
/// Only the sender's receipts wait for a store's commit.
pub(crate) const WRITE_SLOT: Duration = Duration::from_millis(100);
/// A delivery's batches can make up for this many unused slots. Requests arrive at random, so even on a relay with few
/// of them, one often closely follows another.
const MAX_SAVED_SLOTS: u32 = 3;

pub(crate) struct Pacer {
    slot: Duration,
    /// The uptime at which the slot of the last batch ends.
    slot_end_time: Duration,
    /// Earlier slots without a batch.
    saved_count: u32,
    is_expedited: bool,
}

impl Pacer {
    pub fn new(slot: Duration) -> Self {
        Self { slot, slot_end_time: Duration::ZERO, saved_count: 0, is_expedited: false }
    }

    /// Lets the next batch start without a slot, unless the relay is busy.
    pub fn expedite_batch(&mut self) {
        self.is_expedited = true;
    }

    /// Uses up the current slot or a saved one, and returns whether there was one. Call it in each flush while work waits.
    pub fn take_slot(&mut self, context: &mut Context) -> bool {
        if std::mem::take(&mut self.is_expedited) && !context.is_busy {
            return true;
        }
        if context.uptime < self.slot_end_time && self.saved_count > 0 {
            self.saved_count -= 1;
            return true;
        }
        let is_unused = context.is_due(self.slot_end_time);
        if is_unused {
            let unused_count = (context.uptime - self.slot_end_time).div_duration_f64(self.slot) as u32;
            let max_count = if self.slot < WRITE_SLOT { MAX_SAVED_SLOTS } else { 0 };
            self.saved_count = self.saved_count.saturating_add(unused_count).min(max_count);
            self.slot_end_time = find_slot(context.uptime, context.now, self.slot).1;
        }
        is_unused
    }
}

#[cfg(test)]
mod tests {
    use selkie_protocol::Timestamp;
    use selkie_protocol::testing::TestNetwork;

    use super::*;
    use crate::Now;

    #[test]
    fn first_batch_starts_at_once_and_later_ones_in_saved_slots_or_at_boundaries_of_network_time() {
        let (network, now) = (TestNetwork::new(5), Now { uptime: Duration::ZERO, wall_time: Timestamp(1007) });
        let mut context = Context::new(network.network.clone(), network.relay_keys[0].clone().into(), [0; 32], now);
        let mut pacer = Pacer::new(Duration::from_millis(20));
        let start_times = (1007..1050).chain(1103..1130).filter(|&time_ms| {
            (context.now, context.uptime) = (Timestamp(time_ms), Duration::from_millis(time_ms - 1007));
            pacer.take_slot(&mut context)
        });
        assert_eq!(Vec::from_iter(start_times), [1007, 1020, 1040, 1103, 1104, 1105, 1120]);
        for is_busy in [true, false] {
            context.is_busy = is_busy;
            pacer.expedite_batch();
            assert_eq!([(); 2].map(|()| pacer.take_slot(&mut context)), [!is_busy, false]);
        }
    }
}
