//! The stored formats. `fixtures/` holds one frozen epoch as version 1 wrote it; later versions must still serve it.

use std::collections::BTreeSet;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use prost::Message;
use selkie_protocol::wire::{self, Coverage};
use selkie_protocol::{
    CertifiedMessage, Epoch, GroupId, Network, RelayId, RelaySection, SignatureChecker, TagPrefix, parse_toml,
};
use selkie_storage::{Disk, Location, MemoryDisk, SegmentId, Storage};

use crate::Config;
use crate::common::entry::Entry;
use crate::roles::store::index::{IndexBuilder, read_index};
use crate::roles::store::log::{RECORD_HEADER_BYTES, get_log_segment};
use crate::roles::store::provenance::Provenance;
use crate::test_cluster::{Cluster, ClusterPlan, EPOCH};

const FIXTURES: [(&str, &[u8]); 2] = [
    ("messages-1000.seg", include_bytes!("fixtures/messages-1000.seg")),
    ("index-1000.seg", include_bytes!("fixtures/index-1000.seg")),
];

#[test]
fn version_1_epoch_is_served_without_help_from_peers() {
    let mut cluster = Cluster::start_with(ClusterPlan { has_cells: false, ..Default::default() });
    let store = cluster.list_stores()[0];
    cluster.run_past_freeze(EPOCH);
    cluster.list_relays().into_iter().for_each(|relay_id| cluster.kill_relay(relay_id));
    let disk = MemoryDisk::new();
    for (name, content) in FIXTURES {
        disk.write_at(name, 0, content).and_then(|()| disk.sync(name)).unwrap();
    }
    cluster.replace_disk(store, disk);
    cluster.run_for(Duration::from_secs(1));
    let ids = cluster.list_durable_ids(store);
    assert_eq!(ids.len(), 2);
    cluster.assert_complete(&[store], EPOCH, &ids);

    // Repair checks the certificates.
    cluster
        .list_relays()
        .into_iter()
        .filter(|&id| id != store)
        .for_each(|id| cluster.replace_disk(id, MemoryDisk::new()));
    cluster.run_for(Duration::from_secs(20));
    assert_eq!(cluster.count_copies(ids[0]), 7);
}

/// Version 0.1.0 wrote this directory in a network of nine processes, where two of the votes were signed in a batch.
#[test]
fn version_1_relay_directory_opens_and_its_certificates_verify() {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("src/roles/store/tests/fixtures/relay-v1");
    let config = Config::load(&directory.join("relay.toml")).unwrap();
    let genesis = Network::load(&config.network_file).unwrap().genesis;
    let entry: RelaySection = parse_toml(&std::fs::read_to_string(directory.join("entry.toml")).unwrap()).unwrap();
    assert!(entry.name == "r7" && !entry.declines_coordination);

    let disk = MemoryDisk::new();
    for name in ["messages-29990536.seg", "incarnations-v1-0.seg"] {
        disk.write_at(name, 0, &std::fs::read(config.data_directory.join(name)).unwrap()).unwrap();
    }
    let (storage, epoch) = (Storage::new(Arc::new(disk)).unwrap(), Epoch(29_990_536));
    let (records, mut batched_count) = (storage.scan_intact(get_log_segment(epoch)).unwrap(), 0);
    for (_, record) in &records {
        let message = wire::CertifiedEnvelope::decode(&record[RECORD_HEADER_BYTES..]).unwrap();
        let signatures = message.ring_votes.iter().flat_map(|vote| &vote.signature);
        batched_count += signatures.filter(|signature| !signature.path.is_empty()).count();
        let roster = genesis.get_roster(epoch).unwrap();
        assert!(CertifiedMessage::from_wire(message, roster, &SignatureChecker::default()).is_ok());
    }
    assert_eq!((records.len(), batched_count), (40, 2));

    let claims = storage.scan_intact(SegmentId { kind: "incarnations-v1", number: 0 }).unwrap().into_iter();
    let relay_ids = claims.map(|(_, claim)| RelayId(wire::Incarnation::decode(claim).unwrap().relay_id));
    assert!(relay_ids.eq(genesis.relays().map(|relay| relay.id)));
}

#[test]
fn index_finds_the_same_entries_as_a_sorted_set() {
    let make_prefix = |number: u64| TagPrefix::from(number.to_be_bytes());
    // Prefix n has about 2n entries, so runs start and end at every offset of a page and span several pages.
    let make_entry = |number: u64| Entry {
        prefix: make_prefix(number.isqrt()),
        location: Location(number * 7 % 40_009),
        id: u128::from(number).to_le_bytes().into(),
    };
    let groups: Vec<BTreeSet<Entry>> = [127, 0, 40_000, 128].map(|count| (0..count).map(make_entry).collect()).into();
    let (storage, mut builder) = (Storage::new(Arc::new(MemoryDisk::new())).unwrap(), IndexBuilder::new(0));
    for (group_id, entries) in (0..).map(GroupId).zip(&groups) {
        builder.add_group(
            group_id,
            Provenance::new(Coverage::Intact),
            entries.iter().chain(entries.first()).copied().collect(),
        );
    }
    builder.write(&storage, Epoch(1)).unwrap();

    let result = read_index(&storage, Epoch(1), |index| {
        for (group_id, entries) in (0..).map(GroupId).zip(&groups) {
            for (number, location) in (0..=201).flat_map(|number| [(number, 0), (number, 20_000)]) {
                let first = Entry::make_lower_bound(make_prefix(number), Location(location));
                let has_prefix = |entry: &Entry| entry.prefix == first.prefix;
                let expected = entries.range(first..).copied().take_while(has_prefix).take(300);
                assert!(
                    index.list_entries(group_id, first, 300, has_prefix)?.into_iter().eq(expected),
                    "prefix {number}"
                );
            }
        }
        Ok(())
    });
    assert_eq!(result.unwrap(), Some(()));
}
