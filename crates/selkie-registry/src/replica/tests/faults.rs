use std::time::Duration;

use futures_util::future::join_all;
use rand::rngs::ChaCha20Rng;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use selkie_protocol::RejectionCode;
use selkie_protocol::wire::{self, registry_request, registry_response};
use selkie_storage::{Disk, DiskFault, MemoryDisk};
use tokio::time::{Instant, sleep};

use super::cluster::Cluster;
use super::forks::force_recovery;
use crate::testing::{TestMember, make_request};

/// Longer than every delay in recovery and elections.
const SETTLE_TIME: Duration = Duration::from_secs(15);

/// Saves a snapshot on each of the replicas, and purges the log that it covers.
pub async fn compact_logs(cluster: &Cluster, indices: &[usize]) {
    for &index in indices {
        let node = cluster.get_replica(index).unwrap().node.get().unwrap().clone();
        let (last_log_id, raft) = (node.machine.applied.borrow().meta.last_log_id, node.get_raft().unwrap());
        node.machine.freeze_state();
        node.machine.save_frozen_state().unwrap();
        raft.trigger().snapshot().await.unwrap();
        raft.wait(None).metrics(|metrics| metrics.snapshot == last_log_id, "snapshot").await.unwrap();
        raft.trigger().purge_log(last_log_id.unwrap().index).await.unwrap();
        cluster.wait_until("the log is purged", || node.log.read_log().purged == last_log_id).await;
    }
}

#[tokio::test(start_paused = true)]
async fn registration_is_published_within_five_seconds_whenever_the_leader_crashes() {
    for crash_delay_ms in (0..2400).step_by(400) {
        let cluster = Cluster::start().await;
        let (leader, followers) = cluster.find_leader().await;
        cluster.register_member(&TestMember::new(1)).await;
        let (start_time, request) = (Instant::now(), TestMember::new(2).make_registration(&cluster.network));
        let crash_leader = async {
            sleep(Duration::from_millis(crash_delay_ms)).await;
            cluster.kill_relay(leader);
        };
        let register_member = async {
            for &follower in followers.iter().cycle().take(20) {
                if cluster.call_replica(follower, &request).await.is_ok() {
                    break;
                }
            }
            start_time.elapsed()
        };
        let ((), elapsed) = tokio::join!(crash_leader, register_member);
        assert!(elapsed < Duration::from_secs(5), "took {elapsed:?} with a crash after {crash_delay_ms} ms");
        (0..9).for_each(|index| cluster.kill_relay(index));
    }
}

#[tokio::test(start_paused = true)]
async fn steady_registrations_are_published_within_five_seconds_through_a_leader_crash() {
    for crash_delay_ms in (2000..4000).step_by(500) {
        let cluster = Cluster::start().await;
        let (leader, followers) = cluster.find_leader().await;
        let register_member = async |index: u64| {
            sleep(Duration::from_millis(index * 100)).await;
            let (start_time, request) = (Instant::now(), TestMember::new(index).make_registration(&cluster.network));
            for &follower in followers.iter().cycle().skip(index as usize).take(20) {
                if cluster.call_replica(follower, &request).await.is_ok() {
                    break;
                }
            }
            start_time.elapsed()
        };
        let crash_leader = async {
            sleep(Duration::from_millis(crash_delay_ms)).await;
            cluster.kill_relay(leader);
        };
        let ((), durations) = tokio::join!(crash_leader, join_all((0..60).map(register_member)));
        let longest = durations.into_iter().max().unwrap();
        assert!(longest < Duration::from_secs(5), "took {longest:?} with a crash after {crash_delay_ms} ms");
        cluster.expect_member_count(followers, 60).await;
        (0..9).for_each(|index| cluster.kill_relay(index));
    }
}

