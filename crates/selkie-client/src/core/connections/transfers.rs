//! Tells a slow link from a silent proxy while large frames are under way.
//!
//! A download shows its progress. An upload disappears into buffers, so it travels between two probes: the first shows
//! that the proxy answers, and the second that the upload has arrived. In between, the proxy reports its progress.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use selkie_protocol::wire::{self, client_frame};
use selkie_protocol::{RequestKind, Timestamp, UPLOAD_REPORT_BYTES};

use super::{Connections, Proxy};
use crate::core::context::{BusyPeriod, Context};
use crate::core::{ConnectionId, RequestId};
use crate::timing::MAX_PACKET_INTERVAL;

/// A request of this size is an upload.
pub const MIN_UPLOAD_BYTES: usize = 4096;
/// An upload without progress is given the time that it takes at this rate.
const MIN_UPLINK_BYTES_PER_MS: usize = 2;
/// An upload has stalled if the proxy's next report takes longer than at that rate, plus a second.
const REPORT_TIMEOUT: Duration = Duration::from_millis((UPLOAD_REPORT_BYTES / MIN_UPLINK_BYTES_PER_MS) as u64 + 1000);
/// A retransmission waits behind the bytes in flight, up to three times those that have arrived. So the timeout grows by
/// this multiple of the time that an upload has taken.
const REPORT_TIMEOUT_FACTOR: u32 = 4;
/// This long before that timeout, probes to the other proxies check whether the uplink has a queue.
const QUEUE_PROBE_LEAD_TIME: Duration = Duration::from_secs(1);
/// Further reads wait while those under way take the uplink this long, because messages and probes queue behind them.
const READ_WINDOW_TIME: Duration = Duration::from_secs(1);
/// The window of reads until an upload has shown the rate.
const INITIAL_READ_WINDOW_BYTES: usize = 64 * 1024;
/// Further large messages wait in the outbox, or their epoch would close while they are in the buffers.
const UPLOAD_WINDOW_BYTES: usize = 128 * 1024;
/// The same for shards: a text waits behind them for about this long, plus one shard.
const SHARD_WINDOW_TIME: Duration = Duration::from_millis(200);
/// What one packet may take before a transfer has shown its rate.
const PACKET_TIME: Duration = Duration::from_millis(500);

#[derive(Default)]
pub struct Transfers {
    /// Oldest first.
    uploads: VecDeque<Upload>,
    /// The probe that precedes them.
    leading_probe_id: Option<RequestId>,
    /// When the oldest had no other ahead of it.
    upload_start_time: Timestamp,
    /// When the uploads started, or the proxy last confirmed a part of them.
    progress_time: Timestamp,
    /// The longest time from `upload_start_time` to a confirmation, since the connection last had no upload.
    longest_upload_duration: Duration,
    /// When the last probe left that waited in no queue.
    empty_queue_time: Timestamp,
    /// Whether the uploads have timed out, and no longer count as occupying the link.
    is_stalled: bool,
    /// When the last upload arrived, and how many bytes pass in a round trip and [`READ_WINDOW_TIME`] at its rate.
    read_window: Option<(Timestamp, usize)>,
    /// When the first and the latest bytes of an incomplete frame arrived.
    download_times: Option<Range<Timestamp>>,
    /// The answers that waited behind the last transfer arrive until then.
    drain_time: Timestamp,
}

struct Upload {
    kind: RequestKind,
    /// Of the probe that follows it.
    probe_id: RequestId,
    byte_count: usize,
    sent_time: Timestamp,
    /// Its own bytes, and those that were ahead of it at `sent_time`.
    queued_bytes: usize,
}

impl Transfers {
    /// Postpones the timeouts until `time`.
    fn expect_answers(&mut self, time: Timestamp) {
        self.drain_time = self.drain_time.max(time);
    }
}

impl Proxy {
    pub fn send_forward(&mut self, context: &mut Context, request_id: RequestId, forward: wire::Forward) {
        let (kind, byte_count, body) = (forward.kind(), forward.sealed.len(), client_frame::Body::Forward(forward));
        self.forwards.insert(request_id, kind);
        if byte_count < MIN_UPLOAD_BYTES {
            return self.send_frame(context, request_id, body);
        }
        if self.transfers.uploads.is_empty() {
            self.send_probe(context, None);
            self.transfers.leading_probe_id = self.probe.as_ref().map(|probe| probe.request_id);
            (self.transfers.upload_start_time, self.transfers.progress_time) = (context.now, context.now);
            self.transfers.longest_upload_duration = Duration::ZERO;
        }
        self.send_frame(context, request_id, body);
        let probe_id = self.start_request(context, client_frame::Body::Keepalive(wire::Keepalive {}));
        let queued_bytes = self.count_upload_bytes() + byte_count;
        self.transfers.uploads.push_back(Upload { kind, probe_id, byte_count, sent_time: context.now, queued_bytes });
    }

