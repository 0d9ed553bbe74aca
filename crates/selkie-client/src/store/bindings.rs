//! Which signal each `message_id` is bound to. With this table, a home without copies never depends on the validators.

use selkie_protocol::{Epoch, MESSAGE_LIMIT, Timestamp};
use selkie_rln::Signal;

use super::Store;
use crate::{MessageUid, Quota, Result};

impl Store {
    /// Durably binds `message_id` to `x` for the outbox message `uid`. Returns `false` if the id is bound to another
    /// signal.
    pub(crate) fn bind_message_id(&self, epoch: Epoch, message_id: u16, x: Signal, uid: MessageUid) -> Result<bool> {
        self.run_transaction(|| {
            let is_bound = self.bind_signal(epoch, message_id, x)?;
            if is_bound {
                self.execute("UPDATE outbox SET epoch = ? WHERE uid = ? AND is_pending", (epoch.0, uid.0))?;
                let sql = "UPDATE bindings SET is_silent = TRUE WHERE epoch = ? AND message_id = ?
                           AND EXISTS (SELECT 1 FROM outbox WHERE uid = ? AND silent_length IS NOT NULL)";
                self.execute(sql, (epoch.0, message_id, uid.0))?;
            }
            Ok(is_bound)
        })
    }

    /// Like [`Self::bind_message_id`], for a signal that is no message's.
    pub(crate) fn bind_signal(&self, epoch: Epoch, message_id: u16, x: Signal) -> Result<bool> {
        let sql = "INSERT INTO bindings (epoch, message_id, x) VALUES (?1, ?2, ?3) ON CONFLICT DO UPDATE SET x = ?3 WHERE x = ?3";
        Ok(self.execute(sql, (epoch.0, message_id, x.as_bytes()))? == 1)
    }

    /// Returns each used `message_id` of `epoch` with its encoded signal.
    pub(crate) fn load_bindings(&self, epoch: Epoch) -> Result<Vec<(u16, [u8; 32])>> {
        let sql = "SELECT message_id, x FROM bindings WHERE epoch = ?";
        self.query_rows(sql, [epoch.0], |row| Ok((row.get(0)?, row.get(1)?)))
    }

    /// Deletes the bindings before `epoch`.
    pub(super) fn prune_bindings(&self, epoch: Epoch) -> Result<()> {
        self.execute("DELETE FROM bindings WHERE epoch < ?", [epoch.0])?;
        Ok(())
    }

    pub(crate) fn get_quota(&self, network_time: Timestamp) -> Result<Quota> {
        let epoch = network_time.epoch();
        let sql = "SELECT (SELECT count(*) FROM bindings WHERE epoch = ?1)
                        + (SELECT count(*) FROM outbox WHERE is_pending AND NOT has_receipt AND NOT is_waiting AND epoch IS NOT ?1
                           AND silent_length IS NULL AND priority >= 0)";
        let remaining = MESSAGE_LIMIT.saturating_sub(self.query_value(sql, [epoch.0])?);
        Ok(Quota { epoch, limit: MESSAGE_LIMIT, remaining, resets_in: epoch.end_time().duration_since(network_time) })
    }
}
