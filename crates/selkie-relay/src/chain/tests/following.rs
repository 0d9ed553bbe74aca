//! How checkpoints reach every relay, and when a relay counts as caught up.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use prost::Message;
use selkie_protocol::hash_bytes;
use selkie_protocol::wire::peer_frame::Body;
use selkie_protocol::wire::{self, chain_message};
use selkie_storage::{Disk, DiskFault, MemoryDisk, SCRUB_INTERVAL};

use super::cluster::{Cluster, SECOND, START_EPOCH};
use super::registry::TestRegistry;
use crate::chain::MAX_LAG_HEIGHT;
use crate::common::log_writer::MAX_APPENDED_COUNT;

fn is_update(body: &Body) -> bool {
    matches!(
        body,
        Body::Chain(wire::ChainMessage { body: Some(chain_message::Body::Update(_) | chain_message::Body::Page(_)) })
    )
}

/// The filter of a network in which the relays that `is_liar` selects send no update and claim a huge height.
fn tell_lies(from: usize, body: Body, is_liar: impl Fn(usize) -> bool) -> Option<Body> {
    match body {
        _ if !is_liar(from) => Some(body),
        Body::Ping(heartbeat) => Some(Body::Ping(wire::Heartbeat { chain_height: u64::MAX, ..heartbeat })),
        Body::Pong(heartbeat) => Some(Body::Pong(wire::Heartbeat { chain_height: u64::MAX, ..heartbeat })),
        body => Some(body).filter(|body| !is_update(body)),
    }
}

#[test]
fn a_checkpoint_reaches_400_relays_in_three_hops_without_a_burst() {
    let mut cluster = Cluster::start(400);
    let sent_counts = Rc::new(RefCell::new(BTreeMap::<usize, usize>::new()));
    let counts = sent_counts.clone();
    cluster.filter = Box::new(move |from, _, body| {
        *counts.borrow_mut().entry(from).or_default() += usize::from(is_update(&body));
        Some(body)
    });
    let height = cluster.add_member(1);
    cluster.run_until_all(SECOND * 3 / 10, |_, chain| chain.get_height() == height);
    cluster.run_for(SECOND / 2);
    // Eight children, four other replicas, and the eight peers that may answer an announcement.
    assert!(sent_counts.borrow().values().all(|&count| count <= 20));
}

fn publish_renamed_relay(cluster: &mut Cluster, index: usize) {
    let mut directory = wire::Directory::decode(cluster.registry.directory.clone()).unwrap();
    directory.relays[index].name = "renamed".into();
    cluster.registry.directory = directory.encode_to_vec().into();
    let height = cluster.publish_checkpoint(false);
    cluster.run_until_all(2 * SECOND, |_, chain| chain.get_height() == height);
}

#[test]
fn directory_is_pushed_as_a_delta_and_a_false_delta_only_delays_it() {
    let mut cluster = Cluster::start(30);
    let delta_count = Rc::new(RefCell::new(0));
    let count = delta_count.clone();
    cluster.filter = Box::new(move |_, to, mut body| {
        if let Body::Chain(wire::ChainMessage { body: Some(chain_message::Body::Update(update)) }) = &mut body
            && let Some(delta) = &mut update.directory_delta
        {
            assert!(update.directory.is_empty() && delta.encoded_len() < 50);
            *count.borrow_mut() += 1;
            if to % 7 == 6 {
                delta.inserted = vec![b'x'; delta.inserted.len()].into();
            }
        }
        Some(body)
    });
    publish_renamed_relay(&mut cluster, 3);
    assert!(*delta_count.borrow() >= 20);
}

#[test]
fn restarted_relay_has_the_deltas_from_directories_before_its_oldest_update() {
    let mut cluster = Cluster::start(9);
    publish_renamed_relay(&mut cluster, 0);
    let base = cluster.registry.directory.clone();
    for index in 1..7 {
        cluster.skip_to(cluster.get_time() + 60 * SECOND);
        publish_renamed_relay(&mut cluster, index);
    }
    // Enough records for a rewrite of the file.
    for _ in 0..=MAX_APPENDED_COUNT {
        cluster.publish_checkpoint(false);
        cluster.run_for(SECOND / 10);
    }
    cluster.restart_node(8);
    let delta = cluster.nodes[8].chain.build_directory_delta(&hash_bytes(&base)).unwrap();
    assert_eq!(delta.apply_to(&base).unwrap(), cluster.registry.directory);
}

