//! Which signatures a relay accepts, keeps and follows.

use std::cell::RefCell;
use std::rc::Rc;

use bytes::Bytes;
use prost::Message;
use selkie_protocol::wire::peer_frame::Body;
use selkie_protocol::wire::{self, chain_message};
use selkie_protocol::{RelayKeys, hash_bytes, sign_checkpoint, sign_restore};
use selkie_storage::MemoryDisk;

use super::cluster::{Cluster, SECOND, START_EPOCH};
use crate::chain::restore::describe_chain;
use crate::common::log_writer::MAX_APPENDED_COUNT;

#[test]
fn surplus_data_in_an_update_is_neither_kept_nor_passed_on() {
    let paddings: [fn(&mut Vec<wire::ReplicaSignature>); 4] = [
        |signatures| signatures.resize(1000, wire::ReplicaSignature::default()),
        |signatures| signatures[4].signature = vec![0; 520 << 10].into(),
        |signatures| signatures[4] = signatures[0].clone(),
        |_| {},
    ];
    for pad_signatures in paddings {
        let mut cluster = Cluster::start(20);
        let directory = cluster.network.directory.encoded().clone();
        cluster.filter = Box::new(move |from, _, mut body| {
            if let (0, Body::Chain(wire::ChainMessage { body: Some(chain_message::Body::Update(update)) })) =
                (from, &mut body)
            {
                pad_signatures(&mut update.checkpoint.as_mut()?.signatures);
                update.directory = directory.clone();
            }
            Some(body)
        });
        cluster.add_member(1);
        cluster.run_until_all(SECOND, |_, chain| chain.get_height() == 2);
        for node in &cluster.nodes {
            assert!(node.chain.follower.chain_state().unwrap().export_after(1).1.eq(&cluster.registry.updates[1..]));
        }
    }
}

/// Returns the registry's head as the checkpoint of a restore onto relays 4 to 8, which `keys` signs.
pub fn make_restored_snapshot(cluster: &Cluster, keys: &RelayKeys) -> wire::ChainSnapshot {
    make_snapshot_with_kind(cluster, keys, wire::RestoreKind::Unconditional)
}

fn make_snapshot_with_kind(cluster: &Cluster, keys: &RelayKeys, kind: wire::RestoreKind) -> wire::ChainSnapshot {
    let (network, snapshot) = (&cluster.network.network, cluster.registry.make_snapshot());
    let public_keys = cluster.network.relay_keys[4..].iter().map(|keys| keys.public_key().as_bytes().to_vec().into());
    let mut directory = wire::Directory::decode(snapshot.directory).unwrap();
    directory.handovers.push(sign_restore(keys, network.genesis.replicas(), public_keys.collect(), cluster.get_time()));
    let directory = Bytes::from(directory.encode_to_vec());
    let mut head = wire::Checkpoint::decode(snapshot.checkpoint.unwrap().checkpoint).unwrap();
    // The head that a conditional restore continues is 1 ms older, and so does not block it.
    head.time_ms += u64::from(kind == wire::RestoreKind::Conditional);
    let directory_hash = hash_bytes(&directory).to_vec().into();
    let checkpoint =
        wire::Checkpoint { directory_hash, replica_set_version: 1, restore_kind: kind.into(), ..head }.encode_to_vec();
    let signatures =
        vec![wire::ReplicaSignature { signer_index: 0, signature: sign_checkpoint(keys, &network.id, &checkpoint) }];
    let checkpoint = Some(wire::SignedCheckpoint { checkpoint: checkpoint.into(), signatures });
    wire::ChainSnapshot { checkpoint, directory, bucket_roots: snapshot.bucket_roots }
}

