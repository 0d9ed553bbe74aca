use bytes::Bytes;
use selkie_protocol::wire::operator_command::Action;
use selkie_protocol::wire::{self, registry_request::Body};
use selkie_protocol::{RejectionCode, RelayKeys};

use super::{Fixture, Outcome};
use crate::request::sign_encoded_command;
use crate::state::Preview;
use crate::testing::{
    NEXT_ISSUER_KEY, TestMember, UNKNOWN_FIELD, add_delegate, encode_public_key, make_key_change, make_new_relay,
    make_request, rotate_issuer_key, rotate_relay_keys,
};
use crate::{RequestKeys, sign_command, verify_request};

impl Fixture {
    pub(super) fn run_command_as(&mut self, keys: &RelayKeys, action: Action) -> Result<(), RejectionCode> {
        let request = sign_command(&self.network, keys, self.registry.get_command_sequence() + 1, action);
        self.apply_request(&request).map(drop)
    }

    fn make_replacement(&self, old_index: usize, new_index: usize) -> Action {
        let [old_public_key, new_public_key] =
            [old_index, new_index].map(|index| encode_public_key(&self.keys.relay_keys[index]));
        Action::ReplaceReplica(wire::ReplaceReplica { old_public_key, new_public_key })
    }
}

fn make_admission(seed: u8) -> Action {
    Action::AdmitRelay(make_new_relay(seed).1)
}

#[test]
fn delegate_changes_only_ordinary_relays_until_it_is_revoked() {
    let (mut fixture, delegate) = (Fixture::new(9), RelayKeys::from_seed(&[9; 32]));
    let root = fixture.keys.operator_keys.clone();
    assert_eq!(fixture.run_command_as(&delegate, make_admission(1)), Err(RejectionCode::Unauthorized));
    let delegated = add_delegate(&fixture.network.keys, &root, &delegate, false);
    fixture.expect_outcome(&make_key_change(&delegated), Outcome::Done);
    fixture.reload_snapshot();

    let relay_keys = fixture.keys.relay_keys.clone();
    let standbys = Action::SetStandbys(wire::Standbys { relay_ids: vec![relay_keys[5].relay_id().0] });
    let mut moved_replica = fixture.registry.get_directory().get_relay(relay_keys[0].relay_id()).unwrap().to_wire();
    moved_replica.address = "thief.invalid:7400".into();
    fixture.run_command_as(&root, standbys.clone()).unwrap();
    for action in [
        standbys,
        fixture.make_replacement(0, 6),
        Action::AdmitRelay(moved_replica),
        Action::RemoveRelay(encode_public_key(&relay_keys[5])),
        Action::ActivateVersion(5),
        Action::ForceRecovery(wire::ForceRecovery::default()),
    ] {
        assert_eq!(fixture.run_command_as(&delegate, action), Err(RejectionCode::Unauthorized));
    }
    fixture.run_command_as(&delegate, make_admission(1)).unwrap();
    fixture.run_command_as(&delegate, Action::RemoveRelay(encode_public_key(&relay_keys[6]))).unwrap();
    assert!(delegated.edit_grants(&delegate, |_| {}).is_err());

    let revoked = delegated.edit_grants(&root, |grants| grants.delegates.clear()).unwrap();
    fixture.expect_outcome(&make_key_change(&revoked), Outcome::Done);
    fixture.expect_refusal(&make_key_change(&delegated), RejectionCode::Conflict);
    assert_eq!(fixture.run_command_as(&delegate, make_admission(2)), Err(RejectionCode::Unauthorized));
}

#[test]
fn successor_takes_the_registry_back_whatever_the_thief_has_signed() {
    let (mut fixture, thief) = (Fixture::new(9), RelayKeys::from_seed(&[9; 32]));
    let [root, successor] = [0, 1].map(|index| fixture.keys.derive_root_keys(index));
    let committed = fixture.keys.commit_successor();
    fixture.expect_outcome(&make_key_change(&committed), Outcome::Done);

    let own_successor = fixture.network.keys.commit_successor(&root, thief.public_key()).unwrap();
    let own_rotation = own_successor.rotate_root(&thief, fixture.keys.derive_root_keys(9).public_key(), None).unwrap();
    let uncommitted = fixture.network.keys.edit_grants(&root, |grants| grants.serial = u64::MAX).unwrap();
    for keys in [own_successor, own_rotation, uncommitted] {
        fixture.expect_refusal(&make_key_change(&keys), RejectionCode::Conflict);
    }
    let stolen = add_delegate(&committed, &root, &thief, true).edit_grants(&root, |grants| grants.serial = u64::MAX);
    fixture.expect_outcome(&make_key_change(&stolen.unwrap()), Outcome::Done);
    fixture.run_command_as(&thief, fixture.make_replacement(0, 8)).unwrap();

    let mut without_grants = fixture.keys.rotate_root().to_change();
    without_grants.keys.as_mut().unwrap().signature.clear();
    fixture.expect_refusal(&make_request(Body::ChangeKeys(without_grants)), RejectionCode::Unauthorized);
    for _ in 0..2 {
        fixture.expect_outcome(&make_key_change(&fixture.keys.rotate_root()), Outcome::Done);
    }
    let cancellation = Action::CancelReplacement(wire::CancelReplacement {});
    for keys in [&root, &thief] {
        assert_eq!(fixture.run_command_as(keys, cancellation.clone()), Err(RejectionCode::Unauthorized));
        // Under a valid key, such a command stops the replica.
        fixture.expect_refusal(
            &sign_encoded_command(&fixture.network, keys, UNKNOWN_FIELD.into()),
            RejectionCode::Malformed,
        );
    }
    fixture.run_command_as(&successor, cancellation).unwrap();
}