#[test]
fn a_checkpoint_passes_dead_relays_and_a_dead_replica_without_delay() {
    let mut cluster = Cluster::start(100);
    let is_dead = |index| index % 10 == 1;
    cluster.partition(is_dead);
    cluster.run_for(6 * SECOND);
    for number in 1..6 {
        let height = cluster.add_member(number);
        cluster.run_until_all(SECOND / 5, |index, chain| is_dead(index) || chain.get_height() == height);
    }
}

#[test]
fn liars_in_every_group_neither_withhold_a_checkpoint_nor_stop_a_relay_from_voting() {
    let mut cluster = Cluster::start(70);
    let is_liar = |index| index % 7 == 0;
    cluster.filter = Box::new(move |from, _, body| tell_lies(from, body, is_liar));
    cluster.run_for(6 * SECOND);
    for number in 1..6 {
        let height = cluster.add_member(number);
        cluster.run_until_all(SECOND, |_, chain| {
            assert!(chain.is_caught_up());
            chain.get_height() == height
        });
    }
}

#[test]
fn a_relay_that_is_behind_its_peers_is_not_caught_up() {
    let mut cluster = Cluster::start(9);
    cluster.filter = Box::new(|_, to, body| Some(body).filter(|body| to != 8 || !is_update(body)));
    for number in 1..=MAX_LAG_HEIGHT as u32 + 1 {
        assert!(cluster.nodes[8].chain.is_caught_up());
        cluster.add_member(number);
        cluster.run_for(SECOND);
    }
    assert!(!cluster.nodes[8].chain.is_caught_up());
    cluster.heal();
    cluster.run_until_all(SECOND, |_, chain| chain.is_caught_up() && chain.get_height() == MAX_LAG_HEIGHT + 2);
}

#[test]
fn a_restarted_relay_compares_its_height_before_it_is_caught_up() {
    let mut cluster = Cluster::start(9);
    cluster.partition(|index| index == 8);
    cluster.restart_node(8);
    cluster.run_for(2 * SECOND);
    assert_eq!((cluster.nodes[8].chain.get_height(), cluster.nodes[8].chain.is_caught_up()), (1, false));
}

#[test]
fn forged_updates_snapshots_and_history_change_nothing() {
    let mut cluster = Cluster::start(6);
    cluster.partition(|index| index == 5);
    cluster.add_member(1);
    let genuine = cluster.registry.updates[1].clone();
    let mut minority = genuine.clone();
    minority.checkpoint.as_mut().unwrap().signatures.truncate(2);
    let mut fork = TestRegistry::new(cluster.network.clone());
    let forked = [1, 2].map(|seconds| fork.make_update(START_EPOCH.start_time() + seconds * SECOND, false));
    let other_delta = wire::ChainUpdate { delta: cluster.registry.updates[0].delta.clone(), ..genuine.clone() };
    for update in [minority, other_delta, forked[1].clone(), wire::ChainUpdate::default()] {
        cluster.deliver_chain_message(0, 5, chain_message::Body::Update(update));
    }
    let snapshot = cluster.registry.make_snapshot();
    cluster.deliver_chain_message(0, 5, chain_message::Body::Snapshot(snapshot.clone()));
    let other_tree = wire::ChainSnapshot { bucket_roots: vec![1; 32].into(), ..snapshot.clone() };
    cluster.deliver_chain_message(5, 5, chain_message::Body::Snapshot(other_tree));
    assert_eq!(cluster.nodes[5].chain.get_height(), 1);

    cluster.deliver_chain_message(5, 5, chain_message::Body::Snapshot(snapshot));
    assert_eq!(cluster.nodes[5].chain.get_height(), 2);
    let checkpoints = vec![forked[0].checkpoint.clone().unwrap().checkpoint];
    cluster.deliver_chain_message(0, 5, chain_message::Body::History(wire::ChainHistory { checkpoints }));
    assert!(cluster.nodes[5].chain.check_root(START_EPOCH, &fork.get_tree().get_root()).is_err());
}

#[test]
fn a_height_is_confirmed_only_once_it_is_on_disk() {
    let mut cluster = Cluster::start(6);
    cluster.disks[5].set_fault(Some(DiskFault::Full));
    let height = cluster.add_member(1);
    cluster.run_for(6 * SECOND);
    assert_eq!((cluster.nodes[5].chain.get_height(), cluster.confirmed_heights[&5]), (height, height - 1));

    cluster.disks[5].set_fault(None);
    cluster.run_for(3 * SECOND);
    assert!(cluster.confirmed_heights.values().all(|&confirmed| confirmed == height));
    cluster.restart_node(5);
    assert_eq!(cluster.nodes[5].chain.get_height(), height);
}

