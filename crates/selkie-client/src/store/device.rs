//! The numbers that the core keeps between runs. Each is a column of the `device` table, and starts at zero.

use super::Store;
use crate::Result;

#[derive(Clone, Copy)]
pub(crate) enum DeviceNumber {
    /// The period in which the cached tree counts as the newest root.
    NewestRootPeriod,
    /// The time of the last checkpoint that a proof has used and that is newer than the next epoch's root.
    LateRootTime,
    /// The end of the unread epochs that a catch-up has skipped as expired.
    SkippedEndEpoch,
    /// 1 if the admissions of later hours are proved ahead.
    PreparesAdmissions,
    /// The admission slot that this device tries first, and its other device last. It alone starts as NULL.
    AdmissionSlot,
}

impl DeviceNumber {
    fn column(self) -> &'static str {
        match self {
            Self::NewestRootPeriod => "newest_root_period",
            Self::LateRootTime => "late_root_time_ms",
            Self::SkippedEndEpoch => "skipped_end_epoch",
            Self::PreparesAdmissions => "prepares_admissions",
            Self::AdmissionSlot => "admission_slot",
        }
    }
}

impl Store {
    pub(crate) fn load_number<T: rusqlite::types::FromSql>(&self, number: DeviceNumber) -> Result<T> {
        self.query_value(&format!("SELECT {} FROM device", number.column()), [])
    }

    pub(crate) fn save_number(&self, number: DeviceNumber, value: impl rusqlite::ToSql) -> Result<()> {
        self.execute(&format!("UPDATE device SET {} = ?", number.column()), [value]).map(drop)
    }
}