#[test]
fn restored_chain_replaces_the_former_replicas_chain_only_with_the_operators_signature() {
    let mut cluster = Cluster::start(9);
    cluster.add_member(1);
    let restored = make_restored_snapshot(&cluster, &cluster.network.operator_keys);
    let forged = make_restored_snapshot(&cluster, &cluster.network.relay_keys[0]);
    cluster.add_member(2);
    cluster.run_for(SECOND);
    cluster.deliver_chain_message(8, 8, chain_message::Body::Snapshot(forged));
    assert_eq!(cluster.nodes[8].chain.get_height(), 3);

    cluster.deliver_chain_message(8, 8, chain_message::Body::Snapshot(restored.clone()));
    let update = wire::ChainUpdate { checkpoint: restored.checkpoint.clone(), ..wire::ChainUpdate::default() };
    (1..8).for_each(|index| cluster.deliver_chain_message(8, index, chain_message::Body::Update(update.clone())));
    // Relay 0 keeps offering the longer chain.
    cluster.run_for(15 * SECOND);
    cluster.deliver_chain_message(1, 1, chain_message::Body::Snapshot(cluster.registry.make_snapshot()));
    // The former replicas' keys sign a successor of the restored checkpoint, with a directory that omits the restore.
    let (genesis, head) = (&cluster.network.directory, restored.checkpoint.clone().unwrap().checkpoint);
    let successor = wire::Checkpoint {
        height: cluster.nodes[3].chain.get_height() + 1,
        previous_hash: hash_bytes(&head).to_vec().into(),
        directory_hash: genesis.hash().to_vec().into(),
        delta_hash: hash_bytes(&[]).to_vec().into(),
        replica_set_version: 0,
        ..wire::Checkpoint::decode(head).unwrap()
    };
    let checkpoint = Some(cluster.network.sign_checkpoint(&successor));
    let update = wire::ChainUpdate { checkpoint, directory: genesis.encoded().clone(), ..Default::default() };
    cluster.deliver_chain_message(0, 3, chain_message::Body::Update(update));
    cluster.restart_node(2);
    assert!(cluster.nodes[1..].iter().all(|node| node.chain.get_signed_head() == restored.checkpoint.as_ref()));
}

#[test]
fn relays_leave_a_revoked_chain_of_any_height_while_the_restored_registry_signs_nothing() {
    for revoked_count in [0, 1, 10] {
        let mut cluster = Cluster::start(9);
        cluster.add_member(1);
        cluster.run_for(SECOND);
        cluster.partition(|index| index == 8);
        let revoked = cluster.registry.make_update(cluster.get_time(), false);
        let wire::ChainSnapshot { checkpoint, directory, .. } =
            make_restored_snapshot(&cluster, &cluster.network.operator_keys);
        let restored = wire::ChainUpdate { checkpoint, directory, ..revoked.clone() };
        cluster.deliver_chain_message(8, 8, chain_message::Body::Update(restored.clone()));
        if revoked_count > 0 {
            cluster.deliver_chain_message(0, 0, chain_message::Body::Update(revoked));
        }
        (1..revoked_count).for_each(|number| _ = cluster.add_member(1 + number));
        cluster.run_for(10 * SECOND);
        assert_eq!(cluster.nodes[7].chain.get_height(), u64::from(2 + revoked_count));

        // Only relay 0 gets the head of relay 8.
        cluster.heal();
        let (peer, node) = (cluster.nodes[0].context.id, &mut cluster.nodes[8]);
        node.chain.handle_link_up(&mut node.context, peer);
        cluster.run_until_all(3 * SECOND, |_, chain| chain.get_signed_head() == restored.checkpoint.as_ref());
        if revoked_count == 0 {
            let count_updates =
                |index: usize| cluster.nodes[index].chain.follower.chain_state().unwrap().export_after(1).1.count();
            assert!((0..9).all(|index| count_updates(index) == 2), "a snapshot has replaced a prefix of the chain");
        }
    }
}

#[test]
fn only_a_signed_later_checkpoint_blocks_a_conditional_restore() {
    let mut cluster = Cluster::start(9);
    cluster.add_member(1);
    cluster.run_for(SECOND);
    cluster.partition(|index| index == 8);
    let restored = make_snapshot_with_kind(&cluster, &cluster.network.operator_keys, wire::RestoreKind::Conditional);
    cluster.add_member(2);
    cluster.run_for(SECOND);
    for index in [7, 8] {
        cluster.deliver_chain_message(index, index, chain_message::Body::Snapshot(restored.clone()));
    }
    assert_eq!([7, 8].map(|index| cluster.nodes[index].chain.get_height()), [3, 2]);
    for (signature_count, expected) in [(2, None), (3, Some(3))] {
        let mut signed = cluster.registry.make_snapshot().checkpoint.unwrap();
        signed.signatures.truncate(signature_count);
        let head = wire::ChainHead { checkpoint: Some(signed), ..Default::default() };
        let node = &mut cluster.nodes[8];
        node.chain.follower.handle_head(&mut node.context, None, head);
        assert_eq!(node.chain.follower.conflicts.find_height(&node.context), expected);
    }
}