    /// Whether an upload is slow or stalled. A further request on this connection would wait behind it.
    pub(super) fn has_late_upload(&self, now: Timestamp) -> bool {
        !self.transfers.uploads.is_empty()
            && now >= self.transfers.upload_start_time + self.round_trip.get_mean() + PACKET_TIME
    }

    /// Ends the transfers that a frame with `request_id` completes, or notes their progress.
    pub(super) fn finish_transfers(&mut self, now: Timestamp, request_id: RequestId) {
        let transfers = &mut self.transfers;
        if let Some(probe) = self.probe.as_ref().filter(|probe| probe.request_id == request_id)
            && now <= probe.sent_time + self.round_trip.get_mean() + PACKET_TIME
        {
            transfers.empty_queue_time = probe.sent_time;
        }
        let upload = transfers.uploads.pop_front_if(|upload| upload.probe_id == request_id);
        if upload.is_some() || request_id == RequestId(0) || transfers.leading_probe_id == Some(request_id) {
            (transfers.progress_time, transfers.is_stalled) = (now, false);
            transfers.longest_upload_duration =
                transfers.longest_upload_duration.max(now.duration_since(transfers.upload_start_time));
        }
        if let Some(upload) = &upload {
            let duration_ms = now.duration_since(upload.sent_time).as_millis().max(1);
            let window_bytes =
                upload.queued_bytes as u128 * (READ_WINDOW_TIME + self.round_trip.get_mean()).as_millis() / duration_ms;
            transfers.read_window = Some((now, window_bytes as usize));
        }
        let upload_start_time = upload.map(|_| std::mem::replace(&mut transfers.upload_start_time, now));
        if let Some(start_time) = upload_start_time.or(transfers.download_times.take().map(|times| times.start)) {
            self.transfers.expect_answers(self.estimate_next_arrival(start_time..now));
        }
    }

    /// Returns by when more bytes follow a transfer that has run during `times`.
    fn estimate_next_arrival(&self, times: Range<Timestamp>) -> Timestamp {
        times.end + (2 * times.end.duration_since(times.start)).min(MAX_PACKET_INTERVAL + self.round_trip.get_mean())
    }

    /// `upload_deadline` is when the uploads have stalled, once the proxy has answered their leading probe.
    fn update_busy_end_time(&mut self, context: &mut Context, upload_deadline: Timestamp) -> Timestamp {
        let transfers = &mut self.transfers;
        transfers.is_stalled |= !transfers.uploads.is_empty() && context.is_due(upload_deadline);
        let upload_end = match self.probe.as_ref().map(|probe| probe.request_id) == transfers.leading_probe_id {
            true => transfers.upload_start_time + self.round_trip.get_mean() + PACKET_TIME,
            false => upload_deadline,
        };
        let download_end =
            transfers.download_times.clone().map(|times| self.estimate_next_arrival(times) + PACKET_TIME);
        self.is_uploading().then_some(upload_end).max(download_end).unwrap_or_default().max(self.transfers.drain_time)
    }

    fn is_uploading(&self) -> bool {
        !self.transfers.uploads.is_empty() && !self.transfers.is_stalled
    }

    fn count_upload_bytes(&self) -> usize {
        self.transfers.uploads.iter().map(|upload| upload.byte_count).sum()
    }
}

impl Connections {
    /// Notes that a part of a frame has arrived.
    pub fn handle_progress(&mut self, now: Timestamp, connection_id: ConnectionId) {
        if let Some(proxy) = self.find_proxy_mut(connection_id) {
            proxy.transfers.download_times.get_or_insert(now..now).end = now;
        }
    }

    /// Whether the uploads under way leave room for another.
    pub fn has_upload_window(&self, now: Timestamp) -> bool {
        self.list_active_uploads(now).map(|upload| upload.byte_count).sum::<usize>() < UPLOAD_WINDOW_BYTES
    }

    /// Returns the bytes per second that the last upload has shown.
    pub fn estimate_uplink_rate(&self) -> Option<usize> {
        self.scale_read_window(|_| Duration::from_secs(1))
    }

