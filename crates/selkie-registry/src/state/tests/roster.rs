use std::collections::BTreeMap;
use std::time::Duration;

use prost::Message;
use rand::rngs::ChaCha20Rng;
use rand::{RngExt, SeedableRng};
use selkie_protocol::wire::{self, operator_command::Action};
use selkie_protocol::{Directory, Epoch, Network, NetworkFile, RejectionCode, RelayKeys, sign_handover};

use super::Fixture;
use crate::state::roster::decode_directory;
use crate::state::{Outcome, Preview, Registry};
use crate::testing::{encode_public_key, make_handover, make_new_relay};
use crate::{Request, sign_command};

const MINUTE: Duration = Duration::from_secs(60);

pub(super) fn make_layout(max_count: u32) -> Action {
    Action::SetCellLayout(wire::CellLayout { max_count, ..Default::default() })
}

impl Fixture {
    fn sign_next_command(&self, keys: &RelayKeys, action: Action) -> wire::RegistryRequest {
        sign_command(&self.network, keys, self.registry.get_command_sequence() + 1, action)
    }

    pub(super) fn run_command(&mut self, action: Action) -> Result<(), RejectionCode> {
        self.apply_request(&self.sign_next_command(&self.keys.operator_keys, action)).map(drop)
    }

    pub(super) fn make_removal(&self, index: usize) -> Action {
        Action::RemoveRelay(encode_public_key(&self.keys.relay_keys[index]))
    }

    pub(super) fn make_admission(&self, index: usize, declines_coordination: bool) -> Action {
        let mut relay = self.network.file.relays[index].clone();
        relay.declines_coordination = declines_coordination;
        Action::AdmitRelay(relay.to_wire().unwrap())
    }

    pub(super) fn count_relays(&self, epoch: Epoch) -> usize {
        self.registry.get_directory().get_roster(epoch).unwrap().relays().len()
    }
}

#[test]
fn roster_changes_start_after_the_lease_already_signed() {
    let mut fixture = Fixture::new(9);
    let join_epoch = fixture.registry.get_lease_end_epoch();
    fixture.run_command(Action::AdmitRelay(make_new_relay(1).1)).unwrap();
    assert!(fixture.create_checkpoint_after(MINUTE).has_new_directory);
    fixture.run_command(fixture.make_removal(8)).unwrap();
    fixture.create_checkpoint_after(MINUTE);
    fixture.reload_snapshot();
    assert_eq!(
        [join_epoch.previous(), join_epoch, join_epoch.next()].map(|epoch| fixture.count_relays(epoch)),
        [9, 10, 9]
    );
}

#[test]
fn commands_need_the_operator_key_and_cannot_be_replayed() {
    let (mut fixture, (relay_keys, entry)) = (Fixture::new(9), make_new_relay(1));
    let admission = Action::AdmitRelay(entry);
    fixture.expect_refusal(&fixture.sign_next_command(&relay_keys, admission.clone()), RejectionCode::Unauthorized);
    let command = fixture.sign_next_command(&fixture.keys.operator_keys, admission);
    fixture.expect_outcome(&command, Outcome::Done);
    fixture.expect_outcome(&command, Outcome::Done);
    assert_eq!(fixture.registry.get_command_sequence(), 1);

    fixture
        .expect_refusal(&fixture.sign_next_command(&relay_keys, fixture.make_removal(8)), RejectionCode::Unauthorized);
    let departure = fixture.sign_next_command(&relay_keys, Action::RemoveRelay(encode_public_key(&relay_keys)));
    fixture.expect_outcome(&departure, Outcome::Done);
    fixture.expect_refusal(&command, RejectionCode::Conflict);
    assert_eq!(fixture.count_relays(fixture.registry.get_lease_end_epoch()), 9);
}

#[test]
fn replicas_and_the_last_five_relays_stay() {
    let mut fixture = Fixture::new(6);
    assert_eq!(fixture.run_command(fixture.make_removal(0)), Err(RejectionCode::Conflict));
    assert!(fixture.registry.drop_relay(fixture.keys.relay_keys[0].relay_id()).is_err());

    let mut file = fixture.network.file.clone();
    file.relays[3..].iter_mut().for_each(|relay| relay.is_replica = false);
    let mut registry = Registry::new(Network::new(file).unwrap().into());
    assert!(registry.drop_relay(fixture.keys.relay_keys[5].relay_id()).is_ok());
    assert!(registry.drop_relay(fixture.keys.relay_keys[4].relay_id()).is_err());
}

