//! What a catch-up keeps besides the cursors, so that the next process continues where this one has stopped.

use selkie_protocol::{Epoch, MessageId};

use super::{ChannelId, Store};
use crate::Result;

impl Store {
    /// Adds `ids`, and keeps the newest `max_count`. Call it in the transaction that inserts their deliveries.
    pub(crate) fn insert_known_ids(&self, ids: &[(Epoch, ChannelId, MessageId)], max_count: usize) -> Result<()> {
        for (epoch, channel_id, id) in ids {
            let sql =
                "INSERT OR IGNORE INTO known_ids (channel_id, epoch, id) SELECT id, ?, ? FROM channels WHERE id = ?";
            self.execute(sql, (epoch.0, id.as_bytes(), channel_id.0))?;
        }
        let sql = "DELETE FROM known_ids WHERE sequence <= (SELECT max(sequence) FROM known_ids) - ?";
        self.execute(sql, [max_count]).map(drop)
    }

    pub(crate) fn delete_known_ids(&self, epoch: Epoch, channel_id: ChannelId) -> Result<()> {
        self.execute("DELETE FROM known_ids WHERE channel_id = ? AND epoch = ?", (channel_id.0, epoch.0)).map(drop)
    }

    pub(crate) fn load_known_ids(&self) -> Result<Vec<(Epoch, ChannelId, MessageId)>> {
        self.query_rows("SELECT epoch, channel_id, id FROM known_ids", [], |row| {
            Ok((Epoch(row.get(0)?), ChannelId(row.get(1)?), row.get::<_, [u8; MessageId::BYTES]>(2)?.into()))
        })
    }

    pub(crate) fn load_round_gap_limit(&self) -> Result<Option<usize>> {
        self.query_value("SELECT round_gap_limit FROM device", [])
    }

    pub(crate) fn save_round_gap_limit(&self, gap_limit: usize) -> Result<()> {
        self.execute("UPDATE device SET round_gap_limit = ?", [gap_limit]).map(drop)
    }
}
