use std::collections::BTreeMap;
use std::time::Duration;

use rand::rngs::ChaCha20Rng;
use rand::{RngExt, SeedableRng};
use selkie_protocol::wire::{self, operator_command::Action};
use selkie_protocol::{Directory, Epoch, Network, RejectionCode, RelayId};

use super::Fixture;
use super::roster::make_layout;
use crate::state::Registry;
use crate::state::roster::decode_directory;
use crate::testing::make_new_relay;

const MINUTE: Duration = Duration::from_secs(60);

impl Fixture {
    /// A registry that has not activated the seat table, with a lease of two minutes and a retention of ten.
    fn start_on_ring(relay_count: usize) -> Self {
        let mut fixture = Self::new(relay_count);
        let mut file = fixture.network.file.clone();
        (file.parameters.lease_s, file.parameters.retention_s, file.parameters.evidence_retention_s) = (120, 600, 120);
        fixture.network = Network::new(file).unwrap().into();
        fixture.registry = Registry::new(fixture.network.clone());
        fixture.create_checkpoint_after(Duration::ZERO);
        fixture
    }

    fn make_declaration(&self, index: usize, owner: &str) -> Action {
        Action::AdmitRelay(wire::RelayEntry {
            owner: owner.into(),
            ..self.network.file.relays[index].to_wire().unwrap()
        })
    }
}

fn list_custodians(directory: &Directory, epoch: Epoch, current_epoch: Epoch) -> Vec<RelayId> {
    let groups = directory.get_roster(epoch).into_iter().flat_map(|roster| roster.list_store_groups());
    groups.flat_map(|group| directory.get_group_custodians(epoch, group, current_epoch)).map(|relay| relay.id).collect()
}

#[test]
fn new_network_has_the_table_from_its_first_epoch_and_an_older_one_from_the_end_of_its_lease() {
    let new = Fixture::new(9);
    assert_eq!(new.registry.get_directory().hash(), new.network.plan_first_directory().hash());
    assert!(!new.registry.is_checkpoint_due(new.now, 0, MINUTE, false));

    let mut fixture = Fixture::start_on_ring(9);
    assert!(fixture.registry.is_checkpoint_due(fixture.now, 0, MINUTE, false));
    let first_epoch = fixture.registry.get_lease_end_epoch();
    for _ in 0..2 {
        fixture.registry.activate_seat_table();
        let directory = fixture.create_checkpoint_after(MINUTE).directory.clone();
        assert!(directory.list_seat_revisions().eq([first_epoch]));
        let ring = fixture.network.genesis.get_roster(fixture.now.epoch()).unwrap();
        assert_eq!(directory.get_roster(first_epoch.previous()).unwrap().hash(), ring.hash());
    }
}

#[test]
fn declaration_moves_seats_from_the_end_of_the_lease_and_outlasts_an_entry_without_one() {
    let mut fixture = Fixture::new(20);
    let first_epoch = fixture.registry.get_lease_end_epoch();
    for (index, owner) in (0..10).map(|index| (index, "alice")).chain([(0, "")]) {
        fixture.run_command(fixture.make_declaration(index, owner)).unwrap();
    }
    assert_eq!(fixture.run_command(fixture.make_declaration(0, "two words")), Err(RejectionCode::Malformed));
    let directory = fixture.create_checkpoint_after(MINUTE).directory.clone();
    let count_max_seats = |epoch| {
        let groups = directory.get_roster(epoch).unwrap().list_store_groups();
        groups.map(|group| group.members().filter(|relay| relay.owner == "alice").count()).max().unwrap()
    };
    assert!(count_max_seats(first_epoch.previous()) >= 4);
    assert_eq!(count_max_seats(first_epoch), 1);
    assert_eq!(
        directory.relays().filter(|relay| relay.owner == "alice" && relay.former_domains.len() == 1).count(),
        10
    );
}

#[test]
fn restore_keeps_a_declaration_that_an_entry_contradicts() {
    let mut fixture = Fixture::new(9);
    fixture.run_command(fixture.make_declaration(0, "alice")).unwrap();
    let directory = fixture.create_checkpoint_after(MINUTE).directory.clone();
    let chain = crate::state::PublishedChain { directory, ..fixture.describe_chain() };
    let sections = fixture.network.file.relays[..5].iter();
    let entries =
        Vec::from_iter(sections.map(|it| wire::RelayEntry { owner: "alias".into(), ..it.to_wire().unwrap() }));
    let (operator_keys, kind) = (&fixture.keys.operator_keys, wire::RestoreKind::Conditional);
    let restored = fixture.registry.continue_chain(&chain, operator_keys, &entries, fixture.now, kind).unwrap();
    let count_relays = |owner| restored.directory.relays().filter(|relay| relay.owner == owner).count();
    assert_eq!(["alice", "alias"].map(count_relays), [1, 4]);
}

