//! Which signal each `message_id` is bound to. This table is what keeps an honest member from being slashed.

use selkie_protocol::{Checkpoint, Epoch, MESSAGE_LIMIT, Timestamp};
use selkie_rln::Signal;

use super::Store;
use super::counter::CounterFile;
use super::stamp::StampFile;
use crate::shared_ids::{get_end_id, get_first_id, is_cut_off};
use crate::{MessageUid, Quota, Result};

impl Store {
    /// Durably binds `message_id` to `x` for the outbox message `uid`. Returns whether a share of `x` may now leave the
    /// phone: not if the id is bound to another signal, or if the epoch's bindings may be incomplete.
    pub(crate) fn bind_message_id(&self, epoch: Epoch, message_id: u16, x: Signal, uid: MessageUid) -> Result<bool> {
        let mut renewal = None;
        let result = self.run_transaction(|| {
            // Another clone of a snapshot may have sent since this one was opened.
            if self.is_persistent() && self.is_behind_counter()? {
                self.record_copy()?;
            }
            let is_bound = self.is_usable_epoch(epoch)?
                && self.execute(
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
        self.execute("UPDATE device SET counter_name = hex(randomblob(16))", [])?;
        self.invalidate_bindings()?;
        if self.count_pending()? > 0 {
            self.request_takeover()?;
        }
        Ok(())
    }

    pub(super) fn load_counter(&self) -> Result<(CounterFile, u64)> {
        let counter = CounterFile::new(&self.query_value::<String>("SELECT counter_name FROM device", [])?);
        Ok((counter, self.query_value("SELECT binding_count FROM device", [])?))
    }

    /// Returns the first epoch of which this database holds every binding, or `None` before a takeover.
    ///
    /// The file system may have been rolled back while the machine was down, so no epoch that was open then counts.
    pub(crate) fn get_first_usable_epoch(&self, network_time: Timestamp) -> Result<Option<Epoch>> {
        let stored = self.query_value::<Option<u64>>("SELECT first_usable_epoch FROM device", [])?;
        let boot_time = self.stamp.as_ref().and_then(StampFile::find_uptime).map(|uptime| network_time - uptime);
        let first_epoch_after_boot = boot_time.map_or(Epoch(0), |time| time.open_epochs().end().next());
        Ok(stored.map(|epoch| Epoch(epoch).max(first_epoch_after_boot)))
    }

    /// Returns each used `message_id` of `epoch` with its encoded signal.
    pub(crate) fn load_bindings(&self, epoch: Epoch) -> Result<Vec<(u16, [u8; 32])>> {
        let sql = "SELECT message_id, x FROM bindings WHERE epoch = ?";
        self.query_rows(sql, [epoch.0], |row| Ok((row.get(0)?, row.get(1)?)))
    }

    /// Whether this database holds every binding that the identity has made in `epoch`.
    fn is_usable_epoch(&self, epoch: Epoch) -> Result<bool> {
        self.query_value("SELECT ifnull(first_usable_epoch <= ?, FALSE) FROM device", [epoch.0])
    }

    /// Records that another home may be sending. This one binds no id until it has taken the identity over.
    pub(crate) fn invalidate_bindings(&self) -> Result<()> {
        self.execute("UPDATE device SET first_usable_epoch = NULL, may_share_leaf = FALSE", [])?;
        Ok(())
    }

    /// Records that another home has used this one's ids of `epoch`. This one takes over, unless that one already has.
    pub(crate) fn record_shared_leaf(&self, epoch: Epoch) -> Result<()> {
        let sql = "UPDATE device SET first_usable_epoch = NULL, may_share_leaf = TRUE, is_takeover_requested = TRUE
                   WHERE first_usable_epoch <= ?";
        self.execute(sql, [epoch.0]).map(drop)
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

    /// Notes for [`Self::get_quota`] whether `head`, the newest checkpoint within reach, leaves the home fewer ids.
    /// Returns whether that has changed.
    pub(crate) fn record_head(&self, head: &Checkpoint, network_time: Timestamp) -> Result<bool> {
        let epoch = network_time.epoch();
        // The next epoch starts before the first view in it arrives.
        let end_ids = [epoch, epoch.next()]
            .map(|epoch| if is_cut_off(head, network_time) { get_end_id(epoch, Some(head)) } else { MESSAGE_LIMIT });
        let has_changed = end_ids != [self.load_end_id(epoch)?, self.load_end_id(epoch.next())?];
        if has_changed {
            let sql = "UPDATE device SET cut_off_epoch = ?, cut_off_end_id = ?, cut_off_next_end_id = ?";
            self.execute(sql, (epoch.0, end_ids[0], end_ids[1]))?;
        }
        Ok(has_changed)
    }

    fn load_end_id(&self, epoch: Epoch) -> Result<u16> {
        let sql = "SELECT CASE ? - cut_off_epoch WHEN 0 THEN cut_off_end_id WHEN 1 THEN cut_off_next_end_id ELSE ? END
                   FROM device";
        self.query_value(sql, (epoch.0, MESSAGE_LIMIT))
    }

    pub(crate) fn get_quota(&self, network_time: Timestamp) -> Result<Quota> {
        let epoch = network_time.epoch();
        let ids = get_first_id(epoch, self.load_first_exclusive_epoch()?)..self.load_end_id(epoch)?;
        let sql = "SELECT (SELECT count(*) FROM bindings WHERE epoch = ?1 AND message_id < ?2)
                        + (SELECT count(*) FROM outbox WHERE is_pending AND NOT has_receipt AND epoch IS NOT ?1)";
        let first_usable_epoch = self.get_first_usable_epoch(network_time)?;
        let awaits_takeover = first_usable_epoch.is_none_or(|first_epoch| epoch < first_epoch);
        let used_count = if awaits_takeover { MESSAGE_LIMIT } else { self.query_value(sql, (epoch.0, ids.end))? };
        let resets_in = epoch.next().max(first_usable_epoch.unwrap_or(epoch)).start_time().duration_since(network_time);
        let limit = ids.len() as u16;
        Ok(Quota { epoch, limit, remaining: limit.saturating_sub(used_count), resets_in, awaits_takeover })
    }
}
