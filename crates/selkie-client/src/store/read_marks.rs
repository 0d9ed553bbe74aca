//! The read marks that an identity code carries for the epochs that the importing home still has to read.

use rangemap::RangeSet;
use zeroize::Zeroize;

use super::{ChannelId, Store};
use crate::Result;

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
    /// Returns the marks of the messages outside `read_epochs` that were read here, or before an import.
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
        marks.retain(|mark| !read_epochs.contains(&mark.epoch));
        Ok(marks)
    }

    /// Keeps the messages of `marks` from being delivered in a new channel.
    pub(super) fn import_read_marks(&self, channel_id: ChannelId, marks: &[ReadMark]) -> Result<()> {
        let sql = "INSERT OR IGNORE INTO pruned_digests (channel_id, epoch, digest) VALUES (?, ?, ?)";
        marks.iter().try_for_each(|mark| self.execute(sql, (channel_id.0, mark.epoch, &mark.digest)).map(drop))
    }
}
