//! The figures in `journal/storage-runs.md`, on real files. These run only on request:
//! `cargo test --release -p selkie-relay --lib store::tests::measurements -- --ignored --nocapture --test-threads 1`

use std::collections::BTreeMap;
use std::time::Instant;

use rand::rngs::ChaCha12Rng;
use rand::{RngExt, SeedableRng};
use selkie_protocol::testing::TestNetwork;
use selkie_protocol::wire::{self, Coverage};
use selkie_protocol::{CertifiedMessage, Epoch, GroupId, STORE_GROUP_SIZE, SignatureChecker, TagPrefix};
use selkie_rln::IdentitySecret;
use selkie_storage::{Location, Storage};

use crate::common::entry::Entry;
use crate::roles::store::archive::{FrozenEpoch, LogHistory};
use crate::roles::store::index::IndexBuilder;
use crate::roles::store::log::{Record, append_records};
use crate::roles::store::provenance::Provenance;
use crate::roles::store::read::lookup::{LogGeneration, Lookup, StoreView};

/// One store's share of 20,000 messages/s on 400 relays.
const PEAK_EPOCH_MESSAGES: usize = 20_000 * 60 * STORE_GROUP_SIZE / 400;
const DAY_EPOCHS: u64 = 1440;
const CHANNEL_COUNT: usize = 50;

#[test]
#[ignore = "a measurement that writes 1 GB"]
fn measure_lookup_of_a_day_of_50_channels() {
    let directory = tempfile::tempdir().unwrap();
    let (storage, network) = (Storage::open(directory.path()).unwrap(), TestNetwork::new(STORE_GROUP_SIZE));
    let mut rng = ChaCha12Rng::seed_from_u64(1);
    let mut queries = Vec::new();
    for epoch in (0..DAY_EPOCHS).map(Epoch) {
        let make_entry = |_| {
            let (prefix, id): ([u8; 8], [u8; 16]) = rng.random();
            Entry { prefix: prefix.into(), location: Location::FIRST, id: id.into() }
        };
        let entries: Vec<_> = (0..PEAK_EPOCH_MESSAGES).map(make_entry).collect();
        let mut builder = IndexBuilder::new(0);
        for group_id in (0..STORE_GROUP_SIZE as u32).map(GroupId) {
            let is_in_group = |entry: &Entry| network.roster().get_stores(entry.prefix).id() == group_id;
            builder.add_group(
                group_id,
                Provenance::new(Coverage::Complete),
                entries.iter().copied().filter(is_in_group).collect(),
            );
        }
        builder.write(&storage, epoch).unwrap();
        let silent_prefixes = (1..CHANNEL_COUNT).map(|_| TagPrefix::from(rng.random::<[u8; 8]>()));
        queries.push(Vec::from_iter(silent_prefixes.chain([entries[0].prefix]).map(|prefix| (epoch, prefix))));
    }

    let view = StoreView {
        notices: Default::default(),
        store_id: Default::default(),
        indexed_end_epoch: Epoch(0),
        lost_end_epoch: Epoch(0),
        damaged_epochs: Default::default(),
        directory: network.directory.clone(),
        open_indexes: BTreeMap::new(),
        defects: Default::default(),
    };
    for _ in 0..3 {
        let (start_time, mut slice_count, mut listed_count) = (Instant::now(), 0, 0);
        for queries in queries.chunks(80) {
            let read = wire::Read { ids_only: true, ..wire::Read::for_channels(queries.concat()) };
            let mut lookup = Lookup::from_read(read, view.store_id, LogGeneration([0; 8])).unwrap();
            while !lookup.is_finished() {
                lookup.run_slice(&storage, &view).unwrap();
                slice_count += 1;
            }
            listed_count += lookup.into_listing().prefix_indices.len();
        }
        assert_eq!(listed_count as u64, DAY_EPOCHS);
        println!("72,000 prefixes: {:.0?} in {slice_count} slices", start_time.elapsed());
    }
}

#[test]
#[ignore = "a measurement"]
fn measure_writing_freezing_and_checking_a_peak_epoch() {
    let network = TestNetwork::new(STORE_GROUP_SIZE);
    let mut rng = ChaCha12Rng::seed_from_u64(1);
    let make_message = |_| {
        let (secret, tag) = (IdentitySecret::generate(&mut rng), rng.random::<[u8; 16]>().into());
        network.certify(network.make_envelope(&secret, 0, Epoch(0), tag, b""))
    };
    let messages: Vec<_> = (0..PEAK_EPOCH_MESSAGES).map(make_message).collect();
    let frozen = FrozenEpoch {
        notices: Default::default(),
        own_source: Default::default(),
        has_lost_log: false,
        has_lost_disk: false,
        store_id: network.relay_keys[0].relay_id(),
        epoch: Epoch(0),
        roster: network.roster().clone(),
        directory: network.directory.clone(),
        current_epoch: Epoch(1),
    };
    for _ in 0..3 {
        let directory = tempfile::tempdir().unwrap();
        let storage = Storage::open(directory.path()).unwrap();
        let start_time = Instant::now();
        for batch in messages.chunks(64) {
            append_records(&storage, Epoch(0), &batch.iter().map(Record::new).collect::<Vec<_>>()).unwrap();
        }
        println!("append of 64 messages: {:.0?}", start_time.elapsed() / messages.len().div_ceil(64) as u32);

        let start_time = Instant::now();
        let backlog = frozen.plan_repair(&storage, LogHistory::Uninterrupted).unwrap();
        assert_eq!(backlog.stored_ids.len(), messages.len());
        let stored_bytes = storage.get_used_bytes() / messages.len() as u64;
        println!("freeze: {:.0?}, {stored_bytes} bytes per message", start_time.elapsed());

        let checker = SignatureChecker::default();
        for cache_state in ["cold", "warm"] {
            let start_time = Instant::now();
            for message in &messages[..1000] {
                CertifiedMessage::from_wire(message.to_wire(), network.roster(), &checker).unwrap();
            }
            println!("certificate check, {cache_state} cache: {:.0?}", start_time.elapsed() / 1000);
        }
    }
}
