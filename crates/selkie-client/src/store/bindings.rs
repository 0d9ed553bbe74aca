//! Which signal each `message_id` is bound to. This table is what keeps an honest member from being slashed.

use selkie_protocol::{Epoch, MESSAGE_LIMIT, Timestamp};
use selkie_rln::Signal;

use super::Store;
use crate::shared_ids::get_first_id;
use crate::{MessageUid, Quota, Result};

impl Store {
    /// Durably binds `message_id` to `x` for the outbox message `uid`. Returns whether a share of `x` may now leave the
    /// phone: not if the id is bound to another signal, or if the epoch's bindings may be incomplete.
    pub(crate) fn bind_message_id(&self, epoch: Epoch, message_id: u16, x: Signal, uid: MessageUid) -> Result<bool> {
        self.run_transaction(|| {
            let is_bound = self.is_usable_epoch(epoch)?
                && self.execute(
                    "INSERT INTO bindings VALUES (?1, ?2, ?3) ON CONFLICT DO UPDATE SET x = ?3 WHERE x = ?3",
                    (epoch.0, message_id, x.as_bytes()),
                )? == 1;
            if is_bound {
                self.execute("UPDATE outbox SET epoch = ? WHERE uid = ?", (epoch.0, uid.0))?;
                if let Some(stamp) = &self.stamp {
                    self.execute("UPDATE device SET file_id = ?", [stamp.renew_stamp()?])?;
                }
            }
            Ok(is_bound)
        })
    }

    /// Returns each used `message_id` of `epoch` with its encoded signal.
    pub(crate) fn load_bindings(&self, epoch: Epoch) -> Result<Vec<(u16, [u8; 32])>> {
        let sql = "SELECT message_id, x FROM bindings WHERE epoch = ?";
        self.query_rows(sql, [epoch.0], |row| Ok((row.get(0)?, row.get(1)?)))
    }

    /// Whether this database holds every binding that the identity has made in `epoch`.
    pub(crate) fn is_usable_epoch(&self, epoch: Epoch) -> Result<bool> {
        self.query_value("SELECT ifnull(first_usable_epoch <= ?, FALSE) FROM device", [epoch.0])
    }

    /// Records that another home may be sending. This one binds no id until it has taken the identity over.
    pub(crate) fn invalidate_bindings(&self) -> Result<()> {
        self.execute("UPDATE device SET first_usable_epoch = NULL", [])?;
        Ok(())
    }

    /// Never binds in the epochs before `epoch` again.
    pub(crate) fn skip_epochs_before(&self, epoch: Epoch) -> Result<()> {
        self.execute("UPDATE device SET first_usable_epoch = ?1 WHERE first_usable_epoch < ?1", [epoch.0])?;
        Ok(())
    }

    /// Deletes the bindings before `epoch`.
    pub(super) fn prune_bindings(&self, epoch: Epoch) -> Result<()> {
        self.skip_epochs_before(epoch)?;
        self.execute("DELETE FROM bindings WHERE epoch < ?", [epoch.0])?;
        Ok(())
    }

    pub(crate) fn get_quota(&self, network_time: Timestamp) -> Result<Quota> {
        let epoch = network_time.epoch();
        let sql = "SELECT (SELECT count(*) FROM bindings WHERE epoch = ?1)
                        + (SELECT count(*) FROM outbox WHERE is_pending AND NOT has_receipt AND epoch IS NOT ?1)";
        let awaits_takeover = !self.is_usable_epoch(epoch)?;
        let used_count = if awaits_takeover { MESSAGE_LIMIT } else { self.query_value(sql, [epoch.0])? };
        let first_usable_epoch = Epoch(self.query_value("SELECT ifnull(first_usable_epoch, 0) FROM device", [])?);
        let resets_in = epoch.next().max(first_usable_epoch).start_time().duration_since(network_time);
        let limit = MESSAGE_LIMIT - get_first_id(epoch, self.load_first_exclusive_epoch()?);
        Ok(Quota { epoch, limit, remaining: limit.saturating_sub(used_count), resets_in, awaits_takeover })
    }
}