#[test]
fn largest_key_change_fits_into_a_request_after_many_rotations() {
    let mut fixture = Fixture::new(5);
    let root = fixture.keys.operator_keys.clone();
    let fill_grants = |grants: &mut wire::Grants| {
        grants.delegates = vec![wire::Delegate { public_key: encode_public_key(&root), controls_registry: true }; 8];
        grants.issuer_keys = vec![NEXT_ISSUER_KEY.get_public_key().to_der().into(); 3];
    };
    let mut keys = fixture.keys.commit_successor().edit_grants(&root, fill_grants).unwrap();
    let rotate_root = |fixture: &Fixture, keys: &selkie_protocol::KeyList, index| {
        keys.rotate_root(
            &fixture.keys.derive_root_keys(index),
            fixture.keys.derive_root_keys(index + 1).public_key(),
            None,
        )
    };
    for index in 1..32 {
        keys = rotate_root(&fixture, &keys, index).unwrap();
        // Each record of a restored network has a hash too.
        assert!(prost::Message::encoded_len(&make_key_change(&keys)) + 3 * 34 <= 2048);
        fixture.expect_outcome(&make_key_change(&keys), Outcome::Done);
    }
    assert!(rotate_root(&fixture, &keys, 32).unwrap_err().detail.contains("limit of 32 root keys"));
}

#[test]
fn members_keep_their_stake_and_only_a_revocation_voids_the_former_keys_vouchers() {
    for revokes in [false, true] {
        let (mut fixture, [member, holder, newcomer]) = (Fixture::new(5), [1, 2, 3].map(TestMember::new));
        let network = fixture.network.clone();
        let mut registration = newcomer.sign_registration(&network);
        let voucher = NEXT_ISSUER_KEY.issue_voucher(&network.id.0, &newcomer.owner_key).unwrap();
        registration.voucher.as_mut().unwrap().signature = voucher.signature.into();
        let registration = make_request(Body::Register(registration));
        fixture.expect_refusal(&registration, RejectionCode::BadVoucher);
        fixture.apply_request(&member.make_registration(&network)).unwrap();

        fixture.expect_outcome(&make_key_change(&rotate_issuer_key(&fixture.keys, revokes)), Outcome::Done);
        fixture.apply_request(&registration).unwrap();
        let result = fixture.apply_request(&holder.make_registration(&network));
        assert_eq!(result.err(), revokes.then_some(RejectionCode::BadVoucher));
        fixture.expect_outcome(&member.make_withdrawal(&network), Outcome::Leaving);
    }
}

#[test]
fn rotated_relay_keeps_its_seats_and_leased_rosters_and_its_former_key_loses_all_rights() {
    let mut fixture = Fixture::new(9);
    let (root, former) = (fixture.keys.operator_keys.clone(), fixture.keys.relay_keys[8].clone());
    let (before, epoch) = (fixture.registry.get_directory().clone(), fixture.registry.get_lease_end_epoch());
    // The volunteer has added two keys.
    let (keys, entry) = rotate_relay_keys(&rotate_relay_keys(&former).0);
    let foreign_key = encode_public_key(&fixture.keys.relay_keys[7]);
    for (signer, entry, code) in [
        (&former, entry.clone(), RejectionCode::Unauthorized),
        (&root, wire::RelayEntry { public_key: foreign_key, ..entry.clone() }, RejectionCode::Conflict),
        (&root, rotate_relay_keys(&make_new_relay(1).0).1, RejectionCode::Conflict),
    ] {
        assert_eq!(fixture.run_command_as(signer, Action::RotateRelayKey(entry)), Err(code));
    }
    fixture.run_command_as(&root, Action::RotateRelayKey(entry.clone())).unwrap();
    fixture.reload_snapshot();

    let directory = fixture.registry.get_directory().clone();
    assert_eq!(
        directory.get_roster(epoch.previous()).unwrap().hash(),
        before.get_roster(epoch.previous()).unwrap().hash()
    );
    assert_eq!(
        directory.get_roster(epoch).unwrap().get_relay(former.relay_id()).unwrap().public_key,
        keys.public_key()
    );
    let list_seats = |directory| crate::state::decode_directory(directory).seat_revisions;
    assert_eq!(list_seats(&directory.plan_seats(epoch)), list_seats(&before));

    let former_entry = before.get_relay(former.relay_id()).unwrap().to_wire();
    let disguised_entry = wire::RelayEntry { former_keys: Vec::new(), ..entry };
    for (signer, action) in [
        (&former, Action::RemoveRelay(encode_public_key(&former))),
        (&root, Action::AdmitRelay(former_entry)),
        (&root, Action::AdmitRelay(disguised_entry)),
        (&root, Action::RotateRelayKey(rotate_relay_keys(&former).1)),
    ] {
        assert_eq!(fixture.run_command_as(signer, action), Err(RejectionCode::Conflict));
    }
    fixture.run_command_as(&keys, Action::RemoveRelay(encode_public_key(&keys))).unwrap();
}

