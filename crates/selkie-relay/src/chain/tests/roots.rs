//! Which roots and rosters a relay accepts.

use std::time::Duration;

use selkie_protocol::{Epoch, RejectionCode};
use selkie_rln::MerkleTree;
use selkie_storage::MemoryDisk;

use super::cluster::{Cluster, SECOND, START_EPOCH};
use super::registry::make_secret;
use crate::common::log_writer::MAX_APPENDED_COUNT;

const HOUR: Duration = Duration::from_secs(3600);
const ACCEPTED: Result<(), RejectionCode> = Ok(());
const STALE: Result<(), RejectionCode> = Err(RejectionCode::StaleRoot);
const UNKNOWN: Result<(), RejectionCode> = Err(RejectionCode::UnknownRoot);

fn judge_root(cluster: &Cluster, index: usize, epoch: Epoch, height: u64) -> Result<(), RejectionCode> {
    let root = cluster.registry.trees[height as usize].get_root();
    cluster.nodes[index].chain.check_root(epoch, &root).map_err(|rejection| rejection.code)
}

#[test]
fn an_epoch_accepts_its_root_and_every_later_one() {
    let mut cluster = Cluster::start(5);
    let epoch = START_EPOCH.next();
    let mut heights = Vec::new();
    for (number, age_ms) in [(1, 20_000), (2, 10_000), (3, 9_975)] {
        cluster.skip_to(epoch.start_time() - Duration::from_millis(age_ms) - super::cluster::TICK_INTERVAL);
        heights.push(cluster.add_member(number));
    }
    let verdicts = |epoch| heights.iter().map(|&height| judge_root(&cluster, 0, epoch, height)).collect::<Vec<_>>();
    assert_eq!(verdicts(START_EPOCH), [ACCEPTED, ACCEPTED, ACCEPTED]);
    assert_eq!(verdicts(epoch), [STALE, ACCEPTED, ACCEPTED]);
    assert_eq!(verdicts(epoch.next()), [STALE, STALE, ACCEPTED]);
}

/// Pitfall test (roots): Registrations evict no root, however old the current one is.
#[test]
fn a_root_that_was_current_for_hours_survives_a_burst_of_registrations() {
    let mut cluster = Cluster::start(5);
    cluster.skip_to(cluster.get_time() + 5 * HOUR);
    for number in 1..300 {
        cluster.add_member(number);
        cluster.run_for(super::cluster::TICK_INTERVAL);
    }
    let epoch = cluster.get_time().epoch();
    assert!((1..=300).all(|height| judge_root(&cluster, 0, epoch, height) == ACCEPTED));
}

#[test]
fn a_root_that_returns_is_current_again() {
    let mut cluster = Cluster::start(5);
    cluster.add_member(1);
    cluster.run_for(SECOND);
    cluster.registry.remove_member(1);
    cluster.publish_checkpoint(false);
    assert_eq!([1, 2].map(|height| judge_root(&cluster, 0, START_EPOCH.next(), height)), [ACCEPTED, STALE]);
}

/// Pitfall test (roots): Only signed roots count, also when a relay has none.
#[test]
fn a_home_made_tree_is_unknown_and_a_relay_without_checkpoints_accepts_nothing() {
    let mut cluster = Cluster::start(6);
    let root = MerkleTree::from_leaves(&[make_secret(99).compute_commitment().into()]).unwrap().get_root();
    let chain = &cluster.nodes[5].chain;
    assert_eq!(chain.check_root(START_EPOCH, &root).unwrap_err().code, RejectionCode::UnknownRoot);
    assert_eq!(chain.check_admission_root(cluster.get_time(), &root).unwrap_err().code, RejectionCode::UnknownRoot);

    cluster.disks[5] = MemoryDisk::new().into();
    cluster.restart_node(5);
    assert!((0..=1).all(|height| judge_root(&cluster, 5, START_EPOCH, height) == Err(RejectionCode::NotReady)));
    assert!(cluster.nodes[5].chain.get_roster(START_EPOCH).is_err());
}

/// Pitfall test (roots): A lagging relay asks for a retry and bans nobody.
#[test]
fn a_lagging_relay_gives_a_retryable_refusal() {
    let mut cluster = Cluster::start(6);
    cluster.partition(|index| index == 5);
    let height = cluster.add_member(1);
    cluster.run_for(SECOND);
    assert_eq!(judge_root(&cluster, 5, START_EPOCH, height), UNKNOWN);
    assert_eq!(RejectionCode::UnknownRoot.retry_class(), selkie_protocol::RetryClass::Same);
}

#[test]
fn admission_accepts_the_roots_of_one_day() {
    let mut cluster = Cluster::start(5);
    let replace_time = cluster.get_time();
    cluster.add_member(1);
    let (chain, root) = (&cluster.nodes[0].chain, cluster.registry.trees[1].get_root());
    assert!(chain.check_admission_root(replace_time + 24 * HOUR - SECOND, &root).is_ok());
    assert_eq!(chain.check_admission_root(replace_time + 24 * HOUR, &root).unwrap_err().code, RejectionCode::StaleRoot);

    cluster.skip_to(replace_time + 49 * HOUR);
    cluster.add_member(2);
    assert_eq!([1, 2].map(|height| judge_root(&cluster, 0, cluster.get_time().epoch(), height)), [UNKNOWN, ACCEPTED]);
}

#[test]
fn a_roster_is_known_only_within_the_lease() {
    let cluster = Cluster::start(5);
    let chain = &cluster.nodes[0].chain;
    assert!(chain.get_roster(Epoch(START_EPOCH.0 + 59)).is_ok());
    assert_eq!(chain.get_roster(Epoch(START_EPOCH.0 + 60)).unwrap_err().code, RejectionCode::NotReady);
}

/// Pitfall test (roots): A restart changes no verdict on a root.
#[test]
fn restarted_rolled_back_and_wiped_relays_accept_the_same_roots_as_their_peers() {
    let mut cluster = Cluster::start(9);
    let old_disk = MemoryDisk::clone(&cluster.disks[6]);
    // Enough for a rewrite of the stored chain, and for the early updates to be replaced by a snapshot.
    let height = MAX_APPENDED_COUNT as u64 + 20;
    for number in 1..height as u32 {
        cluster.skip_to(cluster.get_time() + 2 * SECOND);
        cluster.add_member(number);
    }
    cluster.run_for(SECOND);
    (cluster.disks[6], cluster.disks[7]) = (old_disk.into(), MemoryDisk::new().into());
    (5..8).for_each(|index| cluster.restart_node(index));
    let epoch = cluster.get_time().epoch();
    let list_verdicts =
        |cluster: &Cluster, index| Vec::from_iter((1..=height).map(|height| judge_root(cluster, index, epoch, height)));
    let expected = list_verdicts(&cluster, 0);
    assert!(expected.contains(&STALE) && expected.contains(&ACCEPTED) && !expected.contains(&UNKNOWN));
    assert_eq!(list_verdicts(&cluster, 5), expected);

    cluster.run_for(2 * SECOND);
    for index in [6, 7] {
        assert!(cluster.nodes[index].chain.is_caught_up());
        assert_eq!(list_verdicts(&cluster, index), expected);
        cluster.restart_node(index);
        assert_eq!(list_verdicts(&cluster, index), expected);
    }
}
