//! Tells the application that the database was rebuilt from the key file.

use selkie_protocol::Timestamp;

use super::Store;
use crate::{RebuildReport, Result};

impl Store {
    pub(crate) fn load_rebuild_report(&self) -> Result<Option<RebuildReport>> {
        let sql = "SELECT rebuild_time_ms, rebuild_cause FROM device WHERE rebuild_time_ms IS NOT NULL";
        self.query_optional(sql, [], |row| Ok(RebuildReport { time: Timestamp(row.get(0)?), cause: row.get(1)? }))
    }

    pub(crate) fn dismiss_rebuild_report(&self) -> Result<()> {
        self.execute("UPDATE device SET rebuild_time_ms = NULL, rebuild_cause = NULL", []).map(drop)
    }
}
