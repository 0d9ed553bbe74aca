//! Two chains that the same replicas have signed, and the chain of a relay outside the directory.

use std::time::Duration;

use prost::Message;
use selkie_protocol::wire::{self, chain_message};
use selkie_protocol::{EPOCH_DURATION, Hash, hash_bytes, sign_checkpoint, sign_restore};
use selkie_storage::MemoryDisk;

use super::cluster::{Cluster, REPLICA_COUNT, SECOND};
use super::registry::TestRegistry;
use crate::chain::Chain;

const RELAY_COUNT: usize = 8;

fn get_head_hash(chain: &Chain) -> Hash {
    hash_bytes(&chain.get_signed_head().unwrap().checkpoint)
}

fn list_head_hashes(cluster: &Cluster) -> Vec<Hash> {
    cluster.nodes.iter().map(|node| get_head_hash(&node.chain)).collect()
}

fn add_members(cluster: &mut Cluster, first_number: u32, count: u32, interval: Duration) {
    for number in first_number..first_number + count {
        cluster.skip_to(cluster.get_time() + interval);
        cluster.add_member(number);
        cluster.run_for(SECOND / 2);
    }
}

/// Gives all relays a chain of `real_count` more checkpoints. The replicas' relays then start again, cut off, with another.
fn fork_chain(real_count: u32, fork_count: u32, interval: Duration) -> Cluster {
    let mut cluster = Cluster::start(RELAY_COUNT);
    add_members(&mut cluster, 1, real_count, interval);
    cluster.partition(|index| index < REPLICA_COUNT);
    cluster.run_for(SECOND);
    cluster.registry = TestRegistry::new(cluster.network.clone());
    for index in 0..REPLICA_COUNT {
        cluster.disks[index] = MemoryDisk::new().into();
        cluster.restart_node(index);
    }
    add_members(&mut cluster, 100, fork_count, interval);
    cluster
}

#[test]
fn no_relay_takes_the_other_of_two_chains_and_the_replicas_hear_of_the_conflict() {
    // With checkpoints an epoch apart, only a snapshot reaches from one head to the other.
    for (real_count, fork_count, interval) in
        [(2, 5, SECOND), (5, 2, SECOND), (2, 12, EPOCH_DURATION), (12, 2, EPOCH_DURATION), (2, 4, SECOND)]
    {
        let mut cluster = fork_chain(real_count, fork_count, interval);
        let head_hashes = list_head_hashes(&cluster);
        assert!(cluster.conflict_heights.is_empty());
        cluster.heal();
        cluster.run_for(30 * SECOND);
        assert_eq!(list_head_hashes(&cluster), head_hashes, "real_count {real_count}, fork_count {fork_count}");
        for index in 0..REPLICA_COUNT {
            assert!(cluster.nodes[index].chain.get_conflict_height().is_some(), "relay {index} reports no conflict");
            assert!(cluster.conflict_heights.contains_key(&index), "replica {index} has heard of no conflict");
        }
    }
}

#[test]
fn second_checkpoint_at_one_height_is_a_conflict_only_with_a_majoritys_signatures() {
    let mut cluster = Cluster::start(RELAY_COUNT);
    let other = TestRegistry::new(cluster.network.clone()).make_update(cluster.get_time(), false);
    let mut minority = other.clone();
    minority.checkpoint.as_mut().unwrap().signatures.truncate(2);
    let to_head = |update: &wire::ChainUpdate| {
        chain_message::Body::Head(wire::ChainHead {
            keys: None,
            checkpoint: update.checkpoint.clone(),
            handovers: Vec::new(),
        })
    };
    cluster.deliver_chain_message(7, 0, to_head(&minority));
    cluster.deliver_chain_message(7, 0, chain_message::Body::Update(minority));
    cluster.deliver_chain_message(7, 1, to_head(&other));
    cluster.deliver_chain_message(7, 2, chain_message::Body::Update(other));
    cluster.run_for(SECOND);
    assert_eq!([0, 1, 2].map(|index| cluster.nodes[index].chain.get_conflict_height()), [None, Some(1), Some(1)]);
    assert_eq!(cluster.conflict_heights, [(1, 1), (2, 1)].into());
}

