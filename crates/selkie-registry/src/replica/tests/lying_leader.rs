//! The leader sends appends that no honest one would, and signs whatever its followers compute from them.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures_util::future::join_all;
use openraft::raft::AppendEntriesRequest;
use openraft::{EntryPayload, LogIdOptionExt};
use selkie_protocol::sign_checkpoint;
use selkie_protocol::wire::registry_message;
use tokio::time::{Instant, sleep};

use super::cluster::Cluster;
use super::forks::send_body;
use crate::raft::{Command, Entry, LogId, Types, Vote};
use crate::replica::messages::{CheckpointId, CheckpointSignatures, Message, PeerRequest};
use crate::replica::node::Node;
use crate::state::Registry;
use crate::testing::TestMember;

const SECOND: Duration = Duration::from_secs(1);
/// Marks the appends that a test has made.
const FORGED_CALL_ID: u64 = 0;

/// Returns an idle cluster, its leader and the followers. Only the leader's forged appends arrive.
async fn start_cluster() -> (Cluster, usize, Vec<usize>) {
    start_cluster_of(5).await
}

async fn start_cluster_of(replica_count: usize) -> (Cluster, usize, Vec<usize>) {
    let cluster = Cluster::start_with_replicas(replica_count).await;
    cluster.register_member(&TestMember::new(0)).await;
    sleep(2 * SECOND).await;
    let (leader, followers) = cluster.find_leader().await;
    cluster.edit_messages(leader, |message| {
        if let Message::Request { id, request: request @ PeerRequest::Append(_) } = message
            && *id != FORGED_CALL_ID
        {
            *request = PeerRequest::GetReport;
        }
    });
    (cluster, leader, followers)
}

/// Returns an append that commits the registration of `member` and a checkpoint after the log of `leader`.
fn make_append(cluster: &Cluster, leader: &Node, member: &TestMember) -> AppendEntriesRequest<Types> {
    let observations = Vec::from_iter(leader.peers.list_reachable().into_values().map(|beat| beat.observation));
    let attested =
        leader.read_registry(|registry| registry.make_attested_order(cluster.get_time(), &observations)).unwrap();
    let commands = [Command::Request(member.make_registration(&cluster.network)), Command::OrderV2(attested)];
    let log = leader.log.read_log();
    let (vote, prev_log_id) = (log.vote.unwrap(), log.get_last_log_id());
    let make_entry =
        |(index, command)| Entry { log_id: LogId::new(vote.leader_id, index), payload: EntryPayload::Normal(command) };
    let entries = Vec::from_iter((prev_log_id.next_index()..).zip(commands).map(make_entry));
    AppendEntriesRequest { vote, prev_log_id, leader_commit: entries.last().map(|entry| entry.log_id), entries }
}

/// Gives each pair of `followers` another member at one log index, each follower after its delay, and adds the leader's
/// signature to both checkpoints.
async fn split_followers(cluster: &Cluster, leader: usize, followers: &[usize], delays_ms: [u64; 4]) {
    split_followers_at(cluster, leader, followers, 2, &delays_ms).await;
}

/// Like [`split_followers`], with the first `first_count` of `followers` on one side and the rest on the other.
async fn split_followers_at(
    cluster: &Cluster,
    leader: usize,
    followers: &[usize],
    first_count: usize,
    delays_ms: &[u64],
) {
    let node = cluster.get_node(leader);
    let appends = [1, 2].map(|seed| make_append(cluster, &node, &TestMember::new(seed)));
    let height = node.get_signed_height() + 1;
    let serve_follower = async |position: usize| {
        sleep(Duration::from_millis(delays_ms[position])).await;
        commit_and_sign(cluster, leader, followers[position], &appends[usize::from(position >= first_count)], height)
            .await;
    };
    join_all((0..followers.len()).map(&serve_follower)).await;
    sleep(5 * SECOND).await;
}

/// Sends `append` to `follower`, and then the leader's signature on the checkpoint at `height` that the follower computes.
async fn commit_and_sign(
    cluster: &Cluster,
    leader: usize,
    follower: usize,
    append: &AppendEntriesRequest<Types>,
    height: u64,
) {
    send_append(cluster, leader, follower, append.clone());
    let (node, follower) = (cluster.get_node(leader), cluster.get_node(follower));
    cluster
        .wait_until("the follower has the checkpoint", || follower.read_registry(Registry::get_height) == height)
        .await;
    let committed = follower.read_registry(|registry| registry.get_checkpoints().back().unwrap().clone());
    let signer_index = committed.directory.replicas().ids().position(|id| id == node.host.id).unwrap() as u32;
    let signature = sign_checkpoint(&cluster.get_keys(leader), &cluster.network.id, &committed.encoded);
    let signatures = CheckpointSignatures { height, signatures: vec![(signer_index, signature)] };
    node.peers.send_message(follower.host.id, &Message::Signatures(vec![signatures]));
}

