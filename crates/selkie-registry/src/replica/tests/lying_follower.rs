//! One follower sends Raft and recovery messages that no honest replica would.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use openraft::raft::{AppendEntriesRequest, StreamAppendError, VoteRequest, VoteResponse};
use openraft::{EntryPayload, LogIdOptionExt};
use tokio::time::{Instant, sleep};

use super::cluster::Cluster;
use crate::raft::{Command, Entry, LogId, Membership, Vote};
use crate::replica::messages::{Message, PeerRequest, PeerResponse};
use crate::replica::node::Node;
use crate::testing::TestMember;

/// Returns a cluster with one member, its leader, the lying follower and the other followers.
async fn start_cluster() -> (Cluster, usize, usize, Vec<usize>) {
    let cluster = Cluster::start().await;
    cluster.register_member(&TestMember::new(0)).await;
    sleep(Duration::from_secs(2)).await;
    let (leader, followers) = cluster.find_leader().await;
    (cluster, leader, followers[0], followers[1..].to_vec())
}

fn broadcast_request(node: &Node, request: PeerRequest) {
    node.peers.broadcast_message(&Message::Request { id: 0, request });
}

/// Returns an append by `vote` that commits one blank entry after the log of `node`.
fn make_append(node: &Node, vote: Vote) -> AppendEntriesRequest<crate::raft::Types> {
    let prev_log_id = node.log.read_log().get_last_log_id();
    let log_id = LogId::new(vote.leader_id, prev_log_id.next_index());
    let entries = vec![Entry { log_id, payload: EntryPayload::Blank }];
    AppendEntriesRequest { vote, prev_log_id, entries, leader_commit: Some(log_id) }
}

fn get_vote(node: &Node) -> Vote {
    node.log.read_log().vote.unwrap()
}

/// Registers five more members, each within 10 s.
async fn expect_progress(cluster: &Cluster, indices: Vec<usize>) {
    for seed in 1..=5 {
        let start_time = Instant::now();
        let request = TestMember::new(seed).make_registration(&cluster.network);
        while cluster.call_replica(indices[0], &request).await.is_err() {
            assert!(start_time.elapsed() < Duration::from_secs(10), "registration {seed} timed out");
            sleep(Duration::from_millis(20)).await;
        }
    }
    cluster.expect_member_count(indices, 6).await;
    cluster.get_chain();
}

#[tokio::test(start_paused = true)]
async fn follower_cannot_append_as_the_leader_or_without_an_election() {
    for is_own_vote in [false, true] {
        let (cluster, _, liar, followers) = start_cluster().await;
        let liar = cluster.get_node(liar);
        let own_vote = Vote::new_committed(get_vote(&liar).leader_id.term + 1, liar.host.id.0);
        let mut append = make_append(&liar, if is_own_vote { own_vote } else { get_vote(&liar) });
        let relay_id = cluster.get_keys(8).relay_id();
        append.entries[0].payload = EntryPayload::Normal(Command::DropRelay { relay_id: relay_id.0 });
        broadcast_request(&liar, PeerRequest::Append(append.clone()));
        sleep(Duration::from_millis(300)).await;
        for &index in &followers {
            assert_eq!(cluster.get_node(index).log.read_log().get_last_log_id(), append.prev_log_id);
        }
        expect_progress(&cluster, followers).await;
    }
}

#[tokio::test(start_paused = true)]
async fn leader_cannot_make_itself_the_only_voter() {
    let (cluster, leader, _, followers) = start_cluster().await;
    let node = cluster.get_node(leader);
    let mut append = make_append(&node, get_vote(&node));
    let membership = Membership::new_with_defaults(vec![BTreeSet::from([node.host.id.0])], []);
    append.entries[0].payload = EntryPayload::Membership(membership);
    broadcast_request(&node, PeerRequest::Append(append));
    cluster.kill_relay(leader);
    expect_progress(&cluster, followers).await;
}

#[tokio::test(start_paused = true)]
async fn vote_request_neither_ends_a_lease_nor_exhausts_the_terms() {
    let (cluster, leader, liar, followers) = start_cluster().await;
    let liar = cluster.get_node(liar);
    let (vote, last_log_id) = (get_vote(&liar), liar.log.read_log().get_last_log_id());
    let make_request = |term| VoteRequest::new(Vote::new(term, liar.host.id.0), last_log_id);
    let transfer = VoteRequest { leadership_transfer_from: Some(vote), ..make_request(vote.leader_id.term + 1) };
    broadcast_request(&liar, PeerRequest::Vote(transfer));
    sleep(Duration::from_secs(1)).await;
    assert_eq!(get_vote(&cluster.get_node(followers[0])), vote);

    cluster.kill_relay(leader);
    let send_requests = async {
        for term in vote.leader_id.term + 1.. {
            broadcast_request(&liar, PeerRequest::Vote(make_request(u64::MAX)));
            broadcast_request(&liar, PeerRequest::Vote(make_request(term)));
            sleep(Duration::from_millis(100)).await;
        }
    };
    tokio::select! { () = send_requests => {}, () = expect_progress(&cluster, followers) => {} }
}

