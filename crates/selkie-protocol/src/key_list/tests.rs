//! Which restores a directory and a network file accept before and after a rotation of the root key.

use crate::testing::TestNetwork;
use crate::{Directory, KeyList, Rejection, Timestamp, sign_checkpoint, sign_restore, wire};
use bytes::Bytes;
use prost::Message;

/// The latest time that the first root key can sign.
const LAST_TIME: u64 = (1 << 48) - 1;

/// Returns the directory with `keys` after `restores`, each of a root key's index, a time and its first replica.
fn make_directory(test: &TestNetwork, keys: &KeyList, restores: &[(u8, u64, usize)]) -> Result<Directory, Rejection> {
    let (mut wire, mut directory) = (wire::Directory::default(), Directory::decode(&test.network, Bytes::new())?);
    for (index, &(root_index, time, first_replica)) in restores.iter().enumerate() {
        let public_keys =
            test.relay_keys[first_replica..][..5].iter().map(|keys| keys.public_key().to_wire()).collect();
        wire.handovers.push(sign_restore(
            &test.derive_root_keys(root_index),
            directory.replicas(),
            public_keys,
            Timestamp(time),
        ));
        if index + 1 < restores.len() {
            directory = Directory::decode(&test.network, wire.encode_to_vec().into())?;
        }
    }
    Directory::decode(&test.network, wire::Directory { keys: Some(keys.to_wire()), ..wire }.encode_to_vec().into())
}

#[test]
fn rotation_keeps_only_the_restore_that_it_names() {
    let (test, own_restore) = (TestNetwork::new(9), (0, 1000, 0));
    let (committed, next_key) = (test.commit_successor(), test.derive_root_keys(2).public_key());
    let restore_hash = make_directory(&test, &committed, &[own_restore]).unwrap().replicas().restore_hash();
    let rotated = committed.rotate_root(&test.derive_root_keys(1), next_key, restore_hash).unwrap();
    let held = make_directory(&test, &rotated, &[own_restore]).unwrap();
    let file = test.network.replace_keys(Some(&rotated)).unwrap();
    assert_eq!(file.id, test.network.id);

    let stolen_restores: [&[_]; 4] =
        [&[], &[(0, 1000, 4)], &[own_restore, (0, LAST_TIME, 4)], &[(0, LAST_TIME + 1, 4)]];
    for restores in stolen_restores {
        assert!(make_directory(&test, &rotated, restores).is_err(), "{restores:?}");
        let Ok(stolen) = make_directory(&test, &committed, restores) else { continue };
        assert!(stolen.replicas().check_continues(held.replicas()).is_err(), "{restores:?}");
        assert!(stolen.replicas().check_under_roots(file.keys.roots()).is_err(), "{restores:?}");
        assert!(file.check_unrevoked(stolen.replicas(), &file.genesis).is_err(), "{restores:?}");
        assert!(stolen.replicas().revocation_time() < held.replicas().revocation_time(), "{restores:?}");
    }
    // The successor's restore is valid on any chain.
    let restored = make_directory(&test, &rotated, &[(0, LAST_TIME, 4), (1, LAST_TIME + 2, 1)]).unwrap();
    restored.replicas().check_continues(held.replicas()).unwrap();

    for (root_index, is_valid) in [(0, false), (1, true), (2, false)] {
        let hash = Bytes::from(vec![0; 32]);
        let (previous_hash, root, directory_hash, delta_hash) = (hash.clone(), hash.clone(), hash.clone(), hash);
        let checkpoint = wire::Checkpoint {
            previous_hash,
            root,
            directory_hash,
            delta_hash,
            replica_set_version: 1,
            ..Default::default()
        }
        .encode_to_vec();
        let signature = sign_checkpoint(&test.derive_root_keys(root_index), &test.network.id, &checkpoint);
        let signatures = vec![wire::ReplicaSignature { signer_index: 0, signature }];
        let signed = wire::SignedCheckpoint { checkpoint: checkpoint.into(), signatures };
        assert_eq!(held.verify_checkpoint(&signed).is_ok(), is_valid, "root key {root_index}");
    }
}

#[test]
fn restore_can_neither_drop_nor_replace_a_committed_successor() {
    let test = TestNetwork::new(9);
    let (committed, thief) = (test.commit_successor(), test.derive_root_keys(7));
    let held = make_directory(&test, &committed, &[]).unwrap();
    let replaced = test.network.keys.commit_successor(&test.operator_keys, thief.public_key()).unwrap();
    let rotated = replaced.rotate_root(&thief, test.derive_root_keys(8).public_key(), None).unwrap();
    for (keys, restore, is_valid) in [
        (&*test.network.keys, (0, 1, 4), false),
        (&replaced, (0, 1, 4), false),
        (&rotated, (7, LAST_TIME + 2, 4), false),
        (&committed, (0, 1, 4), true),
    ] {
        let directory = make_directory(&test, keys, &[restore]).unwrap();
        assert_eq!(directory.replicas().check_continues(held.replicas()).is_ok(), is_valid, "{restore:?}");
    }
    assert!(committed.commit_successor(&test.operator_keys, thief.public_key()).is_err());
    assert!(committed.rotate_root(&test.operator_keys, thief.public_key(), None).is_err());
}

#[test]
fn keys_in_a_network_file_leave_the_directory_from_which_a_log_replays_unchanged() {
    let test = TestNetwork::new(5);
    let file = test.network.replace_keys(Some(&test.rotate_root())).unwrap();
    assert_eq!(file.genesis.encoded(), test.network.genesis.encoded());
    assert_eq!(file.verify_first_directory().unwrap().unwrap().encoded(), test.network.genesis.encoded());
    let other = TestNetwork::with_edit(5, |file| file.first_epoch = 1);
    assert!(other.network.replace_keys(Some(&test.rotate_root())).unwrap_err().to_string().contains("keys: "));
}
