//! Flow control between relays, so that a slow link is only slow.
//!
//! Large frames wait here instead of in sockets and routers, and leave as fast as the peer acknowledges them. All other
//! frames overtake them, and a cancelled one is never sent. While one waits, notices postpone the timeouts that would send
//! its payload again. On a link that keeps up, frames leave whole and at once. `journal/flow-control.md` has the
//! measurements.

mod link;
mod notices;
#[cfg(test)]
mod tests;
mod window;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use selkie_protocol::wire::{self, peer_frame::Body};
use selkie_protocol::{Rate, Reassembler, Rejection, RelayId, TokenBucket};
use selkie_transport::FrameLimits;

use self::link::{Allowance, Link, QueuedFrame};
use self::notices::Notices;
pub(crate) use self::notices::{MAX_TRANSFER_TIME, NOTICE_INTERVAL, Subject, decode_notice};
use self::window::{INITIAL_WINDOW_BYTES, MIN_WINDOW_BYTES};

/// Smaller frames are not worth an acknowledgement. The coordinators' windows bound them.
pub(crate) const MIN_LARGE_BYTES: usize = 4096;
/// Of all links together. Beyond it, each keeps an equal share.
const MAX_QUEUED_BYTES: usize = 32 << 20;
/// A frame that has waited this long is reported.
const MIN_REPORTED_DELAY: Duration = Duration::from_millis(150);
/// Bursts that are acknowledged only to show whether their links have become slower.
const SAMPLE_RATE: Rate = Rate { per_second: 2.0, burst: 16.0 };

pub(crate) struct Flow {
    links: BTreeMap<RelayId, Link>,
    /// The links that are not idle.
    busy_ids: BTreeSet<RelayId>,
    /// Whether a frame or an acknowledgement has come since [`Self::take_frames`].
    has_changed: bool,
    common_window_bytes: usize,
    sample_budget: TokenBucket,
    reassembler: Reassembler<RelayId>,
    pub notices: Notices,
    next_notice_time: Duration,
}

impl Flow {
    pub fn new() -> Self {
        Self {
            links: BTreeMap::new(),
            busy_ids: BTreeSet::new(),
            has_changed: false,
            common_window_bytes: INITIAL_WINDOW_BYTES,
            sample_budget: TokenBucket::new(SAMPLE_RATE),
            reassembler: Reassembler::new(FrameLimits::PEER.max_inbound_frame_bytes),
            notices: Notices::default(),
            next_notice_time: Duration::ZERO,
        }
    }

    /// Whether a frame of `subject` waits to be sent to `peer`.
    pub fn is_queued(&self, peer: RelayId, subject: Subject) -> bool {
        self.busy_ids.contains(&peer) && self.links[&peer].contains(subject)
    }

    /// Queues `body` if it is large or must follow a queued frame. Otherwise returns it, to be sent at once.
    pub fn queue_frame(&mut self, uptime: Duration, peer: RelayId, subject: Subject, body: Body) -> Option<Body> {
        let byte_count = body.encoded_len();
        if byte_count < MIN_LARGE_BYTES && !self.is_queued(peer, subject) {
            return Some(body);
        }
        self.links.entry(peer).or_default().push_frame(QueuedFrame { subject, body, byte_count, queue_time: uptime });
        self.busy_ids.insert(peer);
        self.has_changed = true;
        None
    }

    pub fn cancel_frames(&mut self, peer: RelayId, subject: Subject) {
        if self.is_queued(peer, subject) {
            self.links.entry(peer).and_modify(|link| link.cancel_frames(subject));
            self.has_changed = true;
        }
    }

    /// Whether [`Self::take_frames`] could pass frames for `peer` to the driver regardless of the window.
    pub fn is_overflowing(&self, peer: RelayId) -> bool {
        self.links.get(&peer).is_some_and(Link::is_too_long) || self.count_queued_bytes() > MAX_QUEUED_BYTES
    }

    /// The peer and id of each stream that waits on an overflowing link, by descending number of queued bytes.
    pub fn list_overflowing_streams(&self) -> Vec<(RelayId, u64)> {
        let is_full = self.count_queued_bytes() > MAX_QUEUED_BYTES;
        let mut byte_counts = BTreeMap::<_, usize>::new();
        for &peer in self.busy_ids.iter().filter(|peer| is_full || self.links[peer].is_too_long()) {
            for frame in self.links[&peer].list_frames() {
                if let Subject::Stream(stream_id) = frame.subject {
                    *byte_counts.entry((peer, stream_id)).or_default() += frame.byte_count;
                }
            }
        }
        let mut streams = Vec::from_iter(byte_counts);
        streams.sort_by_key(|&(_, byte_count)| Reverse(byte_count));
        streams.into_iter().map(|(stream, _)| stream).collect()
    }