#[tokio::test(start_paused = true)]
async fn higher_votes_in_every_response_do_not_stop_the_registry() {
    for term_step in [1, u64::MAX] {
        let (cluster, _, liar, followers) = start_cluster().await;
        let observer = cluster.get_node(followers[0]);
        let liar_id = cluster.get_keys(liar).relay_id().0;
        cluster.edit_messages(liar, move |message| {
            let vote = Vote::new(get_vote(&observer).leader_id.term.saturating_add(term_step), liar_id);
            match message {
                Message::Response { response: PeerResponse::Append(result), .. } => {
                    *result = Err(StreamAppendError::HigherVote(vote));
                }
                Message::Response { response: PeerResponse::Vote(response), .. } => {
                    *response = VoteResponse::new(vote, None, false);
                }
                _ => {}
            }
        });
        expect_progress(&cluster, followers).await;
    }
}

#[tokio::test(start_paused = true)]
async fn recovery_adopts_no_entry_or_term_from_one_follower() {
    let (cluster, _, liar, followers) = start_cluster().await;
    let node = cluster.get_node(liar);
    let forged = Arc::new(make_append(&node, get_vote(&node)));
    let last_log_id = forged.prev_log_id;
    cluster.edit_messages(liar, move |message| match message {
        Message::Response { response: PeerResponse::Report(report), .. } => {
            (report.last_log_id, report.vote) = (forged.last_log_id(), Some(Vote::new(u64::MAX, node.host.id.0)));
        }
        Message::Response { response: PeerResponse::Entries(entries), .. } => *entries = Some(forged.entries.clone()),
        _ => {}
    });
    cluster.kill_relay(followers[0]);
    cluster.start_relay(followers[0]);
    cluster.wait_until_running([followers[0]]).await;
    let recovered = cluster.get_node(followers[0]);
    assert_eq!(recovered.log.read_log().get_last_log_id(), last_log_id);
    assert_eq!(get_vote(&recovered), get_vote(&cluster.get_node(followers[1])));
    expect_progress(&cluster, followers).await;
}

#[tokio::test(start_paused = true)]
async fn burst_of_requests_for_the_log_gets_a_bounded_number_of_answers() {
    let (cluster, leader, liar, followers) = start_cluster().await;
    let answer_count = Arc::new(AtomicUsize::new(0));
    let counter = answer_count.clone();
    cluster.edit_messages(leader, move |message| {
        let is_answer = matches!(message, Message::Response { response: PeerResponse::Entries(_), .. });
        counter.fetch_add(is_answer.into(), Ordering::Relaxed);
    });
    (0..1000).for_each(|_| broadcast_request(&cluster.get_node(liar), PeerRequest::GetEntries { previous: None }));
    expect_progress(&cluster, followers).await;
    assert!((1..100).contains(&answer_count.load(Ordering::Relaxed)), "got {answer_count:?} answers");
}

#[tokio::test(start_paused = true)]
async fn winner_of_an_election_cannot_replace_committed_entries() {
    let (cluster, leader, liar_index, followers) = start_cluster().await;
    let liar = cluster.get_node(liar_index);
    let vote = Vote::new(get_vote(&liar).leader_id.term + 100, liar.host.id.0);
    let fork = make_append(&liar, Vote { committed: true, ..vote });
    // This follower knows of the next registration only from the others' heartbeats.
    cluster.isolate_relays([followers[2]]);
    cluster.register_member(&TestMember::new(1)).await;
    sleep(Duration::from_secs(1)).await;
    let list_log_ends =
        || Vec::from_iter(followers.iter().map(|&index| cluster.get_node(index).make_report().last_log_id));
    let expected_ends = list_log_ends();

    cluster.kill_relay(leader);
    sleep(Duration::from_secs(1)).await;
    cluster.isolate_relays([]);
    for &index in followers.iter().chain([&liar_index]) {
        cluster.edit_messages(index, |message| {
            if let Message::Request { request: request @ PeerRequest::PreVote(_), .. } = message {
                *request = PeerRequest::GetReport;
            }
        });
    }
    sleep(Duration::from_secs(5)).await;
    broadcast_request(&liar, PeerRequest::Vote(VoteRequest::new(vote, expected_ends[0])));
    sleep(Duration::from_secs(1)).await;
    assert!(followers.iter().all(|&index| get_vote(&cluster.get_node(index)) == vote));
    broadcast_request(&liar, PeerRequest::Append(fork));
    sleep(Duration::from_secs(1)).await;
    assert_eq!(list_log_ends(), expected_ends);

    followers.iter().for_each(|&index| cluster.edit_messages(index, |_| {}));
    expect_progress(&cluster, followers).await;
}

#[tokio::test(start_paused = true)]
async fn largest_log_index_in_a_response_stops_no_replication() {
    let (cluster, leader, liar, _) = start_cluster().await;
    let vote = get_vote(&cluster.get_node(leader));
    cluster.edit_messages(liar, |message| {
        if let Message::Response { response: PeerResponse::Append(Ok(Some(log_end))), .. } = message {
            log_end.index = u64::MAX;
        }
    });
    cluster.register_member(&TestMember::new(1)).await;
    cluster.edit_messages(liar, |_| {});
    expect_progress(&cluster, vec![leader, liar]).await;
    assert_eq!(get_vote(&cluster.get_node(leader)), vote);
}
