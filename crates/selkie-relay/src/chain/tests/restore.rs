//! What a restore of the registry finds in the stored chain of any relay.

use std::time::Duration;

use bytes::Bytes;
use prost::Message;
use selkie_protocol::wire::{self, chain_message::Body};
use selkie_storage::{MemoryDisk, Storage};

use super::cluster::{Cluster, SECOND};
use super::registry::make_secret;
use crate::chain::follower::SEGMENT;
use crate::chain::restore::describe_chain;

const MEMBER_COUNT: u32 = 8;

/// Publishes one member and one empty checkpoint in each of several epochs.
fn add_members(cluster: &mut Cluster) {
    for number in 1..=MEMBER_COUNT {
        cluster.skip_to(cluster.get_time() + 60 * SECOND);
        cluster.add_member(number);
        cluster.run_for(SECOND);
        cluster.publish_checkpoint(false);
    }
}

/// Restarts relay `index` without peers, and returns the heights above 1 whose deltas it has.
fn list_stored_heights(cluster: &mut Cluster, index: usize) -> Vec<u64> {
    cluster.restart_node(index);
    let history = describe_chain(cluster.nodes[index].chain.follower.chain_state_mut().unwrap()).unwrap().history;
    let known = history.iter().filter(|(checkpoint, delta)| checkpoint.height > 1 && delta.is_some());
    known.map(|(checkpoint, _)| checkpoint.height).collect()
}

fn list_published_heights(cluster: &Cluster) -> Vec<u64> {
    (2..=cluster.registry.updates.len() as u64).collect()
}

#[test]
fn a_relay_that_took_a_snapshot_fetches_and_stores_the_deltas_before_it() {
    for is_wiped in [false, true] {
        let mut cluster = Cluster::start(7);
        cluster.partition(|index| index == 6);
        add_members(&mut cluster);
        if is_wiped {
            cluster.disks[6] = MemoryDisk::new().into();
            cluster.restart_node(6);
        }
        cluster.heal();
        cluster.run_for(10 * SECOND);
        assert_eq!(list_stored_heights(&mut cluster, 6), list_published_heights(&cluster), "is_wiped {is_wiped}");
    }
}

#[test]
fn a_forged_delta_does_not_displace_the_real_one() {
    let mut cluster = Cluster::start(7);
    cluster.partition(|index| index == 6);
    add_members(&mut cluster);
    cluster.heal();
    cluster.filter = Box::new(|from, _, mut frame| {
        if let wire::peer_frame::Body::Chain(wire::ChainMessage { body: Some(Body::Deltas(page)) }) = &mut frame {
            // Each relay but the first forges all deltas after one.
            page.deltas.iter_mut().skip(1).filter(|_| from != 0).for_each(|delta| *delta = Bytes::from("forged"));
        }
        Some(frame)
    });
    cluster.run_for(20 * SECOND);
    assert_eq!(list_stored_heights(&mut cluster, 6), list_published_heights(&cluster));
}

#[test]
fn past_delta_records_of_release_0_2_are_read() {
    let mut cluster = Cluster::start(5);
    add_members(&mut cluster);
    cluster.run_for(SECOND);
    let records = cluster.nodes[0].chain.follower.chain_state().unwrap().export_records();
    let bodies = records.into_iter().flat_map(|record| match record.body.unwrap() {
        Body::Deltas(page) => page.deltas.into_iter().rev().map(Body::PastDelta).collect(),
        body => vec![body],
    });
    let records: Vec<_> = bodies.map(|body| wire::ChainMessage { body: Some(body) }).collect();
    assert!(records.iter().filter(|record| matches!(record.body, Some(Body::PastDelta(_)))).count() > 1);
    cluster.disks[0] = MemoryDisk::new().into();
    Storage::new(cluster.disks[0].clone())
        .unwrap()
        .replace(SEGMENT, records.iter().map(Message::encode_to_vec))
        .unwrap();
    assert_eq!(list_stored_heights(&mut cluster, 0), list_published_heights(&cluster));
}

#[test]
fn a_slashing_stays_in_the_history_for_the_unbonding_period() {
    let mut cluster = Cluster::start(5);
    cluster.registry.slash_member(&make_secret(0));
    cluster.publish_checkpoint(false);
    for _ in 0..47 {
        cluster.skip_to(cluster.get_time() + Duration::from_secs(3600));
        cluster.publish_checkpoint(false);
    }
    let history = describe_chain(cluster.nodes[0].chain.follower.chain_state_mut().unwrap()).unwrap().history;
    assert_eq!(history.iter().map(|(checkpoint, _)| checkpoint.slashed_secrets.len()).sum::<usize>(), 1);
}

#[test]
fn chain_that_was_unreadable_at_the_start_of_every_relay_returns_with_its_history() {
    // A replica's snapshot has the head, but neither earlier checkpoints nor their deltas.
    for has_snapshot in [false, true] {
        let mut cluster = Cluster::start(5);
        add_members(&mut cluster);
        cluster.run_for(SECOND);
        let snapshot = cluster.nodes[0].chain.follower.chain_state_mut().unwrap().get_hashed_head().to_snapshot();
        for index in 0..5 {
            cluster.disks[index].mark_bad_sector("chain-0.seg", 0);
            cluster.restart_node(index);
            if has_snapshot {
                cluster.deliver_chain_message(index, index, Body::Snapshot(snapshot.clone()));
            }
        }
        if has_snapshot {
            cluster.add_member(MEMBER_COUNT + 1);
        }
        cluster.run_for(10 * SECOND);
        cluster.disks.iter().for_each(|disk| disk.clear_bad_sectors());
        cluster.run_for(25 * SECOND);
        assert!(Storage::new(cluster.disks[4].clone()).unwrap().list("chain-unreadable").unwrap().is_empty());
        assert_eq!(list_stored_heights(&mut cluster, 4), list_published_heights(&cluster), "{has_snapshot}");
    }
}
