//! One connection to a proxy: its view, its admission and whether it still answers.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use prost::Message;
use selkie_protocol::wire::{self, client_frame};
use selkie_protocol::{Directory, Epoch, RelayId, RelayInfo, RequestKind, Timestamp};

use super::admission::Admission;
use super::pacer::Pacer;
use super::tickets::SentTicket;
use super::transfers::Transfers;
use crate::NetworkView;
use crate::core::context::{BusyPeriod, Context};
use crate::core::{Action, ConnectionId, RequestId, TlsExporter};
use crate::timing::DelayEstimator;
use crate::view::ClockOffset;

/// A dial gets a competitor after its round trips and `SUSPICION_MARGIN`, but no sooner than this.
const MIN_DIAL_HEDGE_DELAY: Duration = Duration::from_millis(500);
/// TCP, TLS and the first view.
const DIAL_ROUND_TRIP_COUNT: u32 = 3;
/// A proxy that stays silent this long after a probe is given up, unless the round trip is long.
const PROBE_TIMEOUT: Duration = Duration::from_secs(3);
/// A proxy that is silent for two round trips and this margin after a probe is used last.
const SUSPICION_MARGIN: Duration = Duration::from_millis(200);
/// Its replacement if another proxy has lost this one. If two have, one round trip counts instead of two.
const REPORTED_MARGIN: Duration = Duration::from_millis(50);
/// For this long after a request has failed without its target's answer, its proxy yields to the others.
const REQUEST_FAILURE_PERIOD: Duration = Duration::from_secs(60);
/// A proxy counts as losing its peers for this long after a sudden rise of the unreachable relays in its view.
const PEER_LOSS_PERIOD: Duration = Duration::from_secs(2);
/// A probe queues behind earlier requests, which a slow uplink sends at this rate.
const SLOW_UPLINK_BYTES_PER_MS: u64 = 16;
/// A relay that is starting is asked for its first view this often, which costs it less than a new connection.
const READINESS_INTERVAL: Duration = Duration::from_millis(400);

pub struct Proxy {
    pub connection_id: ConnectionId,
    pub relay: Arc<RelayInfo>,
    /// Whether the relay was marked when the phone dialed it.
    pub was_marked: bool,
    pub view: Option<NetworkView>,
    pub admission: Admission,
    /// Set by the handshake, which precedes the admission.
    pub exporter: TlsExporter,
    pub(super) tickets: Vec<SentTicket>,
    /// Over the probes. Before the first, that of the handshake or the estimate that the dial was given.
    pub round_trip: DelayEstimator,
    /// For the handshake, and again for the first view, unless the round trip is long.
    connect_timeout: Duration,
    /// When the dial last waited for a name server, which counts neither toward that timeout nor as a round trip.
    pub lookup_time: Timestamp,
    pub transfers: Transfers,
    pub pacer: Pacer,
    /// The open requests that it has been asked to forward.
    pub forwards: BTreeMap<RequestId, RequestKind>,
    /// The epochs whose deliveries it carries.
    pub delivery_epochs: Vec<Epoch>,
    /// Whether closing the connection would lose a message id.
    pub has_placeholder: bool,
    /// Whether its relay is about to exit. The connection then lasts only until its placeholders have moved.
    pub is_stopping: bool,
    /// A copy of the context's.
    pub busy_period: BusyPeriod,
    /// Before the first frame, when the dial started or its handshake ended.
    pub last_frame_time: Timestamp,
    /// When the last answered probe left. The proxy sent every reply that it held back before that answer.
    pub flush_time: Timestamp,
    /// What that probe took. `round_trip` needs several probes to follow a sudden queue.
    pub last_probe_duration: Duration,
    /// When the last `GetView` left.
    pub view_request_time: Timestamp,
    /// Whether it has sent an `Alert` or reported a relay as unreachable since then.
    pub has_alerted: bool,
    /// The height of the checkpoint with a new mark that it has announced since then, or 0.
    pub mark_height: u64,
    /// The other proxies whose views have lacked it since its last frame.
    pub reporter_ids: BTreeSet<RelayId>,
    /// When `view` arrived.
    pub view_time: Timestamp,
    /// When a view last had over twice as many unreachable relays as the one before.
    pub peer_loss_time: Timestamp,
    /// Until then its network time is distrusted, because it contradicted a checkpoint or led to a refused epoch.
    pub distrust_end_time: Timestamp,
    /// What its last view says about the network time.
    pub clock_offset: Option<ClockOffset>,
    /// When a request last ended without a sealed answer from its target.
    pub request_failure_time: Option<Timestamp>,
    /// Requests that it has ended without a sealed answer since its last sealed one, except reads, which fail in bulk.
    pub unsealed_refusal_count: u32,
    pub probe: Option<Probe>,
    /// Bytes sent since the last frame arrived.
    pub unanswered_bytes: u64,
    /// How often it has refused its first view as not ready.
    pub unready_count: u32,
    /// The last one that it was sent.
    pub watch: wire::Watch,
    /// The last one that it was sent.
    pub alarm: wire::Alarm,
}

