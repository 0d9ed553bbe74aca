//! Replicas that have all lost their state, and a replica that its relay shows another chain.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use prost::Message as _;
use selkie_protocol::wire::operator_command::Action;
use selkie_protocol::wire::{self, registry_message};
use selkie_protocol::{Directory, sign_restore};
use selkie_storage::MemoryDisk;
use tokio::time::sleep;

use super::cluster::Cluster;
use super::faults::compact_logs;
use crate::replica::messages::{Message, PeerResponse};
use crate::replica::signer::Signer;
use crate::state::CommittedCheckpoint;
use crate::testing::TestMember;

const SETTLE_TIME: Duration = Duration::from_secs(30);

pub fn send_body(cluster: &Cluster, from: usize, to: usize, body: registry_message::Body) {
    let message = wire::RegistryMessage { body: Some(body) };
    cluster.get_replica(to).unwrap().handle_message(cluster.get_keys(from).relay_id(), message);
}

pub async fn force_recovery(cluster: &Cluster, index: usize) {
    let recovery_ids = cluster.get_status(index).await.replicas.iter().map(|replica| replica.recovery_id).collect();
    cluster.run_command(0, Action::ForceRecovery(wire::ForceRecovery { recovery_ids })).await.unwrap();
}

/// Restarts the replicas on `disks`, where they and their relays hear nothing of the published chain.
pub async fn restart_cut_off(cluster: &Cluster, disks: Vec<MemoryDisk>) {
    cluster.isolate_relays(0..5);
    disks.into_iter().enumerate().for_each(|(index, disk)| cluster.replace_disk(index, disk));
    (0..5).for_each(|index| cluster.start_relay(index));
    sleep(SETTLE_TIME).await;
}

#[tokio::test(start_paused = true)]
async fn wiped_replicas_start_no_second_registry_even_when_forced() {
    let cluster = Cluster::start().await;
    cluster.register_member(&TestMember::new(1)).await;
    restart_cut_off(&cluster, (0..5).map(|_| MemoryDisk::new()).collect()).await;
    assert!((0..5).all(|index| !cluster.is_running(index)));
    force_recovery(&cluster, 0).await;
    sleep(SETTLE_TIME).await;
    assert!((0..5).all(|index| !cluster.is_running(index)));
    cluster.get_chain();
}

#[tokio::test(start_paused = true)]
async fn rolled_back_replicas_wait_for_the_other_relays_and_no_command_overrules_two_of_them() {
    let cluster = Cluster::start().await;
    let old_disks = (0..5).map(|index| cluster.copy_disk(index)).collect();
    cluster.register_member(&TestMember::new(1)).await;
    restart_cut_off(&cluster, old_disks).await;
    assert!((0..5).all(|index| !cluster.is_running(index)));

    let height = cluster.get_chain().len() as u64;
    for (from, to) in (0..5).flat_map(|to| [(5, to), (6, to)]) {
        send_body(&cluster, from, to, registry_message::Body::ConfirmedHeight(height));
    }
    force_recovery(&cluster, 0).await;
    sleep(SETTLE_TIME).await;
    assert!((0..5).all(|index| !cluster.is_running(index)));
}

#[tokio::test(start_paused = true)]
async fn rolled_back_replicas_count_no_wiped_or_leaving_relay_and_round_the_half_up() {
    // Relay 8 is leaving, so two of the relays 5 to 7 must confirm. Relay 6 is wiped, and then copies the old chain.
    for confirmations in [&[(5, 1)][..], &[(5, 1), (8, 1)], &[(5, 1), (6, 0)], &[(5, 1), (6, 0), (6, 1)]] {
        let cluster = Cluster::start().await;
        let public_key = cluster.get_keys(8).public_key().as_bytes().to_vec().into();
        cluster.run_command(1, Action::RemoveRelay(public_key)).await.unwrap();
        sleep(SETTLE_TIME).await;
        let directory = cluster.get_node(0).host.directory.borrow().encoded().clone();
        restart_cut_off(&cluster, (0..5).map(|index| cluster.copy_disk(index)).collect()).await;
        // Without their relay's directory, the replicas have counted four relays, none of which has confirmed.
        (0..5)
            .for_each(|index| send_body(&cluster, index, index, registry_message::Body::Directory(directory.clone())));
        let confirm_height = |&(from, height): &(usize, u64)| {
            (0..5).for_each(|to| send_body(&cluster, from, to, registry_message::Body::ConfirmedHeight(height)));
        };
        confirmations.iter().for_each(confirm_height);
        sleep(SETTLE_TIME).await;
        assert!((0..5).all(|index| !cluster.is_running(index)), "resumed after {confirmations:?}");
        confirm_height(&(7, 1));
        cluster.wait_until_running(0..5).await;
        (0..9).for_each(|index| cluster.kill_relay(index));
    }
}

