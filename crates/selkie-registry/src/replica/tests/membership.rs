use std::time::Duration;

use futures_util::future::join_all;
use openraft::EntryPayload;
use selkie_protocol::wire::{self, MemberState, registry_message, registry_request, registry_response};
use selkie_protocol::{RejectionCode, Timestamp};
use selkie_voucher::Statement;
use tokio::time::{Instant, sleep};

use super::cluster::Cluster;
use crate::raft::{Command, Entry};
use crate::testing::{TestMember, make_request};
use crate::write_bulk_load_file;

#[tokio::test(start_paused = true)]
async fn every_replica_answers_a_registration_with_a_signed_path() {
    let cluster = Cluster::start().await;
    for index in 0..5 {
        let member = TestMember::new(index as u64);
        let response = cluster.call_replica(index, &member.make_registration(&cluster.network)).await;
        assert!(matches!(response, Ok(registry_response::Body::Registered(_))), "replica {index}");
        cluster.register_member(&member).await;
        sleep(Duration::from_secs(1)).await;
    }
    cluster.expect_member_count(0..5, 5).await;
    let response = cluster.call_replica(7, &TestMember::new(9).make_registration(&cluster.network)).await;
    assert_eq!(response.err().unwrap().code, RejectionCode::NotReady);
}

#[tokio::test(start_paused = true)]
async fn slashing_is_published_without_waiting_for_the_checkpoint_interval() {
    let cluster = Cluster::start().await;
    let (member, (_, followers)) = (TestMember::new(1), cluster.find_leader().await);
    cluster.register_member(&member).await;

    let start_time = Instant::now();
    assert!(cluster.call_replica(followers[0], &member.make_slashing(&cluster.network)).await.is_ok());
    let is_published = || cluster.get_chain().last().unwrap().slashed_secrets == [member.secret.clone()];
    cluster.wait_until("the slashing is published", is_published).await;
    assert!(start_time.elapsed() < Duration::from_millis(1500), "took {:?}", start_time.elapsed());
}

/// Pitfall test (schedules): `removed` waits for relays that are cut off from the registry.
#[tokio::test(start_paused = true)]
async fn withdrawal_waits_for_a_cut_off_side_and_ends_in_a_refund_certificate() {
    let cluster = Cluster::start().await;
    let member = TestMember::new(1);
    let withdrawal = member.make_withdrawal(&cluster.network);
    let get_status_after = async |duration| {
        cluster.advance_clock(duration);
        sleep(Duration::from_secs(4)).await;
        let status = cluster.get_member_status(&withdrawal).await;
        status
            .verify(&cluster.network, &cluster.get_directory(), member.owner_key.get_public_key().as_bytes())
            .unwrap();
        status
    };
    cluster.register_member(&member).await;
    cluster.isolate_relays([7, 8]);
    assert_eq!(cluster.get_member_status(&withdrawal).await.state(), MemberState::Leaving);
    assert_eq!(get_status_after(Duration::ZERO).await.state(), MemberState::Leaving);
    assert_eq!(get_status_after(Duration::from_secs(600)).await.state(), MemberState::Leaving);

    cluster.isolate_relays([8]);
    let status = get_status_after(Duration::ZERO).await;
    assert_eq!(status.state(), MemberState::Removed);
    // The jump is an outage to the registry, so it ends an hour before the refund, and the rest passes in short steps.
    let (refund_time, step) = (Timestamp(status.refund_time_ms), Duration::from_secs(120));
    let status = get_status_after(refund_time.duration_since(cluster.get_time()) - 31 * step).await;
    assert_eq!((status.state(), status.refund_time_ms), (MemberState::Removed, refund_time.0));
    while cluster.get_time() + step < refund_time {
        cluster.advance_clock(step);
        sleep(Duration::from_secs(2)).await;
    }
    let status = get_status_after(refund_time.duration_since(cluster.get_time())).await;
    assert_eq!(status.state(), MemberState::Refunded);
}

