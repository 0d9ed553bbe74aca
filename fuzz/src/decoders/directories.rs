//! Directories with seat tables, and the deltas between them.

use std::sync::LazyLock;

use arbitrary::Unstructured;
use prost::Message;
use selkie_protocol::testing::TestNetwork;
use selkie_protocol::{Directory, DirectoryHistory, Epoch, wire};
use selkie_sim::mutator::Mutator;

use crate::fixture::FIRST_EPOCH;

/// Large enough for several cells and groups of stores.
static NETWORK: LazyLock<TestNetwork> = LazyLock::new(|| {
    TestNetwork::with_edit(18, |file| {
        file.first_epoch = FIRST_EPOCH.0;
        for (index, relay) in file.relays.iter_mut().enumerate() {
            (relay.owner, relay.provider) = (format!("owner-{}", index % 9), format!("provider-{}", index % 6));
        }
    })
});

/// It has a rotated key, a departure and a suspension, and the seat revisions for those.
static CHANGED: LazyLock<Directory> = LazyLock::new(|| {
    let mut directory =
        wire::Directory::decode(NETWORK.rotate_relay_key(7, Epoch(FIRST_EPOCH.0 + 2)).1.encoded().clone()).unwrap();
    let replicas = NETWORK.directory.replicas();
    let is_replica = |entry: &wire::RelayEntry| {
        selkie_protocol::RelayInfo::from_wire(entry.clone()).is_ok_and(|relay| replicas.contains(relay.id))
    };
    let mut entries = directory.relays.iter_mut().filter(|entry| !is_replica(entry));
    entries.next().unwrap().end_epoch = Some(FIRST_EPOCH.0 + 4);
    let suspension =
        wire::Suspension { first_epoch: FIRST_EPOCH.0 + 6, end_epoch: Some(FIRST_EPOCH.0 + 9), handover_epoch: None };
    entries.next().unwrap().suspensions.push(suspension);
    directory.keys = Some(NETWORK.rotate_root().to_wire());
    NETWORK.plan_directory(&directory)
});

/// Edits the directory field by field, as `input` says. Each lookup must work in what decodes, and its delta must give it back.
pub fn edit_directory(input: &[u8]) -> bool {
    let numbers = NETWORK.list_relay_ids().map(|relay_id| relay_id.0.into()).chain(FIRST_EPOCH.0..FIRST_EPOCH.0 + 12);
    let mut mutator = Mutator { input: Unstructured::new(input), numbers: numbers.collect() };
    let edited = mutator.mutate_message(&wire::Directory::decode(CHANGED.encoded().clone()).unwrap());
    let Ok(directory) = Directory::decode(&NETWORK.network, edited.unwrap_or_default().encode_to_vec().into()) else {
        return false;
    };
    for epoch in Vec::from_iter(directory.list_roster_changes()) {
        directory.get_custodians(epoch, [7; 8].into(), epoch.next());
        directory.list_custodian_sets(FIRST_EPOCH, epoch);
        if let Some(roster) = directory.get_roster(epoch) {
            roster.list_cells().chain(roster.list_store_groups()).for_each(|group| assert!(group.size() > 0));
            roster.list_neighbors(roster.relays()[0].id);
            roster.list_shortfalls();
        }
    }
    let mut history = DirectoryHistory::new(&NETWORK.directory);
    [&*CHANGED, &directory].into_iter().for_each(|version| history.append_version(version));
    for held in [&*NETWORK.directory, &*CHANGED] {
        let view = wire::View { directory_delta: history.build_delta(held.hash()), ..Default::default() };
        assert!(view.extract_directory(held.encoded()).unwrap().is_none_or(|encoded| encoded == *directory.encoded()));
    }
    true
}

pub fn build_delta() -> Vec<u8> {
    let mut history = DirectoryHistory::new(&NETWORK.directory);
    history.append_version(&CHANGED);
    wire::View { directory_delta: history.build_delta(NETWORK.directory.hash()), ..Default::default() }.encode_to_vec()
}

pub fn apply_delta(input: &[u8]) -> bool {
    let encoded = wire::View::decode(input).unwrap_or_default().extract_directory(NETWORK.directory.encoded());
    encoded.ok().flatten().is_some_and(|encoded| Directory::decode(&NETWORK.network, encoded).is_ok())
}
