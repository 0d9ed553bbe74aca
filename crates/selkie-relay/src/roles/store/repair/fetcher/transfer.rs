//! The copying of one listing from one store: a page of entries, then the messages that are missing, and so on.

use std::time::Duration;

use bytes::Bytes;
use selkie_protocol::wire::{self, store_request, store_response};
use selkie_protocol::{Epoch, GroupId, STORE_GROUP_SIZE};

use super::PROGRESS_TIMEOUT;
use crate::common::entry::{Entry, MAX_PAGE_BYTES, MAX_PAGE_ENTRIES};
use crate::roles::store::provenance::Provenance;

/// The delay before a listing that has failed, or has reached the end of a log, is repeated.
const LIST_INTERVAL: Duration = Duration::from_secs(2);
/// The size of a page that is expected to be empty. Many of them fit in the smallest window.
const PROBE_BYTES: usize = 4 * Entry::BYTES;

/// What a transfer copies. The greatest is served first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Listing {
    pub epoch: Epoch,
    /// A group of a frozen epoch, or `None` to follow an open epoch's log without end.
    pub group_id: Option<GroupId>,
}

/// The receiver of the fetched messages.
pub(crate) trait Destination {
    /// The hash of the destination's ids in a group, for `ListGroup.digest`.
    fn get_digest(&self, listing: Listing) -> Option<Bytes>;
    /// Whether `listing` may include `entry`.
    fn is_in_listing(&self, listing: Listing, entry: &Entry) -> bool;
    fn has_message(&self, listing: Listing, entry: &Entry) -> bool;
    /// Whether a message with [`Entry::get_short_id`] equal to `short_id` is in the log of the open `epoch`.
    fn has_short_id(&self, epoch: Epoch, short_id: u64) -> bool;
    /// The fetched pages that are being written.
    fn count_running_appends(&self) -> usize;
    /// Whether a missing message could be taken now.
    fn can_take(&self, listing: Listing, entry: &Entry) -> bool;
}

#[derive(Clone, PartialEq)]
pub(crate) enum TransferState {
    Running,
    /// The source has refused, lied or stalled, or is unreachable. The transfer keeps trying.
    Failed,
    /// The destination has every listed message. `provenance` is that of the first page with the lowest coverage, and
    /// `has_unread_backup` says that the source may list more once it can read a log.
    Finished {
        provenance: Provenance,
        has_unread_backup: bool,
    },
}

#[derive(Default)]
pub(super) struct Transfer {
    /// Where the listing continues.
    cursor: Bytes,
    provenance: Option<Provenance>,
    has_unread_backup: bool,
    /// Whether the next page is expected to have content, and that content to include missing messages.
    expects_content: bool,
    needs_entries: bool,
    /// Whether the last page of a log was not the end of it.
    has_next_page: bool,
    /// The entries of the last page that the destination lacks, in the order of the source's log.
    pub missing: Vec<Entry>,
    /// The request whose response is awaited or being verified.
    pub request_id: Option<u64>,
    /// The earliest uptime of the next request.
    pub due_time: Duration,
    /// The uptime of the start, or of the last fetched message.
    progress_time: Duration,
    has_failed: bool,
}

impl Transfer {
    pub fn new(uptime: Duration) -> Self {
        Self { progress_time: uptime, ..Self::default() }
    }

    pub fn get_state(&self, uptime: Duration, is_reachable: bool) -> TransferState {
        let is_waiting = self.request_id.is_some();
        let is_stalled = uptime >= self.progress_time + PROGRESS_TIMEOUT;
        match self.get_final_provenance().cloned() {
            Some(provenance) => TransferState::Finished { provenance, has_unread_backup: self.has_unread_backup },
            None if is_waiting && !self.missing.is_empty() => TransferState::Running,
            // A source looks unreachable while its pongs queue behind a response.
            None if self.has_failed || is_stalled || !(is_reachable || is_waiting) => TransferState::Failed,
            None => TransferState::Running,
        }
    }

    pub fn is_behind(&self) -> bool {
        self.has_next_page || !self.missing.is_empty()
    }

