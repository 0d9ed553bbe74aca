//! The admission proofs of the current and later hours.

use prost::Message;
use selkie_protocol::{ADMISSION_LIMIT, Pass, RelayId, Timestamp, wire};

use super::{DeviceNumber, Store};
use crate::Result;

impl Store {
    /// Returns the proof that `relay_id` accepts at the network `time`.
    pub(crate) fn load_admission(&self, relay_id: RelayId, time: Timestamp) -> Result<Option<wire::Admit>> {
        let sql = "SELECT admit FROM admissions WHERE hour = ? AND relay_id = ? AND end_time_ms > ?";
        self.load_message(sql, (time.hour(), relay_id.0, time.0))
    }

    /// Stores the slot that this device tries first.
    pub(crate) fn save_admission_slot(&self, slot: Option<u16>) -> Result<()> {
        self.execute("UPDATE device SET admission_slot = ?, admission_home_id = ?", (slot, self.find_home_id()))
            .map(drop)
    }

    /// Makes a copy of a home, or a backup in another directory, leave its slot and its stored proofs to the original. With
    /// other devices it keeps them, because one of those has the next slot, and the original is usually gone.
    pub(crate) fn leave_copied_slot(&self) -> Result<()> {
        let sql = "SELECT admission_slot FROM device WHERE admission_home_id != ? AND NOT has_other_devices";
        let find_slot = || self.query_optional(sql, [self.find_home_id()], |row| row.get::<_, Option<u16>>(0));
        if find_slot()?.is_none() {
            return Ok(());
        }
        self.run_transaction(|| {
            let Some(slot) = find_slot()? else { return Ok(()) };
            self.execute("DELETE FROM admissions", [])?;
            self.save_admission_slot(slot.map(|slot| slot.wrapping_add(1) % ADMISSION_LIMIT))
        })
    }

    fn find_home_id(&self) -> Option<i64> {
        self.home()?.find_inode().map(u64::cast_signed)
    }

    /// Returns the relays for which [`Self::load_admission`] has a proof, apart from transfer proxies, which may be far away.
    pub(crate) fn list_admitting_relays(&self, time: Timestamp) -> Result<Vec<RelayId>> {
        let sql = "SELECT relay_id FROM admissions WHERE hour = ? AND end_time_ms > ? AND NOT is_transfer";
        self.query_rows(sql, [time.hour(), time.0], |row| row.get(0).map(RelayId))
    }

    /// Like [`Self::list_admitting_relays`], without the proofs that need a replacement.
    pub(crate) fn list_prepared_relays(&self, time: Timestamp) -> Result<Vec<RelayId>> {
        let sql = "SELECT relay_id FROM admissions WHERE hour = ? AND end_time_ms > ? AND NOT is_transfer AND NOT is_outdated";
        self.query_rows(sql, [time.hour(), time.0], |row| row.get(0).map(RelayId))
    }

    /// Whether the phone can connect at the network `time` without computing a proof.
    pub fn has_admission(&self, time: Timestamp) -> Result<bool> {
        Ok(!self.list_admitting_relays(time)?.is_empty())
    }

    /// Stores `admit`, whose root expires at `end_time`. The next use sets its `is_transfer` anew.
    pub(crate) fn save_admission(&self, relay_id: RelayId, admit: &wire::Admit, end_time: Timestamp) -> Result<()> {
        self.execute(
            "DELETE FROM admissions WHERE hour = ? AND is_outdated AND NOT ?",
            (admit.hour, admit.is_transfer),
        )?;
        let sql = "REPLACE INTO admissions (hour, relay_id, end_time_ms, admit, is_transfer) VALUES (?, ?, ?, ?, ?)";
        self.execute(sql, (admit.hour, relay_id.0, end_time.0, admit.encode_to_vec(), admit.is_transfer)).map(drop)
    }

    pub(crate) fn load_pass(&self, relay_id: RelayId, hour: u64) -> Result<Option<Pass>> {
        let sql = "SELECT pass FROM admissions WHERE hour = ? AND relay_id = ?";
        Ok(self.query_optional(sql, (hour, relay_id.0), |row| row.get(0))?.flatten())
    }

    pub(crate) fn save_pass(&self, relay_id: RelayId, hour: u64, pass: Option<Pass>) -> Result<()> {
        let sql = "UPDATE admissions SET pass = ? WHERE hour = ? AND relay_id = ?";
        self.execute(sql, (pass, hour, relay_id.0)).map(drop)
    }

    pub(crate) fn remove_admission(&self, relay_id: RelayId, hour: u64) -> Result<()> {
        self.execute("DELETE FROM admissions WHERE hour = ? AND relay_id = ?", (hour, relay_id.0)).map(drop)
    }

    /// Returns the revocation time that the prepared admissions were made under.
    pub(crate) fn load_followed_revocation_time(&self) -> Result<Option<Timestamp>> {
        Ok(self.query_value::<Option<u64>>("SELECT followed_revocation_time_ms FROM device", [])?.map(Timestamp))
    }

    /// Stores `time` for [`Self::load_followed_revocation_time`], unless that has one.
    pub(crate) fn initialize_revocation_time(&self, time: Timestamp) -> Result<()> {
        let sql = "UPDATE device SET followed_revocation_time_ms = ? WHERE followed_revocation_time_ms IS NULL";
        self.execute(sql, [time.0]).map(drop)
    }

    /// Has the proofs after `hour` replaced because of the revocation at `time`. They stay in use until then, since only a
    /// restore that loses their root voids them.
    pub(crate) fn follow_revocation(&self, time: Timestamp, hour: u64) -> Result<()> {
        self.execute("UPDATE admissions SET is_outdated = TRUE WHERE hour > ?", [hour])?;
        self.execute("UPDATE device SET followed_revocation_time_ms = ?", [time.0]).map(drop)
    }

    /// Sets whether the core proves the admissions of the next 24 hours while it is online.
    pub(crate) fn set_admission_preparation(&self, is_enabled: bool) -> Result<()> {
        self.save_number(DeviceNumber::PreparesAdmissions, is_enabled)
    }
}
