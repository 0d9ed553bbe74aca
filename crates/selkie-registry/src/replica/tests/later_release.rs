//! Replicas beside others of a later release, whose messages have additions.

use std::time::Duration;

use prost::Message;
use selkie_protocol::RejectionCode;
use selkie_protocol::wire::{self, replica_message, replica_request};
use tokio::time::sleep;

use super::cluster::Cluster;
use crate::raft::Command;
use crate::request::sign_encoded_command;
use crate::testing::{TestMember, UNKNOWN_FIELD};

const SECOND: Duration = Duration::from_secs(1);

#[tokio::test(start_paused = true)]
async fn replicas_are_upgraded_one_at_a_time_to_a_release_with_more_fields() {
    let cluster = Cluster::start_with_replicas(6).await;
    for index in 0..6 {
        cluster.kill_relay(index);
        cluster.edit_encoded_messages(index, |encoded| [&encoded[..], &UNKNOWN_FIELD].concat().into());
        cluster.start_relay(index);
        cluster.register_member(&TestMember::new(index as u64)).await;
        cluster.wait_until_running([index]).await;
    }
    cluster.expect_member_count(0..6, 6).await;
    cluster.get_chain();
}

#[tokio::test(start_paused = true)]
async fn followers_log_no_entry_with_an_unknown_field_and_replace_its_leader() {
    let cluster = Cluster::start().await;
    sleep(3 * SECOND).await;
    let (leader, followers) = cluster.find_leader().await;
    cluster.edit_encoded_messages(leader, |encoded| {
        let mut message = wire::ReplicaMessage::decode(encoded.clone()).unwrap();
        if let Some(replica_message::Body::Request(request)) = &mut message.body
            && let Some(replica_request::Body::Append(append)) = &mut request.body
        {
            append.entries.iter_mut().for_each(|entry| *entry = [&entry[..], &UNKNOWN_FIELD].concat().into());
        }
        message.encode_to_vec().into()
    });
    let registration = Command::Request(TestMember::new(1).make_registration(&cluster.network));
    cluster.get_node(leader).get_raft().unwrap().client_write_ff(registration, None).await.unwrap();
    cluster.register_member(&TestMember::new(2)).await;
    cluster.expect_member_count(followers, 1).await;
    cluster.get_chain();
}

#[tokio::test(start_paused = true)]
async fn replicas_refuse_an_unknown_command_and_stop_before_a_committed_one() {
    let cluster = Cluster::start().await;
    sleep(3 * SECOND).await;
    let command = [wire::OperatorCommand { sequence: 1, action: None }.encode_to_vec(), UNKNOWN_FIELD.into()].concat();
    let forged = sign_encoded_command(&cluster.network, &cluster.get_keys(8), command.clone());
    assert_eq!(cluster.call_replica(0, &forged).await.err().unwrap().code, RejectionCode::Malformed);
    let request = sign_encoded_command(&cluster.network, &cluster.operator_keys, command);
    let rejection = cluster.call_replica(0, &request).await.err().unwrap();
    assert!(rejection.code == RejectionCode::UpgradeRequired && rejection.detail.starts_with("upgrade"), "{rejection}");

    let node = cluster.get_node(cluster.find_leader().await.0);
    let log_end = node.log.read_log().get_last_log_id();
    node.get_raft().unwrap().client_write_ff(Command::Request(request), None).await.unwrap();
    sleep(90 * SECOND).await;
    for node in (0..5).map(|index| cluster.get_node(index)) {
        assert!(node.log.read_log().get_last_log_id() > log_end);
        assert_eq!(node.machine.applied.borrow().meta.last_log_id, log_end);
    }
}