#[test]
fn relay_can_move_and_a_removed_one_stays_listed_until_its_messages_expire() {
    let mut fixture = Fixture::new(9);
    let entry = fixture.network.file.relays[8].to_wire().unwrap();
    let relay_id = fixture.keys.relay_keys[8].relay_id();
    fixture
        .run_command(Action::AdmitRelay(wire::RelayEntry { address: "moved.invalid:1".into(), ..entry.clone() }))
        .unwrap();
    assert_eq!(fixture.registry.get_directory().get_relay(relay_id).unwrap().address, "moved.invalid:1");
    assert_eq!(fixture.count_relays(fixture.now.epoch()), 9);
    let in_other_region = Action::AdmitRelay(wire::RelayEntry { region: "other".into(), ..entry.clone() });
    assert_eq!(fixture.run_command(in_other_region), Err(RejectionCode::Conflict));

    fixture.run_command(fixture.make_removal(8)).unwrap();
    fixture.create_checkpoint_after(fixture.network.parameters().retention());
    assert!(fixture.registry.get_directory().get_relay(relay_id).is_some());
    fixture.create_checkpoint_after(fixture.network.parameters().lease() * 2);
    assert!(fixture.registry.get_directory().get_relay(relay_id).is_none());
    fixture.run_command(Action::AdmitRelay(entry)).unwrap();
}

#[test]
fn handover_needs_the_operator_and_a_majority() {
    let mut fixture = Fixture::new(9);
    let public_keys: Vec<_> = [5, 1, 2, 3, 4].map(|index| encode_public_key(&fixture.keys.relay_keys[index])).into();
    let sign = |(signer_index, keys)| wire::ReplicaSignature {
        signer_index,
        signature: sign_handover(keys, &fixture.network.id, 1, &public_keys),
    };
    let signatures: Vec<_> = (0..3).zip(&fixture.keys.relay_keys).map(sign).collect();
    let make_handover = |count| wire::ReplicaHandover {
        public_keys: public_keys.clone(),
        signatures: signatures[..count].to_vec(),
        restore_time_ms: 0,
    };
    assert!(fixture.registry.apply_handover(make_handover(3)).is_err());

    let old_public_key = encode_public_key(&fixture.keys.relay_keys[0]);
    let replacement = wire::ReplaceReplica { old_public_key, new_public_key: public_keys[0].clone() };
    fixture.run_command(Action::ReplaceReplica(replacement)).unwrap();
    assert!(fixture.registry.clone().apply_handover(make_handover(2)).is_err());
    fixture.registry.apply_handover(make_handover(3)).unwrap();
    assert_eq!(fixture.create_checkpoint_after(MINUTE).checkpoint.replica_set_version, 1);
}

#[test]
fn cell_layout_starts_after_the_lease_and_is_pruned_once_its_last_epoch_expires() {
    let mut fixture = Fixture::new(20);
    let list_max_counts = |fixture: &Fixture| -> Vec<_> {
        decode_directory(fixture.registry.get_directory()).cell_layouts.iter().map(|layout| layout.max_count).collect()
    };
    let first_epoch = fixture.registry.get_lease_end_epoch();
    assert_eq!(fixture.run_command(make_layout(0)), Err(RejectionCode::Malformed));
    fixture.run_command(make_layout(1)).unwrap();
    fixture.run_command(make_layout(2)).unwrap();
    fixture.create_checkpoint_after(MINUTE);
    fixture.run_command(make_layout(2)).unwrap();
    fixture.reload_snapshot();
    let count_cells = |epoch| fixture.registry.get_directory().get_roster(epoch).unwrap().list_cells().len();
    assert_eq!([first_epoch.previous(), first_epoch].map(count_cells), [3, 2]);

    fixture.create_checkpoint_after(fixture.network.parameters().retention());
    assert_eq!(list_max_counts(&fixture), [50, 2]);
    fixture.create_checkpoint_after(fixture.network.parameters().lease() * 2);
    assert_eq!(list_max_counts(&fixture), [2]);
}

