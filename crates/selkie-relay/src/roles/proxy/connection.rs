//! The proxy's state for one phone connection.

use std::collections::BTreeMap;
use std::time::Duration;

use prost::Message;
use selkie_protocol::wire::proxy_frame::Body;
use selkie_protocol::{Rejection, RelayId, RequestKind, Timestamp, wire};
use selkie_rln::Nullifier;

use super::limits::{
    KIND_COUNT, MAX_DEFERRED_BYTES, MAX_UNAUTHENTICATED_AGE, MEMBER_IDLE_TIMEOUT, UNAUTHENTICATED_IDLE_TIMEOUT,
};
use super::{ClientAction, ConnectionId};
use crate::common::context::Context;

/// What a member's `Admit` has asked for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Purpose {
    Regular,
    Wakeup,
    Transfer,
}

impl Purpose {
    pub(super) fn from_admit(admit: &wire::Admit) -> Self {
        match (admit.is_wakeup, admit.is_transfer) {
            (true, _) => Self::Wakeup,
            (false, true) => Self::Transfer,
            (false, false) => Self::Regular,
        }
    }

    pub(super) fn can_carry(self, kind: RequestKind) -> bool {
        match kind {
            RequestKind::Publish => self != Self::Wakeup,
            RequestKind::Subscribe => self == Self::Regular,
            _ => true,
        }
    }
}

/// Where an open request is.
#[derive(Clone, Copy)]
pub(super) enum Route {
    Held { release_time: Timestamp },
    Forwarded { target: RelayId, stream_id: u64 },
}

pub(super) struct OpenRequest {
    pub(super) kind: RequestKind,
    pub(super) route: Route,
}

/// A connection's open requests by id, and their number of each kind.
#[derive(Default)]
pub(super) struct OpenRequests {
    by_id: BTreeMap<u64, OpenRequest>,
    counts: [u16; KIND_COUNT],
}

impl OpenRequests {
    pub(super) fn insert(&mut self, request_id: u64, request: OpenRequest) {
        self.remove(request_id);
        self.counts[request.kind as usize] += 1;
        self.by_id.insert(request_id, request);
    }

    pub(super) fn remove(&mut self, request_id: u64) -> Option<OpenRequest> {
        self.by_id.remove(&request_id).inspect(|request| self.counts[request.kind as usize] -= 1)
    }

    pub(super) fn count_kind(&self, kind: RequestKind) -> usize {
        self.counts[kind as usize].into()
    }

    pub(super) fn by_id(&self) -> &BTreeMap<u64, OpenRequest> {
        &self.by_id
    }
}

pub(super) struct Connection {
    id: ConnectionId,
    /// The admission nullifier, once it is verified.
    pub(super) member: Option<Nullifier>,
    pub(super) purpose: Purpose,
    /// When a member's connection ends.
    pub(super) admission_end_time: Timestamp,
    /// While an admission proof is being verified, the frames that arrived behind it.
    pub(super) backlog: Option<Vec<wire::ClientFrame>>,
    pub(super) requests: OpenRequests,
    pub(super) watch: wire::Watch,
    /// The chain's height at the phone's last view, or at the last alert about marks.
    pub(super) view_height: u64,
    pub(super) alarm_time: Option<Timestamp>,
    pub(super) frame_count: usize,
    pub(super) last_activity_time: Duration,
    /// From this uptime on, the proxy may warn of a liar again.
    pub(super) next_warning_time: Duration,
    open_time: Duration,
    deferred_frames: Vec<wire::ProxyFrame>,
    deferred_bytes: usize,
}

impl Connection {
    pub(super) fn new(id: ConnectionId, uptime: Duration) -> Self {
        Self {
            id,
            member: None,
            purpose: Purpose::Regular,
            admission_end_time: Timestamp(0),
            backlog: None,
            requests: OpenRequests::default(),
            watch: wire::Watch::default(),
            view_height: 0,
            alarm_time: None,
            frame_count: 0,
            last_activity_time: uptime,
            next_warning_time: uptime,
            open_time: uptime,
            deferred_frames: Vec::new(),
            deferred_bytes: 0,
        }
    }

    pub(super) fn is_expired(&self, &Context { uptime, now, .. }: &Context) -> bool {
        let (age, idle_duration) = (uptime - self.open_time, uptime - self.last_activity_time);
        match self.member {
            Some(_) => now >= self.admission_end_time || idle_duration > MEMBER_IDLE_TIMEOUT,
            None if self.requests.by_id.is_empty() && idle_duration > UNAUTHENTICATED_IDLE_TIMEOUT => true,
            None => age > MAX_UNAUTHENTICATED_AGE,
        }
    }

    /// Sends a frame, behind every deferred one: the phone's radio wakes anyway.
    pub(super) fn send_frame(&mut self, context: &mut Context, request_id: u64, body: Body) {
        self.send_deferred_frames(context);
        context.act_on_client(ClientAction::Send(self.id, wire::ProxyFrame { request_id, body: Some(body) }));
    }

    pub(super) fn send_due_alarm(&mut self, context: &mut Context) {
        if self.alarm_time.take_if(|time| *time <= context.now).is_some() {
            self.send_frame(context, 0, Body::Alert(wire::Alert::default()));
        }
    }

    pub(super) fn send_refusal(&mut self, context: &mut Context, request_id: u64, rejection: Rejection) {
        context.counters.count_rejection(rejection.code);
        self.send_frame(context, request_id, Body::Refusal(rejection.into()));
    }

    pub(super) fn defer_frame(&mut self, context: &mut Context, request_id: u64, body: Body) {
        let frame = wire::ProxyFrame { request_id, body: Some(body) };
        self.deferred_bytes += frame.encoded_len();
        self.deferred_frames.push(frame);
        if self.deferred_bytes > MAX_DEFERRED_BYTES {
            self.send_deferred_frames(context);
        }
    }

    pub(super) fn send_deferred_frames(&mut self, context: &mut Context) {
        self.deferred_bytes = 0;
        for frame in std::mem::take(&mut self.deferred_frames) {
            context.act_on_client(ClientAction::Send(self.id, frame));
        }
    }
}
