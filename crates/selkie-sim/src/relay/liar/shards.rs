//! The liar as a store of shards. It signs for each without storing it, and answers a read with an altered shard or none.

use std::collections::VecDeque;

use rand::CryptoRng;
use selkie_protocol::wire::peer_frame::Body;
use selkie_protocol::wire::{self, reply};
use selkie_protocol::{Part, PartName, Reassembler, RelayId, RelayKeys, ReplySealer, RequestKind, open_request};
use selkie_relay::{Action, Event};
use selkie_transport::FrameLimits;

const MAX_REMEMBERED_SHARDS: usize = 64;

pub(super) struct ShardLiar {
    reassembler: Reassembler<RelayId>,
    /// Oldest first.
    altered_shards: VecDeque<(PartName, wire::Shard)>,
}

impl ShardLiar {
    pub fn new() -> Self {
        Self {
            reassembler: Reassembler::new(FrameLimits::PEER.max_inbound_frame_bytes),
            altered_shards: VecDeque::new(),
        }
    }

    /// Takes bulk fragments in the relay's place, so that both see whole frames whenever the lies start.
    pub fn reassemble_event(&mut self, event: Event, actions: &mut Vec<Action>) -> Option<Event> {
        let Event::Frame(sender, wire::PeerFrame { body: Some(Body::BulkFragment(fragment)) }) = &event else {
            return Some(event);
        };
        actions
            .push(Action::Send(*sender, wire::PeerFrame { body: Some(Body::BulkAcknowledgement(fragment.sequence)) }));
        self.reassembler.add_fragment(*sender, fragment).ok()?.map(|frame| Event::Frame(*sender, frame))
    }

    pub fn forge_reply(
        &mut self,
        keys: &RelayKeys,
        open: &wire::StreamOpen,
        rng: &mut impl CryptoRng,
    ) -> Option<(reply::Body, ReplySealer)> {
        match open.kind() {
            RequestKind::ShardWrite => {
                let (write, sealer) = open_request::<wire::ShardWrite>(keys, open.kind(), &open.sealed, rng).ok()?;
                let (part, shard) = (Part::from_wire(write.part.as_ref()).ok()?, write.shard?);
                let data = shard.data.iter().map(|byte| !byte).collect();
                self.altered_shards.push_back((part.name, wire::Shard { data, ..shard }));
                self.altered_shards.drain(..self.altered_shards.len().saturating_sub(MAX_REMEMBERED_SHARDS));
                Some((reply::Body::ShardReceipt(part.sign_receipt(keys)), sealer))
            }
            RequestKind::ShardRead => {
                let (read, sealer) = open_request::<wire::ShardRead>(keys, open.kind(), &open.sealed, rng).ok()?;
                let shard = self.altered_shards.iter().find(|(name, _)| read.name == name.0[..]);
                let missing = reply::Body::ShardMissing(wire::ShardMissing {});
                Some((shard.map_or(missing, |(_, shard)| reply::Body::Shard(shard.clone())), sealer))
            }
            _ => None,
        }
    }
}
