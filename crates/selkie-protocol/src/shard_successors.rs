//! Where a shard goes if the store that its part names is gone or full. Stores and readers derive that independently.

use crate::{PartName, RelayId, Roster, hash_parts};

/// The relays that can hold one store's shard in its stead.
pub const MAX_SUCCESSOR_COUNT: usize = 10;

impl PartName {
    /// The name under which a successor keeps the shard of `store_id`. It does not reveal the part's name.
    pub fn derive_alias(&self, store_id: RelayId) -> PartName {
        PartName(hash_parts("selkie shard alias v1", &[&self.0, &store_id.0.to_le_bytes()]))
    }
}

impl Roster {
    /// Lists the members that can hold the shard of `store_id`, best first. The part's other `store_ids` come last.
    ///
    /// A change of the roster keeps the order of the members that stay.
    pub fn list_successors(&self, name: &PartName, store_id: RelayId, store_ids: &[RelayId]) -> Vec<RelayId> {
        let alias = name.derive_alias(store_id);
        let mut ids = Vec::from_iter(self.relays().iter().map(|relay| relay.id).filter(|&id| id != store_id));
        ids.sort_by_cached_key(|id| {
            (store_ids.contains(id), hash_parts("selkie shard successor v1", &[&alias.0, &id.0.to_le_bytes()]))
        });
        ids.truncate(MAX_SUCCESSOR_COUNT);
        ids
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;
    use crate::testing::TestNetwork;

    #[test]
    fn successors_start_with_the_relays_outside_the_part_and_differ_by_part() {
        let test = TestNetwork::new(16);
        let ids = Vec::from_iter(test.list_relay_ids());
        let lists = Vec::from_iter(
            (0..50).map(|byte| test.roster().list_successors(&PartName([byte; 32]), ids[0], &ids[..10])),
        );
        for list in &lists {
            assert_eq!(BTreeSet::from_iter(&list[..6]), BTreeSet::from_iter(&ids[10..]));
            assert!(list.len() == MAX_SUCCESSOR_COUNT && !list.contains(&ids[0]));
        }
        assert_eq!(BTreeSet::from_iter(lists.iter().map(|list| list[0])).len(), 6);
    }
}
