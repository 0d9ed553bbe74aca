//! The wake-ups whose texts have not arrived.
//!
//! A push leaves once one store has the text, so a phone can be faster than the other stores, and an overloaded store can refuse
//! its read. The gateway does not repeat the wake-up, so each later push reads for it again.
//!
//! A text can also overtake the update by which another device tells this one of its contact or its channel's new secret. A wake-up
//! that matches no chat is therefore kept for a while too, and each later push matches it again.

use selkie_protocol::push::Wake;
use selkie_protocol::{Network, Timestamp};

use super::WakePlan;
use crate::store::get_oldest_retained_epoch;
use crate::{Result, Store};

/// Any member of a chat can forge hints, so only the newest are kept.
const MAX_PENDING_WAKES: usize = 64;
/// How long a wake-up that matches no chat is kept, unless an announced update is missing. Most are from muted chats.
const UNMATCHED_EPOCH_COUNT: u64 = 10;

impl Store {
    pub(super) fn load_pending_wakes(&self) -> Result<Vec<Wake>> {
        let sql = "SELECT wake FROM push_pending_wakes WHERE length(wake) = ? ORDER BY sequence";
        self.query_rows(sql, [Wake::BYTES], |row| Ok(Wake::from_bytes(&row.get(0)?)))
    }

    /// Keeps the wake-ups of `plan` whose texts can still arrive at `time`, and returns whether any of them matches a chat.
    /// The others are deleted once their texts `are_shown`.
    pub(crate) fn save_pending_wakes(
        &self,
        plan: &WakePlan,
        network: &Network,
        time: Timestamp,
        are_shown: bool,
    ) -> Result<bool> {
        let epochs = get_oldest_retained_epoch(network, time)..=time.epoch().next();
        let (mut wakes, mut lacks_update) = (Vec::new(), false);
        for target in plan.targets.iter().filter(|target| !target.is_absent && epochs.contains(&target.epoch)) {
            if !self.has_target(target)? {
                wakes.push(target.wake);
                lacks_update |= target.is_update();
            }
        }
        let missing_count = wakes.len();
        if self.has_other_devices()? {
            let is_kept = |wake: &&Wake| {
                epochs.contains(&wake.epoch) && (lacks_update || time.epoch().0 <= wake.epoch.0 + UNMATCHED_EPOCH_COUNT)
            };
            let unmatched_wakes = Vec::from_iter(plan.unmatched_wakes.iter().filter(is_kept));
            let spare_count = MAX_PENDING_WAKES.saturating_sub(missing_count);
            wakes.extend(unmatched_wakes[unmatched_wakes.len().saturating_sub(spare_count)..].iter().copied());
        }
        let is_finished = |wake: &&Wake| (are_shown || plan.unmatched_wakes.contains(wake)) && !wakes.contains(wake);
        for wake in plan.pending_wakes.iter().filter(is_finished) {
            self.execute("DELETE FROM push_pending_wakes WHERE wake = ?", [wake.to_bytes()])?;
        }
        for wake in &wakes {
            self.execute("INSERT OR IGNORE INTO push_pending_wakes (wake) VALUES (?)", [wake.to_bytes()])?;
            let sql = "DELETE FROM push_pending_wakes WHERE sequence IN
                       (SELECT sequence FROM push_pending_wakes ORDER BY sequence DESC LIMIT -1 OFFSET ?)";
            self.execute(sql, [MAX_PENDING_WAKES])?;
        }
        Ok(missing_count > 0)
    }
}
