//! The changes of a routine delegate under protocol version 5.

use std::time::Duration;

use rand::rngs::ChaCha20Rng;
use rand::{RngExt, SeedableRng};
use selkie_protocol::wire::operator_command::Action;
use selkie_protocol::{Epoch, Hash, RejectionCode, RelayKeys, VERSION_5, wire};

use super::roster::make_layout;
use super::{Fixture, Outcome};
use crate::state::Preview;
use crate::state::roster::{MAX_DIRECTORY_BYTES, decode_directory};
use crate::testing::{add_delegate, encode_public_key, make_key_change, make_new_relay, rotate_relay_keys};
use crate::{RequestKeys, sign_command, verify_request};

const LEASE: Duration = Duration::from_secs(3600);

/// Returns a registry of version 5, and the keys of its routine delegate.
fn start_with_delegate(relay_count: usize) -> (Fixture, RelayKeys) {
    let (mut fixture, delegate) = (Fixture::new(relay_count), RelayKeys::from_seed(&[99; 32]));
    let keys = add_delegate(&fixture.network.keys, &fixture.keys.operator_keys, &delegate, false);
    fixture.expect_outcome(&make_key_change(&keys), Outcome::Done);
    fixture.run_command(Action::ActivateVersion(VERSION_5)).unwrap();
    (fixture, delegate)
}

/// Fails unless each of the `count` epochs from `first_epoch` has a roster.
fn list_roster_hashes(fixture: &Fixture, first_epoch: Epoch, count: u64) -> Vec<Hash> {
    let get_hash = |offset| *fixture.registry.get_directory().get_roster(Epoch(first_epoch.0 + offset)).unwrap().hash();
    (0..count).map(get_hash).collect()
}

#[test]
fn changes_that_the_root_key_undoes_within_a_lease_reach_no_roster() {
    let (mut fixture, delegate) = start_with_delegate(20);
    let (first_epoch, (new_keys, entry)) = (fixture.registry.get_lease_end_epoch(), make_new_relay(1));
    let expected = list_roster_hashes(&fixture, first_epoch, 130);
    for action in [Action::AdmitRelay(entry), fixture.make_removal(8), fixture.make_removal(9), make_layout(1)] {
        fixture.run_command_as(&delegate, action).unwrap();
    }
    assert_eq!([59, 60].map(|offset| fixture.count_relays(Epoch(first_epoch.0 + offset))), [20, 19]);
    fixture.create_checkpoint_after(LEASE);
    let removal = Action::RemoveRelay(encode_public_key(&new_keys));
    for action in [removal, fixture.make_admission(8, false), fixture.make_admission(9, false), make_layout(50)] {
        fixture.run_command(action).unwrap();
    }
    assert_eq!(list_roster_hashes(&fixture, first_epoch, 130), expected);
}

#[test]
fn root_key_undoes_an_admission_that_the_delegate_has_removed_later() {
    let (mut fixture, delegate) = start_with_delegate(5);
    let (first_epoch, (new_keys, entry)) = (fixture.registry.get_lease_end_epoch(), make_new_relay(1));
    let expected = list_roster_hashes(&fixture, first_epoch, 130);
    let removal = Action::RemoveRelay(encode_public_key(&new_keys));
    fixture.run_command_as(&delegate, Action::AdmitRelay(entry)).unwrap();
    fixture.create_checkpoint_after(LEASE / 2);
    fixture.run_command_as(&delegate, removal.clone()).unwrap();
    assert_eq!(fixture.count_relays(Epoch(first_epoch.0 + 60)), 6);
    fixture.run_command(removal.clone()).unwrap();
    assert_eq!(list_roster_hashes(&fixture, first_epoch, 130), expected);
    assert!(fixture.run_command_as(&delegate, removal).is_err());
}

#[test]
fn earlier_removal_keeps_the_minimum_of_relays() {
    let (mut fixture, delegate) = start_with_delegate(6);
    fixture.report_absences([&[0], &[], &[]]);
    for action in [Action::AdmitRelay(make_new_relay(1).1), fixture.make_removal(5)] {
        fixture.run_command_as(&delegate, action).unwrap();
    }
    assert_eq!(fixture.run_command(fixture.make_removal(5)), Err(RejectionCode::Conflict));
    fixture.run_command(Action::AdmitRelay(make_new_relay(2).1)).unwrap();
    fixture.run_command(fixture.make_removal(5)).unwrap();
    assert_eq!(fixture.count_relays(fixture.registry.get_lease_end_epoch()), 5);
}

