//! A *burst* is a series of texts to one chat, each of which was queued before its predecessor was accepted.
//!
//! Its texts carry consecutive numbers, by which receivers restore their order. The numbers differ in each epoch, and a text has
//! one only in the epoch of its first share, so that they link no two epochs. `journal/message-order.md` has the reasons.

use std::time::Duration;

use selkie_protocol::{Epoch, Timestamp};
use zeroize::Zeroizing;

use super::Store;
use crate::identity::derive_burst_start;
use crate::{BurstPosition, Invite, MessageUid, Priority, Result};

/// A text with an id that is still pending after this long is held up.
const MAX_PREDECESSOR_AGE: Duration = Duration::from_secs(2);

impl Store {
    /// Returns the chat's last text if a new one can overtake it by chance. Receivers would wait in vain for one that relays
    /// are holding up, or that has a lower priority.
    pub(super) fn find_predecessor(&self, chat: &Invite, priority: Priority, time: Timestamp) -> Result<Option<i64>> {
        let sql = "SELECT iif(is_pending AND priority >= ? AND NOT is_deferred AND NOT has_receipt AND (epoch IS NULL OR time_ms >= ?),
                   sequence, NULL) FROM outbox
                   WHERE channel_secret = ? AND silent_length IS NULL ORDER BY time_ms DESC, tiebreak DESC LIMIT 1";
        let parameters = (priority as i8, (time - MAX_PREDECESSOR_AGE).0, chat.expose_secret());
        Ok(self.query_optional(sql, parameters, |row| row.get(0))?.flatten())
    }

    /// Appends the text `uid` to the burst of the text `previous_sequence`.
    pub(super) fn extend_burst(&self, previous_sequence: i64, uid: MessageUid) -> Result<()> {
        let sql = "UPDATE outbox SET (previous_sequence, burst_uid, burst_index) =
                   (SELECT sequence, ifnull(burst_uid, uid), burst_index + 1 FROM outbox WHERE sequence = ?) WHERE uid = ?";
        self.execute(sql, (previous_sequence, uid.0)).map(drop)
    }

    /// Returns what a copy of the message `sequence` in `epoch` says about its burst.
    pub(crate) fn derive_burst_position(&self, sequence: i64, epoch: Epoch) -> Result<BurstPosition> {
        let sql = "SELECT owner_seed, ifnull(burst_uid, uid), burst_index, (
                       SELECT iif(has_left, first_share_epoch, ifnull(epoch, ?2)) IS ?2 FROM outbox AS previous
                       WHERE sequence = outbox.previous_sequence
                   ) IS TRUE FROM outbox, member
                   WHERE sequence = ?1 AND silent_length IS NULL AND (NOT has_left OR first_share_epoch = ?2)";
        let position = self.query_optional(sql, (sequence, epoch.0), |row| {
            let start = derive_burst_start(&Zeroizing::new(row.get(0)?), MessageUid(row.get(1)?), epoch);
            Ok(BurstPosition::new(u64::from(start) + row.get::<_, u64>(2)?, row.get(3)?))
        })?;
        Ok(position.unwrap_or_default())
    }
}
