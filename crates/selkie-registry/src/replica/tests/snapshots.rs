//! Saving, transferring and repairing snapshots.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use futures_util::future::join_all;
use openraft::LogIdOptionExt;
use rand::rngs::ChaCha20Rng;
use rand::{RngExt, SeedableRng};
use selkie_protocol::RejectionCode;
use selkie_rln::TreeNode;
use selkie_storage::{Disk, MemoryDisk, Storage};
use tokio::time::{Instant, sleep};

use super::cluster::Cluster;
use super::faults::compact_logs;
use crate::Request;
use crate::raft::log_store::LogStore;
use crate::raft::snapshot_store::SnapshotStore;
use crate::raft::{Command, LogId};
use crate::replica::messages::{Message, PeerRequest, PeerResponse};
use crate::testing::TestMember;

/// Their records take 8 MB.
const FORMER_MEMBER_COUNT: usize = 200_000;
const TABLE_BYTES: usize = 40 * FORMER_MEMBER_COUNT;

/// Starts a registry whose snapshot has `FORMER_MEMBER_COUNT` former members, the slashed member 0 and the member 1.
async fn start_old_registry() -> Cluster {
    let cluster = Cluster::start().await;
    cluster.register_member(&TestMember::new(0)).await;
    cluster.get_member_status(&TestMember::new(0).make_slashing(&cluster.network)).await;
    cluster.register_member(&TestMember::new(1)).await;
    add_former_members(&cluster, &[0, 1, 2, 3, 4]).await;
    cluster
}

/// Gives the replicas the same former members, in a snapshot.
async fn add_former_members(cluster: &Cluster, indices: &[usize]) {
    sleep(Duration::from_secs(2)).await;
    for &index in indices {
        let rng = &mut ChaCha20Rng::seed_from_u64(0);
        cluster.get_node(index).machine.applied.send_modify(|applied| {
            (0..FORMER_MEMBER_COUNT).for_each(|_| applied.registry.insert_former_member(rng.random()));
        });
    }
    compact_logs(cluster, indices).await;
}

/// Checks that the replica's own tables refuse the commitment and the voucher of member 0.
async fn expect_former_member(cluster: &Cluster, index: usize) {
    let spent_voucher = TestMember { owner_key: TestMember::new(0).owner_key, ..TestMember::new(99) };
    for (member, code) in
        [(TestMember::new(0), RejectionCode::CommitmentUsed), (spent_voucher, RejectionCode::VoucherSpent)]
    {
        let response = cluster.call_replica(index, &member.make_registration(&cluster.network)).await;
        assert_eq!(response.err().unwrap().code, code);
    }
}

/// Returns a counter of the snapshot bytes that arrive from now on.
fn count_chunk_bytes(cluster: &Cluster) -> Arc<AtomicUsize> {
    let byte_count = Arc::new(AtomicUsize::new(0));
    for index in 0..5 {
        let byte_count = byte_count.clone();
        cluster.edit_messages(index, move |message| {
            if let Message::Response { response: PeerResponse::SnapshotChunk(chunk), .. } = message {
                byte_count.fetch_add(chunk.len(), Ordering::Relaxed);
            }
        });
    }
    byte_count
}

fn wipe_replica(cluster: &Cluster, index: usize) {
    cluster.replace_disk(index, MemoryDisk::new());
    cluster.start_relay(index);
}