#[test]
fn admission_and_restore_keep_a_declared_capacity_and_its_credit() {
    let mut fixture = Fixture::new(9);
    let create_capacity = |bandwidth_kbit_s| Some(wire::Capacity { bandwidth_kbit_s, ..wire::Capacity::DEFAULT });
    let to_entry = |section: &selkie_protocol::RelaySection| wire::RelayEntry {
        capacity: create_capacity(5000),
        ..section.to_wire().unwrap()
    };
    let entries = Vec::from_iter(fixture.network.file.relays[..5].iter().map(to_entry));
    let public_key = entries[0].public_key.clone();
    let relay_id = selkie_protocol::PublicKey::from_bytes(&public_key).unwrap().relay_id();
    let get_capacity =
        |directory: &Directory| directory.get_relay(relay_id).map(|it| (it.capacity, it.credit)).unwrap();
    let declaration = wire::Declaration { public_key, capacity: create_capacity(900_000), ..Default::default() };
    fixture.run_command(Action::Declare(declaration)).unwrap();
    let expected = get_capacity(&fixture.create_checkpoint_after(MINUTE).directory);
    assert!(expected.0 == create_capacity(900_000) && expected.1.is_some(), "{expected:?}");

    fixture.run_command(Action::AdmitRelay(entries[0].clone())).unwrap();
    let directory = fixture.create_checkpoint_after(MINUTE).directory.clone();
    assert_eq!(get_capacity(&directory), expected);

    let chain = crate::state::PublishedChain { directory, ..fixture.describe_chain() };
    let (operator_keys, kind) = (&fixture.keys.operator_keys, wire::RestoreKind::Conditional);
    let restored = fixture.registry.continue_chain(&chain, operator_keys, &entries, fixture.now, kind).unwrap();
    assert_eq!(get_capacity(&restored.directory), expected);
}

/// A successor that changed later would lack the messages, and the former one would hold them unknown to readers.
#[test]
fn no_command_or_restore_changes_the_seats_or_custodians_of_a_leased_or_retained_epoch() {
    for seed in 0..4 {
        let (rng, mut fixture) = (&mut ChaCha20Rng::seed_from_u64(seed), Fixture::start_on_ring(20));
        let (mut hashes, mut custodians) = (BTreeMap::new(), BTreeMap::new());
        for step in 0..70 {
            if step == 8 {
                fixture.registry.activate_seat_table();
            }
            let committed = fixture.create_checkpoint_after(MINUTE / 2 * rng.random_range(0..4));
            let first_epoch = (fixture.now - fixture.network.parameters().retention()).epoch().previous();
            let last_epoch = committed.checkpoint.lease_end_epoch.previous();
            for epoch in first_epoch.through(last_epoch) {
                let hash = committed.directory.get_roster(epoch).map(|roster| *roster.hash());
                assert!(hash.is_some() || epoch.0 < fixture.network.file.first_epoch);
                assert_eq!(*hashes.entry(epoch).or_insert(hash), hash, "seed {seed}, epoch {epoch}");
                for current_epoch in epoch.max(fixture.now.epoch()).through(last_epoch) {
                    let ids = list_custodians(&committed.directory, epoch, current_epoch);
                    assert_eq!(*custodians.entry((epoch, current_epoch)).or_insert(ids.clone()), ids, "seed {seed}");
                }
            }
            if step == 40 {
                let chain =
                    crate::state::PublishedChain { directory: committed.directory.clone(), ..fixture.describe_chain() };
                fixture.restore_backup(Registry::new(fixture.network.clone()), &chain);
            }
            let action = match rng.random_range(0..8) {
                0 => fixture.make_removal(rng.random_range(5..20)),
                1 => make_layout(rng.random_range(1..4)),
                2 => Action::AdmitRelay(make_new_relay(rng.random_range(1..9)).1),
                _ => fixture.make_declaration(rng.random_range(0..20), &rng.random_range(0..9).to_string()),
            };
            assert!(matches!(fixture.run_command(action), Ok(()) | Err(RejectionCode::Conflict)));
        }
        fixture.create_checkpoint_after(MINUTE);
        let directory = decode_directory(&fixture.create_checkpoint_after(20 * MINUTE).directory);
        assert_eq!(directory.seat_revisions.len(), 1, "seed {seed}");
        assert!(directory.relays.iter().all(|entry| entry.former_domains.is_empty()));
    }
}
