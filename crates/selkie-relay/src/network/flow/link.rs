//! The sending end of one link: its queue of large frames, and the bytes in flight.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use prost::Message;
use selkie_protocol::wire::{self, peer_frame::Body};

use super::Subject;
use super::window::{INITIAL_WINDOW_BYTES, Sample, Window};

/// A link may always have two such fragments in flight. One fills a packet.
const MIN_FRAGMENT_BYTES: usize = 1280;
/// Fewer would leave the link idle while it waits for an acknowledgement.
const FRAGMENTS_PER_WINDOW: usize = 8;
/// More bytes in whole frames can silence a link for longer than a pong may take, if the link has become slow.
const MAX_UNANNOUNCED_BYTES: usize = 48 << 10;
/// A link that was idle for [`RESTART_TIMEOUT`] may have become slow. It sends at most this much more than has been
/// acknowledged since, which allows the push and the write of the largest message.
const RESTART_BYTES: usize = 136 << 10;
const RESTART_TIMEOUT: Duration = Duration::from_secs(3);
/// A peer that acknowledges nothing makes a link hold at most this many frames, and as many flights.
const MAX_QUEUE_LENGTH: usize = 2048;
/// Two monotonic clocks drift apart by less than this share of the time.
const MAX_CLOCK_DRIFT: f64 = 0.001;

pub struct QueuedFrame {
    pub subject: Subject,
    pub body: Body,
    pub byte_count: usize,
    pub queue_time: Duration,
}

/// Bytes whose acknowledgement is awaited.
struct Flight {
    sequence: u64,
    byte_count: usize,
    send_time: Duration,
    window_bytes: usize,
    used_bytes: usize,
}

/// What decides how much a link may send now.
#[derive(Clone, Copy)]
pub struct Allowance {
    pub uptime: Duration,
    pub common_window_bytes: usize,
    /// The links with queued or unacknowledged bytes.
    pub link_count: usize,
    /// Whether bursts have to be short.
    pub are_links_slow: bool,
    /// A longer queue is passed to the driver regardless of the window. The driver closes a link that takes too little.
    pub max_queued_bytes: usize,
}

#[derive(Default)]
pub struct Link {
    queue: VecDeque<QueuedFrame>,
    queued_bytes: usize,
    /// The unsent end of the first queued frame, once a fragment of it has left.
    remainder: Bytes,
    flights: VecDeque<Flight>,
    flight_bytes: usize,
    last_sequence: u64,
    /// The flights up to this one have waited for an outage.
    last_stalled_sequence: u64,
    /// Since the link was last idle for [`RESTART_TIMEOUT`].
    acknowledged_bytes: usize,
    /// Acknowledged since the link was last idle at all.
    burst_bytes: usize,
    last_acknowledgement_time: Duration,
    pub window: Window,
    /// The least recent difference between an acknowledgement's arrival and its `uptime_ms`, in seconds.
    min_clock_offset: Option<f64>,
}

impl Link {
    pub fn is_idle(&self) -> bool {
        self.queue.is_empty() && self.flights.is_empty()
    }

    /// Forgets everything but the window.
    pub fn clear(&mut self) {
        *self = Self { window: self.window, ..Self::default() };
    }

    pub fn record_stall(&mut self) {
        self.last_stalled_sequence = self.last_sequence;
    }

    pub fn reset_clock_offset(&mut self) {
        self.min_clock_offset = None;
    }

    pub fn get_oldest_queue_time(&self) -> Option<Duration> {
        self.queue.front().map(|frame| frame.queue_time)
    }

    pub fn get_queue_length(&self) -> usize {
        self.queue.len()
    }

    pub fn get_queued_bytes(&self) -> usize {
        self.queued_bytes
    }

    pub fn is_too_long(&self) -> bool {
        self.queue.len() > MAX_QUEUE_LENGTH
    }

    pub fn list_frames(&self) -> impl Iterator<Item = &QueuedFrame> {
        self.queue.iter()
    }

    pub fn contains(&self, subject: Subject) -> bool {
        self.queue.iter().any(|frame| frame.subject == subject)
    }

    /// The subjects of the frames that were queued before `end_time`, if they wait because the link is slow.
    pub fn list_delayed(&self, end_time: Duration) -> impl Iterator<Item = Subject> {
        let is_delayed = move |frame: &&QueuedFrame| self.window.has_been_late() && frame.queue_time < end_time;
        self.queue.iter().take_while(is_delayed).map(|frame| frame.subject)
    }

    pub fn push_frame(&mut self, frame: QueuedFrame) {
        if self.is_idle() && frame.queue_time > self.last_acknowledgement_time + RESTART_TIMEOUT {
            self.acknowledged_bytes = 0;
        }
        if self.is_idle() {
            self.burst_bytes = 0;
        }
        self.queued_bytes += frame.byte_count;
        self.queue.push_back(frame);
    }

    /// Drops the frames of `subject`, even one of which fragments have left.
    pub fn cancel_frames(&mut self, subject: Subject) {
        if self.queue.front().is_some_and(|frame| frame.subject == subject) {
            self.remainder = Bytes::new();
        }
        self.queue.retain(|frame| frame.subject != subject);
        self.queued_bytes = self.queue.iter().map(|frame| frame.byte_count).sum();
    }