#[tokio::test(start_paused = true)]
async fn power_cut_loses_nothing_and_an_expired_lease_is_renewed() {
    let cluster = Cluster::start().await;
    cluster.register_member(&TestMember::new(1)).await;
    let (leader, _) = cluster.find_leader().await;
    assert!(cluster.call_replica(leader, &TestMember::new(1).make_slashing(&cluster.network)).await.is_ok());
    // The slashing's checkpoint is now being committed, and is not yet signed.
    sleep(Duration::from_millis(320)).await;
    (0..9).for_each(|index| cluster.kill_relay(index));
    assert!(cluster.get_chain().iter().all(|checkpoint| checkpoint.slashed_secrets.is_empty()));

    cluster.advance_clock(Duration::from_secs(7200));
    (0..9).for_each(|index| cluster.start_relay(index));
    let is_leased = || cluster.get_chain().last().unwrap().lease_end_epoch > cluster.get_time().epoch();
    cluster.wait_until("the lease is renewed", is_leased).await;
    assert_eq!(cluster.get_chain().iter().map(|checkpoint| checkpoint.slashed_secrets.len()).sum::<usize>(), 1);
}

/// Pitfall test (schedules): The registry keeps every entry when one replica is lost and two restart.
#[tokio::test(start_paused = true)]
async fn registry_resumes_with_one_replica_gone_and_two_restarted() {
    let cluster = Cluster::start().await;
    let (leader, followers) = cluster.find_leader().await;
    cluster.isolate_relays(followers[2..].to_vec());
    cluster.register_member(&TestMember::new(1)).await;
    [leader, followers[0], followers[1]].into_iter().for_each(|index| cluster.kill_relay(index));
    cluster.isolate_relays([]);
    followers[..2].iter().for_each(|&index| cluster.start_relay(index));

    cluster.register_member(&TestMember::new(2)).await;
    cluster.expect_member_count(followers, 2).await;
    cluster.get_chain();
}

#[tokio::test(start_paused = true)]
async fn old_and_empty_disks_do_not_form_a_majority_without_the_entry() {
    for is_wiped in [true, false] {
        let cluster = Cluster::start().await;
        let (leader, followers) = cluster.find_leader().await;
        let old_disk = if is_wiped { MemoryDisk::new() } else { cluster.copy_disk(followers[0]) };
        cluster.isolate_relays(followers[2..].to_vec());
        cluster.register_member(&TestMember::new(1)).await;

        // The three replicas that can reach each other now all lack the registration.
        cluster.isolate_relays([followers[0], followers[2], followers[3]]);
        cluster.replace_disk(followers[0], old_disk);
        cluster.start_relay(followers[0]);
        sleep(SETTLE_TIME).await;
        assert!(!cluster.is_running(followers[0]));

        cluster.kill_relay(leader);
        cluster.isolate_relays([]);
        cluster.register_member(&TestMember::new(2)).await;
        cluster.expect_member_count(followers, 2).await;
        cluster.get_chain();
    }
}

#[tokio::test(start_paused = true)]
async fn replicas_that_all_lost_published_checkpoints_do_not_fork_the_chain() {
    let cluster = Cluster::start().await;
    let old_disks: Vec<_> = (0..5).map(|index| cluster.copy_disk(index)).collect();
    cluster.register_member(&TestMember::new(1)).await;
    old_disks.into_iter().enumerate().for_each(|(index, disk)| cluster.replace_disk(index, disk));
    (0..5).for_each(|index| cluster.start_relay(index));
    sleep(SETTLE_TIME).await;
    assert!((0..5).all(|index| !cluster.is_running(index)));
}

#[tokio::test(start_paused = true)]
async fn wiped_and_lagging_replicas_catch_up_from_a_snapshot() {
    let cluster = Cluster::start().await;
    let (leader, followers) = cluster.find_leader().await;
    let (wiped, lagging, offender) = (followers[0], followers[1], TestMember::new(1));
    cluster.isolate_relays([lagging]);
    cluster.register_member(&offender).await;
    cluster.get_member_status(&offender.make_slashing(&cluster.network)).await;
    cluster.register_member(&TestMember::new(2)).await;
    compact_logs(&cluster, &[leader, followers[2], followers[3]]).await;
    cluster.replace_disk(wiped, MemoryDisk::new());
    cluster.start_relay(wiped);
    cluster.isolate_relays([]);
    cluster.expect_member_count([wiped, lagging], 1).await;

    (0..5).for_each(|index| cluster.kill_relay(index));
    (0..5).for_each(|index| cluster.start_relay(index));
    cluster.wait_until_running(0..5).await;
    for index in [wiped, lagging] {
        let response = cluster.call_replica(index, &offender.make_registration(&cluster.network)).await;
        assert_eq!(response.err().unwrap().code, RejectionCode::CommitmentUsed);
    }
    cluster.register_member(&TestMember::new(3)).await;
    cluster.get_chain();
}

