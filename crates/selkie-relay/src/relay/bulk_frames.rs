//! Connects [`crate::network::bulk`] to the links and the phones' connections.

use selkie_protocol::wire::{self, peer_frame::Body, proxy_frame};
use selkie_protocol::{Rejection, RelayId};

use super::Relay;
use crate::common::timers::Timer;
use crate::network::bulk::Output;
use crate::{ClientAction, ConnectionId};

impl Relay {
    pub(super) fn handle_bulk_fragment(&mut self, peer: RelayId, fragment: &wire::Fragment) -> Result<(), Rejection> {
        self.context.send(peer, Body::BulkAcknowledgement(fragment.sequence));
        if let Some(body) = self.context.bulk.handle_fragment(self.context.uptime, peer, fragment)? {
            self.handle_frame(peer, body);
        }
        Ok(())
    }

    pub(super) fn handle_bulk_acknowledgement(&mut self, peer: RelayId, sequence: u64) {
        let round_trip = self.context.peers.get_min_round_trip(peer).unwrap_or_default();
        self.context.bulk.handle_acknowledgement(self.context.uptime, peer, sequence, round_trip);
    }

    /// Runs last in a flush, so that the shards leave behind all other frames.
    pub(super) fn flush_bulk_frames(&mut self) {
        let context = &mut self.context;
        let (outputs, delay) = context.bulk.take_outputs(context.uptime);
        for output in outputs {
            match output {
                Output::Fragment(peer, fragment) => context.send(peer, Body::BulkFragment(fragment)),
                Output::Read(target, open) => context.send(target, Body::StreamOpen(open)),
                Output::Reply(connection, request_id, reply) => {
                    let frame = wire::ProxyFrame { request_id, body: Some(proxy_frame::Body::Reply(reply)) };
                    context.act_on_client(ClientAction::Send(ConnectionId(connection), frame));
                }
            }
        }
        if let Some(delay) = delay {
            context.set_timer(Timer::Flush, context.uptime + delay);
        }
    }
}
