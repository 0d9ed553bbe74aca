//! What the phone knows of the network's time between connections.

use selkie_protocol::Timestamp;

use super::Store;
use crate::Result;
use crate::view::ClockOffset;

impl Store {
    pub(crate) fn load_clock_offset(&self) -> Result<ClockOffset> {
        self.query_value("SELECT clock_offset_ms FROM device", []).map(ClockOffset)
    }

    /// Stores the `offset` that was measured at the phone's time `now`, and corrects what the previous one has dated.
    pub(crate) fn save_clock_offset(&self, offset: ClockOffset, now: Timestamp) -> Result<()> {
        self.run_transaction(|| {
            let step_ms = offset.0.saturating_sub(self.load_clock_offset()?.0);
            self.execute("UPDATE device SET clock_offset_ms = ?", [offset.0])?;
            if step_ms > 0 {
                self.advance_send_times(step_ms.unsigned_abs(), self.estimate_network_time(now)?)?;
            }
            self.correct_lifetimes(step_ms, now)?;
            self.correct_first_epochs(offset)
        })
    }

    /// Returns a time that the network has certainly reached, whatever the phone's clock or one relay says.
    pub(crate) fn load_verified_time(&self) -> Result<Option<Timestamp>> {
        Ok(self.query_value::<Option<u64>>("SELECT verified_time_ms FROM device", [])?.map(Timestamp))
    }

    /// Converts the phone's time `now` with the last measured offset. If the clock was set back since, the result is
    /// still no earlier than the verified time.
    pub(crate) fn estimate_network_time(&self, now: Timestamp) -> Result<Timestamp> {
        Ok(self.load_clock_offset()?.to_network_time(now).max(self.load_verified_time()?.unwrap_or_default()))
    }

    /// Takes the time of a checkpoint, or the freeze time of an epoch that two relays have completed.
    pub(crate) fn record_verified_time(&self, time: Timestamp) -> Result<()> {
        let sql = "UPDATE device SET verified_time_ms = ?1, first_verified_time_ms = ifnull(first_verified_time_ms, ?1)
                   WHERE ifnull(verified_time_ms, 0) < ?1";
        self.execute(sql, [time.0]).map(drop)
    }
}