#[tokio::test(start_paused = true)]
async fn failing_disks_acknowledge_nothing_and_recover_without_a_restart() {
    for fault in [DiskFault::Full, DiskFault::SyncFails] {
        let cluster = Cluster::start().await;
        let (leader, followers) = cluster.find_leader().await;
        [leader, followers[0]].into_iter().for_each(|index| cluster.get_disk(index).set_fault(Some(fault)));
        cluster.register_member(&TestMember::new(1)).await;

        cluster.get_disk(followers[1]).set_fault(Some(fault));
        for index in 0..5 {
            assert!(
                cluster.call_replica(index, &TestMember::new(2).make_registration(&cluster.network)).await.is_err()
            );
        }
        (0..5).for_each(|index| cluster.get_disk(index).set_fault(None));
        cluster.register_member(&TestMember::new(2)).await;
        cluster.expect_member_count(0..5, 2).await;
        cluster.get_chain();
    }
}

#[tokio::test(start_paused = true)]
async fn minority_refuses_explicitly_while_the_majority_continues() {
    let cluster = Cluster::start().await;
    let (leader, followers) = cluster.find_leader().await;
    cluster.isolate_relays([leader, followers[0]]);
    cluster.register_member(&TestMember::new(1)).await;
    sleep(SETTLE_TIME).await;
    let response = cluster.call_replica(leader, &TestMember::new(2).make_registration(&cluster.network)).await;
    assert_eq!(response.err().unwrap().code, RejectionCode::NoQuorum);
    assert_eq!(cluster.get_status(leader).await.leader_id, None);
    cluster.isolate_relays([]);
    cluster.expect_member_count(0..5, 1).await;
}

#[tokio::test(start_paused = true)]
async fn leader_with_a_fast_clock_does_not_move_checkpoint_times() {
    let cluster = Cluster::start().await;
    cluster.skew_clock(cluster.find_leader().await.0, Duration::from_secs(3600));
    sleep(Duration::from_secs(1)).await;
    cluster.register_member(&TestMember::new(1)).await;
    assert!(cluster.get_chain().iter().all(|checkpoint| checkpoint.time <= cluster.get_time()));
}

/// Hits two random replicas at a time with a random fault, while members register without pause.
async fn run_random_faults(replica_count: usize, seed: u64) {
    let (cluster, rng) = (Cluster::start_with_replicas(replica_count).await, &mut ChaCha20Rng::seed_from_u64(seed));
    let old_disks: Vec<_> = (0..replica_count).map(|index| cluster.copy_disk(index)).collect();
    let inject_faults = async {
        for _ in 0..6 {
            let mut indices = Vec::from_iter(0..replica_count);
            indices.shuffle(rng);
            for &index in &indices[..2] {
                match rng.random_range(0..5) {
                    0 => cluster.kill_relay(index),
                    1 => cluster.replace_disk(index, MemoryDisk::new()),
                    2 => cluster.replace_disk(index, old_disks[index].clone()),
                    3 => cluster.get_disk(index).set_fault(Some(DiskFault::Full)),
                    _ => cluster.isolate_relays([index]),
                }
                sleep(Duration::from_millis(rng.random_range(0..2500))).await;
            }
            cluster.isolate_relays([]);
            (0..replica_count).for_each(|index| cluster.get_disk(index).set_fault(None));
            (0..replica_count)
                .filter(|&index| cluster.get_replica(index).is_none())
                .for_each(|index| cluster.start_relay(index));
            cluster.wait_until_running(0..replica_count).await;
        }
    };
    let mut members = Vec::new();
    let register_members = async {
        loop {
            members.push(TestMember::new(members.len() as u64));
            cluster.register_member(&members[members.len() - 1]).await;
        }
    };
    tokio::select! { () = inject_faults => {}, () = register_members => {} }
    cluster.register_member(&members[members.len() - 1]).await;
    cluster.expect_member_count(0..replica_count, members.len() as u64).await;
    cluster.get_chain();
    (0..9).for_each(|index| cluster.kill_relay(index));
}

