//! Restarts after a clean stop, in a cell that lacks two validators.

use std::time::Duration;

use selkie_protocol::{RelayId, VERSION_5, wire};
use selkie_storage::{Disk as _, MemoryDisk};

use super::reservations::reserve_all;
use super::{Body, RejectionCode, Validation, list_validators, make_message, publish};
use crate::test_cluster::{Cluster, ClusterPlan, EPOCH};

const SECOND: Duration = Duration::from_secs(1);
const FILE_NAME: &str = "clean-stop-v1-0.seg";

/// Returns a cluster and the validators of the messages with id 0 in [`EPOCH`].
fn start_cell() -> (Cluster, Vec<RelayId>) {
    let cluster = Cluster::start();
    let validators = list_validators(&cluster, &make_message(&cluster, EPOCH, 0, b"a"));
    (cluster, validators)
}

fn stop_relays(cluster: &mut Cluster, relay_ids: &[RelayId]) {
    relay_ids.iter().for_each(|&relay_id| cluster.stop_relay(relay_id));
}

fn kill_relays(cluster: &mut Cluster, relay_ids: &[RelayId]) {
    relay_ids.iter().for_each(|&relay_id| cluster.kill_relay(relay_id));
}

fn start_relays(cluster: &mut Cluster, relay_ids: &[RelayId]) {
    relay_ids.iter().for_each(|&relay_id| cluster.start_relay(relay_id));
    cluster.run_for(3 * SECOND);
}

fn is_voting(cluster: &Cluster, relay_id: RelayId) -> bool {
    cluster.get_relay(relay_id).get_heartbeat().is_voting
}

#[test]
fn cell_with_two_members_down_votes_after_clean_restarts() {
    for restarted_count in [2, 6] {
        let (mut cluster, validators) = start_cell();
        kill_relays(&mut cluster, &validators[6..]);
        for _ in 0..2 {
            stop_relays(&mut cluster, &validators[..restarted_count]);
            start_relays(&mut cluster, &validators[..restarted_count]);
        }
        let message = make_message(&cluster, EPOCH, 0, b"a");
        assert_eq!(publish(&mut cluster, &message, 0), Ok(()), "restarted_count {restarted_count}");
        assert!(cluster.disks[&validators[0]].list_files().unwrap().iter().all(|(name, _)| name != FILE_NAME));
    }
}

#[test]
fn clean_stop_keeps_the_shares_and_reservations_that_other_files_have_lost() {
    let (mut cluster, validators) = start_cell();
    let [first, second] = [b"a", b"b"].map(|text| make_message(&cluster, EPOCH, 0, text));
    assert_eq!((reserve_all(&mut cluster, &[(&first, 0)]), publish(&mut cluster, &first, 0)), (vec![Ok(0)], Ok(())));
    kill_relays(&mut cluster, &validators[6..]);
    stop_relays(&mut cluster, &validators[..6]);
    for disk in validators[..6].iter().map(|relay_id| &cluster.disks[relay_id]) {
        let mut names = Vec::from_iter(disk.list_files().unwrap().into_iter().map(|(name, _)| name));
        names.retain(|name| name.starts_with("reservations-") || name.starts_with("shares-"));
        assert!(names.len() <= 2);
        names.iter().for_each(|name| disk.remove(name).unwrap());
    }
    start_relays(&mut cluster, &validators[..6]);
    assert_eq!(reserve_all(&mut cluster, &[(&second, 1)]), [Ok(1)]);
    assert_eq!(publish(&mut cluster, &second, 0), Err(RejectionCode::NullifierUsed));
}

#[test]
fn damaged_or_truncated_record_of_a_clean_stop_counts_as_a_crash() {
    let damages: [fn(&MemoryDisk, usize); 2] = [
        |disk, length| disk.flip_bit(FILE_NAME, 4 * length),
        |disk, length| disk.truncate(FILE_NAME, length as u64 / 2).and_then(|()| disk.sync(FILE_NAME)).unwrap(),
    ];
    for damage in damages {
        let (mut cluster, validators) = start_cell();
        kill_relays(&mut cluster, &validators[6..]);
        stop_relays(&mut cluster, &validators[..6]);
        let disk = &cluster.disks[&validators[0]];
        damage(disk, disk.read_at(FILE_NAME, 0, usize::MAX).unwrap().len());
        start_relays(&mut cluster, &validators[..6]);
        assert_eq!([0, 1].map(|index| is_voting(&cluster, validators[index])), [false, true]);
    }
}