#[test]
fn wiped_relay_confirms_no_restore_after_a_restart() {
    for (is_wiped, expected_height) in [(true, 0), (false, 1)] {
        let mut cluster = Cluster::start(9);
        let restored =
            make_snapshot_with_kind(&cluster, &cluster.network.operator_keys, wire::RestoreKind::Conditional);
        let heights = Rc::new(RefCell::new(Vec::new()));
        let sent_heights = heights.clone();
        cluster.filter = Box::new(move |from, to, frame| {
            if let Body::Registry(wire::RegistryMessage { body: Some(body) }) = &frame
                && let (3, wire::registry_message::Body::ConfirmedHeight(height)) = (from, body)
            {
                sent_heights.borrow_mut().push(*height);
            }
            (from != 3 && to != 3).then_some(frame)
        });
        cluster.run_for(SECOND);
        if is_wiped {
            cluster.disks[3] = MemoryDisk::new().into();
            cluster.restart_node(3);
        }
        cluster.deliver_chain_message(3, 3, chain_message::Body::Snapshot(restored));
        for _ in 0..2 {
            cluster.run_for(SECOND);
            cluster.restart_node(3);
            heights.borrow_mut().clear();
            cluster.run_for(SECOND);
            assert_eq!(cluster.nodes[3].chain.get_height(), 1);
            assert_eq!(heights.borrow().iter().max(), Some(&expected_height), "is_wiped {is_wiped}");
        }
    }
}

/// A replica counts each height above 0 toward the half that lets it resume on an older disk.
#[test]
#[should_panic(expected = "known limit: the wiped relay confirms the older chain")]
fn known_limit_wiped_relay_that_has_copied_an_older_chain_confirms_its_height() {
    let mut cluster = Cluster::start(9);
    // Relay 7 keeps the older chain, as after a rollback.
    cluster.partition(|index| index == 7);
    cluster.add_member(1);
    cluster.run_for(5 * SECOND);
    assert_eq!([7, 8].map(|index| cluster.nodes[index].chain.get_height()), [1, 2]);

    cluster.partition(|index| index >= 7);
    cluster.disks[8] = MemoryDisk::new().into();
    cluster.restart_node(8);
    cluster.run_for(30 * SECOND);
    assert_eq!(cluster.nodes[8].chain.get_height(), 1);

    // The replicas get its confirmation, and it gets no later checkpoint.
    cluster.filter = Box::new(|_, _, body| matches!(body, Body::Registry(_)).then_some(body));
    cluster.confirmed_heights.clear();
    cluster.restart_node(8);
    cluster.run_for(SECOND);
    assert_ne!(cluster.confirmed_heights.get(&8), Some(&1), "known limit: the wiped relay confirms the older chain");
}

#[test]
fn later_chain_that_was_unreadable_replaces_a_conditional_restore() {
    let mut cluster = Cluster::start(9);
    cluster.add_member(1);
    cluster.run_for(SECOND);
    let restored = make_snapshot_with_kind(&cluster, &cluster.network.operator_keys, wire::RestoreKind::Conditional);
    cluster.add_member(2);
    cluster.run_for(SECOND);
    cluster.partition(|index| index == 8);
    cluster.disks[8].mark_bad_sector("chain-0.seg", 0);
    cluster.restart_node(8);
    cluster.deliver_chain_message(8, 8, chain_message::Body::Snapshot(restored));
    cluster.run_for(SECOND);
    assert_eq!(cluster.nodes[8].chain.get_height(), 2);
    cluster.disks[8].clear_bad_sectors();
    cluster.run_for(25 * SECOND);
    cluster.restart_node(8);
    assert_eq!(cluster.nodes[8].chain.get_height(), 3);
}

#[test]
fn deltas_for_a_restore_outlive_the_rewrite_of_the_stored_chain() {
    let mut cluster = Cluster::start(5);
    for number in 1..6 {
        cluster.skip_to(START_EPOCH.start_time() + number * 60 * SECOND);
        cluster.add_member(number);
    }
    for _ in 0..MAX_APPENDED_COUNT {
        cluster.publish_checkpoint(false);
    }
    cluster.run_for(SECOND);
    cluster.restart_node(0);
    let history = describe_chain(cluster.nodes[0].chain.follower.chain_state_mut().unwrap()).unwrap().history;
    assert_eq!(history[1..].iter().map(|(_, delta)| delta.as_ref().unwrap().leaves.len()).sum::<usize>(), 5);
}

