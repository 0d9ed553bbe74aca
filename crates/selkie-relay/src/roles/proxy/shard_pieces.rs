//! The starts of the shards that phones are uploading in pieces.

use std::collections::BTreeMap;

use bytes::Bytes;
use selkie_transport::FrameLimits;

use super::ConnectionId;

/// Of all connections together. Beyond it, the one with the oldest unfinished shard is closed.
const MAX_TOTAL_BYTES: usize = 32 << 20;
const MAX_SHARD_BYTES: usize = FrameLimits::MEMBER.max_inbound_frame_bytes;

#[derive(Default)]
pub(super) struct ShardPieces {
    /// Each with a number that orders them by their start.
    shards: BTreeMap<ConnectionId, (u64, Vec<u8>)>,
    started_count: u64,
    /// The capacities of `shards`.
    total_bytes: usize,
}

impl ShardPieces {
    /// Returns the connections that must be closed.
    pub fn add_piece(&mut self, id: ConnectionId, piece: &[u8]) -> Vec<ConnectionId> {
        self.started_count += 1;
        let (_, shard) = self.shards.entry(id).or_insert((self.started_count, Vec::new()));
        if shard.len() + piece.len() > MAX_SHARD_BYTES {
            return vec![id];
        }
        self.total_bytes -= shard.capacity();
        shard.extend_from_slice(piece);
        self.total_bytes += shard.capacity();
        let evict_oldest = || {
            let shards = (self.total_bytes > MAX_TOTAL_BYTES).then_some(&self.shards)?;
            let (&oldest_id, _) = shards.iter().min_by_key(|(_, (number, _))| number)?;
            self.take_pieces(oldest_id);
            Some(oldest_id)
        };
        std::iter::from_fn(evict_oldest).collect()
    }

    pub fn has_piece(&self, id: ConnectionId) -> bool {
        self.shards.contains_key(&id)
    }

    pub fn take_pieces(&mut self, id: ConnectionId) -> Vec<u8> {
        let (_, shard) = self.shards.remove(&id).unwrap_or_default();
        self.total_bytes -= shard.capacity();
        shard
    }

    /// Returns the pieces of `id`, followed by `end`.
    pub fn finish_shard(&mut self, id: ConnectionId, end: &[u8]) -> Bytes {
        [&self.take_pieces(id)[..], end].concat().into()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn unfinished_shards_are_bounded_and_the_oldest_goes_first() {
        let (mut pieces, piece) = (ShardPieces::default(), vec![1; 512 << 10]);
        let closed = Vec::from_iter((0..66).rev().flat_map(|id| pieces.add_piece(ConnectionId(id), &piece)));
        assert!(closed == [65, 64].map(ConnectionId) && pieces.total_bytes == MAX_TOTAL_BYTES);
        assert!(pieces.add_piece(ConnectionId(3), &piece) == [ConnectionId(3)]);
        assert_eq!(pieces.finish_shard(ConnectionId(0), &[2]), [piece, vec![2]].concat());
        assert_eq!(pieces.finish_shard(ConnectionId(0), &[2]), vec![2]);
    }
}
