//! Files that each version of the stored formats has written, which every later release must read.

use std::ops::Range;
use std::time::Duration;

use futures_util::future::join_all;
use openraft::EntryPayload;
use selkie_protocol::RejectionCode;
use selkie_protocol::wire::{ForceRecovery, MemberState, operator_command::Action, registry_message};
use tokio::time::sleep;

use super::cluster::Cluster;
use super::faults::compact_logs;
use super::forks::{force_recovery, send_body};
use crate::raft::log_store::Log;
use crate::raft::{Command, Entry, LogId};
use crate::replica::messages::{Message, PeerRequest};
use crate::state::Registry;
use crate::testing::{TestMember, load_disk, make_new_relay, save_disk};

/// The disk of one replica.
struct Fixture {
    directory_name: &'static str,
    /// Active members beside those with the seeds 1 and 4.
    extra_member_seeds: Range<u64>,
}

/// The snapshot is one segment.
const VERSION_1: Fixture = Fixture { directory_name: "replica-v1", extra_member_seeds: 0..0 };
/// The snapshot is a descriptor, a manifest and blocks. The extra members give the member table a second page, and let a
/// compaction leave two records in memory.
const VERSION_2: Fixture = Fixture { directory_name: "replica-v2", extra_member_seeds: 100..230 };

/// The snapshot has active members, a slashed and a leaving one, and a new relay. The log has one more member.
///
/// It shares its table blocks with an earlier snapshot, so the two removals override the records in those blocks.
#[tokio::test(start_paused = true)]
#[ignore = "writes the newest fixture; run it once for each new format version"]
async fn write_fixture() {
    let cluster = Cluster::start().await;
    let (leader, _) = cluster.find_leader().await;
    let members = Vec::from_iter((1..=3).chain(VERSION_2.extra_member_seeds).map(TestMember::new));
    join_all(members.iter().map(|member| cluster.register_member(member))).await;
    compact_logs(&cluster, &[leader]).await;
    cluster.get_member_status(&TestMember::new(2).make_slashing(&cluster.network)).await;
    cluster.get_member_status(&TestMember::new(3).make_withdrawal(&cluster.network)).await;
    cluster.run_command(1, Action::AdmitRelay(make_new_relay(1).1)).await.unwrap();
    compact_logs(&cluster, &[leader]).await;
    cluster.register_member(&TestMember::new(4)).await;

    save_disk(VERSION_2.directory_name, &cluster.copy_disk(leader));
}

/// Starts the replicas, of which `holder_count` have `fixture` and the others nothing.
fn start_from_fixture(fixture: &Fixture, holder_count: usize) -> Cluster {
    let cluster = Cluster::new(None);
    cluster.advance_clock(Duration::from_secs(30));
    (0..holder_count).for_each(|index| cluster.replace_disk(index, load_disk(fixture.directory_name)));
    (0..5).for_each(|index| cluster.start_relay(index));
    // The cluster has none of the fixture's checkpoints, so its other relays would count as wiped.
    for (from, to) in (5..9).flat_map(|from| (0..5).map(move |to| (from, to))) {
        send_body(&cluster, from, to, registry_message::Body::ConfirmedHeight(1));
    }
    cluster
}

#[tokio::test(start_paused = true)]
async fn registry_resumes_from_a_version_1_snapshot_and_log() {
    for holder_count in [2, 5] {
        expect_fixture_state(&start_from_fixture(&VERSION_1, holder_count), VERSION_1).await;
    }
}

#[tokio::test(start_paused = true)]
async fn registry_resumes_from_version_2_blocks_and_log() {
    for holder_count in [2, 5] {
        expect_fixture_state(&start_from_fixture(&VERSION_2, holder_count), VERSION_2).await;
    }
}