fn publish_keys(cluster: &mut Cluster, keys: &selkie_protocol::KeyList) -> u64 {
    let directory = cluster.network.edit_directory(|directory| directory.keys = Some(keys.to_wire()));
    cluster.registry.directory = directory.encoded().clone();
    cluster.publish_checkpoint(false)
}

#[test]
fn relays_that_have_seen_a_rotation_refuse_the_former_root_key_and_win_back_one_that_was_offline() {
    let mut cluster = Cluster::start(9);
    let (committed, rotated) = (cluster.network.commit_successor(), cluster.network.rotate_root());
    let without_successor = make_restored_snapshot(&cluster, &cluster.network.operator_keys);
    publish_keys(&mut cluster, &committed);
    cluster.run_for(SECOND);
    cluster.deliver_chain_message(8, 8, chain_message::Body::Snapshot(without_successor));
    assert_eq!(cluster.nodes[8].chain.get_height(), 2);

    let stolen = make_restored_snapshot(&cluster, &cluster.network.operator_keys);
    cluster.partition(|index| index == 8);
    let height = publish_keys(&mut cluster, &rotated);
    cluster.run_for(SECOND);
    cluster.restart_node(7);
    for index in [6, 7, 8] {
        cluster.deliver_chain_message(index, index, chain_message::Body::Snapshot(stolen.clone()));
    }
    cluster.run_for(SECOND);
    let is_captured = |index: usize| cluster.nodes[index].chain.get_signed_head() == stolen.checkpoint.as_ref();
    assert_eq!([6, 7, 8].map(is_captured), [false, false, true]);

    cluster.heal();
    cluster.restart_node(8);
    cluster.run_until_all(5 * SECOND, |_, chain| {
        chain.get_height() == height && **chain.get_directory().keys() == rotated
    });
    assert!(cluster.nodes.iter().all(|node| node.chain.follower.conflicts.find_height(&node.context).is_none()));
}

#[test]
fn later_network_file_keeps_a_stored_chain_only_up_to_the_restore_that_its_rotation_names() {
    let mut cluster = Cluster::start(9);
    let (test, mut hash) =
        (cluster.network.clone(), cluster.nodes[0].chain.follower.chain_state().unwrap().checkpoint().hash);
    let (mut directory, mut restore_hashes) = (test.directory.clone(), vec![None]);
    cluster.filter = Box::new(|_, _, _| None);
    // Relay 0 follows two restores as updates.
    for version in 1..=2 {
        let public_keys = test.relay_keys[..5].iter().map(|keys| keys.public_key().to_wire()).collect();
        let mut next = wire::Directory::decode(directory.encoded().clone()).unwrap();
        next.handovers.push(sign_restore(
            &test.operator_keys,
            directory.replicas(),
            public_keys,
            cluster.get_time() + version * SECOND,
        ));
        directory = test.plan_directory(&next).into();
        restore_hashes.push(directory.replicas().restore_hash());
        let signed = test.sign_checkpoint(&wire::Checkpoint {
            height: u64::from(version) + 1,
            previous_hash: hash.to_vec().into(),
            directory_hash: directory.hash().to_vec().into(),
            delta_hash: hash_bytes(&[]).to_vec().into(),
            replica_set_version: version,
            ..wire::Checkpoint::decode(cluster.registry.make_snapshot().checkpoint.unwrap().checkpoint).unwrap()
        });
        hash = hash_bytes(&signed.checkpoint);
        let update = wire::ChainUpdate {
            checkpoint: Some(signed),
            directory: directory.encoded().clone(),
            ..Default::default()
        };
        cluster.deliver_chain_message(0, 0, chain_message::Body::Update(update));
    }
    cluster.run_for(SECOND);
    for (restore_hash, expected_height) in restore_hashes.into_iter().chain([Some([7; 32])]).zip([1, 2, 3, 0]) {
        let keys = test.commit_successor().rotate_root(
            &test.derive_root_keys(1),
            test.derive_root_keys(2).public_key(),
            restore_hash,
        );
        let network = test.network.replace_keys(Some(&keys.unwrap())).unwrap();
        let storage = selkie_storage::Storage::new(std::sync::Arc::new(MemoryDisk::clone(&cluster.disks[0]))).unwrap();
        assert_eq!(crate::chain::follower::Follower::load(&network, &storage).unwrap().get_height(), expected_height);
    }
}
