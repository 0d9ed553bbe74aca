//! Files that version 1 of the stored formats has written, which every later release must read.

use std::time::Duration;

use selkie_protocol::RejectionCode;
use selkie_protocol::wire::{ForceRecovery, MemberState, operator_command::Action};
use tokio::time::sleep;

use super::cluster::Cluster;
use super::faults::compact_logs;
use crate::testing::{TestMember, load_disk, make_new_relay, save_disk};

const FIXTURE: &str = "replica-v1";

/// The snapshot has an active, a slashed and a leaving member and a new relay. The log has one more member.
#[tokio::test(start_paused = true)]
#[ignore = "writes the fixture; run it once for each new format version, under a new FIXTURE"]
async fn write_fixture() {
    let cluster = Cluster::start().await;
    for seed in 1..=3 {
        cluster.register_member(&TestMember::new(seed)).await;
    }
    cluster.get_member_status(&TestMember::new(2).make_slashing(&cluster.network)).await;
    cluster.get_member_status(&TestMember::new(3).make_withdrawal(&cluster.network)).await;
    cluster.run_command(1, Action::AdmitRelay(make_new_relay(1).1)).await.unwrap();
    let (leader, _) = cluster.find_leader().await;
    compact_logs(&cluster, &[leader]).await;
    cluster.register_member(&TestMember::new(4)).await;

    save_disk(FIXTURE, &cluster.copy_disk(leader));
}

/// Starts the replicas, of which `holder_count` have the fixture and the others nothing.
fn start_from_fixture(holder_count: usize) -> Cluster {
    let cluster = Cluster::new(None);
    cluster.advance_clock(Duration::from_secs(30));
    (0..holder_count).for_each(|index| cluster.replace_disk(index, load_disk(FIXTURE)));
    (0..5).for_each(|index| cluster.start_relay(index));
    cluster
}

#[tokio::test(start_paused = true)]
async fn registry_resumes_from_a_version_1_snapshot_and_log() {
    for holder_count in [2, 5] {
        expect_fixture_state(&start_from_fixture(holder_count)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn files_of_a_single_replica_are_adopted_only_on_the_operators_command() {
    let cluster = start_from_fixture(1);
    sleep(Duration::from_secs(20)).await;
    assert!((1..5).all(|index| !cluster.is_running(index)));
    cluster.expect_member_count(1..5, 0).await;
    let recovery_ids = cluster.get_status(0).await.replicas.iter().map(|replica| replica.recovery_id).collect();
    cluster.run_command(0, Action::ForceRecovery(ForceRecovery { recovery_ids })).await.unwrap();
    expect_fixture_state(&cluster).await;
}

async fn expect_fixture_state(cluster: &Cluster) {
    cluster.expect_member_count(0..5, 2).await;

    cluster.register_member(&TestMember::new(1)).await;
    for (seed, state) in [(2, MemberState::Slashed), (3, MemberState::Leaving)] {
        assert_eq!(
            cluster.get_member_status(&TestMember::new(seed).make_withdrawal(&cluster.network)).await.state(),
            state
        );
    }
    let spent_voucher = TestMember { owner_key: TestMember::new(1).owner_key, ..TestMember::new(9) };
    let response = cluster.call_registry(&spent_voucher.make_registration(&cluster.network)).await;
    assert_eq!(response.err().unwrap().code, RejectionCode::VoucherSpent);
    assert_eq!(cluster.get_status(0).await.command_sequence, 1);
    assert!(cluster.get_directory().get_relay(make_new_relay(1).0.relay_id()).is_some());
    cluster.get_chain();
}
