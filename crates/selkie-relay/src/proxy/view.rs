//! What the proxy tells a phone about the network.

use std::collections::BTreeMap;

use prost::Message;
use selkie_protocol::wire::proxy_frame::Body;
use selkie_protocol::{Rejection, RejectionCode, wire};

use super::{ConnectionId, Proxy};
use crate::chain::Chain;
use crate::context::Context;

impl Proxy {
    pub(super) fn send_view(
        &mut self,
        context: &mut Context,
        chain: &Chain,
        id: ConnectionId,
        request_id: u64,
        request: &wire::GetView,
    ) -> Result<(), Rejection> {
        let directory = chain.get_directory();
        let Some(checkpoint) = chain.get_signed_head().filter(|_| context.is_clock_checked) else {
            return Err(Rejection::new(RejectionCode::NotReady, "the relay has no checkpoint or network time yet"));
        };
        let mut view = self.cached_view.get_or_insert_with(|| describe_peers(context, chain)).clone();
        view.time_ms = context.now.0;
        view.checkpoint = Some(checkpoint.clone());
        if request.directory_hash != directory.hash()[..] {
            view.directory = directory.encoded().clone();
        }
        if let Some(member) = self.get_member_mut(id) {
            member.quotas.take_bytes(context.uptime, view.encoded_len())?;
        }
        self.send_frame(context, id, request_id, Body::View(view));
        Ok(())
    }
}

fn describe_peers(context: &Context, chain: &Chain) -> wire::View {
    let mut view = wire::View { reports_uploads: true, ..Default::default() };
    let mut region_round_trips = BTreeMap::new();
    for relay in chain.get_directory().relays() {
        if context.peers.is_reachable(relay.id) {
            let round_trip_ms = context.peers.get_round_trip(relay.id).as_millis() as u32;
            let shortest_ms = region_round_trips.entry(&relay.region).or_insert(round_trip_ms);
            *shortest_ms = round_trip_ms.min(*shortest_ms);
        } else {
            view.unreachable_relays.push(relay.id.0);
        }
    }
    let to_wire =
        |(region, round_trip_ms): (&String, _)| wire::RegionRoundTrip { region: region.clone(), round_trip_ms };
    view.round_trips = region_round_trips.into_iter().map(to_wire).collect();
    view
}
