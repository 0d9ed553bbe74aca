//! A fanout's order of preference among a tag's stores, from which every store derives the same pusher.

use selkie_protocol::{Group, RelayId, STORE_GROUP_SIZE};

use crate::peers::Peers;

const RANK_BITS: usize = 3;
const _: () = assert!(STORE_GROUP_SIZE <= 1 << RANK_BITS && STORE_GROUP_SIZE * RANK_BITS <= u32::BITS as usize);

/// The rank of each group member by distance, in the encoding of `RegisterPrefixes.rankings`.
#[derive(Clone, Copy)]
pub(crate) struct Ranking(pub u32);

impl Ranking {
    /// Ranks the reachable members of `group` by round-trip time, ahead of the others.
    pub fn new(group: Group, peers: &Peers) -> Self {
        let get_sort_key = |(index, id)| (!peers.is_reachable(id), peers.get_round_trip(id), index);
        let mut members: Vec<_> = group.ids().enumerate().map(get_sort_key).collect();
        members.sort_unstable();
        Self((0..).zip(members).map(|(rank, (.., index))| rank << (RANK_BITS * index)).sum())
    }

    /// Returns the nearest and the second nearest of `stores`, which are pairs of group index and id.
    pub fn select_nearest(self, stores: &[(usize, RelayId)]) -> [Option<RelayId>; 2] {
        let get_rank = |index: usize| self.0 >> (RANK_BITS * index) & ((1 << RANK_BITS) - 1);
        let find_nearest = |excluded: Option<RelayId>| {
            let candidates = stores.iter().filter(|&&(_, id)| Some(id) != excluded);
            candidates.min_by_key(|&&(index, _)| get_rank(index)).map(|&(_, id)| id)
        };
        let nearest = find_nearest(None);
        [nearest, find_nearest(nearest)]
    }
}
