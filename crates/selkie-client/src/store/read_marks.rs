//! The read marks that an identity code carries for the epochs that the importing home still has to read.

use rangemap::RangeSet;
use zeroize::Zeroize;

use super::{ChannelId, Store};
use crate::Result;

/// How many of a chat's latest messages keep their marks in any case. A sender that has missed the acceptance, or a rotation,
/// repeats its message in a later epoch.
const RECENT_MARK_COUNT: usize = 128;

/// A message that has been read.
#[derive(prost::Message, Clone, Zeroize)]
#[prost(skip_debug)]
pub(crate) struct ReadMark {
    #[prost(uint64, tag = "1")]
    epoch: u64,
    /// The message's key in the table `received` or `received_items`.
    #[prost(bytes, tag = "2")]
    digest: Vec<u8>,
}

impl Store {
    /// Returns the marks of the messages that were read here or before an import, and are recent or outside `read_epochs`.
    pub(super) fn export_read_marks(
        &self,
        channel_id: ChannelId,
        read_epochs: &RangeSet<u64>,
    ) -> Result<Vec<ReadMark>> {
        let sql = "SELECT epoch, digest FROM received WHERE channel_id = ?1 AND is_read
                   UNION SELECT epoch, digest FROM received_items WHERE channel_id = ?1 AND payload IS NULL
                   UNION SELECT epoch, digest FROM pruned_digests WHERE channel_id = ?1 AND epoch IS NOT NULL";
        let mut marks =
            self.query_rows(sql, [channel_id.0], |row| Ok(ReadMark { epoch: row.get(0)?, digest: row.get(1)? }))?;
        marks.sort_by_key(|mark| mark.epoch);
        let mut older_count = marks.len().saturating_sub(RECENT_MARK_COUNT);
        marks.retain(|mark| {
            let is_recent = older_count == 0;
            older_count = older_count.saturating_sub(1);
            is_recent || !read_epochs.contains(&mark.epoch)
        });
        Ok(marks)
    }

    /// Keeps the messages of `marks` from being delivered in a new channel.
    pub(super) fn import_read_marks(&self, channel_id: ChannelId, marks: &[ReadMark]) -> Result<()> {
        let sql = "INSERT OR IGNORE INTO pruned_digests (channel_id, epoch, digest) VALUES (?, ?, ?)";
        marks.iter().try_for_each(|mark| self.execute(sql, (channel_id.0, mark.epoch, &mark.digest)).map(drop))
    }
}