#[test]
fn conflict_is_found_after_a_restore_whose_time_is_in_the_future() {
    let mut cluster = Cluster::start(RELAY_COUNT);
    let (keys, time) = (cluster.network.clone(), cluster.get_time());
    let (genesis, operator_keys) = (&keys.network.genesis, &keys.operator_keys);
    let public_keys = genesis.replicas().keys().iter().map(|key| key.as_bytes().to_vec().into()).collect();
    let mut directory = wire::Directory::decode(genesis.encoded().clone()).unwrap();
    directory.handovers.push(sign_restore(operator_keys, genesis.replicas(), public_keys, time + 7200 * SECOND));
    let directory = directory.encode_to_vec();
    let update = wire::ChainUpdate { directory: directory.clone().into(), ..cluster.registry.make_update(time, false) };
    for time_ms in [time.0, time.0 + 1] {
        assert_eq!(cluster.nodes[0].chain.get_conflict_height(), None);
        let checkpoint = wire::Checkpoint::decode(update.checkpoint.clone().unwrap().checkpoint).unwrap();
        let directory_hash = hash_bytes(&directory).to_vec().into();
        let encoded =
            wire::Checkpoint { time_ms, directory_hash, replica_set_version: 1, ..checkpoint }.encode_to_vec();
        let signature = sign_checkpoint(operator_keys, &keys.network.id, &encoded);
        let signatures = vec![wire::ReplicaSignature { signer_index: 0, signature }];
        let checkpoint = Some(wire::SignedCheckpoint { checkpoint: encoded.into(), signatures });
        cluster.deliver_chain_message(
            7,
            0,
            chain_message::Body::Update(wire::ChainUpdate { checkpoint, ..update.clone() }),
        );
        cluster.run_for(SECOND);
    }
    assert_eq!(cluster.nodes[0].chain.get_conflict_height(), Some(2));
}

/// Lets the relay `index` probe relay 7, as if its directory lacked it. Returns whether there was an answer.
fn probe_last_relay(cluster: &mut Cluster, index: usize) -> bool {
    let node = &cluster.nodes[index];
    let (probe, id) = (node.chain.make_probe(&node.context).message, node.context.id);
    let source = &mut cluster.nodes[RELAY_COUNT - 1];
    let Some(answer) = source.chain.answer_probe(&mut source.context, id, probe) else { return false };
    let node = &mut cluster.nodes[index];
    node.chain.handle_probe_answer(&mut node.context, answer);
    cluster.run_for(SECOND);
    true
}

#[test]
fn probe_gives_a_wiped_or_long_absent_relay_the_chain() {
    for is_wiped in [true, false] {
        let mut cluster = Cluster::start(RELAY_COUNT);
        assert!(!probe_last_relay(&mut cluster, 5));
        cluster.partition(|index| index == 5);
        add_members(&mut cluster, 1, 8, EPOCH_DURATION);
        if is_wiped {
            cluster.disks[5] = MemoryDisk::new().into();
            cluster.restart_node(5);
        }
        assert!(probe_last_relay(&mut cluster, 5));
        assert_eq!(get_head_hash(&cluster.nodes[5].chain), get_head_hash(&cluster.nodes[7].chain));
    }
}

#[test]
fn probe_shows_a_conflict_and_replaces_no_chain() {
    let mut cluster = fork_chain(12, 2, EPOCH_DURATION);
    let head_hashes = list_head_hashes(&cluster);
    cluster.skip_to(cluster.get_time() + 3 * EPOCH_DURATION);
    assert!(probe_last_relay(&mut cluster, 0));
    assert_eq!(list_head_hashes(&cluster), head_hashes);
    assert!(cluster.conflict_heights.contains_key(&0));
}