#[test]
fn relay_declines_a_coordinator_seat_under_every_layout_until_it_accepts_again() {
    let mut fixture = Fixture::new(9);
    let list_coordinators = |fixture: &Fixture| -> Vec<_> {
        let roster = fixture.registry.get_directory().get_roster(fixture.registry.get_lease_end_epoch()).unwrap();
        roster.list_cells().flat_map(|cell| cell.ids().take(selkie_protocol::COORDINATOR_SEATS)).collect()
    };
    let relay_id = list_coordinators(&fixture)[0];
    let index = fixture.keys.relay_keys.iter().position(|keys| keys.relay_id() == relay_id).unwrap();
    let [refusal, acceptance] = [true, false].map(|declines| fixture.make_admission(index, declines));
    // A seat changes hands only once its holder declines it.
    let other_refusals = (0..9).filter(|&other| other != index).map(|other| fixture.make_admission(other, true));
    let last_actions = Vec::from_iter(other_refusals.chain([acceptance]));
    for (actions, expected) in [(vec![refusal], false), (vec![make_layout(1)], false), (last_actions, true)] {
        actions.into_iter().for_each(|action| fixture.run_command(action).unwrap());
        assert_eq!(list_coordinators(&fixture).contains(&relay_id), expected);
        fixture.create_checkpoint_after(MINUTE);
    }
}

#[test]
fn no_sequence_of_commands_changes_a_leased_or_retained_roster() {
    for seed in 0..8 {
        let (rng, mut fixture, mut hashes) = (&mut ChaCha20Rng::seed_from_u64(seed), Fixture::new(20), BTreeMap::new());
        let mut file = NetworkFile { cells: None, ..fixture.network.file.clone() };
        (file.parameters.lease_s, file.parameters.retention_s, file.parameters.evidence_retention_s) = (120, 300, 120);
        fixture.network = Network::new(file).unwrap().into();
        fixture.registry = Registry::new(fixture.network.clone());
        for _ in 0..60 {
            let committed = fixture.create_checkpoint_after(MINUTE / 2 * rng.random_range(0..4));
            let first_epoch = (fixture.now - fixture.network.parameters().retention()).epoch().previous();
            for epoch in first_epoch.through(committed.checkpoint.lease_end_epoch.previous()) {
                let hash = committed.directory.get_roster(epoch).map(|roster| *roster.hash());
                assert_eq!(*hashes.entry(epoch).or_insert(hash), hash, "seed {seed}, epoch {epoch}");
            }
            let action = match rng.random_range(0..5) {
                0 => fixture.make_removal(rng.random_range(5..20)),
                1 | 2 => make_layout(rng.random_range(1..4)),
                _ => fixture.make_admission(rng.random_range(0..20), rng.random()),
            };
            assert!(matches!(fixture.run_command(action), Ok(()) | Err(RejectionCode::Conflict)));
        }
        assert!(fixture.registry.get_command_sequence() > 40, "seed {seed}");
    }
}

#[test]
fn replacement_is_refused_before_the_handovers_outgrow_a_member_certificate() {
    for (handover_count, is_refused) in [(299, false), (300, true)] {
        let mut fixture = Fixture::new(9);
        let mut directory = decode_directory(fixture.registry.get_directory());
        directory.handovers = (1..=handover_count).map(|version| make_handover(&fixture.keys, version)).collect();
        fixture.registry.directory =
            Directory::decode(&fixture.network, directory.encode_to_vec().into()).unwrap().into();
        let [old_public_key, new_public_key] = [0, 5].map(|index| encode_public_key(&fixture.keys.relay_keys[index]));
        let action = Action::ReplaceReplica(wire::ReplaceReplica { old_public_key, new_public_key });
        let request = Request::Command {
            sequence: 1,
            action,
            digest: [1; 32],
            controls_registry: true,
            relay_signature: Default::default(),
        };
        assert_eq!(matches!(fixture.registry.preview_request(&request), Preview::Refused(_)), is_refused);
    }
}

#[test]
fn largest_cell_layout_fits_in_a_command() {
    let mut fixture = Fixture::new(9);
    let regions = Vec::from_iter((1..=8).map(|seed| seed.to_string().repeat(255)));
    for (seed, region) in (1..).zip(&regions) {
        let entry = wire::RelayEntry { region: region.clone(), ..make_new_relay(seed).1 };
        fixture.run_command(Action::AdmitRelay(entry)).unwrap();
    }
    let zones = vec![wire::Zone { weight: u32::MAX, regions }; 32];
    let layout = wire::CellLayout { first_epoch: 0, max_count: 256, zones, continents: Vec::new() };
    let mut compact = layout.compact_regions(fixture.registry.get_directory()).unwrap();
    fixture.run_command(Action::SetCompactCellLayout(compact.clone())).unwrap();
    assert_eq!(fixture.registry.get_directory().get_newest_cell_layout().unwrap().zones, layout.zones);

    compact.zones[0].relay_ids[0] = make_new_relay(9).0.relay_id().0;
    assert_eq!(fixture.run_command(Action::SetCompactCellLayout(compact)), Err(RejectionCode::Conflict));
}