#[tokio::test(start_paused = true)]
async fn edited_snapshot_of_a_follower_or_the_leader_is_never_installed() {
    for is_leader_lying in [false, true] {
        let cluster = Cluster::start().await;
        let (honest, unstaked) = (TestMember::new(1), TestMember::new(2));
        cluster.register_member(&honest).await;
        let (leader, followers) = cluster.find_leader().await;
        let liar = cluster.get_node(if is_leader_lying { leader } else { followers[0] });

        let mut edited = liar.machine.applied.borrow().clone();
        let [honest_key, unstaked_key] = [&honest, &unstaked].map(|member| member.owner_key.get_public_key());
        for request in [
            Request::Register { commitment: unstaked.get_commitment(), owner_key: unstaked_key },
            Request::Withdraw { commitment: honest.get_commitment(), owner_key: honest_key },
        ] {
            assert!(edited.registry.apply_request(&request).is_ok());
        }
        let purged = edited.meta.last_log_id.map(|log_id| LogId::new(log_id.leader_id, log_id.index + 1));
        edited.meta.last_log_id = purged;
        liar.machine.snapshots.promote_snapshot(liar.machine.snapshots.write_snapshot(&mut edited).unwrap()).unwrap();

        let request = PeerRequest::CatchUp { vote: liar.make_report().vote.unwrap(), purged };
        liar.peers.broadcast_message(&Message::Request { id: 0, request });
        wipe_replica(&cluster, followers[1]);
        sleep(Duration::from_secs(70)).await;
        for &index in &followers[1..] {
            let head = cluster.get_node(index).head.borrow().clone().unwrap();
            assert!(head.tree.get_leaves() == [TreeNode::from(honest.get_commitment())]);
            assert!(head.tree.get_root() == cluster.get_chain().last().unwrap().root);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn download_fills_the_links_despite_a_source_that_edits_chunks() {
    let cluster = start_old_registry().await;
    let (leader, followers) = cluster.find_leader().await;
    cluster.edit_messages(leader, |message| {
        if let Message::Response { response: PeerResponse::SnapshotChunk(chunk), .. } = message {
            *chunk = vec![0; chunk.len()].into();
        }
    });
    cluster.set_link_rate(125_000);
    let start_time = Instant::now();
    wipe_replica(&cluster, followers[0]);
    cluster.wait_until_running([followers[0]]).await;
    // Three links need 21 s for the tables, and one needs 64 s.
    assert!(start_time.elapsed() < Duration::from_secs(35), "took {:?}", start_time.elapsed());
    expect_former_member(&cluster, followers[0]).await;
}

#[tokio::test(start_paused = true)]
async fn download_resumes_after_restarts_and_after_the_sources_purge_their_logs() {
    let cluster = start_old_registry().await;
    let (leader, followers) = cluster.find_leader().await;
    let (wiped, sources) = (followers[0], [leader, followers[1], followers[2], followers[3]]);
    let byte_count = count_chunk_bytes(&cluster);
    cluster.set_link_rate(50_000);
    wipe_replica(&cluster, wiped);
    sleep(Duration::from_secs(25)).await;
    assert!(!cluster.is_running(wiped) && byte_count.swap(0, Ordering::Relaxed) > TABLE_BYTES / 2);

    cluster.kill_relay(wiped);
    cluster.register_member(&TestMember::new(2)).await;
    compact_logs(&cluster, &sources).await;
    sources.into_iter().for_each(|index| cluster.kill_relay(index));
    (0..5).for_each(|index| cluster.start_relay(index));
    cluster.wait_until_running(0..5).await;
    assert!(byte_count.load(Ordering::Relaxed) < TABLE_BYTES * 2 / 3, "fetched {byte_count:?} bytes");
    cluster.expect_member_count([wiped], 2).await;
    expect_former_member(&cluster, wiped).await;
}

#[tokio::test(start_paused = true)]
async fn download_finishes_although_every_few_seconds_bring_a_new_snapshot() {
    let cluster = start_old_registry().await;
    let (leader, followers) = cluster.find_leader().await;
    let (wiped, sources) = (followers[0], [leader, followers[1], followers[2], followers[3]]);
    let byte_count = count_chunk_bytes(&cluster);
    cluster.set_link_rate(25_000);
    wipe_replica(&cluster, wiped);
    let mut member_count = 1;
    while !cluster.is_running(wiped) {
        member_count += 1;
        assert!(member_count < 20, "the download does not finish");
        cluster.register_member(&TestMember::new(member_count)).await;
        compact_logs(&cluster, &sources).await;
        sleep(Duration::from_secs(8)).await;
    }
    assert!(
        member_count > 8 && byte_count.load(Ordering::Relaxed) < TABLE_BYTES * 3 / 2,
        "fetched {byte_count:?} bytes"
    );
    cluster.expect_member_count(0..5, member_count).await;

    sleep(Duration::from_secs(15)).await;
    for index in 0..5 {
        let files = cluster.get_disk(index).list_files().unwrap();
        let block_count = cluster.get_node(index).machine.snapshots.list_current_blocks().len();
        assert_eq!(files.len(), block_count + 3, "replica {index} has unused files: {files:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn sources_keep_their_logs_for_a_slow_download_and_purge_them_afterwards() {
    let cluster = Cluster::start().await;
    let (leader, followers) = cluster.find_leader().await;
    let (wiped, lagging, node) = (followers[0], followers[1], cluster.get_node(leader));
    cluster.isolate_relays([lagging]);
    cluster.register_member(&TestMember::new(1)).await;
    add_former_members(&cluster, &[leader, followers[2], followers[3]]).await;
    let (purged, raft) = (node.log.read_log().purged, node.get_raft().unwrap());
    cluster.set_link_rate(25_000);
    cluster.isolate_relays([]);
    wipe_replica(&cluster, wiped);

    for _ in 0..45 {
        join_all((0..1000).map(|_| raft.client_write(Command::Request(Default::default())))).await;
    }
    sleep(Duration::from_secs(15)).await;
    assert!(node.machine.snapshots.get_current_end().next_index() > 40_000 && !cluster.is_running(wiped));
    assert_eq!(node.log.read_log().purged, purged);

    cluster.expect_member_count(0..5, 1).await;
    cluster.register_member(&TestMember::new(2)).await;
    // The 150 pages of the log take 0.45 s each, so there is time to send them only once.
    sleep(Duration::from_secs(80)).await;
    assert!((0..5).all(|index| cluster.get_replica(index).unwrap().get_member_count() == Some(2)));
    cluster.wait_until("the log is purged", || node.log.read_log().purged.next_index() > 10_000).await;
}

#[tokio::test(start_paused = true)]
async fn damaged_tables_admit_no_slashed_commitment_and_are_fetched_again() {
    let cluster = start_old_registry().await;
    let (_, followers) = cluster.find_leader().await;
    let (disk, snapshots) = (cluster.get_disk(followers[0]), cluster.get_node(followers[0]).machine.snapshots.clone());
    for (name, length) in disk.list_files().unwrap().into_iter().filter(|(name, _)| name.contains("block")) {
        disk.write_at(&name, 64, &vec![0; length as usize - 64]).unwrap();
    }
    let response = cluster.call_replica(followers[0], &TestMember::new(0).make_registration(&cluster.network)).await;
    assert_eq!(response.err().unwrap().code, RejectionCode::CommitmentUsed);
    cluster.register_member(&TestMember::new(2)).await;
    cluster.expect_member_count(0..5, 2).await;
    assert!(snapshots.list_current_blocks().iter().all(|block| snapshots.blocks.read_block(block).is_ok()));
    expect_former_member(&cluster, followers[0]).await;
}

#[tokio::test(start_paused = true)]
async fn replicas_save_equal_snapshots_through_restarts_and_with_their_disk_budgets_used_up() {
    let cluster = start_old_registry().await;
    cluster.set_disk_budget(1000);
    for seed in 2..5 {
        cluster.kill_relay(seed as usize);
        cluster.start_relay(seed as usize);
        cluster.register_member(&TestMember::new(seed)).await;
        cluster.expect_member_count(0..5, 2 * seed - 2).await;
        sleep(Duration::from_secs(2)).await;
        let previous = cluster.get_node(0).machine.snapshots.get_current();
        let next_index = cluster.get_node(0).log.read_log().get_last_log_id().map(|log_id| log_id.index + 2);
        for index in 0..5 {
            cluster.get_node(index).machine.applied.send_modify(|applied| applied.next_snapshot_index = next_index);
        }
        cluster.register_member(&TestMember::new(100 + seed)).await;
        sleep(Duration::from_secs(2)).await;
        let descriptors = Vec::from_iter((0..5).map(|index| cluster.get_node(index).machine.snapshots.get_current()));
        assert!(descriptors[0] != previous && descriptors.iter().all(|descriptor| *descriptor == descriptors[0]));
    }
}

#[tokio::test(start_paused = true)]
async fn running_replica_rewrites_a_damaged_or_deleted_log_and_descriptor() {
    let cluster = Cluster::start().await;
    cluster.register_member(&TestMember::new(1)).await;
    for name in ["registry-log-0.seg", "registry-state-0.seg"] {
        cluster.get_disk(0).flip_bit(name, 8 * 100);
        cluster.get_disk(1).remove(name).unwrap();
    }
    // Fewer replicas shorten the test.
    (3..9).for_each(|index| cluster.kill_relay(index));
    sleep(selkie_storage::SCRUB_INTERVAL + Duration::from_secs(10)).await;
    for index in 0..2 {
        let storage = Storage::new(Arc::new(cluster.copy_disk(index))).unwrap();
        assert!(
            LogStore::open(storage.clone()).unwrap().read_log().count_checkpoints_after(None) >= 10,
            "replica {index}"
        );
        assert!(SnapshotStore::open(storage, cluster.network.clone()).unwrap().1.is_some(), "replica {index}");
    }
}