/// `REGISTRY_SEEDS=N` runs more seeds.
#[tokio::test(start_paused = true)]
async fn random_faults_lose_no_registration_and_fork_no_checkpoint() {
    for seed in 0..std::env::var("REGISTRY_SEEDS").map_or(8, |count| count.parse().unwrap()) {
        println!("seed {seed}");
        run_random_faults(5, seed).await;
    }
}

#[tokio::test(start_paused = true)]
async fn random_faults_among_six_and_seven_replicas_lose_no_registration_and_fork_no_checkpoint() {
    for seed in 0..std::env::var("REGISTRY_SEEDS").map_or(4, |count| count.parse().unwrap()) {
        println!("seed {seed}");
        run_random_faults(6 + seed as usize % 2, seed).await;
    }
}

#[tokio::test(start_paused = true)]
async fn replica_sends_phones_elsewhere_until_it_has_caught_up() {
    let cluster = Cluster::start().await;
    let (_, followers) = cluster.find_leader().await;
    cluster.isolate_relays([followers[0]]);
    for index in 0..10 {
        cluster.register_member(&TestMember::new(index)).await;
    }
    let request = TestMember::new(10).make_registration(&cluster.network);
    let call_lagging_replica =
        async || cluster.call_replica(followers[0], &request).await.err().map(|error| error.code);
    assert_eq!(call_lagging_replica().await, Some(RejectionCode::NoQuorum));

    cluster.get_disk(followers[0]).set_fault(Some(DiskFault::Full));
    cluster.isolate_relays([]);
    sleep(Duration::from_secs(1)).await;
    let rejection = cluster.call_replica(followers[0], &request).await.err().unwrap();
    assert!(rejection.code == RejectionCode::NotReady && rejection.detail.contains("behind"), "{rejection}");

    cluster.get_disk(followers[0]).set_fault(None);
    sleep(SETTLE_TIME).await;
    assert_eq!(call_lagging_replica().await, None);
}

#[tokio::test(start_paused = true)]
async fn registry_takes_writes_when_queues_make_a_round_trip_last_a_second() {
    let cluster = Cluster::start().await;
    cluster.set_link_delay(Duration::from_millis(500));
    sleep(Duration::from_secs(3)).await;
    for seed in 0..5 {
        let start_time = Instant::now();
        cluster.register_member(&TestMember::new(seed)).await;
        assert!(start_time.elapsed() < Duration::from_secs(8), "took {:?}", start_time.elapsed());
    }
}

#[tokio::test(start_paused = true)]
async fn entry_that_two_wipes_leave_on_one_follower_is_not_lost() {
    for is_published in [false, true] {
        let cluster = Cluster::start().await;
        cluster.register_member(&TestMember::new(1)).await;
        let (leader, followers) = cluster.find_leader().await;
        cluster.isolate_relays(followers[2..].to_vec());
        cluster.call_replica(leader, &TestMember::new(1).make_withdrawal(&cluster.network)).await.unwrap();
        sleep(Duration::from_secs(if is_published { 3 } else { 0 })).await;
        (0..5).for_each(|index| cluster.kill_relay(index));
        [leader, followers[0]].into_iter().for_each(|index| cluster.replace_disk(index, MemoryDisk::new()));
        cluster.isolate_relays([]);
        (0..5).for_each(|index| cluster.start_relay(index));

        cluster.register_member(&TestMember::new(2)).await;
        sleep(SETTLE_TIME).await;
        cluster.expect_member_count(0..5, 1).await;
        cluster.get_chain();
    }
}

#[tokio::test(start_paused = true)]
async fn replicas_with_a_damaged_log_or_snapshot_recover_from_their_peers() {
    recover_from_damage(MemoryDisk::flip_bit).await;
}

#[tokio::test(start_paused = true)]
async fn replicas_with_an_unreadable_log_or_snapshot_recover_from_their_peers() {
    recover_from_damage(|disk, name, offset| disk.mark_bad_sector(name, offset / 8)).await;
}