#[tokio::test(start_paused = true)]
async fn first_start_resumes_if_only_the_replicas_have_stored_the_first_checkpoint() {
    let cluster = Cluster::start().await;
    cluster.wait_until("the first checkpoint", || cluster.get_chain().len() == 1).await;
    sleep(Duration::from_secs(1)).await;
    restart_cut_off(&cluster, (0..5).map(|index| cluster.copy_disk(index)).collect()).await;
    for (from, to) in (5..9).flat_map(|from| (0..5).map(move |to| (from, to))) {
        send_body(&cluster, from, to, registry_message::Body::FirstStart(true));
        send_body(&cluster, from, to, registry_message::Body::ConfirmedHeight(1));
    }
    sleep(SETTLE_TIME).await;
    assert!((0..5).all(|index| cluster.is_running(index)));
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "known limit: a second chain has started")]
async fn known_limit_replicas_that_are_rolled_back_with_half_of_the_other_relays_start_no_second_chain() {
    let cluster = Cluster::start().await;
    let (old_disks, old_height) = ((0..5).map(|index| cluster.copy_disk(index)).collect(), cluster.get_chain().len());
    cluster.register_member(&TestMember::new(1)).await;
    restart_cut_off(&cluster, old_disks).await;
    for (from, to) in (0..5).flat_map(|to| [(5, to), (6, to)]) {
        send_body(&cluster, from, to, registry_message::Body::ConfirmedHeight(old_height as u64));
    }
    sleep(SETTLE_TIME).await;
    let response = cluster.call_replica(0, &TestMember::new(2).make_registration(&cluster.network)).await;
    assert!(response.is_err(), "known limit: a second chain has started");
}

#[tokio::test(start_paused = true)]
async fn intact_replicas_resume_with_half_of_the_other_relays_despite_a_liar_or_when_forced() {
    for is_forced in [false, true] {
        let cluster = Cluster::start().await;
        cluster.register_member(&TestMember::new(1)).await;
        (0..9).for_each(|index| cluster.kill_relay(index));
        (0..if is_forced { 5 } else { 7 }).for_each(|index| cluster.start_relay(index));
        (0..5).for_each(|to| send_body(&cluster, 8, to, registry_message::Body::ConfirmedHeight(u64::MAX)));
        if is_forced {
            sleep(SETTLE_TIME).await;
            force_recovery(&cluster, 0).await;
            sleep(SETTLE_TIME).await;
        }
        cluster.register_member(&TestMember::new(2)).await;
        cluster.expect_member_count(0..5, 2).await;
        (0..9).for_each(|index| cluster.kill_relay(index));
    }
}

#[tokio::test(start_paused = true)]
async fn replicas_sign_nothing_once_their_own_relays_show_another_chain() {
    for height_lead in [None, Some(0), Some(1), Some(50)] {
        let cluster = Cluster::start().await;
        cluster.register_member(&TestMember::new(1)).await;
        let own =
            cluster.get_node(0).read_registry(|registry| registry.get_checkpoints().back().unwrap().encoded.clone());
        let own = wire::Checkpoint::decode(own).unwrap();
        let body = match height_lead {
            Some(lead) => {
                let other = wire::Checkpoint { height: own.height + lead, time_ms: own.time_ms - 1, ..own };
                registry_message::Body::Head(other.encode_to_vec().into())
            }
            None => registry_message::Body::ConflictHeight(own.height),
        };
        (0..5).for_each(|to| send_body(&cluster, 8, to, body.clone()));
        sleep(Duration::from_secs(1)).await;
        assert!((0..5).all(|index| cluster.is_running(index)), "another relay has stopped the registry");

        (0..5).for_each(|index| send_body(&cluster, index, index, body.clone()));
        let (height, request) = (cluster.get_chain().len(), TestMember::new(2).make_registration(&cluster.network));
        for index in 0..5 {
            assert!(cluster.call_replica(index, &request).await.is_err());
        }
        sleep(4 * SETTLE_TIME).await;
        assert!((0..5).all(|index| cluster.get_replica(index).unwrap().has_failed()));
        assert_eq!(cluster.get_chain().len(), height);
        (0..9).for_each(|index| cluster.kill_relay(index));
    }
}