/// Validators 0 and 1 lose their grants of a reservation, 2 lies about it, 6 and 7 are down, and 3 to 5 have not seen it.
#[test]
fn copy_of_a_clean_stop_grants_no_second_reservation_after_a_later_start_has_granted_one() {
    let (mut cluster, validators) = start_cell();
    let [first, second] = [b"a", b"b"].map(|text| make_message(&cluster, EPOCH, 0, text));
    stop_relays(&mut cluster, &validators[..2]);
    let copies = [0, 1].map(|index| MemoryDisk::clone(&cluster.disks[&validators[index]]));
    // Only the fewest peers that allow a vote learn of the later starts.
    cluster.set_partition(&validators[4..6]);
    start_relays(&mut cluster, &validators[..2]);
    cluster.set_partition(&validators[3..6]);
    cluster.run_for(3 * SECOND);
    assert_eq!(reserve_all(&mut cluster, &[(&first, 0)]), [Ok(0)]);

    let liar_id = validators[2];
    kill_relays(&mut cluster, &validators[6..]);
    kill_relays(&mut cluster, &validators[..2]);
    cluster.filter = Box::new(move |from, _, body| {
        if let Body::Validation(wire::ValidationMessage { body: Some(Validation::MergePage(page)) }) = body
            && from == liar_id
        {
            page.reservations.clear();
            page.incarnations.retain(|claim| claim.relay_id == liar_id.0);
            page.incarnations.extend(page.request.as_ref().and_then(|request| request.incarnation.clone()));
        }
        from != liar_id
            || !matches!(body, Body::Validation(message) if matches!(message.body, Some(Validation::ReservationAnswer(_))))
    });
    cluster.set_partition(&[]);
    for (relay_id, copy) in validators.iter().zip(copies) {
        cluster.disks.insert(*relay_id, copy.into());
    }
    start_relays(&mut cluster, &validators[..2]);
    let result = reserve_all(&mut cluster, &[(&second, 3)])[0];
    assert!(result.is_err(), "{result:?}");
}

/// Returns a cluster of one cell under protocol version 5.
fn start_with_version_5() -> Cluster {
    let mut cluster = Cluster::start_with(ClusterPlan { relay_count: 8, ..Default::default() });
    let activation = wire::VersionActivation { first_epoch: EPOCH.next().0, version: VERSION_5 };
    cluster.directory = cluster.network.edit_directory(|directory| directory.version_activations.push(activation));
    cluster.chain_height = 3;
    cluster.list_relays().into_iter().for_each(|relay_id| cluster.publish_directory(relay_id));
    cluster
}

fn are_voting_after_restart_across_epochs(mut cluster: Cluster) -> bool {
    let relay_ids = cluster.list_relays();
    kill_relays(&mut cluster, &relay_ids[6..]);
    cluster.run_until(EPOCH.next().start_time() - 15 * SECOND);
    stop_relays(&mut cluster, &relay_ids[..2]);
    cluster.run_for(15 * SECOND);
    start_relays(&mut cluster, &relay_ids[..2]);
    relay_ids[..2].iter().all(|&relay_id| is_voting(&cluster, relay_id))
}

#[test]
fn clean_stop_covers_an_epoch_that_opens_during_the_restart() {
    assert!(are_voting_after_restart_across_epochs(start_with_version_5()));
}

#[test]
#[should_panic(expected = "known issue: a restarted cell abstains")]
fn known_issue_clean_stop_under_version_4_covers_an_epoch_that_opens_during_the_restart() {
    let cluster = Cluster::start_with(ClusterPlan { relay_count: 8, ..Default::default() });
    assert!(are_voting_after_restart_across_epochs(cluster), "known issue: a restarted cell abstains");
}

#[test]
fn start_with_four_informed_peers_votes_in_no_epoch_that_an_earlier_clean_stop_can_cover() {
    for (lead_seconds, expected) in [(30, false), (40, true)] {
        let mut cluster = start_with_version_5();
        let relay_ids = cluster.list_relays();
        kill_relays(&mut cluster, &relay_ids[5..]);
        cluster.run_until(EPOCH.next().start_time() - lead_seconds * SECOND);
        cluster.replace_disk(relay_ids[0], MemoryDisk::new());
        cluster.run_until(EPOCH.next().start_time() + 3 * SECOND);
        assert_eq!(is_voting(&cluster, relay_ids[0]), expected, "lead_seconds {lead_seconds}");
    }
}