/// Returns whether two of `followers` hold a majority's signatures on different checkpoints of one height.
fn has_two_signed_chains(cluster: &Cluster, followers: &[usize]) -> bool {
    let get_head = |&index: &usize| cluster.get_node(index).head.borrow().clone().unwrap().checkpoint.committed;
    let heads = Vec::from_iter(followers.iter().map(get_head));
    heads.iter().any(|head| heads.iter().any(|other| head.checkpoint.contradicts(&other.checkpoint)))
}

#[tokio::test(start_paused = true)]
async fn leader_cannot_get_two_checkpoints_of_one_height_signed() {
    for delays_ms in
        [[0; 4], [0, 0, 100, 100], [0, 0, 300, 300], [0, 0, 1500, 1500], [0, 400, 0, 400], [0, 900, 300, 600]]
    {
        let (cluster, leader, followers) = start_cluster().await;
        split_followers(&cluster, leader, &followers, delays_ms).await;
        assert!(!has_two_signed_chains(&cluster, &followers), "delays_ms {delays_ms:?}");
        cluster.get_chain();
    }
}

#[tokio::test(start_paused = true)]
async fn leader_cannot_get_a_second_checkpoint_signed_after_a_signer_of_the_first_has_crashed() {
    let (cluster, leader, followers) = start_cluster().await;
    // The relays of the second pair never get the first checkpoint.
    cluster.isolate_relays(0..5);
    let height = cluster.get_chain().len();
    let crash_signer = async {
        cluster.wait_until("the first pair has signed", || cluster.get_chain().len() > height).await;
        cluster.kill_relay(followers[0]);
    };
    tokio::join!(split_followers(&cluster, leader, &followers, [0, 0, 1500, 1500]), crash_signer);
    assert!(!has_two_signed_chains(&cluster, &followers[1..]));
    cluster.kill_relay(followers[1]);
    sleep(4 * SECOND).await;
    assert_eq!(cluster.get_chain().len(), height + 1);
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue: the registry has stopped")]
async fn known_issue_registry_continues_after_its_leader_has_split_the_followers() {
    let (cluster, leader, followers) = start_cluster().await;
    let height = cluster.get_chain().len();
    split_followers(&cluster, leader, &followers, [0; 4]).await;
    sleep(90 * SECOND).await;
    assert!(cluster.get_chain().len() > height, "known issue: the registry has stopped");
}

/// Makes `leader` object to every checkpoint, and returns whether the registry signs one of a later epoch.
async fn has_progress_despite_objections(cluster: &Cluster, leader: usize) -> bool {
    cluster.edit_messages(leader, |message| match message {
        Message::Proposal(checkpoint) => checkpoint.hash = [0; 32],
        Message::Comparison { proposal, own, .. } => *own = Some(CheckpointId { hash: [0; 32], ..*proposal }),
        Message::Request { request, .. } => *request = PeerRequest::GetReport,
        _ => {}
    });
    let epoch = cluster.get_time().epoch();
    sleep(90 * SECOND).await;
    cluster.get_chain().last().unwrap().time.epoch() > epoch
}

fn send_append(cluster: &Cluster, leader: usize, follower: usize, append: AppendEntriesRequest<Types>) {
    let request = Message::Request { id: FORGED_CALL_ID, request: PeerRequest::Append(append) };
    cluster.get_node(leader).peers.send_message(cluster.get_keys(follower).relay_id(), &request);
}

/// Gives `holder_count` followers the same entries, and tells the first that they are committed if `claims_commit`.
/// Returns whether the registry continues once the leader has voted for a follower that lacks them.
async fn has_progress_after_partial_append(holder_count: usize, claims_commit: bool) -> bool {
    let (cluster, leader, followers) = start_cluster().await;
    let append = make_append(&cluster, &cluster.get_node(leader), &TestMember::new(1));
    for &follower in &followers[..holder_count] {
        send_append(&cluster, leader, follower, AppendEntriesRequest { leader_commit: None, ..append.clone() });
        // Another follower's timeout expires first.
        let (node, vote) = (cluster.get_node(followers[3]), append.vote);
        cluster.edit_messages(follower, move |message| {
            if let Message::Request { request: request @ PeerRequest::PreVote(_), .. } = message
                && node.log.read_log().get_last_log_id().unwrap().leader_id == vote.leader_id
            {
                *request = PeerRequest::GetReport;
            }
        });
    }
    sleep(SECOND / 2).await;
    if claims_commit {
        send_append(&cluster, leader, followers[0], append);
    }
    sleep(SECOND / 2).await;
    has_progress_despite_objections(&cluster, leader).await
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue: the registry has stopped")]
async fn known_issue_registry_continues_after_its_leader_has_voted_against_its_own_commit() {
    assert!(has_progress_after_partial_append(2, false).await, "no progress without the commit");
    assert!(has_progress_after_partial_append(2, true).await, "known issue: the registry has stopped");
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue: the registry has stopped")]
async fn known_issue_registry_continues_after_a_false_commit_on_one_follower() {
    assert!(has_progress_after_partial_append(1, true).await, "known issue: the registry has stopped");
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue: the registry has stopped")]
async fn known_issue_registry_continues_after_its_leader_has_given_one_follower_another_entry() {
    let (cluster, leader, followers) = start_cluster().await;
    let appends = [1, 2].map(|seed| make_append(&cluster, &cluster.get_node(leader), &TestMember::new(seed)));
    send_append(&cluster, leader, followers[0], appends[0].clone());
    sleep(SECOND).await;
    followers[1..].iter().for_each(|&follower| send_append(&cluster, leader, follower, appends[1].clone()));
    sleep(SECOND).await;
    assert!(has_progress_despite_objections(&cluster, leader).await, "known issue: the registry has stopped");
}

#[tokio::test(start_paused = true)]
async fn leader_signs_one_chain_with_followers_that_cannot_hear_each_other() {
    // Five replicas fail it, which shows that the attack works. `docs/guarantees.md` has that limit.
    for (replica_count, first_count) in [(5, 2), (6, 2), (6, 3), (7, 2), (7, 3), (7, 4)] {
        let (cluster, leader, followers) = start_cluster_of(replica_count).await;
        // Each follower hears the leader, whose messages a third relay could carry, and its own side.
        let (first_side, second_side) = followers.split_at(first_count);
        cluster.cut_links(first_side, second_side);
        for side in [first_side, second_side] {
            let is_apart = |&index: &usize| cluster.get_node(index).peers.list_reachable().len() == side.len() + 1;
            cluster.wait_until("the sides are apart", || side.iter().all(is_apart)).await;
        }
        split_followers_at(&cluster, leader, &followers, first_count, &[0; 6]).await;
        let has_two_chains = has_two_signed_chains(&cluster, &followers);
        assert_eq!(has_two_chains, replica_count == 5, "{replica_count} replicas, first_count {first_count}");
    }
}

#[tokio::test(start_paused = true)]
async fn follower_that_restarts_signs_no_second_chain() {
    let (cluster, leader, followers) = start_cluster_of(6).await;
    let (node, restarted) = (cluster.get_node(leader), followers[2]);
    let appends = [1, 2].map(|seed| make_append(&cluster, &node, &TestMember::new(seed)));
    let height = node.get_signed_height() + 1;
    // No relay passes on the first chain.
    cluster.isolate_relays(0..6);
    cluster.cut_links(&followers[..2], &followers[3..]);
    join_all(followers[..3].iter().map(|&index| commit_and_sign(&cluster, leader, index, &appends[0], height))).await;
    cluster
        .wait_until("the first chain is signed", || cluster.get_node(followers[0]).get_signed_height() == height)
        .await;

    // The leader hides the first chain's entries from the follower's recovery, and then replaces them.
    cluster.cut_links(&followers[..2], &[restarted]);
    cluster.kill_relay(restarted);
    cluster.start_relay(restarted);
    (6..9).for_each(|from| send_body(&cluster, from, restarted, registry_message::Body::ConfirmedHeight(height - 1)));
    cluster.wait_until("the follower runs", || cluster.is_running(restarted)).await;
    let first_id = appends[1].entries[0].log_id;
    let conflicting_id = LogId::new(Vote::new(0, 0).leader_id, first_id.index);
    let conflict = AppendEntriesRequest {
        prev_log_id: Some(conflicting_id),
        entries: Vec::new(),
        leader_commit: None,
        ..appends[1]
    };
    send_append(&cluster, leader, restarted, conflict);
    sleep(SECOND).await;
    join_all(followers[2..].iter().map(|&index| commit_and_sign(&cluster, leader, index, &appends[1], height))).await;
    let get_last_hash = |index| {
        cluster.get_node(index).read_registry(|registry| registry.get_checkpoints().back().unwrap().checkpoint.hash)
    };
    assert_ne!(get_last_hash(restarted), get_last_hash(followers[0]), "the leader has not replaced the entries");
    sleep(5 * SECOND).await;
    assert!(followers[2..].iter().all(|&index| cluster.get_node(index).get_signed_height() < height));
}

#[tokio::test(start_paused = true)]
async fn follower_that_reports_other_checkpoints_stops_no_signing_beside_a_crashed_one() {
    let cluster = Cluster::start().await;
    let (_, followers) = cluster.find_leader().await;
    cluster.edit_messages(followers[0], |message| match message {
        Message::Proposal(checkpoint) | Message::Comparison { own: Some(checkpoint), .. } => checkpoint.hash = [0; 32],
        Message::Signatures(signatures) => signatures.clear(),
        _ => {}
    });
    cluster.kill_relay(followers[1]);
    cluster.register_member(&TestMember::new(1)).await;
}

#[tokio::test(start_paused = true)]
async fn two_followers_that_send_only_heartbeats_stop_no_signing() {
    let cluster = Cluster::start().await;
    let (_, followers) = cluster.find_leader().await;
    for &follower in &followers[..2] {
        cluster.edit_messages(follower, |message| {
            if matches!(message, Message::Proposal(_) | Message::Comparison { .. } | Message::Signatures(_)) {
                *message = Message::Signatures(Vec::new());
            }
        });
    }
    for seed in 1..4 {
        let start_time = Instant::now();
        cluster.register_member(&TestMember::new(seed)).await;
        assert!(start_time.elapsed() < 5 * SECOND, "member {seed} took {:?}", start_time.elapsed());
    }
}

#[tokio::test(start_paused = true)]
async fn first_leader_cannot_commit_an_unattested_order() {
    for is_own_term in [true, false] {
        let cluster = Cluster::new(None);
        // The first replica whose order is sent becomes the liar.
        let liar_id = Arc::new(std::sync::OnceLock::new());
        for index in 0..5 {
            let (liar_id, time) = (liar_id.clone(), cluster.get_time() + 365 * 86_400 * SECOND);
            let order = Registry::new(cluster.network.clone()).make_checkpoint_order(time, 0, 0);
            cluster.edit_messages(index, move |message| {
                let Message::Request { request: PeerRequest::Append(append), .. } = message else { return };
                if *liar_id.get_or_init(|| index) != index {
                    return;
                }
                for entry in append.entries.iter_mut().filter(|entry| entry.log_id.index > 0) {
                    entry.payload = EntryPayload::Normal(Command::UnattestedOrder(order.clone()));
                    entry.log_id.leader_id.term -= u64::from(!is_own_term);
                }
            });
        }
        (0..9).for_each(|index| cluster.start_relay(index));
        sleep(20 * SECOND).await;
        for index in (0..5).filter(|index| liar_id.get() != Some(index)) {
            let checkpoints = cluster.get_node(index).read_registry(|registry| registry.get_checkpoints().clone());
            assert!(
                checkpoints.iter().all(|committed| committed.checkpoint.time <= cluster.get_time()),
                "is_own_term {is_own_term}"
            );
        }
        cluster.register_member(&TestMember::new(1)).await;
    }
}

/// The leader hides the commit for `commit_delay`, and then withholds the checkpoint.
#[tokio::test(start_paused = true)]
async fn saved_registration_is_signed_within_10_s_whatever_the_leader_withholds() {
    for commit_delay in [Duration::ZERO, 4 * SECOND, 60 * SECOND] {
        let cluster = Cluster::start().await;
        sleep(3 * SECOND).await;
        let (leader, followers) = cluster.find_leader().await;
        let (node, height) = (cluster.get_node(leader), cluster.get_chain().len());
        let (log_end, start_time) = (node.log.read_log().get_last_log_id(), Instant::now());
        let is_order_withheld = Arc::new(AtomicBool::new(false));
        let flag = is_order_withheld.clone();
        cluster.edit_messages(leader, move |message| {
            let Message::Request { request: PeerRequest::Append(append), .. } = message else { return };
            let creates_checkpoint =
                |entry: &Entry| matches!(&entry.payload, EntryPayload::Normal(command) if command.creates_checkpoint());
            if let Some(position) = append.entries.iter().position(creates_checkpoint) {
                append.entries.truncate(position);
                flag.store(true, Ordering::Relaxed);
            }
            let request_id = log_end.map(|log_id| LogId::new(log_id.leader_id, log_id.index + 1));
            let limit = if start_time.elapsed() < commit_delay { log_end } else { request_id };
            append.leader_commit = append.leader_commit.min(limit);
            append.prev_log_id = append.prev_log_id.min(request_id);
        });
        let registration = Command::Request(TestMember::new(1).make_registration(&cluster.network));
        node.get_raft().unwrap().client_write_ff(registration, None).await.unwrap();
        let has_entry = |&&index: &&usize| cluster.get_node(index).log.read_log().get_last_log_id() > log_end;
        cluster.wait_until("the entry is saved", || followers.iter().filter(has_entry).count() >= 2).await;
        let save_time = Instant::now();
        cluster.wait_until("a checkpoint is signed", || cluster.get_chain().len() > height).await;
        // The rest is for the checkpoint's way to the relays.
        assert!(save_time.elapsed() < 9 * SECOND, "{:?} with commit_delay {commit_delay:?}", save_time.elapsed());
        assert!(is_order_withheld.load(Ordering::Relaxed));
        cluster.expect_member_count(followers, 1).await;
    }
}