#[test]
fn restore_takes_a_replicas_newest_key_from_the_chain_or_from_its_entry() {
    for is_in_chain in [false, true] {
        let mut fixture = Fixture::new(9);
        let (root, backup) = (fixture.keys.operator_keys.clone(), fixture.registry.clone());
        let genesis = fixture.network.genesis.clone();
        let mut replicas = Vec::from_iter(genesis.replicas().ids().map(|id| genesis.get_relay(id).unwrap().to_wire()));
        let (keys, entry) = rotate_relay_keys(&fixture.keys.relay_keys[0]);
        if is_in_chain {
            fixture.run_command_as(&root, Action::RotateRelayKey(entry)).unwrap();
        } else {
            replicas[0] = entry;
        }
        fixture.create_checkpoint_after(std::time::Duration::from_secs(1));
        let chain = fixture.describe_chain();
        fixture.registry = backup;
        fixture.registry.continue_chain(&chain, &root, &replicas, fixture.now, wire::RestoreKind::Conditional).unwrap();
        let directory = fixture.create_checkpoint_after(std::time::Duration::from_secs(1)).directory.clone();
        assert_eq!(directory.replicas().find_signer(&keys).unwrap().1.public_key(), keys.public_key());
        let relay = directory.get_relay(keys.relay_id()).unwrap();
        assert_eq!(relay.get_signing_key(chain.head.lease_end_epoch.previous()), keys.get_first_key());
        assert_eq!(relay.get_signing_key(fixture.registry.get_lease_end_epoch()), keys.public_key());
        assert!(fixture.registry.list_handover_keys().is_none());
    }
}

#[test]
fn routine_delegate_replaces_only_a_key_that_has_signed_its_successor() {
    let (mut fixture, delegate) = (Fixture::new(9), RelayKeys::from_seed(&[9; 32]));
    let (root, relay_keys) = (fixture.keys.operator_keys.clone(), fixture.keys.relay_keys[8].clone());
    fixture
        .expect_outcome(&make_key_change(&add_delegate(&fixture.network.keys, &root, &delegate, false)), Outcome::Done);
    let (next_keys, entry) = rotate_relay_keys(&relay_keys);
    let other_entry = wire::RelayEntry { public_key: encode_public_key(&delegate), ..entry.clone() };
    let is_accepted = |signer, entry: &wire::RelayEntry, relay_signature| {
        let mut request = sign_command(&fixture.network, signer, 1, Action::RotateRelayKey(entry.clone()));
        let Some(Body::Command(command)) = &mut request.body else { unreachable!() };
        command.relay_signature = relay_signature;
        let keys = RequestKeys::new(&fixture.network, fixture.registry.get_directory().keys());
        let request = verify_request(&fixture.network, &keys, &request).unwrap();
        matches!(fixture.registry.preview_request(&request), Preview::Effective)
    };
    let [signature, own_signature] = [&relay_keys, &next_keys].map(|keys| keys.sign_digest(&entry.hash_keys()));
    assert!(is_accepted(&root, &entry, Bytes::new()) && is_accepted(&delegate, &entry, signature.clone()));
    for (entry, relay_signature) in [(&entry, Bytes::new()), (&entry, own_signature), (&other_entry, signature)] {
        assert!(!is_accepted(&delegate, entry, relay_signature));
    }
    // The logs of release 0.4.0 have such entries.
    fixture.run_command_as(&delegate, Action::RotateRelayKey(entry)).unwrap();
}

#[test]
fn first_successor_is_replaced_by_no_request() {
    let (mut fixture, thief) = (Fixture::new(5), RelayKeys::from_seed(&[9; 32]));
    let stolen = fixture.network.keys.commit_successor(&fixture.keys.operator_keys, thief.public_key()).unwrap();
    fixture.expect_outcome(&make_key_change(&stolen), Outcome::Done);
    // The registry cannot tell this order from the reverse one, so only a restore with a new network file undoes it.
    fixture.expect_refusal(&make_key_change(&fixture.keys.commit_successor()), RejectionCode::Conflict);
}
