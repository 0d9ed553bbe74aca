//! Which signal each `message_id` is bound to. With this table, a home without copies never depends on the validators.

use selkie_protocol::{Epoch, MESSAGE_LIMIT, Timestamp};
use selkie_rln::Signal;

use super::Store;
use super::counter::CounterFile;
use crate::{MessageUid, Quota, Result};

impl Store {
    /// Durably binds `message_id` to `x` for the outbox message `uid`. Returns `false` if the id is bound to another
    /// signal.
    pub(crate) fn bind_message_id(&self, epoch: Epoch, message_id: u16, x: Signal, uid: MessageUid) -> Result<bool> {
        let mut renewal = None;
        let result = self.run_transaction(|| {
            // Another clone of a snapshot may have sent since this one was opened.
            if self.is_persistent() && self.is_behind_counter()? {
                self.record_copy()?;
            }
            let is_bound = self.execute(
                "INSERT INTO bindings VALUES (?1, ?2, ?3) ON CONFLICT DO UPDATE SET x = ?3 WHERE x = ?3",
                (epoch.0, message_id, x.as_bytes()),
            )? == 1;
            if is_bound {
                self.execute("UPDATE outbox SET epoch = ? WHERE uid = ? AND is_pending", (epoch.0, uid.0))?;
                if let Some(stamp) = &self.stamp {
                    let committed_stamp = self.load_stamp()?;
                    let was_current = stamp.is_current(&committed_stamp)?;
                    let renewed_stamp = stamp.renew_stamp(&committed_stamp)?;
                    renewal = was_current.then(|| (stamp, committed_stamp, renewed_stamp.clone()));
                    self.execute("UPDATE device SET file_id = ?, binding_count = binding_count + 1", [renewed_stamp])?;
                }
            }
            Ok(is_bound)
        });
        match (&result, renewal) {
            (Ok(_), Some((stamp, committed_stamp, renewed_stamp))) => {
                stamp.remove_marker(&committed_stamp, &renewed_stamp)?
            }
            (Err(_), Some((stamp, committed_stamp, renewed_stamp))) => {
                stamp.create_marker(&committed_stamp, &renewed_stamp)
            }
            (_, None) => {}
        }
        let is_bound = result?;
        if is_bound && self.is_persistent() {
            let (counter, binding_count) = self.load_counter()?;
            counter.write_count(binding_count);
        }
        Ok(is_bound)
    }

    /// Makes a copied or rolled-back database take over before it sends. Call it whenever the files may have been copied.
    pub(crate) fn check_copies(&self) -> Result<()> {
        if self.is_persistent() {
            self.run_transaction(|| self.mark_pending_as_attempted().and_then(|()| self.detect_copy()))?;
        }
        Ok(())
    }

    /// The part of [`Self::check_copies`] that writes only to a copy.
    pub(super) fn detect_copy(&self) -> Result<()> {
        let Some(stamp) = &self.stamp else { return Ok(()) };
        self.run_transaction(|| {
            // Another process changes the stamp only under the write lock, which this transaction holds.
            let is_copy = !stamp.is_current(&self.load_stamp()?)?;
            if is_copy {
                self.execute("UPDATE device SET file_id = ?", [stamp.read_stamp()?])?;
            }
            if is_copy || self.is_behind_counter()? {
                self.mark_pending_as_attempted()?;
                self.record_copy()?;
            }
            Ok(())
        })
    }

    pub(super) fn load_stamp(&self) -> Result<String> {
        self.query_value("SELECT file_id FROM device", [])
    }

    fn is_behind_counter(&self) -> Result<bool> {
        self.load_counter().map(|(counter, binding_count)| counter.read_count() > binding_count)
    }

    fn record_copy(&self) -> Result<()> {
        self.execute("UPDATE device SET counter_name = hex(randomblob(16))", []).map(drop)
    }

    pub(super) fn load_counter(&self) -> Result<(CounterFile, u64)> {
        let counter = CounterFile::new(&self.query_value::<String>("SELECT counter_name FROM device", [])?);
        Ok((counter, self.query_value("SELECT binding_count FROM device", [])?))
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
                        + (SELECT count(*) FROM outbox WHERE is_pending AND NOT has_receipt AND epoch IS NOT ?1)";
        let remaining = MESSAGE_LIMIT.saturating_sub(self.query_value(sql, [epoch.0])?);
        Ok(Quota { epoch, limit: MESSAGE_LIMIT, remaining, resets_in: epoch.end_time().duration_since(network_time) })
    }
}
