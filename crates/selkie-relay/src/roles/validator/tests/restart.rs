//! How soon validators vote again after all of them have restarted.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use selkie_protocol::{RelayId, wire};
use selkie_rln::{Nullifier, Share};
use selkie_storage::{Disk as _, DiskFault, MemoryDisk};

use super::{Body, Record, RecordLog, RejectionCode, Validation, count_frames, list_validators, make_message, publish};
use crate::test_cluster::{Cluster, EPOCH};

#[test]
fn merge_requests_wait_for_a_validator_that_starts_later() {
    let mut cluster = Cluster::start();
    cluster.list_relays().into_iter().for_each(|relay_id| cluster.kill_relay(relay_id));
    for relay_id in cluster.list_relays() {
        cluster.start_relay(relay_id);
        cluster.run_for(Duration::from_millis(30));
    }
    cluster.run_for(Duration::from_secs(1));
    for message_id in 0..8 {
        let message = make_message(&cluster, EPOCH, message_id, b"hello");
        assert_eq!(publish(&mut cluster, &message, 0), Ok(()));
    }
}

/// Restarts all relays but `absent_count` validators of a message, and publishes it a few seconds later.
fn publish_after_restart(absent_count: usize) -> Result<(), RejectionCode> {
    let mut cluster = Cluster::start();
    let message = make_message(&cluster, EPOCH, 0, b"hello");
    let absent_ids = list_validators(&cluster, &message)[1..=absent_count].to_vec();
    cluster.list_relays().into_iter().for_each(|relay_id| cluster.kill_relay(relay_id));
    for relay_id in cluster.list_relays().into_iter().filter(|relay_id| !absent_ids.contains(relay_id)) {
        cluster.start_relay(relay_id);
    }
    cluster.run_for(Duration::from_secs(3));
    publish(&mut cluster, &message, 0)
}

#[test]
fn restarted_cell_votes_with_one_member_down() {
    assert_eq!(publish_after_restart(1), Ok(()));
}

#[test]
#[should_panic(expected = "known issue: a restarted cell abstains")]
fn known_issue_crashed_cell_votes_with_two_members_down() {
    assert!(publish_after_restart(2).is_ok(), "known issue: a restarted cell abstains");
}

#[test]
fn merge_of_twenty_seconds_at_the_peak_takes_one_round_trip() {
    let mut cluster = Cluster::start();
    let message = make_message(&cluster, EPOCH, 0, b"hello");
    let share = Share { x: message.envelope.ballot().x, y: message.proof.y };
    let make_nullifier = |index: u32| Nullifier::from_bytes(&[&index.to_le_bytes()[..], &[0; 28]].concat()).unwrap();
    let records = Vec::from_iter((0..8000).map(|index| Record { nullifier: make_nullifier(index), share }));
    let continued_count = count_frames(
        &mut cluster,
        |body| matches!(body, Body::Validation(message) if matches!(&message.body, Some(Validation::MergeRequest(request)) if (1..8000).contains(&request.cursor))),
    );
    for relay_id in cluster.list_relays() {
        cluster.kill_relay(relay_id);
        RecordLog::ALL.append(&cluster.open_storage(relay_id), EPOCH, cluster.get_time(), &records).unwrap();
        cluster.start_relay(relay_id);
    }
    cluster.run_for(Duration::from_secs(1));
    assert_eq!((publish(&mut cluster, &message, 0), continued_count.get()), (Ok(()), 0));
}

#[test]
fn wiped_validator_with_an_old_directory_names_the_incarnation_of_a_rotated_key() {
    let mut cluster = Cluster::start();
    let message = make_message(&cluster, EPOCH, 0, b"hello");
    let [_, wiped_id, rotated_id, ..] = list_validators(&cluster, &message)[..] else { unreachable!() };
    let key_index = cluster.network.list_relay_ids().position(|relay_id| relay_id == rotated_id).unwrap();
    let (keys, directory) = cluster.network.rotate_relay_key(key_index, EPOCH.next());
    cluster.network.relay_keys[key_index] = keys;
    let old_directory = std::mem::replace(&mut cluster.directory, directory);
    cluster.chain_height = 3;
    cluster.list_relays().into_iter().for_each(|relay_id| cluster.publish_directory(relay_id));
    cluster.run_for(Duration::from_secs(1));
    cluster.kill_relay(rotated_id);
    cluster.start_relay(rotated_id);
    cluster.run_for(Duration::from_secs(3));

    cluster.filter = Box::new(move |_, to, body| to != wiped_id || !matches!(body, Body::Chain(_)));
    let directory = std::mem::replace(&mut cluster.directory, old_directory);
    cluster.chain_height = 1;
    cluster.replace_disk(wiped_id, MemoryDisk::new());
    cluster.run_for(Duration::from_secs(3));
    (cluster.directory, cluster.chain_height) = (directory, 3);
    cluster.publish_directory(wiped_id);
    cluster.run_for(Duration::from_secs(10));

    // The five validators that remain must all vote.
    list_validators(&cluster, &message)[5..].iter().for_each(|&relay_id| cluster.kill_relay(relay_id));
    cluster.run_for(Duration::from_secs(3));
    let votes = Rc::new(RefCell::new(Vec::new()));
    let recorded_votes = votes.clone();
    cluster.filter = Box::new(move |from, _, body| {
        if let Body::Validation(wire::ValidationMessage { body: Some(Validation::Vote(answer)) }) = body {
            recorded_votes.borrow_mut().extend(answer.vote.iter().map(|vote| (from, vote.incarnations[2])));
        }
        true
    });
    assert_eq!(publish(&mut cluster, &message, 0), Ok(()));
    let find_number = |relay_id| votes.borrow().iter().find(|(from, _)| *from == relay_id).unwrap().1;
    assert_eq!([wiped_id, rotated_id].map(find_number), [1 << 28; 2]);
}