    /// Passes to `send` what the window allows: a frame whole if it fits, and otherwise in fragments. Whole frames that
    /// use little of an idle link's window are acknowledged only if `is_sampled` says so.
    pub fn send_frames(&mut self, allowance: Allowance, is_sampled: impl FnOnce() -> bool, mut send: impl FnMut(Body)) {
        let window_bytes = self.window.get_bytes(allowance.common_window_bytes);
        let max_bytes = (window_bytes / allowance.link_count)
            .clamp(2 * MIN_FRAGMENT_BYTES, RESTART_BYTES.saturating_add(self.acknowledged_bytes));
        // A whole window at once would all queue at a slow uplink, so each burst then has a slow start.
        let ramp_bytes = INITIAL_WINDOW_BYTES.saturating_add(self.burst_bytes);
        let max_bytes = if allowance.are_links_slow { max_bytes.min(ramp_bytes) } else { max_bytes };
        let (fragment_bytes, mut whole_bytes) = ((max_bytes / FRAGMENTS_PER_WINDOW).max(MIN_FRAGMENT_BYTES), 0);
        while let Some(frame) = self.queue.front() {
            let is_overflowing = self.queued_bytes > allowance.max_queued_bytes || self.is_too_long();
            let fits = |byte_count| is_overflowing || self.flight_bytes + whole_bytes + byte_count <= max_bytes;
            if self.remainder.is_empty() && fits(frame.byte_count) {
                if (whole_bytes..whole_bytes + frame.byte_count).contains(&MAX_UNANNOUNCED_BYTES) {
                    send(Body::Fragment(wire::Fragment { is_first: true, ..Default::default() }));
                }
                whole_bytes += frame.byte_count;
                self.pop_frame().into_iter().for_each(&mut send);
            } else if fits(fragment_bytes) {
                if self.remainder.is_empty() {
                    self.remainder = wire::PeerFrame { body: Some(frame.body.clone()) }.encode_to_vec().into();
                }
                let is_first = self.remainder.len() == frame.byte_count;
                let data = self.remainder.split_to(self.remainder.len().min(fragment_bytes));
                let (is_last, byte_count) = (self.remainder.is_empty(), std::mem::take(&mut whole_bytes) + data.len());
                let sequence = self.start_flight(allowance, byte_count);
                send(Body::Fragment(wire::Fragment { sequence, data, is_first, is_last }));
                if is_last {
                    self.pop_frame();
                }
            } else {
                break;
            }
        }
        if whole_bytes > 0 && (!self.is_idle() || 4 * whole_bytes > max_bytes || is_sampled()) {
            let sequence = self.start_flight(allowance, whole_bytes);
            send(Body::Fragment(wire::Fragment { sequence, ..Default::default() }));
        }
    }

    fn pop_frame(&mut self) -> Option<Body> {
        let frame = self.queue.pop_front()?;
        // An empty remainder would still hold the frame's memory.
        (self.queued_bytes, self.remainder) = (self.queued_bytes - frame.byte_count, Bytes::new());
        Some(frame.body)
    }

    fn start_flight(&mut self, allowance: Allowance, byte_count: usize) -> u64 {
        if self.flights.len() == MAX_QUEUE_LENGTH {
            self.flight_bytes -= self.flights.pop_front().map_or(0, |flight| flight.byte_count);
        }
        self.last_sequence += 1;
        self.flight_bytes += byte_count;
        self.flights.push_back(Flight {
            sequence: self.last_sequence,
            byte_count,
            send_time: allowance.uptime,
            window_bytes: self.window.get_bytes(allowance.common_window_bytes),
            used_bytes: self.flight_bytes * allowance.link_count,
        });
        self.last_sequence
    }

    /// For how many seconds an acknowledgement that the peer sent at `peer_uptime_ms` has queued. This link's frames did not cause that.
    fn measure_return_delay(&mut self, uptime: Duration, peer_uptime_ms: u64) -> f64 {
        let offset = uptime.as_secs_f64() - peer_uptime_ms as f64 / 1000.0;
        let elapsed = uptime - std::mem::replace(&mut self.last_acknowledgement_time, uptime);
        let aged = self.min_clock_offset.map_or(offset, |min| min + elapsed.as_secs_f64() * MAX_CLOCK_DRIFT);
        offset - *self.min_clock_offset.insert(offset.min(aged))
    }

    /// Takes the acknowledgement of everything up to its fragment. `round_trip` is that of the pings.
    pub fn handle_acknowledgement(
        &mut self,
        uptime: Duration,
        wire::Acknowledgement { sequence, uptime_ms }: wire::Acknowledgement,
        round_trip: Duration,
        common_window_bytes: &mut usize,
    ) {
        let return_delay_s = self.measure_return_delay(uptime, uptime_ms);
        while let Some(Flight { byte_count, send_time, window_bytes, used_bytes, .. }) =
            self.flights.pop_front_if(|flight| flight.sequence <= sequence)
        {
            self.flight_bytes -= byte_count;
            self.burst_bytes = self.burst_bytes.saturating_add(byte_count);
            self.acknowledged_bytes = self.acknowledged_bytes.saturating_add(byte_count);
            let round_trip =
                round_trip + Duration::from_secs_f64(return_delay_s.min((uptime - send_time).as_secs_f64()));
            let sample =
                Sample { window_bytes, used_bytes, round_trip, delay: (uptime - send_time).saturating_sub(round_trip) };
            if sequence > self.last_stalled_sequence {
                self.window.record_sample(common_window_bytes, &sample);
            }
        }
    }
}