    /// Takes the frames that the windows allow now, with their recipients.
    pub fn take_frames(&mut self, uptime: Duration, are_links_slow: bool) -> Vec<(RelayId, Body)> {
        let mut frames = Vec::new();
        if !std::mem::take(&mut self.has_changed) {
            return frames;
        }
        self.busy_ids.retain(|peer| !self.links[peer].is_idle());
        let link_count = self.busy_ids.len();
        let is_full = self.count_queued_bytes() > MAX_QUEUED_BYTES;
        let max_queued_bytes = if is_full { MAX_QUEUED_BYTES / link_count } else { usize::MAX };
        let allowance = Allowance {
            uptime,
            common_window_bytes: self.common_window_bytes,
            link_count,
            are_links_slow,
            max_queued_bytes,
        };
        self.busy_ids.retain(|&peer| {
            let link = self.links.entry(peer).or_default();
            link.send_frames(allowance, || self.sample_budget.try_take(uptime, 1.0), |body| frames.push((peer, body)));
            !link.is_idle()
        });
        frames
    }

    /// The age of the oldest frame that waits for `peer`.
    pub fn get_queue_delay(&self, uptime: Duration, peer: RelayId) -> Duration {
        uptime - self.links.get(&peer).and_then(Link::get_oldest_queue_time).unwrap_or(uptime)
    }

    /// The mean number of queued frames on the links that have carried any.
    pub fn get_mean_queue_length(&self) -> usize {
        self.busy_ids.iter().map(|peer| self.links[peer].get_queue_length()).sum::<usize>() / self.links.len().max(1)
    }

    pub fn count_queued_bytes(&self) -> usize {
        self.busy_ids.iter().map(|peer| self.links[peer].get_queued_bytes()).sum()
    }

    /// `round_trip` is that of the pings to `peer`.
    pub fn handle_acknowledgement(
        &mut self,
        uptime: Duration,
        peer: RelayId,
        acknowledgement: wire::Acknowledgement,
        round_trip: Duration,
    ) {
        if let Some(link) = self.links.get_mut(&peer) {
            link.handle_acknowledgement(uptime, acknowledgement, round_trip, &mut self.common_window_bytes);
            self.has_changed = true;
        }
    }

    /// Keeps the bytes now in flight from resizing the window: a pause or a partition says nothing about the link's rate.
    pub fn record_stall(&mut self, peer: RelayId) {
        self.links.entry(peer).and_modify(Link::record_stall);
    }

    /// Whether frames for `peer` wait for a window that can still shrink.
    pub fn is_window_limited(&self, peer: RelayId) -> bool {
        self.links.get(&peer).is_some_and(|link| {
            link.get_queue_length() > 0 && link.window.get_bytes(self.common_window_bytes) > MIN_WINDOW_BYTES
        })
    }

    /// Keeps the slower return path from `peer` from counting both as round trip and as a queue.
    pub fn handle_route_change(&mut self, peer: RelayId) {
        self.links.entry(peer).and_modify(Link::reset_clock_offset);
    }

    /// Spares the other links a burst of their own to learn what the slow link to `peer` has.
    pub fn limit_common_window(&mut self, peer: RelayId) {
        if let Some(link) = self.links.get(&peer) {
            self.common_window_bytes = link.window.get_bytes(usize::MAX).min(self.common_window_bytes);
        }
    }

    /// Returns the frame that `fragment` completes, if any.
    pub fn handle_fragment(&mut self, peer: RelayId, fragment: &wire::Fragment) -> Result<Option<Body>, Rejection> {
        Ok(self.reassembler.add_fragment(peer, fragment)?.and_then(|frame| frame.body))
    }

    /// The uptime of the next round of notices, if anything may need one.
    pub fn get_notice_time(&self) -> Option<Duration> {
        (self.notices.has_unsent() || self.count_queued_bytes() > 0).then_some(self.next_notice_time)
    }

    /// Starts a round of notices, and returns the subjects that each slow link is holding up.
    pub fn report_delays(&mut self, uptime: Duration) -> Vec<(RelayId, Vec<Subject>)> {
        self.next_notice_time = uptime + NOTICE_INTERVAL;
        let end_time = uptime.saturating_sub(MIN_REPORTED_DELAY);
        let delays = self.busy_ids.iter().map(|&peer| (peer, Vec::from_iter(self.links[&peer].list_delayed(end_time))));
        let delays = Vec::from_iter(delays.filter(|(_, subjects)| !subjects.is_empty()));
        for (peer, subjects) in &delays {
            subjects.iter().for_each(|&subject| self.notices.report_delay(*peer, subject));
        }
        delays
    }

    /// Drops the frames of a link that is gone. Its window remains, because the next link takes the same path.
    pub fn handle_link_down(&mut self, peer: RelayId) {
        self.links.entry(peer).and_modify(Link::clear);
        self.busy_ids.remove(&peer);
        self.reassembler.remove_link(&peer);
        self.has_changed = true;
    }
}