#[tokio::test(start_paused = true)]
async fn files_of_a_single_replica_are_adopted_only_on_the_operators_command() {
    let cluster = start_from_fixture(&VERSION_1, 1);
    sleep(Duration::from_secs(20)).await;
    assert!((1..5).all(|index| !cluster.is_running(index)));
    cluster.expect_member_count(1..5, 0).await;
    let recovery_ids = cluster.get_status(0).await.replicas.iter().map(|replica| replica.recovery_id).collect();
    cluster.run_command(0, Action::ForceRecovery(ForceRecovery { recovery_ids })).await.unwrap();
    expect_fixture_state(&cluster, VERSION_1).await;
}

/// Upgrades three replicas of version 1, and gives the first one `command` at the end of its log, so that only it can lead.
async fn upgrade_three_replicas(make_command: impl Fn(&Cluster) -> Command) -> Cluster {
    let cluster = Cluster::new(None);
    cluster.advance_clock(Duration::from_secs(30));
    (0..3).for_each(|index| cluster.replace_disk(index, load_disk(VERSION_1.directory_name)));
    (0..3).for_each(|index| cluster.start_relay(index));
    for index in 1..3 {
        cluster.edit_messages(index, |message| {
            if let Message::Request { request: request @ PeerRequest::PreVote(_), .. } = message {
                *request = PeerRequest::GetReport;
            }
        });
    }
    sleep(Duration::from_secs(5)).await;
    let payload = EntryPayload::Normal(make_command(&cluster));
    let append_entry = |log: &mut Log| {
        let LogId { leader_id, index } = log.get_last_log_id().unwrap();
        log.entries.push_back(Entry { log_id: LogId::new(leader_id, index + 1), payload });
    };
    cluster.get_node(0).log.rewrite_log(append_entry).await.unwrap();
    force_recovery(&cluster, 0).await;
    sleep(Duration::from_secs(30)).await;
    cluster
}

#[tokio::test(start_paused = true)]
async fn upgraded_replicas_take_no_harmful_unattested_command_while_two_are_absent() {
    const YEAR: Duration = Duration::from_secs(365 * 86_400);
    fn make_order(cluster: &Cluster, lead_time: Duration, confirmed_height: u64, signed_height: u64) -> Command {
        let time = cluster.get_time() + lead_time;
        Command::UnattestedOrder(Registry::new(cluster.network.clone()).make_checkpoint_order(
            time,
            confirmed_height,
            signed_height,
        ))
    }
    let harmful_commands: [fn(&Cluster) -> Command; 4] = [
        |cluster| make_order(cluster, YEAR, 0, 0),
        |cluster| make_order(cluster, Duration::ZERO, 1000, 0),
        |cluster| make_order(cluster, Duration::ZERO, 0, 1000),
        |cluster| Command::DropRelay { relay_id: cluster.get_keys(8).relay_id().0 },
    ];
    for (index, make_command) in harmful_commands.into_iter().enumerate() {
        let cluster = upgrade_three_replicas(make_command).await;
        let [leader_end, follower_end] = [0, 1].map(|index| cluster.get_node(index).log.read_log().get_last_log_id());
        assert!(follower_end < leader_end && cluster.get_node(1).get_signed_height() == 0, "command {index}");
        (0..3).for_each(|index| cluster.kill_relay(index));
    }
    // An honest leader's last order, which a crash has kept from all others.
    let cluster = upgrade_three_replicas(|cluster| make_order(cluster, Duration::ZERO, 0, 0)).await;
    cluster.register_member(&TestMember::new(5)).await;
}

async fn expect_fixture_state(cluster: &Cluster, fixture: Fixture) {
    let active_members = Vec::from_iter([1, 4].into_iter().chain(fixture.extra_member_seeds).map(TestMember::new));
    cluster.expect_member_count(0..5, active_members.len() as u64).await;

    // A repeated registration succeeds without a new leaf only if the member table has its record.
    join_all(active_members.iter().map(|member| cluster.register_member(member))).await;
    cluster.expect_member_count(0..5, active_members.len() as u64).await;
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