#[tokio::test(start_paused = true)]
async fn replica_follows_its_relay_to_a_lower_height() {
    let cluster = Cluster::start().await;
    cluster.register_member(&TestMember::new(1)).await;
    let head = cluster.get_node(0).read_registry(|registry| registry.get_checkpoints().back().unwrap().clone());
    // The relay's chain was longer before a restore.
    send_body(&cluster, 0, 0, registry_message::Body::ConfirmedHeight(1000));
    send_body(&cluster, 0, 0, registry_message::Body::Head(head.encoded.clone()));
    assert_eq!(cluster.get_node(0).host.get_chain_height(), head.checkpoint.height);
}

#[tokio::test(start_paused = true)]
async fn signer_signs_a_restored_chain_below_the_revoked_one_and_never_returns() {
    let cluster = Cluster::start().await;
    cluster.register_member(&TestMember::new(1)).await;
    let revoked = cluster.get_node(0).read_registry(|registry| registry.get_checkpoints().clone());
    let (first, replicas) = (&revoked[0], cluster.network.genesis.replicas());
    let public_keys = replicas.keys().iter().map(|key| key.as_bytes().to_vec().into()).collect();
    let mut directory = wire::Directory::decode(first.directory.encoded().clone()).unwrap();
    directory.handovers.push(sign_restore(&cluster.operator_keys, replicas, public_keys, cluster.get_time()));
    let restored = CommittedCheckpoint {
        checkpoint: first.checkpoint.clone(),
        encoded: first.encoded.clone(),
        delta: first.delta.clone(),
        directory: Arc::new(Directory::decode(&cluster.network, directory.encode_to_vec().into()).unwrap()),
        has_new_directory: true,
        tree: None,
    };
    let mut signer = Signer::new(Arc::new(cluster.get_keys(0)), &cluster.network);
    let mut list_signed_heights = |checkpoints: &VecDeque<Arc<CommittedCheckpoint>>| {
        let height = checkpoints.back().unwrap().checkpoint.height;
        let signatures = signer.advance(checkpoints, cluster.get_time(), height, height, height).own_signatures;
        Vec::from_iter(signatures.iter().map(|item| item.height))
    };
    assert_eq!(list_signed_heights(&revoked), [2]);
    assert_eq!(list_signed_heights(&[Arc::new(restored)].into()), [1]);
    assert!(list_signed_heights(&revoked).is_empty());
}

#[tokio::test(start_paused = true)]
async fn forced_recovery_installs_no_snapshot_of_a_single_replica_that_it_does_not_need() {
    let cluster = Cluster::start().await;
    cluster.register_member(&TestMember::new(1)).await;
    sleep(Duration::from_secs(2)).await;
    (0..3).for_each(|index| cluster.kill_relay(index));
    compact_logs(&cluster, &[4]).await;
    // Replica 4 passes off a state that only it holds as a later one.
    cluster.edit_messages(4, |message| {
        if let Message::Response { response: PeerResponse::Report(report), .. } = message {
            let log_id = report.snapshots.last_mut().unwrap().meta.last_log_id.as_mut().unwrap();
            log_id.index += 1000;
        }
    });
    cluster.start_relay(2);
    sleep(SETTLE_TIME).await;
    let snapshot_end = cluster.get_node(2).machine.snapshots.get_current_end();
    force_recovery(&cluster, 3).await;
    sleep(SETTLE_TIME).await;
    assert_eq!(cluster.get_node(2).machine.snapshots.get_current_end(), snapshot_end);
    cluster.register_member(&TestMember::new(2)).await;
    cluster.expect_member_count(2..5, 2).await;
}