#[test]
fn delayed_change_postpones_no_suspension() {
    let (mut fixture, delegate) = start_with_delegate(9);
    fixture.run_command_as(&delegate, Action::AdmitRelay(make_new_relay(1).1)).unwrap();
    let epoch = fixture.registry.get_lease_end_epoch();
    fixture.report_absences([&[8], &[], &[]]);
    assert_eq!([0, 60].map(|offset| fixture.count_relays(Epoch(epoch.0 + offset))), [8, 9]);
}

#[test]
fn every_epoch_has_a_roster_and_no_leased_one_changes_under_random_commands_and_restores() {
    for seed in 0..6 {
        let ((mut fixture, delegate), rng) = (start_with_delegate(9), &mut ChaCha20Rng::seed_from_u64(seed));
        let (root, genesis) = (fixture.keys.operator_keys.clone(), fixture.network.genesis.clone());
        let replicas = Vec::from_iter(genesis.replicas().ids().map(|id| genesis.get_relay(id).unwrap().to_wire()));
        for _ in 0..80 {
            let (epoch, lease_end_epoch) = (fixture.now.epoch(), fixture.registry.get_lease_end_epoch());
            let leased_hashes = list_roster_hashes(&fixture, epoch, lease_end_epoch.0 - epoch.0);
            let (index, (new_keys, entry)) = (rng.random_range(0..9), make_new_relay(rng.random_range(1..6)));
            let action = match rng.random_range(0..9) {
                0 | 1 => Some(Action::AdmitRelay(entry)),
                2 => Some(Action::RemoveRelay(encode_public_key(&new_keys))),
                3 | 4 => Some(fixture.make_removal(index)),
                5 => Some(fixture.make_admission(index, rng.random())),
                6 => Some(make_layout(rng.random_range(1..3))),
                7 => {
                    fixture.report_absences([&[index], &[index], &[rng.random_range(0..9)]]);
                    None
                }
                _ => {
                    let (chain, kind) = (fixture.describe_chain(), wire::RestoreKind::Conditional);
                    fixture.registry.continue_chain(&chain, &root, &replicas, fixture.now, kind).unwrap();
                    None
                }
            };
            // A command can be refused.
            _ = action.map(|action| fixture.run_command_as(if rng.random() { &root } else { &delegate }, action));
            fixture.create_checkpoint_after(Duration::from_secs(rng.random_range(1..900)));
            let hashes = list_roster_hashes(&fixture, epoch, 160);
            assert!(hashes.starts_with(&leased_hashes), "seed = {seed}");
        }
    }
}

/// Applies the command if a leader would propose it.
fn submit_command(fixture: &mut Fixture, keys: &RelayKeys, action: Action) -> bool {
    let request = sign_command(&fixture.network, keys, fixture.registry.get_command_sequence() + 1, action);
    let request_keys = RequestKeys::new(&fixture.network, fixture.registry.get_directory().keys());
    let request = verify_request(&fixture.network, &request_keys, &request).unwrap();
    matches!(fixture.registry.preview_request(&request), Preview::Effective)
        && fixture.registry.apply_request(&request).is_ok()
}

#[test]
fn routine_delegate_cannot_fill_the_directory() {
    let (mut fixture, delegate) = start_with_delegate(9);
    let root = fixture.keys.operator_keys.clone();
    let make_large_entry = |seed| {
        let (name, address) = ("n".repeat(255), "h".repeat(250) + ":7400");
        wire::RelayEntry { name, address, ..make_new_relay(seed).1 }
    };
    // These stand for earlier declarations of the delegate.
    let mut directory = decode_directory(fixture.registry.get_directory());
    let domains = wire::FormerDomains { address: make_large_entry(1).address, ..Default::default() };
    let make_domains = |end_epoch| wire::FormerDomains { end_epoch, ..domains.clone() };
    directory.relays[8].former_domains = (1..MAX_DIRECTORY_BYTES as u64 / 320).map(make_domains).collect();
    fixture.registry.directory = fixture.registry.edit_directory().edit_directory(|edited| *edited = directory);
    let is_admitted = |seed: &u8| submit_command(&mut fixture, &delegate, Action::AdmitRelay(make_large_entry(*seed)));
    assert!((1..200).contains(&(1..200).take_while(is_admitted).count()));

    let rotated_entry = rotate_relay_keys(&fixture.keys.relay_keys[7]).1;
    assert!(submit_command(&mut fixture, &root, Action::AdmitRelay(make_large_entry(200))));
    assert!(submit_command(&mut fixture, &root, Action::RotateRelayKey(rotated_entry)));
}
