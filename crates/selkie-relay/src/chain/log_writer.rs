//! Keeps one segment current by appending, and rewrites it when it has grown long, is damaged or a write has failed.

use std::mem;
use std::time::Duration;

use prost::Message;
use selkie_storage::{SCRUB_INTERVAL, SegmentId, Storage, StorageError};

use super::Completion;
use crate::Lane;
use crate::TIMER_RESOLUTION;
use crate::context::Context;
use crate::group_commit::GroupCommit;

/// The segment is rewritten from the current state after this many appended records.
pub const MAX_APPENDED_COUNT: usize = 1024;
const RETRY_DELAY: Duration = Duration::from_secs(2);

pub struct LogWriter<M> {
    segment: SegmentId,
    unwritten: Vec<M>,
    appended_count: usize,
    needs_rewrite: bool,
    /// The uptime at which the segment is next checked for damage.
    scrub_time: Duration,
    group_commit: GroupCommit,
}

impl<M: Message + Default + 'static> LogWriter<M> {
    /// Returns the writer and the intact records that the segment holds.
    pub fn open(storage: &Storage, segment: SegmentId) -> Result<(Self, Vec<M>), StorageError> {
        let records: Vec<_> =
            storage.scan_intact(segment)?.into_iter().map_while(|(_, bytes)| M::decode(bytes).ok()).collect();
        let writer = Self {
            segment,
            unwritten: Vec::new(),
            appended_count: records.len(),
            needs_rewrite: false,
            scrub_time: SCRUB_INTERVAL,
            group_commit: GroupCommit::new(TIMER_RESOLUTION, RETRY_DELAY),
        };
        Ok((writer, records))
    }

    pub fn append_record(&mut self, record: M) {
        self.appended_count += 1;
        if self.needs_rewrite || self.appended_count > MAX_APPENDED_COUNT {
            self.request_rewrite();
        } else {
            self.unwritten.push(record);
        }
    }

    pub fn is_failing(&self) -> bool {
        self.group_commit.is_failing()
    }

    pub fn request_rewrite(&mut self) {
        self.needs_rewrite = true;
        self.unwritten.clear();
    }

    /// Starts a write if one is due. `export_state` returns the records of a rewritten segment, and `make_completion`
    /// takes whether the write succeeded.
    pub fn start_write(
        &mut self,
        context: &mut Context,
        export_state: impl FnOnce() -> Vec<M>,
        make_completion: impl FnOnce(bool) -> Completion + Send + 'static,
    ) {
        let is_scrub_due = context.uptime >= self.scrub_time;
        let has_work = self.needs_rewrite || is_scrub_due || !self.unwritten.is_empty();
        if !self.group_commit.try_start(context, has_work && !self.group_commit.has_failed()) {
            return;
        }
        if is_scrub_due {
            self.scrub_time = context.uptime + SCRUB_INTERVAL;
        }
        let (segment, is_rewrite) = (self.segment, mem::take(&mut self.needs_rewrite));
        let records = if is_rewrite {
            self.appended_count = 0;
            export_state()
        } else {
            mem::take(&mut self.unwritten)
        };
        context.spawn(Lane::Chain, move |services| {
            let (storage, records) = (&services.storage, records.iter().map(M::encode_to_vec));
            if is_scrub_due && !is_rewrite && storage.is_damaged(segment) {
                tracing::warn!(%segment, "rewriting a damaged segment");
                return make_completion(false);
            }
            let result = match (is_rewrite, records.len()) {
                (true, _) => storage.replace(segment, records),
                (false, 0) => Ok(Vec::new()),
                (false, _) => storage.append(segment, records),
            };
            make_completion(result.inspect_err(|error| tracing::warn!(%error, "write failed; retrying")).is_ok())
        });
    }

    pub fn finish_write(&mut self, context: &Context, is_written: bool) {
        self.group_commit.finish_write(context, is_written);
        if !is_written {
            self.request_rewrite();
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use selkie_storage::MemoryDisk;

    use super::*;

    #[test]
    #[should_panic(expected = "known issue: a read error at the start")]
    fn known_issue_chain_records_outlast_a_read_error_at_the_start() {
        let (disk, segment) = (Arc::new(MemoryDisk::new()), SegmentId { kind: "chain", number: 0 });
        let open_storage = || Storage::new(disk.clone()).unwrap();
        open_storage().append(segment, [7u64.encode_to_vec()]).unwrap();
        disk.mark_bad_sector(&segment.to_string(), 0);
        LogWriter::<u64>::open(&open_storage(), segment).unwrap();
        disk.clear_bad_sectors();
        let (_, records) = LogWriter::<u64>::open(&open_storage(), segment).unwrap();
        assert_eq!(records, [7], "known issue: a read error at the start discards chain and evidence records");
    }
}
