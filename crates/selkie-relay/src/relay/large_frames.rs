//! Connects [`crate::network::flow`] to the links and the roles.

use std::time::Duration;

use selkie_protocol::wire::{self, peer_frame::Body};
use selkie_protocol::{Rejection, RelayId};

use super::Relay;
use crate::network::flow::{Subject, decode_notice};

impl Relay {
    pub(super) fn handle_fragment(&mut self, peer: RelayId, fragment: &wire::Fragment) -> Result<(), Rejection> {
        let (sequence, uptime_ms) = (fragment.sequence, self.context.uptime.as_millis() as u64);
        self.context.send(peer, Body::Acknowledgement(wire::Acknowledgement { sequence, uptime_ms }));
        if fragment.is_first {
            self.context.peers.get_writable().extend_pong_timeout(peer);
        }
        if let Some(body) = self.context.flow.handle_fragment(peer, fragment)? {
            self.handle_frame(peer, body);
        }
        Ok(())
    }

    pub(super) fn handle_acknowledgement(&mut self, peer: RelayId, acknowledgement: wire::Acknowledgement) {
        self.detect_stall(peer);
        if let Some(round_trip) = self.context.peers.get_min_round_trip(peer) {
            self.context.flow.handle_acknowledgement(self.context.uptime, peer, acknowledgement, round_trip);
        }
    }

    /// Runs before each answer that can end an outage of `peer`.
    pub(super) fn detect_stall(&mut self, peer: RelayId) {
        if !self.context.peers.is_reachable(peer) {
            self.context.flow.record_stall(peer);
        }
    }

    /// Runs after each pong of `peer`.
    pub(super) fn detect_route_change(&mut self, peer: RelayId) {
        let has_backlog = self.context.flow.count_queued_bytes() > 0;
        if self.context.peers.get_writable().detect_route_change(
            peer,
            self.context.flow.is_window_limited(peer),
            has_backlog,
        ) {
            self.context.flow.handle_route_change(peer);
        }
    }

    pub(super) fn handle_delay_notice(&mut self, peer: RelayId, notice: wire::DelayNotice) {
        let queue_delay = Duration::from_millis(notice.queue_delay_ms);
        self.context.flow.notices.record_queue_delay(self.context.uptime, peer, queue_delay);
        let subjects = decode_notice(notice);
        self.context.flow.notices.record_received(self.context.uptime, peer, &subjects);
        self.handle_delays(peer, queue_delay, &subjects);
    }

    /// Sends what the links' windows allow, and reports what has to wait.
    pub(super) fn flush_large_frames(&mut self) {
        for (peer, body) in self.context.flow.take_frames(self.context.uptime, self.context.peers.are_links_slow()) {
            self.context.peers.get_writable().record_large_bytes(self.context.uptime, body.encoded_len());
            self.context.send(peer, body);
        }
        if !self.context.flow.get_notice_time().is_some_and(|time| self.context.is_due(time)) {
            return;
        }
        for (peer, subjects) in self.context.flow.report_delays(self.context.uptime) {
            self.store.handle_delays(&mut self.context, &subjects);
            self.handle_delays(peer, self.context.flow.get_queue_delay(self.context.uptime, peer), &subjects);
        }
        for (relay_id, notice) in self.context.flow.notices.take_unsent() {
            let queue_delay_ms = self.context.flow.get_queue_delay(self.context.uptime, relay_id).as_millis() as u64;
            self.context.send(relay_id, Body::DelayNotice(wire::DelayNotice { queue_delay_ms, ..notice }));
        }
        // Arms the timer of the next round.
        self.context.flow.get_notice_time().inspect(|&time| _ = self.context.is_due(time));
    }

    /// Postpones the timeouts that wait for `subjects` on the link to `peer`, in either direction. If few links are slow,
    /// the timeouts stay: another relay is then faster, or `peer` lies.
    fn handle_delays(&mut self, peer: RelayId, queue_delay: Duration, subjects: &[Subject]) {
        self.context.peers.get_writable().record_delayed_frame(peer, queue_delay, self.context.uptime);
        if !self.context.peers.are_links_slow() {
            return;
        }
        self.context.flow.limit_common_window(peer);
        for &subject in subjects {
            match subject {
                Subject::Stream(stream_id) => {
                    self.proxy.handle_delay(&mut self.context, peer, stream_id);
                    self.second_hop.handle_delay(&mut self.context, peer, stream_id);
                }
                Subject::Write(message_id) => self.coordinator.handle_delay(&mut self.context, peer, message_id),
                Subject::Response(_) | Subject::Push(_) => {}
            }
        }
    }
}