#[tokio::test(start_paused = true)]
async fn transient_read_error_at_the_start_of_all_replicas_loses_no_member() {
    for prefix in ["registry-log", "registry-state", "registry-block"] {
        let cluster = Cluster::start().await;
        cluster.register_member(&TestMember::new(1)).await;
        compact_logs(&cluster, &[0, 1, 2, 3, 4]).await;
        cluster.register_member(&TestMember::new(2)).await;
        (0..5).for_each(|index| cluster.kill_relay(index));
        // Unlike a real link, this network delivers the heartbeats in flight to the next process.
        sleep(Duration::from_secs(1)).await;
        for index in 0..5 {
            let disk = cluster.copy_disk(index);
            let files = disk.list_files().unwrap().into_iter().filter(|(name, _)| name.starts_with(prefix));
            files.for_each(|(name, _)| disk.mark_bad_sector(&name, 0));
            cluster.replace_disk(index, disk);
            cluster.start_relay(index);
        }
        sleep(Duration::from_secs(20)).await;
        (0..5).for_each(|index| cluster.get_disk(index).clear_bad_sectors());
        cluster.wait_until_running(0..5).await;
        cluster.expect_member_count(0..5, 2).await;
        (0..9).for_each(|index| cluster.kill_relay(index));
    }
}

/// `damage` gets a file's name and the offset of its middle, in bits.
async fn recover_from_damage(damage: fn(&MemoryDisk, &str, usize)) {
    for damaged_prefix in ["registry-log", "registry-state", "registry-block", ""] {
        let cluster = Cluster::start().await;
        let (leader, followers) = cluster.find_leader().await;
        cluster.register_member(&TestMember::new(1)).await;
        compact_logs(&cluster, &[leader, followers[0]]).await;
        cluster.register_member(&TestMember::new(2)).await;
        for index in [leader, followers[0]] {
            let disk = cluster.copy_disk(index);
            let files = disk.list_files().unwrap().into_iter().filter(|(name, _)| name.starts_with(damaged_prefix));
            let files: Vec<_> = files.collect();
            assert!(!files.is_empty(), "no file name starts with {damaged_prefix}");
            files.into_iter().for_each(|(name, length)| damage(&disk, &name, length as usize * 8 / 2));
            cluster.replace_disk(index, disk);
            cluster.start_relay(index);
        }
        cluster.wait_until_running(0..5).await;
        cluster.register_member(&TestMember::new(3)).await;
        cluster.expect_member_count(0..5, 3).await;
        (0..9).for_each(|index| cluster.kill_relay(index));
    }
}

#[tokio::test(start_paused = true)]
async fn recovering_replicas_serve_buckets_at_their_relays_checkpoint() {
    for restarted_count in [1, 3] {
        let cluster = Cluster::start().await;
        let members = [1, 2, 3].map(TestMember::new);
        for member in &members {
            cluster.register_member(member).await;
        }
        sleep(Duration::from_secs(1)).await;
        (0..5).for_each(|index| cluster.kill_relay(index));
        (0..restarted_count).for_each(|index| cluster.start_relay(index));
        sleep(SETTLE_TIME).await;
        assert!(!cluster.is_running(0));

        let request = make_request(registry_request::Body::GetBucket(wire::GetBucket { bucket_index: 0 }));
        let Ok(registry_response::Body::Bucket(bucket)) = cluster.call_replica(0, &request).await else {
            panic!("expected a bucket from one of {restarted_count} recovering replicas")
        };
        assert_eq!(bucket.height, cluster.get_chain().len() as u64);
        assert_eq!(bucket.leaves, members.map(|member| *member.get_commitment().as_bytes()).concat());
        assert_eq!(cluster.get_replica(0).unwrap().get_member_count(), Some(0), "the replay has changed the state");
        (0..9).for_each(|index| cluster.kill_relay(index));
    }
}

