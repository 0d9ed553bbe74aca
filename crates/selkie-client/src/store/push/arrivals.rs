//! The latest messages that a wake-up can name, but that are not among the received texts: requests, acceptances and erased texts.
//!
//! Without them such a wake-up would stay pending, or be matched with another message.

use rusqlite::Params;

use crate::store::ChannelId;
use crate::{MessageUid, Result, Store};

/// How many a chat or a published inbox keeps. An older one is read again if a push names it.
const MAX_ARRIVALS: usize = 256;
/// A gateway repeats a push for a day, and the push service can keep it for another.
const MAX_PUSH_DELAY_EPOCHS: u64 = 2 * 24 * 60;

/// A message that has reached an inbox with an introduction.
pub(in crate::store) struct Arrival {
    /// The invite's chat, or the published inbox.
    pub channel_id: ChannelId,
    pub uid: MessageUid,
    /// Whether it brings something new, so that its first wake-up is no abuse of the handle.
    pub is_expected: bool,
    /// The request whose text it is.
    pub request_id: Option<i64>,
}

impl Store {
    pub(in crate::store) fn record_arrival(&self, arrival: Arrival) -> Result<()> {
        let Arrival { channel_id, uid, is_expected, request_id } = arrival;
        let sql = "INSERT OR IGNORE INTO push_arrivals (channel_id, uid, is_expected, request_id) SELECT ?, ?, ?, ? FROM push_device";
        let count = self.execute(sql, (channel_id.0, uid.0, is_expected, request_id))?;
        if count > 0 { self.prune_arrivals() } else { Ok(()) }
    }

    /// Notes the newest texts of `rows`, which has the form `received WHERE condition`, before they are erased.
    pub(in crate::store) fn record_erased_texts(&self, rows: &str, parameters: impl Params) -> Result<()> {
        let sql = format!(
            "INSERT OR IGNORE INTO push_arrivals (channel_id, uid, is_expected)
             SELECT channel_id, uid, TRUE FROM (SELECT sequence, channel_id, uid, is_own, epoch FROM {rows})
             WHERE NOT is_own AND EXISTS (SELECT 1 FROM push_device)
             AND epoch >= (SELECT ifnull(verified_time_ms, 0) / 60000 FROM device) - {MAX_PUSH_DELAY_EPOCHS} ORDER BY sequence"
        );
        if self.execute(&sql, parameters)? > 0 { self.prune_arrivals() } else { Ok(()) }
    }

    fn prune_arrivals(&self) -> Result<()> {
        let sql = "DELETE FROM push_arrivals WHERE sequence IN (SELECT sequence FROM (
                       SELECT sequence, row_number() OVER (PARTITION BY channel_id ORDER BY sequence DESC) AS age FROM push_arrivals
                   ) WHERE age > ?)";
        self.execute(sql, [MAX_ARRIVALS]).map(drop)
    }

    /// Returns the sequence number of the arrival in `channel_id` whose uid `is_match`.
    pub(super) fn find_arrival(
        &self,
        channel_id: ChannelId,
        is_match: impl Fn(&[u8; 16]) -> bool,
    ) -> Result<Option<i64>> {
        let sql = "SELECT sequence, uid FROM push_arrivals WHERE channel_id = ?";
        let arrivals = self.query_rows(sql, [channel_id.0], |row| <(i64, [u8; 16])>::try_from(row))?;
        Ok(arrivals.iter().find(|(_, uid)| is_match(uid)).map(|&(sequence, _)| sequence))
    }

    /// Counts a wake-up for the arrival `sequence`, and returns whether it was the expected one.
    pub(super) fn claim_arrival(&self, sequence: i64) -> Result<bool> {
        let sql = "UPDATE push_arrivals SET is_expected = FALSE WHERE sequence = ? AND is_expected";
        Ok(self.execute(sql, [sequence])? > 0)
    }
}