    /// Whether the shards under way leave room for another.
    pub fn has_shard_window(&self, context: &mut Context) -> bool {
        let window_bytes = self.scale_read_window(|round_trip| round_trip + SHARD_WINDOW_TIME);
        self.proxies.iter().map(Proxy::count_upload_bytes).sum::<usize>() <= window_bytes.unwrap_or(UPLOAD_WINDOW_BYTES)
            && self.proxies.iter().all(|proxy| context.is_due(proxy.pacer.idle_time))
    }

    pub fn is_uploading(&self) -> bool {
        self.proxies.iter().any(Proxy::is_uploading)
    }

    /// Returns the bytes that the uplink takes in the time that `get_duration` gives for the round trip.
    fn scale_read_window(&self, get_duration: impl Fn(Duration) -> Duration) -> Option<usize> {
        let windows =
            self.proxies.iter().filter_map(|proxy| Some((proxy.transfers.read_window?, proxy.round_trip.get_mean())));
        let ((_, window_bytes), round_trip) = windows.max()?;
        Some((window_bytes as f64 * get_duration(round_trip).div_duration_f64(READ_WINDOW_TIME + round_trip)) as usize)
    }

    /// Whether another read may leave now.
    pub fn has_read_capacity(&self, now: Timestamp) -> bool {
        let window = self.proxies.iter().filter_map(|proxy| proxy.transfers.read_window).max();
        let reads = self.list_active_uploads(now).filter(|upload| upload.kind == RequestKind::Read);
        reads.map(|upload| upload.byte_count).sum::<usize>()
            <= window.map_or(INITIAL_READ_WINDOW_BYTES, |(_, window_bytes)| window_bytes)
    }

    fn list_active_uploads(&self, now: Timestamp) -> impl Iterator<Item = &Upload> {
        let uploading = self.proxies.iter().filter(move |proxy| proxy.is_uploading() && !proxy.is_overdue(now));
        uploading.flat_map(|proxy| &proxy.transfers.uploads)
    }

    /// Returns whether the uplink had no queue at some time since `start_time`, and probes it until then.
    ///
    /// A queue also delays the reports, because the proxy's TCP waits for the acknowledgements in it.
    fn confirm_empty_queue(&mut self, context: &mut Context, start_time: Timestamp) -> bool {
        let is_confirmed = self.proxies.iter().any(|proxy| proxy.transfers.empty_queue_time >= start_time);
        if !is_confirmed && context.is_due(start_time) {
            for proxy in self.proxies.iter_mut().filter(|proxy| proxy.is_admitted() && !proxy.is_uploading()) {
                proxy.send_probe(context, None);
            }
        }
        is_confirmed
    }

    /// Runs before a pass checks any timeout.
    pub fn update_busy_period(&mut self, context: &mut Context) {
        // The connections share the link, so an upload can wait for those of the others.
        let uploading = self.proxies.iter().filter(|proxy| proxy.is_uploading());
        let upload_bytes: usize = uploading.clone().map(Proxy::count_upload_bytes).sum();
        let upload_time = Duration::from_millis((upload_bytes / MIN_UPLINK_BYTES_PER_MS) as u64);
        let progress_time = self.proxies.iter().map(|proxy| proxy.transfers.progress_time).max().unwrap_or_default();
        let longest_duration = uploading.clone().map(|proxy| proxy.transfers.longest_upload_duration).max();
        let report_time = progress_time
            + REPORT_TIMEOUT * uploading.count() as u32
            + REPORT_TIMEOUT_FACTOR * longest_duration.unwrap_or_default();
        let has_report_timeout =
            upload_bytes > 0 && self.confirm_empty_queue(context, report_time - QUEUE_PROBE_LEAD_TIME);
        let end_times = self.proxies.iter_mut().map(|proxy| {
            // Progress renews the time only up to twice its length, because a proxy can report falsely.
            let Transfers { upload_start_time, progress_time, .. } = proxy.transfers;
            let end_time = progress_time.min(upload_start_time + upload_time) + upload_time;
            let upload_deadline = if has_report_timeout { report_time.min(end_time) } else { end_time };
            proxy.update_busy_end_time(context, upload_deadline)
        });
        let end_time = end_times.max();
        context.busy_period = BusyPeriod(end_time.unwrap_or_default().max(context.transfer_busy_period.0));
        self.proxies.iter_mut().for_each(|proxy| proxy.busy_period = context.busy_period);
    }
}