/// Returns a leaver with an uncertified share, a stopped leaver that lacks it, and a relay that stays, as the first two depart.
fn depart_beside_stopped_leaver() -> (Cluster, [RelayId; 3]) {
    let end_epoch = EPOCH.next();
    let departures = vec![(0, end_epoch), (1, end_epoch)];
    let plan = crate::test_cluster::ClusterPlan { relay_count: 8, departures, ..Default::default() };
    let mut cluster = Cluster::start_with(plan);
    let [leaver, stopped_leaver, absent_relay, ..] = cluster.list_stores()[..] else { unreachable!() };
    let message = make_message(&cluster, EPOCH, 0, b"a");
    let index = list_validators(&cluster, &message).iter().position(|&relay_id| relay_id == leaver).unwrap();
    cluster.set_partition(&[leaver]);
    cluster.run_for(Duration::from_secs(2));
    assert!(publish(&mut cluster, &message, index).is_err());
    cluster.kill_relay(stopped_leaver);
    cluster.set_partition(&[]);
    cluster.run_until(end_epoch.start_time());
    (cluster, [leaver, stopped_leaver, absent_relay])
}

#[test]
fn restart_keeps_a_data_transfer_whose_share_a_stopped_leaver_lacks() {
    let (mut cluster, [leaver, stopped_leaver, absent_relay]) = depart_beside_stopped_leaver();
    cluster.run_for(Duration::from_secs(60));
    cluster.kill_relay(absent_relay);
    assert_eq!(cluster.get_repair_backlog(leaver), 0);
    cluster.kill_relay(leaver);
    cluster.start_relay(leaver);
    cluster.run_for(Duration::from_secs(30));
    assert_eq!(cluster.get_repair_backlog(leaver), 0);

    let count_backlogs = |cluster: &Cluster| {
        cluster.disks[&leaver].list_files().unwrap().iter().filter(|(name, _)| name.starts_with("handoff-v1")).count()
    };
    assert_eq!(count_backlogs(&cluster), 1);
    cluster.start_relay(stopped_leaver);
    cluster.run_for(Duration::from_secs(30));
    assert_eq!(count_backlogs(&cluster), 0);
}

#[test]
fn progress_that_a_full_disk_has_refused_is_stored_later() {
    let (mut cluster, [leaver, _, absent_relay]) = depart_beside_stopped_leaver();
    cluster.disks[&leaver].set_fault(Some(DiskFault::Full));
    cluster.run_for(Duration::from_secs(20));
    assert_eq!(cluster.get_repair_backlog(leaver), 0);
    cluster.disks[&leaver].set_fault(None);
    cluster.run_for(Duration::from_secs(40));
    [absent_relay, leaver].into_iter().for_each(|relay_id| cluster.kill_relay(relay_id));
    cluster.start_relay(leaver);
    cluster.run_for(Duration::from_secs(30));
    assert_eq!(cluster.get_repair_backlog(leaver), 0);
}

#[test]
fn share_after_the_stored_progress_is_owed_to_the_whole_cell() {
    let (mut cluster, [leaver, _, absent_relay]) = depart_beside_stopped_leaver();
    cluster.run_for(Duration::from_secs(60));
    [absent_relay, leaver].into_iter().for_each(|relay_id| cluster.kill_relay(relay_id));
    let message = make_message(&cluster, EPOCH, 1, b"b");
    let ballot = message.envelope.ballot();
    let record = Record { nullifier: ballot.nullifier, share: Share { x: ballot.x, y: message.proof.y } };
    RecordLog::UNCERTIFIED.append(&cluster.open_storage(leaver), EPOCH, cluster.get_time(), &[record]).unwrap();
    cluster.start_relay(leaver);
    cluster.run_for(Duration::from_secs(30));
    assert_eq!(cluster.get_repair_backlog(leaver), 1);
    cluster.start_relay(absent_relay);
    cluster.run_for(Duration::from_secs(30));
    assert_eq!(cluster.get_repair_backlog(leaver), 0);
}

#[test]
fn shares_do_not_expire_after_the_end_of_the_lease() {
    let edit_file = |file: &mut selkie_protocol::NetworkFile| file.parameters.evidence_retention_s = 120;
    let plan = crate::test_cluster::ClusterPlan { lease_end_epoch: EPOCH.next(), edit_file, ..Default::default() };
    let mut cluster = Cluster::start_with(plan);
    let message = make_message(&cluster, EPOCH, 0, b"hello");
    let validators = list_validators(&cluster, &message);
    // The share has no certificate, and stays in the backlog for the absent validator.
    cluster.kill_relay(validators[7]);
    cluster.filter = Box::new(|_, _, body| !super::is_vote(body));
    assert!(publish(&mut cluster, &message, 0).is_err());
    cluster.run_for(Duration::from_mins(15));
    let storage = cluster.open_storage(validators[0]);
    assert_eq!([RecordLog::ALL, RecordLog::UNCERTIFIED].map(|log| log.list_epochs(&storage).unwrap()), [[EPOCH]; 2]);
}
