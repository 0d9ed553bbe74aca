//! The wake-ups whose texts have not arrived.
//!
//! A push leaves once one store has the text, so a phone can be faster than the other stores, and an overloaded store can refuse
//! its read. The gateway does not repeat the wake-up, so each later push reads for it again.

use selkie_protocol::push::Wake;
use selkie_protocol::{Network, Timestamp};

use super::WakePlan;
use crate::store::get_oldest_retained_epoch;
use crate::{Result, Store};

/// Any member of a chat can forge hints, so only the newest are kept.
const MAX_PENDING_WAKES: usize = 64;

impl Store {
    pub(super) fn load_pending_wakes(&self) -> Result<Vec<Wake>> {
        let sql = "SELECT wake FROM push_pending_wakes WHERE length(wake) = ? ORDER BY sequence";
        self.query_rows(sql, [Wake::BYTES], |row| Ok(Wake::from_bytes(&row.get(0)?)))
    }

    /// Keeps the wake-ups of `plan` whose texts can still arrive at `time`, and returns whether there are any. The others are
    /// deleted once their texts `are_shown`.
    pub(crate) fn save_pending_wakes(
        &self,
        plan: &WakePlan,
        network: &Network,
        time: Timestamp,
        are_shown: bool,
    ) -> Result<bool> {
        let epochs = get_oldest_retained_epoch(network, time)..=time.epoch().next();
        let mut wakes = Vec::new();
        for target in plan.targets.iter().filter(|target| !target.is_absent && epochs.contains(&target.epoch)) {
            wakes.extend((!self.has_target(target)?).then_some(target.wake));
        }
        for wake in plan.pending_wakes.iter().filter(|wake| are_shown && !wakes.contains(wake)) {
            self.execute("DELETE FROM push_pending_wakes WHERE wake = ?", [wake.to_bytes()])?;
        }
        for wake in &wakes {
            self.execute("INSERT OR IGNORE INTO push_pending_wakes (wake) VALUES (?)", [wake.to_bytes()])?;
            let sql = "DELETE FROM push_pending_wakes WHERE sequence IN
                       (SELECT sequence FROM push_pending_wakes ORDER BY sequence DESC LIMIT -1 OFFSET ?)";
            self.execute(sql, [MAX_PENDING_WAKES])?;
        }
        Ok(!wakes.is_empty())
    }
}
