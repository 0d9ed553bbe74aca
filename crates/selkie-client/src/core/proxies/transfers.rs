//! Tells a slow link from a silent proxy while large frames are under way.
//!
//! A download shows its progress. An upload disappears into buffers, so it travels between two probes: the first shows
//! that the proxy answers, and the second that the upload has arrived.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use selkie_protocol::Timestamp;
use selkie_protocol::wire::{self, client_frame};

use super::{Proxies, Proxy};
use crate::core::context::{BusyPeriod, Context};
use crate::core::{ConnectionId, RequestId};
use crate::timing::MAX_PACKET_INTERVAL;

/// A request of this size is an upload.
const MIN_UPLOAD_BYTES: usize = 4096;
/// An upload is given the time that it takes at this rate.
const MIN_UPLINK_BYTES_PER_MS: usize = 2;
/// Further large messages wait in the outbox, or their epoch would close while they are in the buffers.
const UPLOAD_WINDOW_BYTES: usize = 128 * 1024;
/// What one packet may take before a transfer has shown its rate.
const PACKET_TIME: Duration = Duration::from_millis(500);

#[derive(Default)]
pub struct Transfers {
    /// The probe that follows each open upload, and the upload's size. Oldest first.
    uploads: VecDeque<(RequestId, usize)>,
    /// The probe that precedes them.
    leading_probe_id: Option<RequestId>,
    /// When the oldest had no other ahead of it.
    upload_start_time: Timestamp,
    /// When the first and the latest bytes of an incomplete frame arrived.
    download_times: Option<Range<Timestamp>>,
    /// The answers that waited behind the last transfer arrive until then.
    drain_time: Timestamp,
}

impl Transfers {
    /// Postpones the timeouts until `time`.
    pub(super) fn expect_answers(&mut self, time: Timestamp) {
        self.drain_time = self.drain_time.max(time);
    }
}

impl Proxy {
    pub(super) fn send_forward(&mut self, context: &mut Context, request_id: RequestId, forward: wire::Forward) {
        let (byte_count, body) = (forward.sealed.len(), client_frame::Body::Forward(forward));
        if byte_count < MIN_UPLOAD_BYTES {
            return self.send_frame(context, request_id, body);
        }
        if self.transfers.uploads.is_empty() {
            self.send_probe(context, None);
            self.transfers.leading_probe_id = self.probe.as_ref().map(|probe| probe.request_id);
            self.transfers.upload_start_time = context.now;
        }
        self.send_frame(context, request_id, body);
        let probe_id = self.start_request(context, client_frame::Body::Keepalive(wire::Keepalive {}));
        self.transfers.uploads.push_back((probe_id, byte_count));
    }

    /// Whether an upload is slow or stalled. A further request on this connection would wait behind it.
    pub(super) fn has_late_upload(&self, now: Timestamp) -> bool {
        !self.transfers.uploads.is_empty()
            && now >= self.transfers.upload_start_time + self.round_trip.get_mean() + PACKET_TIME
    }

    /// Ends the transfers that a frame with `request_id` completes.
    pub(super) fn finish_transfers(&mut self, now: Timestamp, request_id: RequestId) {
        let transfers = &mut self.transfers;
        let upload = transfers.uploads.pop_front_if(|(probe_id, _)| *probe_id == request_id);
        let upload_start_time = upload.map(|_| std::mem::replace(&mut transfers.upload_start_time, now));
        if let Some(start_time) = upload_start_time.or(transfers.download_times.take().map(|times| times.start)) {
            self.transfers.expect_answers(self.estimate_next_arrival(start_time..now));
        }
    }

    /// Returns by when more bytes follow a transfer that has run during `times`.
    fn estimate_next_arrival(&self, times: Range<Timestamp>) -> Timestamp {
        times.end + (2 * times.end.duration_since(times.start)).min(MAX_PACKET_INTERVAL + self.round_trip.get_mean())
    }

    /// `upload_bytes` counts all connections, because they share the link.
    fn get_busy_end_time(&self, upload_bytes: usize) -> Timestamp {
        let Transfers { uploads, leading_probe_id, upload_start_time, download_times, drain_time } = &self.transfers;
        let upload_time = match self.probe.as_ref().map(|probe| probe.request_id) == *leading_probe_id {
            true => self.round_trip.get_mean() + PACKET_TIME,
            false => Duration::from_millis((upload_bytes / MIN_UPLINK_BYTES_PER_MS) as u64),
        };
        let download_end = download_times.clone().map(|times| self.estimate_next_arrival(times) + PACKET_TIME);
        (!uploads.is_empty())
            .then(|| *upload_start_time + upload_time)
            .max(download_end)
            .unwrap_or_default()
            .max(*drain_time)
    }

    fn count_upload_bytes(&self) -> usize {
        self.transfers.uploads.iter().map(|&(_, byte_count)| byte_count).sum()
    }
}

impl Proxies {
    /// Notes that a part of a frame has arrived.
    pub fn handle_progress(&mut self, now: Timestamp, connection_id: ConnectionId) {
        if let Some(proxy) = self.find_proxy_mut(connection_id) {
            proxy.transfers.download_times.get_or_insert(now..now).end = now;
        }
    }

    /// Whether a message of `byte_count` bytes may leave now.
    pub fn has_upload_capacity(&self, now: Timestamp, byte_count: usize) -> bool {
        let responsive = self.proxies.iter().filter(|proxy| !proxy.is_overdue(now));
        byte_count < MIN_UPLOAD_BYTES
            || (now >= self.upload_backoff.resume_time
                && responsive.map(Proxy::count_upload_bytes).sum::<usize>() < UPLOAD_WINDOW_BYTES)
    }

    /// Runs before a pass checks any timeout.
    pub fn update_busy_period(&mut self, context: &mut Context) {
        context.is_due(self.upload_backoff.resume_time);
        let upload_bytes = self.proxies.iter().map(Proxy::count_upload_bytes).sum();
        let end_time = self.proxies.iter().map(|proxy| proxy.get_busy_end_time(upload_bytes)).max();
        context.busy_period = BusyPeriod(end_time.unwrap_or_default());
        self.proxies.iter_mut().for_each(|proxy| proxy.busy_period = context.busy_period);
    }
}