#[test]
fn a_wiped_replica_continues_from_its_registry_snapshot() {
    let mut cluster = Cluster::start(6);
    cluster.add_member(1);
    cluster.run_for(SECOND);
    cluster.disks[0] = MemoryDisk::new().into();
    cluster.restart_node(0);
    cluster.deliver_chain_message(0, 0, chain_message::Body::Snapshot(cluster.registry.make_snapshot()));
    let (height, first_root) = (cluster.add_member(2), cluster.registry.trees[1].get_root());
    cluster.run_until_all(SECOND, |_, chain| {
        chain.get_height() == height && chain.check_root(START_EPOCH, &first_root).is_ok()
    });
}

#[test]
fn running_relay_rewrites_a_damaged_or_deleted_chain() {
    let mut cluster = Cluster::start(7);
    let height = cluster.add_member(100);
    cluster.run_for(SECOND);
    cluster.disks[5].flip_bit("chain-0.seg", 8 * 200);
    cluster.disks[6].remove("chain-0.seg").unwrap();
    cluster.partition(|index| index >= 5);
    cluster.run_for(SCRUB_INTERVAL + 5 * SECOND);
    (5..7).for_each(|index| cluster.restart_node(index));
    cluster.run_until_all(SECOND, |_, chain| chain.get_height() >= height);
}

/// A replica would take height 0 for a wiped disk, and then ignore the relay's confirmations in its recovery.
#[test]
fn relay_with_an_unreadable_chain_confirms_no_height_until_it_reads_it_or_gets_a_new_checkpoint() {
    for is_error_permanent in [false, true] {
        let mut cluster = Cluster::start(7);
        cluster.run_for(10 * SECOND);
        cluster.disks[6].mark_bad_sector("chain-0.seg", 0);
        cluster.restart_node(6);
        cluster.confirmed_heights.clear();
        cluster.run_for(10 * SECOND);
        assert_eq!(cluster.confirmed_heights.get(&6), None);
        let height = if is_error_permanent {
            cluster.add_member(1)
        } else {
            cluster.disks[6].clear_bad_sectors();
            1
        };
        cluster.run_for(20 * SECOND);
        assert_eq!(cluster.confirmed_heights.get(&6), Some(&height));
    }
}

#[test]
fn relay_with_an_unreadable_chain_confirms_no_height_after_a_second_start() {
    let mut cluster = Cluster::start(7);
    cluster.run_for(10 * SECOND);
    cluster.disks[6].mark_bad_sector("chain-0.seg", 0);
    for _ in 0..2 {
        cluster.restart_node(6);
        cluster.confirmed_heights.clear();
        cluster.run_for(10 * SECOND);
        assert_eq!(cluster.confirmed_heights.get(&6), None);
    }
}

#[test]
fn relay_with_wrong_bytes_in_its_chain_confirms_no_height_until_it_gets_a_new_checkpoint() {
    for has_read_error in [false, true] {
        let mut cluster = Cluster::start(7);
        cluster.add_member(2);
        cluster.run_for(10 * SECOND);
        cluster.disks[6].flip_bit("chain-0.seg", 8 * 100);
        if has_read_error {
            cluster.disks[6].mark_bad_sector("chain-0.seg", 0);
        }
        for _ in 0..2 {
            cluster.restart_node(6);
            cluster.disks[6].clear_bad_sectors();
            cluster.confirmed_heights.clear();
            cluster.run_for(30 * SECOND);
            assert_eq!(cluster.confirmed_heights.get(&6), None, "has_read_error {has_read_error}");
        }
        let height = cluster.add_member(1);
        for _ in 0..2 {
            cluster.confirmed_heights.clear();
            cluster.run_for(10 * SECOND);
            assert_eq!(cluster.confirmed_heights.get(&6), Some(&height));
            cluster.restart_node(6);
        }
    }
}

#[test]
fn relay_confirms_no_height_until_it_has_written_the_chain_of_its_backup() {
    let mut cluster = Cluster::start(7);
    cluster.run_for(10 * SECOND);
    cluster.disks[6].mark_bad_sector("chain-0.seg", 0);
    cluster.filter = Box::new(|_, to, body| (to != 6 || !matches!(body, Body::Chain(_))).then_some(body));
    cluster.restart_node(6);
    cluster.confirmed_heights.clear();
    cluster.disks[6].clear_bad_sectors();
    for (fault, expected) in [(Some(selkie_storage::DiskFault::Full), None), (None, Some(&1))] {
        cluster.disks[6].set_fault(fault);
        cluster.run_for(10 * SECOND);
        assert_eq!(cluster.confirmed_heights.get(&6), expected);
    }
}