#[tokio::test(start_paused = true)]
async fn replica_has_failed_for_as_long_as_its_writes_do() {
    let cluster = Cluster::start().await;
    let (_, followers) = cluster.find_leader().await;
    for fault in [Some(DiskFault::SyncFails), None] {
        cluster.get_disk(followers[0]).set_fault(fault);
        cluster.register_member(&TestMember::new(1)).await;
        sleep(SETTLE_TIME).await;
        let failed_indices = (0..9).filter(|&index| cluster.get_replica(index).unwrap().has_failed());
        assert_eq!(Vec::from_iter(failed_indices), Vec::from_iter(fault.map(|_| followers[0])));
    }
}

#[tokio::test(start_paused = true)]
async fn replica_that_is_behind_its_relay_names_no_leader() {
    let cluster = Cluster::start().await;
    let (_, followers) = cluster.find_leader().await;
    sleep(SETTLE_TIME).await;
    let height = cluster.get_chain().len() as u64;
    assert!(cluster.get_status(followers[0]).await.leader_id.is_some());
    let message = wire::RegistryMessage { body: Some(wire::registry_message::Body::ConfirmedHeight(height + 1)) };
    cluster.get_replica(followers[0]).unwrap().handle_message(cluster.get_keys(followers[0]).relay_id(), message);
    assert_eq!(cluster.get_status(followers[0]).await.leader_id, None);
}

#[tokio::test(start_paused = true)]
async fn transient_read_error_beside_a_wiped_replica_loses_no_member() {
    for has_read_error in [false, true] {
        let cluster = Cluster::start().await;
        cluster.register_member(&TestMember::new(1)).await;
        (3..5).for_each(|index| cluster.kill_relay(index));
        cluster.register_member(&TestMember::new(2)).await;
        (0..3).for_each(|index| cluster.kill_relay(index));
        sleep(Duration::from_secs(1)).await;
        (0..2).filter(|_| has_read_error).for_each(|index| make_log_unreadable(&cluster, index));
        cluster.replace_disk(2, MemoryDisk::new());
        (0..5).for_each(|index| cluster.start_relay(index));
        sleep(Duration::from_secs(20)).await;
        (0..2).for_each(|index| cluster.get_disk(index).clear_bad_sectors());
        sleep(Duration::from_secs(60)).await;
        let member_count = cluster.get_replica(0).unwrap().get_member_count();
        (0..9).for_each(|index| cluster.kill_relay(index));
        assert_eq!(member_count, Some(2), "has_read_error {has_read_error}");
    }
}

/// Stops the relay, and makes the first sector of its log unreadable.
fn make_log_unreadable(cluster: &Cluster, index: usize) {
    let disk = cluster.copy_disk(index);
    let files = disk.list_files().unwrap().into_iter().filter(|(name, _)| name.starts_with("registry-log"));
    files.for_each(|(name, _)| disk.mark_bad_sector(&name, 0));
    cluster.replace_disk(index, disk);
}

#[tokio::test(start_paused = true)]
async fn majority_that_has_stopped_running_permits_no_discard_of_an_unreadable_log() {
    let cluster = Cluster::start().await;
    cluster.register_member(&TestMember::new(1)).await;
    let last_log_id = cluster.get_node(0).log.read_log().get_last_log_id();
    make_log_unreadable(&cluster, 0);
    sleep(Duration::from_secs(1)).await;
    cluster.start_relay(0);
    sleep(Duration::from_secs(2)).await;
    (1..3).for_each(|index| cluster.kill_relay(index));
    sleep(Duration::from_secs(20)).await;
    cluster.get_disk(0).clear_bad_sectors();
    sleep(Duration::from_secs(6)).await;
    assert!(cluster.get_node(0).log.read_log().get_last_log_id() >= last_log_id);
}

#[tokio::test(start_paused = true)]
async fn two_replicas_with_bad_sectors_recover_once_the_other_three_are_forced() {
    let cluster = Cluster::start().await;
    cluster.register_member(&TestMember::new(1)).await;
    (0..5).for_each(|index| cluster.kill_relay(index));
    (0..2).for_each(|index| make_log_unreadable(&cluster, index));
    sleep(Duration::from_secs(1)).await;
    (0..5).for_each(|index| cluster.start_relay(index));
    sleep(SETTLE_TIME).await;
    force_recovery(&cluster, 2).await;
    cluster.wait_until_running(0..5).await;
    cluster.expect_member_count(0..5, 1).await;
}