#[tokio::test(start_paused = true)]
async fn slashed_member_that_withdraws_gets_a_certificate_of_its_slashing() {
    let (cluster, member) = (Cluster::start().await, TestMember::new(1));
    cluster.register_member(&member).await;
    cluster.get_member_status(&member.make_slashing(&cluster.network)).await;
    let status = cluster.get_member_status(&member.make_withdrawal(&cluster.network)).await;
    assert_eq!(status.state(), MemberState::Slashed);
    assert_eq!(
        status.verify(&cluster.network, &cluster.get_directory(), member.owner_key.get_public_key().as_bytes()),
        Ok(())
    );
}

#[tokio::test(start_paused = true)]
async fn requests_without_effect_do_not_grow_the_log() {
    let cluster = Cluster::start().await;
    let (member, stranger) = (TestMember::new(1), TestMember::new(2));
    cluster.register_member(&member).await;
    let node = cluster.get_replica(cluster.find_leader().await.0).unwrap().node.get().unwrap().clone();
    let last_log_id = node.log.read_log().get_last_log_id();

    let spent_voucher = TestMember { owner_key: member.owner_key.clone(), ..stranger.clone() };
    for (request, code) in [
        (stranger.make_withdrawal(&cluster.network), RejectionCode::Conflict),
        (stranger.make_slashing(&cluster.network), RejectionCode::Conflict),
        (spent_voucher.make_registration(&cluster.network), RejectionCode::VoucherSpent),
        (wire::RegistryRequest::default(), RejectionCode::Malformed),
    ] {
        assert_eq!(cluster.call_registry(&request).await.err().unwrap().code, code);
    }
    assert_eq!(node.log.read_log().get_last_log_id(), last_log_id);
}

#[tokio::test(start_paused = true)]
async fn undecodable_replication_message_is_ignored() {
    let cluster = Cluster::start().await;
    for encoded in [&[][..], &[1], &[9, 0], &[1, 3, 0xff, 0xff, 0xff, 0xff, 0x0f]] {
        let body = Some(registry_message::Body::Replication(encoded.to_vec().into()));
        cluster.get_replica(0).unwrap().handle_message(cluster.get_keys(1).relay_id(), wire::RegistryMessage { body });
    }
    cluster.register_member(&TestMember::new(1)).await;
}

#[tokio::test(start_paused = true)]
async fn bulk_loaded_members_have_their_position_as_leaf_and_can_withdraw() {
    let file = tempfile::NamedTempFile::new().unwrap();
    let members: Vec<_> = (0..1030).map(TestMember::new).collect();
    write_bulk_load_file(
        file.path(),
        members.iter().map(|member| (member.get_commitment(), member.owner_key.get_public_key())),
    )
    .unwrap();
    let cluster = Cluster::new(Some(file.path().into()));
    (0..5).for_each(|index| cluster.start_relay(index));
    cluster.wait_until_running(0..5).await;

    let request = make_request(registry_request::Body::GetBucket(wire::GetBucket { bucket_index: 1 }));
    let Ok(registry_response::Body::Bucket(bucket)) = cluster.call_registry(&request).await else {
        panic!("expected a bucket")
    };
    assert_eq!(
        bucket.leaves,
        members[1024..].iter().flat_map(|member| *member.get_commitment().as_bytes()).collect::<Vec<_>>()
    );
    assert_eq!(
        cluster.get_member_status(&members[3].make_withdrawal(&cluster.network)).await.state(),
        MemberState::Leaving
    );
    cluster.expect_member_count(0..5, 1029).await;
}

#[tokio::test(start_paused = true)]
async fn copies_of_a_request_in_progress_share_one_log_entry() {
    let cluster = Cluster::start().await;
    let (member, (leader, _)) = (TestMember::new(1), cluster.find_leader().await);
    let node = cluster.get_replica(leader).unwrap().node.get().unwrap().clone();
    let count_logged_requests = || {
        let is_request = |entry: &&Entry| matches!(entry.payload, EntryPayload::Normal(Command::Request(_)));
        node.log.read_log().entries.iter().filter(is_request).count()
    };
    let requests = [member.make_registration(&cluster.network), member.make_slashing(&cluster.network)];
    for (expected_count, request) in (1..).zip(&requests) {
        let responses = join_all((0..40).map(|index| cluster.call_replica(index % 5, request))).await;
        assert!(responses.iter().all(Result::is_ok));
        assert_eq!(count_logged_requests(), expected_count);
    }
}