/// A request that the proxy answers itself, at once.
pub struct Probe {
    pub request_id: RequestId,
    pub sent_time: Timestamp,
    /// For a `GetView`, the directory that it named.
    pub held_directory: Option<Arc<Directory>>,
}

impl Proxy {
    /// `round_trip` is an estimate, which delays the dial's hedge.
    pub fn dial(context: &mut Context, relay: Arc<RelayInfo>, round_trip: Duration, connect_timeout: Duration) -> Self {
        let connection_id = ConnectionId(context.allocate_id());
        context.actions.push_back(Action::Connect(connection_id, relay.clone()));
        Self {
            pacer: Pacer::new(&relay),
            connection_id,
            relay,
            was_marked: false,
            view: None,
            admission: Admission::default(),
            exporter: TlsExporter([0; 32]),
            tickets: Vec::new(),
            round_trip: DelayEstimator::new(round_trip),
            connect_timeout,
            lookup_time: Timestamp(0),
            transfers: Transfers::default(),
            forwards: BTreeMap::new(),
            delivery_epochs: Vec::new(),
            has_placeholder: false,
            is_stopping: false,
            busy_period: context.busy_period,
            last_frame_time: context.now,
            flush_time: context.now,
            last_probe_duration: Duration::ZERO,
            view_request_time: context.now,
            has_alerted: false,
            mark_height: 0,
            reporter_ids: BTreeSet::new(),
            view_time: Timestamp(0),
            peer_loss_time: Timestamp(0),
            distrust_end_time: context.now,
            clock_offset: None,
            request_failure_time: None,
            unsealed_refusal_count: 0,
            probe: None,
            unanswered_bytes: 0,
            unready_count: 0,
            watch: wire::Watch::default(),
            alarm: wire::Alarm::default(),
        }
    }

    pub fn start_request(&mut self, context: &mut Context, body: client_frame::Body) -> RequestId {
        let request_id = RequestId(context.allocate_id());
        self.send_frame(context, request_id, body);
        request_id
    }

    pub fn send_frame(&mut self, context: &mut Context, request_id: RequestId, body: client_frame::Body) {
        let frame = wire::ClientFrame { request_id: request_id.0, body: Some(body) };
        self.unanswered_bytes += frame.encoded_len() as u64;
        self.pacer.push_frame(context.now, frame);
        self.pacer.send_due_frames(context, self.connection_id);
    }

    /// Sends a `GetView` if `held_directory` is given, and otherwise a `Keepalive`. One probe is open at a time.
    pub fn send_probe(&mut self, context: &mut Context, held_directory: Option<Arc<Directory>>) {
        if self.probe.is_some() {
            return;
        }
        let body = match &held_directory {
            Some(directory) => {
                (self.view_request_time, self.has_alerted, self.mark_height) = (context.now, false, 0);
                client_frame::Body::GetView(wire::GetView { directory_hash: Bytes::copy_from_slice(directory.hash()) })
            }
            None => client_frame::Body::Keepalive(wire::Keepalive {}),
        };
        let request_id = self.start_request(context, body);
        self.probe = Some(Probe { request_id, sent_time: context.now, held_directory });
    }