    fn get_final_provenance(&self) -> Option<&Provenance> {
        self.provenance.as_ref().filter(|_| self.cursor.is_empty() && self.missing.is_empty())
    }

    /// Returns the size of the next response if the window had no limit, or `None` if the transfer has finished.
    pub fn get_desired_bytes(&self, message_bytes: usize) -> Option<usize> {
        self.get_final_provenance().is_none().then_some(match self.missing.len() {
            0 if self.expects_content => MAX_PAGE_BYTES,
            0 => PROBE_BYTES,
            missing_count => missing_count.saturating_mul(message_bytes),
        })
    }

    pub fn make_list_request(&self, listing: Listing, digest: Option<Bytes>) -> store_request::Body {
        let cursor = self.cursor.clone();
        match listing.group_id.zip(digest) {
            Some((group_id, digest)) => {
                store_request::Body::ListGroup(wire::ListGroup { group_id: group_id.0, first_entry: cursor, digest })
            }
            None => store_request::Body::ListLog(wire::ListLog { cursor, needs_entries: self.needs_entries }),
        }
    }

    /// Takes the response to a list request. Returns `None` if it is no valid page.
    pub fn handle_page(
        &mut self,
        listing: Listing,
        response: store_response::Body,
        uptime: Duration,
        destination: &impl Destination,
    ) -> Option<()> {
        let cursor = match (response, listing.group_id) {
            (store_response::Body::GroupPage(page), Some(_)) => {
                self.set_missing(listing, &page.entries, destination)?;
                if self.provenance.as_ref().is_none_or(|known| page.coverage() < known.coverage) {
                    let sources = page.sources.iter().copied().take(STORE_GROUP_SIZE).collect();
                    self.provenance = Some(Provenance { coverage: page.coverage(), sources });
                }
                self.has_unread_backup |= page.has_unread_backup;
                self.expects_content = true;
                page.next_entry
            }
            (store_response::Body::LogPage(page), None) => {
                self.set_missing(listing, &page.entries, destination)?;
                let lacks_short_id = !page.short_ids.iter().all(|&id| destination.has_short_id(listing.epoch, id));
                self.needs_entries = lacks_short_id || (page.is_truncated && !self.missing.is_empty());
                self.expects_content = page.cursor != self.cursor;
                self.has_next_page = lacks_short_id || page.is_truncated;
                if !self.has_next_page && self.missing.is_empty() {
                    self.due_time = uptime + LIST_INTERVAL;
                }
                if lacks_short_id { self.cursor.clone() } else { page.cursor }
            }
            _ => return None,
        };
        // The copy frees the receive buffer that `cursor` points into.
        self.cursor = (cursor.len() <= Entry::BYTES).then(|| Bytes::copy_from_slice(&cursor))?;
        self.has_failed = false;
        Some(())
    }

    fn set_missing(&mut self, listing: Listing, entries: &[u8], destination: &impl Destination) -> Option<()> {
        self.missing = Entry::decode_list(entries, MAX_PAGE_ENTRIES).ok()?;
        self.remove_stored(listing, destination);
        // In the order of the log, the source reads sequentially and neighboring messages share vote signatures.
        self.missing.sort_unstable_by_key(|entry| entry.location);
        self.missing.iter().all(|entry| destination.is_in_listing(listing, entry)).then_some(())
    }

    pub fn remove_stored(&mut self, listing: Listing, destination: &impl Destination) {
        self.missing.retain(|entry| !destination.has_message(listing, entry));
        self.missing.shrink_to(2 * self.missing.len());
    }

    /// Continues after a fetch that has brought valid messages.
    pub fn record_progress(&mut self, uptime: Duration) {
        (self.request_id, self.progress_time) = (None, uptime);
    }

    /// Starts again at the beginning of the listing, after a delay.
    pub fn record_failure(&mut self, uptime: Duration) {
        *self = Self { due_time: uptime + LIST_INTERVAL, has_failed: true, ..Self::new(self.progress_time) };
    }
}
