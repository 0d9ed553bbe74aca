//! Finds damage in a segment that its owner reads only at a start, and can rewrite from memory.

use std::time::Duration;

use crate::{SegmentId, Storage};

/// How often the owner of such a segment calls [`Storage::is_damaged`].
pub const SCRUB_INTERVAL: Duration = Duration::from_secs(600);

impl Storage {
    /// Returns whether the segment's file is missing, truncated, unreadable or fails a checksum. Blocks its writes.
    pub fn is_damaged(&self, segment: SegmentId) -> bool {
        let is_truncated = || self.list_truncated(segment.kind).is_ok_and(|truncated| truncated.contains(&segment));
        self.get_length(segment) > 0 && (is_truncated() || !matches!(self.check_segment(segment), Ok(0)))
    }
}
