//! Sends shards in pieces, at the rate that the proxy grants. A faster phone would queue them ahead of that relay's texts.

use std::collections::VecDeque;
use std::time::Duration;

use selkie_protocol::wire::{ClientFrame, client_frame::Body};
use selkie_protocol::{RelayInfo, RequestKind, Timestamp};

use crate::core::context::Context;
use crate::core::{Action, ConnectionId};

/// It occupies a link of 20 Mbit/s for 7 ms.
const PIECE_BYTES: usize = 16 << 10;
/// A proxy can lower the rate to this fraction of its first. With less it could stall the upload without being replaced.
const MIN_RATE_DIVISOR: u32 = 8;

/// The frames of one connection, which keep their order.
pub struct Pacer {
    /// In bytes per second.
    rate: u32,
    first_rate: u32,
    /// Each with the time at which it may leave.
    frames: VecDeque<(Timestamp, ClientFrame)>,
    /// When the last shard has had its time.
    pub idle_time: Timestamp,
}

impl Pacer {
    pub fn new(proxy: &RelayInfo) -> Self {
        let rate = proxy.compute_upload_rate(1);
        Self { rate, first_rate: rate, frames: VecDeque::new(), idle_time: Timestamp(0) }
    }

    pub fn set_rate(&mut self, rate: u32) {
        self.rate = rate.clamp(self.first_rate / MIN_RATE_DIVISOR, self.first_rate);
    }

    pub fn push_frame(&mut self, now: Timestamp, mut frame: ClientFrame) {
        let mut time = now;
        if let Some(Body::Forward(forward)) = &mut frame.body
            && forward.kind() == RequestKind::ShardWrite
        {
            let (start_time, total_bytes, rate) = (self.idle_time.max(now), forward.sealed.len(), f64::from(self.rate));
            let get_time = |rest_bytes| start_time + Duration::from_secs_f64((total_bytes - rest_bytes) as f64 / rate);
            while forward.sealed.len() > PIECE_BYTES {
                let (time, piece) = (get_time(forward.sealed.len()), forward.sealed.split_to(PIECE_BYTES));
                self.frames.push_back((time, ClientFrame { request_id: 0, body: Some(Body::ShardPiece(piece)) }));
            }
            (time, self.idle_time) = (get_time(forward.sealed.len()), get_time(0));
        }
        self.frames.push_back((time, frame));
    }

    pub fn send_due_frames(&mut self, context: &mut Context, connection_id: ConnectionId) {
        while let Some((_, frame)) = self.frames.pop_front_if(|(time, _)| context.is_due(*time)) {
            context.actions.push_back(Action::Send(connection_id, frame));
        }
    }
}