#[tokio::test(start_paused = true)]
async fn withdrawal_that_arrives_after_its_expiry_has_no_effect() {
    let cluster = Cluster::start().await;
    let member = TestMember::new(1);
    cluster.register_member(&member).await;
    let commitment = *member.get_commitment().as_bytes();
    let sign_withdrawal = |Timestamp(expiry_time_ms)| {
        let statement = Statement::WithdrawUntil { commitment: &commitment, expiry_time_ms };
        wire::Withdraw {
            commitment: commitment.to_vec().into(),
            signature: member.owner_key.sign_statement(&cluster.network.id.0, statement).to_vec().into(),
            owner_key: member.owner_key.get_public_key().as_bytes().to_vec().into(),
            expiry_time_ms: Some(expiry_time_ms),
        }
    };
    let wrap = |withdrawal| make_request(registry_request::Body::Withdraw(withdrawal));
    let expired = sign_withdrawal(cluster.get_time() - Duration::from_secs(1));
    for index in 0..5 {
        let rejection = cluster.call_replica(index, &wrap(expired.clone())).await.err().unwrap();
        assert!(rejection.detail.contains("expiry_time_ms"), "{rejection}");
    }
    for expiry_time_ms in [None, Some(u64::MAX)] {
        let response = cluster.call_replica(0, &wrap(wire::Withdraw { expiry_time_ms, ..expired.clone() })).await;
        assert_eq!(response.err().unwrap().code, RejectionCode::Unauthorized);
    }
    cluster.expect_member_count(0..5, 1).await;
    let timely = wrap(sign_withdrawal(cluster.get_time() + Duration::from_secs(15)));
    assert_eq!(cluster.get_member_status(&timely).await.state(), MemberState::Leaving);
}

#[tokio::test(start_paused = true)]
async fn replica_that_was_just_cut_off_reports_no_leaf() {
    for is_leader in [false, true] {
        let cluster = Cluster::start().await;
        let (member, (leader, followers)) = (TestMember::new(1), cluster.find_leader().await);
        cluster.register_member(&member).await;
        let commitment = *member.get_commitment().as_bytes();
        let statement = Statement::Locate { commitment: &commitment, vacated_leaf_index: None };
        let query = make_request(registry_request::Body::Locate(wire::Locate {
            commitment: commitment.to_vec().into(),
            signature: member.owner_key.sign_statement(&cluster.network.id.0, statement).to_vec().into(),
            owner_key: member.owner_key.get_public_key().as_bytes().to_vec().into(),
            ..Default::default()
        }));
        let index = if is_leader { leader } else { followers[0] };
        assert!(matches!(cluster.call_replica(index, &query).await, Ok(registry_response::Body::Location(_))));
        cluster.isolate_relays([index]);
        assert!(cluster.call_replica(index, &query).await.is_err(), "is_leader = {is_leader}");
    }
}

#[tokio::test(start_paused = true)]
async fn withdrawal_is_answered_only_once_a_signed_checkpoint_has_it() {
    let (cluster, member) = (Cluster::start().await, TestMember::new(1));
    let empty_root = cluster.get_chain().last().unwrap().root;
    cluster.register_member(&member).await;
    let status = cluster.get_member_status(&member.make_withdrawal(&cluster.network)).await;
    assert_eq!(status.state(), MemberState::Leaving);
    (0..5).for_each(|index| cluster.kill_relay(index));
    let chain = cluster.get_chain();
    assert!(chain.iter().any(|checkpoint| checkpoint.root != empty_root) && chain.last().unwrap().root == empty_root);
}
