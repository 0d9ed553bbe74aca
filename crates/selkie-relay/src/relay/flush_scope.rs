//! Which components a flush visits.
//!
//! A relay flushes up to 650 times a second, mostly after a few frames for one role, and finds the others' state out of
//! the cache. So it visits all of them only once in each [`TIMER_RESOLUTION`], and after a rare event.

use std::time::Duration;

use selkie_protocol::RequestKind;
use selkie_protocol::wire::peer_frame::Body;
use selkie_protocol::wire::{fanout_message, store_message};

use crate::common::context::Context;
use crate::common::timers::{TIMER_RESOLUTION, Timer, find_slot};
use crate::roles::validator;
use crate::{ClientEvent, Event};

/// The components for which events have queued work.
#[derive(Default)]
pub(super) struct FlushScope {
    pub has_proxy: bool,
    /// The coordinator and the validator.
    pub has_cell: bool,
    pub has_store: bool,
    pub has_fanout: bool,
    pub is_full: bool,
    /// The uptime at which the slot of the last full flush ends.
    slot_end_time: Duration,
}

impl FlushScope {
    /// Frames count in [`Self::add_frame`], which also sees those between this relay's roles.
    pub fn add_event(&mut self, event: &Event) {
        match event {
            Event::Frame(..) => {}
            Event::Client(ClientEvent::Frame(..)) => self.has_proxy = true,
            Event::Completed(completion) if completion.0.is::<validator::Completion>() => self.has_cell = true,
            _ => self.is_full = true,
        }
    }

    pub fn add_frame(&mut self, body: &Body) {
        use store_message::Body::{Attestation, Receipts};
        match body {
            Body::Ping(_) | Body::Pong(_) | Body::StreamReply(_) => {}
            Body::StreamOpen(open) if open.next_relay_id.is_some() => {}
            Body::StreamOpen(open) if open.kind() == RequestKind::Publish => self.has_cell = true,
            Body::Validation(_) | Body::WriteResult(_) => self.has_cell = true,
            Body::Write(_) => self.has_store = true,
            Body::Store(message) if matches!(message.body, Some(Attestation(_) | Receipts(_))) => self.has_store = true,
            Body::Fanout(message) if !matches!(message.body, Some(fanout_message::Body::Response(_))) => {
                self.has_fanout = true
            }
            _ => self.is_full = true,
        }
    }

    /// Returns the scope of a pass that starts now. After a partial one, a full one follows at the slot's end.
    pub fn take_scope(&mut self, context: &mut Context) -> Self {
        let scope = std::mem::replace(self, Self { slot_end_time: self.slot_end_time, ..Self::default() });
        if scope.is_full || context.uptime >= self.slot_end_time.min(context.timers.get_deadline(Timer::Flush)) {
            context.timers.activate(Timer::Flush);
            self.slot_end_time = find_slot(context.uptime, context.now, TIMER_RESOLUTION).1;
            return Self { has_proxy: true, has_cell: true, has_store: true, has_fanout: true, is_full: true, ..scope };
        }
        context.set_timer(Timer::Flush, self.slot_end_time);
        scope
    }
}