    /// Asks again for the first view, if the relay was not ready.
    pub fn poll_readiness(&mut self, context: &mut Context, directory: &Arc<Directory>) {
        if self.view.is_none() && self.unready_count > 0 && context.is_due(self.view_request_time + READINESS_INTERVAL)
        {
            self.send_probe(context, Some(directory.clone()));
        }
    }

    /// Returns when the connection counts as dead, if it is waiting for an answer.
    pub fn get_failure_time(&self) -> Option<Timestamp> {
        let min_timeout = 2 * self.round_trip.get_timeout();
        let upload_time = Duration::from_millis(self.unanswered_bytes / SLOW_UPLINK_BYTES_PER_MS);
        Some(self.busy_period.extend_deadline(match self.view {
            None => self.last_frame_time.max(self.lookup_time) + self.connect_timeout.max(min_timeout),
            Some(_) => self.get_silence_start()? + PROBE_TIMEOUT.max(min_timeout) + upload_time,
        }))
    }

    /// Returns when the dial or the open probe is overdue.
    pub fn get_overdue_time(&self) -> Option<Timestamp> {
        let dial_time = DIAL_ROUND_TRIP_COUNT * self.round_trip.get_mean() + SUSPICION_MARGIN;
        Some(self.busy_period.extend_deadline(match self.view {
            None if self.unready_count > 0 => self.last_frame_time,
            None => self.last_frame_time + dial_time.max(MIN_DIAL_HEDGE_DELAY),
            // At most one of the reporters lies.
            Some(_) if self.reporter_ids.len() >= 2 => {
                self.get_silence_start()? + self.round_trip.get_mean() + REPORTED_MARGIN
            }
            Some(_) if self.is_reported() => {
                self.get_silence_start()? + self.round_trip.get_timeout() + REPORTED_MARGIN
            }
            Some(_) => self.get_silence_start()? + self.round_trip.get_timeout() + SUSPICION_MARGIN,
        }))
    }

    /// Takes the handshake as the first measurement of the path.
    pub fn handle_connected(&mut self, now: Timestamp, exporter: TlsExporter) {
        self.exporter = exporter;
        let dial_time = std::mem::replace(&mut self.last_frame_time, now).max(self.lookup_time);
        self.round_trip = DelayEstimator::new(now.duration_since(dial_time) / (DIAL_ROUND_TRIP_COUNT - 1));
    }

    pub fn is_overdue(&self, now: Timestamp) -> bool {
        self.get_overdue_time().is_some_and(|time| now >= time)
    }

    /// Whether another proxy has lost it, and it has sent nothing since.
    pub fn is_reported(&self) -> bool {
        !self.reporter_ids.is_empty()
    }

    pub fn is_losing_peers(&self, now: Timestamp) -> bool {
        now < self.peer_loss_time + PEER_LOSS_PERIOD
    }

    /// Whether its time is distrusted, or it is cut off from most relays.
    pub fn is_suspected(&self, now: Timestamp) -> bool {
        now < self.distrust_end_time || self.view.as_ref().is_some_and(NetworkView::is_minority)
    }

    /// Returns when a request last failed, if that is recent. The phone cannot tell whether the proxy or the target is
    /// at fault, so retries alternate between proxies, and none can withhold a reply for good.
    pub fn get_recent_failure(&self, now: Timestamp) -> Option<Timestamp> {
        self.request_failure_time.filter(|&time| now < time + REQUEST_FAILURE_PERIOD)
    }

    pub fn has_subscription(&self) -> bool {
        self.forwards.values().any(|&kind| kind == RequestKind::Subscribe)
    }

    pub fn is_unused(&self) -> bool {
        self.is_admitted() && self.forwards.is_empty() && !self.has_placeholder
    }

    /// Returns since when the proxy has owed an answer.
    pub fn get_silence_start(&self) -> Option<Timestamp> {
        self.probe.as_ref().map(|probe| probe.sent_time.max(self.last_frame_time))
    }
}
