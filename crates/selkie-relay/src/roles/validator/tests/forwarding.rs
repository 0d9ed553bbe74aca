//! How soon an offender's shares meet behind the backlog of a long partition.

use selkie_rln::Nullifier;
use selkie_storage::Disk as _;

use super::attestations::send_validation;
use super::lying_peer::forge_record;
use super::*;
use crate::test_cluster::ClusterPlan;

const BACKLOG_EPOCH_COUNT: u64 = 1400;

/// Gives one validator an uncertified share in each epoch of nearly a day, and returns whether the one of `offense_age`
/// epochs ago exposes its member within 15 s of the start. The validator at `silent_index` acknowledges nothing.
fn is_offender_exposed(offense_age: u64, silent_index: Option<usize>) -> bool {
    let mut cluster = Cluster::start_with(ClusterPlan { retention_s: 600, ..ClusterPlan::default() });
    let heal_epoch = Epoch(EPOCH.0 + BACKLOG_EPOCH_COUNT);
    cluster.list_relays().into_iter().for_each(|relay_id| cluster.kill_relay(relay_id));
    cluster.run_until(heal_epoch.start_time());
    let offense_epoch = Epoch(heal_epoch.0 - offense_age);
    let messages = [b"a", b"b"].map(|text| make_message(&cluster, offense_epoch, 0, text));
    let validators = list_validators(&cluster, &messages[0]);
    let [first, second] = messages.map(|message| {
        let ballot = message.envelope.ballot();
        Record { nullifier: ballot.nullifier, share: Share { x: ballot.x, y: message.proof.y } }
    });
    let (holder, now) = (validators[0], cluster.get_time());
    let storage = cluster.open_storage(holder);
    for age in 1..=BACKLOG_EPOCH_COUNT {
        RecordLog::UNCERTIFIED.append(&storage, Epoch(heal_epoch.0 - age), now, &[first]).unwrap();
    }
    let farthest = *validators[2..].iter().max_by_key(|&&peer| cluster.get_latency(holder, peer)).unwrap();
    RecordLog::ALL.append(&cluster.open_storage(farthest), offense_epoch, now, &[second]).unwrap();
    let (silent_id, has_evidence) = (silent_index.map(|index| validators[index]), Rc::new(Cell::new(false)));
    let sink = has_evidence.clone();
    cluster.filter = Box::new(move |from, _, body| {
        sink.set(sink.get() || is_evidence(body));
        let is_acknowledgement =
            |message: &wire::ValidationMessage| matches!(message.body, Some(Validation::ForwardingAck(_)));
        !(Some(from) == silent_id && matches!(body, Body::Validation(message) if is_acknowledgement(message)))
    });
    cluster.list_relays().into_iter().for_each(|relay_id| cluster.start_relay(relay_id));
    cluster.run_for(Duration::from_secs(15));
    has_evidence.get()
}

#[test]
fn share_anywhere_in_the_backlog_of_a_day_exposes_its_offender() {
    assert_eq!([10, BACKLOG_EPOCH_COUNT].map(|age| is_offender_exposed(age, None)), [true; 2]);
}

#[test]
fn peer_that_acknowledges_nothing_holds_up_no_other() {
    assert_eq!([100, BACKLOG_EPOCH_COUNT - 100].map(|age| is_offender_exposed(age, Some(1))), [true; 2]);
}

#[test]
fn forwarded_share_outlives_the_validator_that_took_it() {
    // With a delay, the origin is alone until the epoch has closed.
    for isolation_time in [Duration::ZERO, Duration::from_secs(200)] {
        let mut cluster = Cluster::start();
        let [first, second] = [b"a", b"b"].map(|text| make_message(&cluster, EPOCH, 0, text));
        let validators = list_validators(&cluster, &first);
        let (origin, neighbor) = (validators[0], validators[1]);
        cluster.set_partition(&validators[..2]);
        cluster.run_for(Duration::from_secs(2));
        assert_eq!(publish_all(&mut cluster, &[(&first, 0), (&second, 7)]), [Err(RejectionCode::NoQuorum), Ok(())]);
        cluster.disconnect_link(origin, neighbor);
        cluster.run_for(isolation_time);
        cluster.connect_link(origin, neighbor);
        cluster.run_for(Duration::from_secs(10));
        cluster.kill_relay(origin);
        cluster.kill_relay(neighbor);
        cluster.run_for(Duration::from_secs(200));
        let evidence_count = count_frames(&mut cluster, is_evidence);
        cluster.set_partition(&[]);
        cluster.start_relay(neighbor);
        cluster.run_for(Duration::from_secs(10));
        assert!(evidence_count.get() > 0, "isolation_time = {isolation_time:?}");
    }
}

#[test]
fn made_up_shares_take_little_disk_space() {
    let mut cluster = Cluster::start();
    let message = make_message(&cluster, EPOCH, 0, b"a");
    let validators = list_validators(&cluster, &message);
    cluster.kill_relay(validators[7]);
    cluster.run_for(Duration::from_secs(2));
    let share = Share { x: message.envelope.ballot().x, y: message.proof.y };
    for page in 0..5u32 {
        let make_nullifier =
            |index: u32| Nullifier::from_bytes(&[&index.to_le_bytes()[..], &[0; 28]].concat()).unwrap();
        let records =
            Vec::from_iter((0..2000).map(|index| Record { nullifier: make_nullifier(page * 2000 + index), share }));
        let forwarded_page =
            wire::ForwardedShares { epoch: EPOCH.0, records: Record::encode_list(&records), ..Default::default() };
        send_validation(&mut cluster, validators[5], validators[0], Validation::ForwardedShares(forwarded_page));
    }
    cluster.run_for(Duration::from_secs(5));
    let kept = RecordLog::KEPT.read_records(&cluster.open_storage(validators[0]), EPOCH).unwrap();
    assert!((1..2100).contains(&kept.len()), "{} records", kept.len());
}

#[test]
fn made_up_shares_keep_no_share_from_outliving_its_validator() {
    // The second case also uses up what the origin may hand to the keeper, if the origin passes the records on as its own.
    for filler_count in [0, 2047u32] {
        let mut cluster = Cluster::start();
        let [first, second] = [b"a", b"b"].map(|text| make_message(&cluster, EPOCH, 0, text));
        let validators = list_validators(&cluster, &first);
        let [origin, keeper, liar, ..] = validators[..] else { unreachable!() };
        cluster.set_partition(&validators[..3]);
        cluster.run_for(Duration::from_secs(2));
        // Only forwarding brings the share to the keeper.
        cluster.filter = Box::new(move |from, _, body| {
            from != origin
                || !matches!(body, Body::Validation(message) if matches!(message.body, Some(Validation::VoteRequest(_))))
        });
        let forged = forge_record(&first, 0);
        let make_nullifier =
            |index: u32| Nullifier::from_bytes(&[&index.to_le_bytes()[..], &[0; 28]].concat()).unwrap();
        let fillers = (0..filler_count).map(|index| Record { nullifier: make_nullifier(index), ..forged });
        let records = Record::encode_list(&Vec::from_iter(fillers.chain([forged])));
        let forwarded_page = wire::ForwardedShares { epoch: EPOCH.0, records, ..Default::default() };
        let receiver = if filler_count == 0 { keeper } else { origin };
        send_validation(&mut cluster, liar, receiver, Validation::ForwardedShares(forwarded_page));
        assert_eq!(publish_all(&mut cluster, &[(&first, 0), (&second, 7)]), [Err(RejectionCode::NoQuorum), Ok(())]);
        cluster.run_for(Duration::from_secs(10));
        cluster.kill_relay(origin);
        cluster.kill_relay(liar);
        let evidence_count = count_frames(&mut cluster, is_evidence);
        cluster.set_partition(&[]);
        cluster.run_for(Duration::from_secs(10));
        assert!(evidence_count.get() > 0, "filler_count = {filler_count}");
    }
}

#[test]
fn backlog_outlasts_a_read_error() {
    for is_bad_sector in [false, true] {
        let mut cluster = Cluster::start();
        let [first, second] = [b"a", b"b"].map(|text| make_message(&cluster, EPOCH, 0, text));
        let validators = list_validators(&cluster, &first);
        cluster.set_partition(&validators[..1]);
        cluster.run_for(Duration::from_secs(2));
        assert_eq!(publish_all(&mut cluster, &[(&first, 0), (&second, 7)]), [Err(RejectionCode::NoQuorum), Ok(())]);
        cluster.run_for(Duration::from_secs(300));
        let disk = cluster.disks[&validators[0]].clone();
        match is_bad_sector {
            true => disk.mark_bad_sector(&format!("handoff-v1-{EPOCH}.seg"), 0),
            false => disk.set_fault(Some(DiskFault::ReadFails)),
        }
        let evidence_count = count_frames(&mut cluster, is_evidence);
        cluster.set_partition(&[]);
        cluster.run_for(Duration::from_secs(30));
        assert_eq!(evidence_count.get(), 0);
        disk.clear_bad_sectors();
        disk.set_fault(None);
        cluster.run_for(Duration::from_secs(30));
        assert!(evidence_count.get() > 0, "is_bad_sector = {is_bad_sector}");
    }
}

#[test]
fn backlog_outlasts_a_full_disk() {
    for is_disk_freed in [true, false] {
        let mut cluster = Cluster::start();
        let [first, second] = [b"a", b"b"].map(|text| make_message(&cluster, EPOCH, 0, text));
        let holder = list_validators(&cluster, &first)[0];
        cluster.set_partition(&[holder]);
        cluster.run_for(Duration::from_secs(2));
        cluster.disks[&holder].set_fault(Some(DiskFault::Full));
        assert_eq!(publish_all(&mut cluster, &[(&first, 0), (&second, 7)])[1], Ok(()));
        cluster.run_for(Duration::from_secs(300));
        if is_disk_freed {
            cluster.disks[&holder].set_fault(None);
            cluster.run_for(Duration::from_secs(10));
            cluster.kill_relay(holder);
            cluster.start_relay(holder);
        }
        let evidence_count = count_frames(&mut cluster, is_evidence);
        cluster.set_partition(&[]);
        cluster.run_for(Duration::from_secs(15));
        assert!(evidence_count.get() > 0, "is_disk_freed = {is_disk_freed}");
    }
}

#[test]
fn leaver_has_finished_only_once_the_validators_that_stay_have_its_shares() {
    let end_epoch = Epoch(EPOCH.0 + 3);
    let departures = vec![(0, end_epoch), (1, end_epoch)];
    let mut cluster = Cluster::start_with(ClusterPlan { relay_count: 8, departures, ..ClusterPlan::default() });
    let [leaver, other_leaver, ..] = cluster.list_stores()[..] else { unreachable!() };
    let message = make_message(&cluster, EPOCH, 0, b"a");
    let index = list_validators(&cluster, &message).iter().position(|&relay_id| relay_id == leaver).unwrap();
    let has_finished = |cluster: &Cluster| cluster.get_repair_backlog(leaver) == 0;
    cluster.kill_relay(other_leaver);
    cluster.set_partition(&[leaver]);
    cluster.run_for(Duration::from_secs(2));
    assert_eq!(publish(&mut cluster, &message, index), Err(RejectionCode::NoQuorum));
    cluster.run_past_freeze(end_epoch);
    assert!(!has_finished(&cluster));
    cluster.set_partition(&[]);
    cluster.run_for(Duration::from_secs(30));
    assert!(has_finished(&cluster));
}

#[test]
fn forwarding_is_repeated_after_a_read_error_of_its_receivers() {
    let mut cluster = Cluster::start();
    let [first, second] = [b"a", b"b"].map(|text| make_message(&cluster, EPOCH, 0, text));
    let validators = list_validators(&cluster, &first);
    cluster.set_partition(&validators[..1]);
    cluster.run_for(Duration::from_secs(2));
    assert_eq!(publish_all(&mut cluster, &[(&first, 0), (&second, 7)]), [Err(RejectionCode::NoQuorum), Ok(())]);
    cluster.run_for(Duration::from_secs(300));
    for disk in validators[1..].iter().map(|relay_id| &cluster.disks[relay_id]) {
        let files = disk.list_files().unwrap().into_iter().filter(|(name, _)| name.starts_with("shares-v1"));
        files.for_each(|(name, _)| disk.mark_bad_sector(&name, 0));
    }
    let evidence_count = count_frames(&mut cluster, is_evidence);
    cluster.set_partition(&[]);
    cluster.run_for(Duration::from_secs(30));
    assert_eq!(evidence_count.get(), 0);
    cluster.disks.values().for_each(|disk| disk.clear_bad_sectors());
    cluster.run_for(Duration::from_secs(30));
    assert!(evidence_count.get() > 0);
}

#[test]
fn leaver_finishes_although_a_receiver_has_damaged_shares() {
    for is_damaged in [false, true] {
        let end_epoch = Epoch(EPOCH.0 + 5);
        let departures = vec![(0, end_epoch)];
        let mut cluster = Cluster::start_with(ClusterPlan { relay_count: 8, departures, ..ClusterPlan::default() });
        let leaver = cluster.list_stores()[0];
        let [first, second] = [0, 1].map(|message_id| make_message(&cluster, EPOCH, message_id, b"a"));
        assert_eq!(publish(&mut cluster, &first, 0), Ok(()));
        let index = list_validators(&cluster, &second).iter().position(|&relay_id| relay_id == leaver).unwrap();
        cluster.set_partition(&[leaver]);
        cluster.run_for(Duration::from_secs(2));
        assert_eq!(publish(&mut cluster, &second, index), Err(RejectionCode::NoQuorum));
        cluster.run_past_freeze(end_epoch);
        for (_, disk) in cluster.disks.iter().filter(|&(&relay_id, _)| is_damaged && relay_id != leaver) {
            let files = disk.list_files().unwrap().into_iter().filter(|(name, _)| name.starts_with("shares-v1"));
            files.for_each(|(name, _)| disk.mark_bad_sector(&name, 0));
        }
        cluster.set_partition(&[]);
        cluster.run_for(Duration::from_secs(120));
        for _ in 0..60 {
            assert_eq!(cluster.get_repair_backlog(leaver), 0, "is_damaged = {is_damaged}");
            cluster.run_for(Duration::from_secs(1));
        }
    }
}

/// Gives each file whose name starts with `prefix` a bad first sector, on the disks of `relay_ids`.
fn mark_bad_sectors(cluster: &Cluster, relay_ids: &[RelayId], prefix: &str) {
    for disk in relay_ids.iter().map(|relay_id| &cluster.disks[relay_id]) {
        let files = disk.list_files().unwrap().into_iter().filter(|(name, _)| name.starts_with(prefix));
        files.for_each(|(name, _)| disk.mark_bad_sector(&name, 0));
    }
}

/// Cuts the first validator of an offender's two messages off, and returns them and their validators.
fn isolate_first_validator(cluster: &mut Cluster) -> ([Message; 2], Vec<RelayId>) {
    let messages = [b"a", b"b"].map(|text| make_message(cluster, EPOCH, 0, text));
    let validators = list_validators(cluster, &messages[0]);
    cluster.set_partition(&validators[..1]);
    cluster.run_for(Duration::from_secs(2));
    (messages, validators)
}

#[test]
fn share_outlives_its_sender_while_the_receivers_cannot_read_theirs() {
    let mut cluster = Cluster::start();
    let ([first, second], validators) = isolate_first_validator(&mut cluster);
    assert_eq!(publish_all(&mut cluster, &[(&first, 0), (&second, 7)]), [Err(RejectionCode::NoQuorum), Ok(())]);
    cluster.run_for(Duration::from_secs(300));
    mark_bad_sectors(&cluster, &validators[1..], "shares-v1");
    let evidence_count = count_frames(&mut cluster, is_evidence);
    cluster.set_partition(&[]);
    cluster.run_for(Duration::from_secs(30));
    cluster.kill_relay(validators[0]);
    assert_eq!(evidence_count.get(), 0);
    cluster.disks.values().for_each(|disk| disk.clear_bad_sectors());
    cluster.run_for(Duration::from_secs(30));
    assert!(evidence_count.get() > 0);
}

#[test]
fn last_shares_that_were_unreadable_at_a_start_are_forwarded_later() {
    for is_restarted_again in [false, true] {
        let mut cluster = Cluster::start();
        let ([first, second], validators) = isolate_first_validator(&mut cluster);
        let (holder, ballot) = (validators[0], first.envelope.ballot());
        assert_eq!(publish(&mut cluster, &second, 7), Ok(()));
        cluster.kill_relay(holder);
        let record = Record { nullifier: ballot.nullifier, share: Share { x: ballot.x, y: first.proof.y } };
        RecordLog::ALL.append(&cluster.open_storage(holder), EPOCH, cluster.get_time(), &[record]).unwrap();
        cluster.set_partition(&[]);
        cluster.run_for(Duration::from_secs(200));
        mark_bad_sectors(&cluster, &[holder], "shares-v1");
        let evidence_count = count_frames(&mut cluster, is_evidence);
        cluster.start_relay(holder);
        cluster.run_for(Duration::from_secs(10));
        assert_eq!(evidence_count.get(), 0);
        if is_restarted_again {
            cluster.kill_relay(holder);
            // The first append replaces the unreadable file, and the others make its epoch an old one.
            for epoch in EPOCH.through(Epoch(EPOCH.0 + 2)) {
                RecordLog::ALL.append(&cluster.open_storage(holder), epoch, cluster.get_time(), &[]).unwrap();
            }
            cluster.start_relay(holder);
            cluster.run_for(Duration::from_secs(10));
        }
        cluster.disks[&holder].clear_bad_sectors();
        cluster.run_for(Duration::from_secs(30));
        assert!(evidence_count.get() > 0, "is_restarted_again = {is_restarted_again}");
    }
}

#[test]
fn shares_that_two_full_disks_have_refused_meet_at_the_heal() {
    let mut cluster = Cluster::start();
    let [first, second] = [b"a", b"b"].map(|text| make_message(&cluster, EPOCH, 0, text));
    let holders = &list_validators(&cluster, &first)[..2];
    cluster.set_partition(holders);
    cluster.disconnect_link(holders[0], holders[1]);
    cluster.run_for(Duration::from_secs(2));
    holders.iter().for_each(|holder| cluster.disks[holder].set_fault(Some(DiskFault::Full)));
    assert!(publish_all(&mut cluster, &[(&first, 0), (&second, 1)]).iter().all(Result::is_err));
    cluster.run_for(Duration::from_secs(300));
    let evidence_count = count_frames(&mut cluster, is_evidence);
    cluster.connect_link(holders[0], holders[1]);
    cluster.run_for(Duration::from_secs(15));
    assert!(evidence_count.get() > 0);
}

/// Isolates the holder of an offender's uncertified share until `leaver_count` voters of the other share have departed.
/// Returns the voters, leavers first, and the holder. It stays if `holder_index` is 0, and is the first leaver if that is 1.
fn depart_during_offense(leaver_count: usize, holder_index: usize) -> (Cluster, Vec<RelayId>, RelayId) {
    depart_during_offense_with(ClusterPlan::default(), leaver_count, holder_index)
}

fn depart_during_offense_with(
    plan: ClusterPlan,
    leaver_count: usize,
    holder_index: usize,
) -> (Cluster, Vec<RelayId>, RelayId) {
    let end_epoch = Epoch(EPOCH.0 + 3);
    let departures = (0..leaver_count).map(|index| (index, end_epoch)).collect();
    let plan = ClusterPlan { relay_count: 12, departures, has_cells: false, ..plan };
    let mut cluster = Cluster::start_with(plan);
    let stores = cluster.list_stores();
    let has_all_stores = |message_id: &u16| {
        let validators = list_validators(&cluster, &make_message(&cluster, EPOCH, *message_id, b"a"));
        validators[1..] == stores
    };
    let message_id = (0..1000).find(has_all_stores).unwrap();
    let [first, second] = [b"a", b"b"].map(|text| make_message(&cluster, EPOCH, message_id, text));
    let validators = list_validators(&cluster, &first);
    let holder = validators[holder_index];
    if holder_index > 0 {
        cluster.disconnect_link(validators[0], holder);
    }
    cluster.set_partition(&validators[..=holder_index]);
    cluster.run_for(Duration::from_secs(2));
    let results = publish_all(&mut cluster, &[(&first, holder_index), (&second, 7)]);
    assert_eq!(results, [Err(RejectionCode::NoQuorum), Ok(())]);
    cluster.run_until(end_epoch.start_time());
    cluster.set_partition(&[holder]);
    cluster.run_until(end_epoch.start_time() + Duration::from_secs(240));
    (cluster, stores, holder)
}

#[test]
fn last_voters_of_a_share_wait_for_the_forwarding_of_an_absent_validator() {
    for leaver_count in [1, 7] {
        let (mut cluster, stores, _) = depart_during_offense(leaver_count, 0);
        let list_finished = |cluster: &Cluster| {
            Vec::from_iter(stores[..leaver_count].iter().filter(|&&leaver| cluster.get_repair_backlog(leaver) == 0))
        };
        // One leaver need not wait, because four voters stay.
        assert_eq!(list_finished(&cluster).len(), usize::from(leaver_count == 1));
        let evidence_count = count_frames(&mut cluster, is_evidence);
        cluster.set_partition(&[]);
        cluster.run_for(Duration::from_secs(30));
        assert!(evidence_count.get() > 0);
        assert_eq!(list_finished(&cluster).len(), leaver_count);
    }
}

#[test]
fn suspended_validator_hands_over_its_share_during_and_after_its_suspension() {
    for end_epoch in [None, Some(EPOCH.0 + 5)] {
        let suspensions = vec![(0, wire::Suspension { first_epoch: EPOCH.0 + 3, end_epoch, handover_epoch: None })];
        let (mut cluster, ..) = depart_during_offense_with(ClusterPlan { suspensions, ..ClusterPlan::default() }, 0, 1);
        assert!(has_evidence_after_heal(&mut cluster), "end_epoch {end_epoch:?}");
    }
}

#[test]
fn last_voters_of_a_share_do_not_count_their_pause_as_idle_time_of_a_validator() {
    let (mut cluster, leavers, holder) = depart_during_offense(7, 0);
    cluster.filter = Box::new(move |from, _, body| from != holder || !matches!(body, Body::Validation(_)));
    cluster.set_partition(&[]);
    cluster.run_for(Duration::from_secs(3));
    cluster.pause_relays(&leavers, Duration::from_secs(40));
    cluster.run_for(Duration::from_secs(2));
    assert!(leavers.iter().all(|&leaver| cluster.get_repair_backlog(leaver) > 0));
    cluster.filter = Box::new(|_, _, _| true);
    assert!(has_evidence_after_heal(&mut cluster));
    assert!(leavers.iter().all(|&leaver| cluster.get_repair_backlog(leaver) == 0));
}

#[test]
fn last_voters_of_a_share_wait_for_the_end_of_a_read_error() {
    for is_error_at_holder in [true, false] {
        let (mut cluster, mut leavers, holder) = depart_during_offense(7, 0);
        let has_voted = |leaver: &RelayId| {
            cluster.disks[leaver].list_files().unwrap().iter().any(|(name, _)| name.starts_with("shares-v1"))
        };
        leavers.retain(has_voted);
        assert_eq!(leavers.len(), 5);
        match is_error_at_holder {
            true => mark_bad_sectors(&cluster, &[holder], ""),
            false => mark_bad_sectors(&cluster, &leavers, "shares-v1"),
        }
        let count_finished =
            |cluster: &Cluster| leavers.iter().filter(|&&leaver| cluster.get_repair_backlog(leaver) == 0).count();
        let evidence_count = count_frames(&mut cluster, is_evidence);
        cluster.set_partition(&[]);
        for _ in 0..45 {
            cluster.run_for(Duration::from_secs(1));
            assert_eq!(count_finished(&cluster), 0, "is_error_at_holder = {is_error_at_holder}");
        }
        cluster.disks.values().for_each(|disk| disk.clear_bad_sectors());
        cluster.run_for(Duration::from_secs(120));
        assert!(evidence_count.get() > 0);
        assert_eq!(count_finished(&cluster), leavers.len());
    }
}

#[test]
#[should_panic(expected = "known issue: the data transfer is unfinished")]
fn known_issue_leaver_finishes_although_its_own_shares_are_unreadable() {
    let [without_error, with_error] = [false, true].map(|has_read_error| {
        let end_epoch = Epoch(EPOCH.0 + 5);
        let departures = vec![(0, end_epoch)];
        let mut cluster = Cluster::start_with(ClusterPlan { relay_count: 8, departures, ..ClusterPlan::default() });
        let (leaver, message) = (cluster.list_stores()[0], make_message(&cluster, EPOCH, 0, b"a"));
        let index = list_validators(&cluster, &message).iter().position(|&relay_id| relay_id == leaver).unwrap();
        assert_eq!(publish(&mut cluster, &message, index), Ok(()));
        cluster.kill_relay(leaver);
        if has_read_error {
            mark_bad_sectors(&cluster, &[leaver], "shares-v1");
        }
        cluster.start_relay(leaver);
        cluster.run_until(end_epoch.start_time() + Duration::from_secs(600));
        cluster.get_repair_backlog(leaver) == 0
    });
    assert!(without_error);
    assert!(with_error, "known issue: the data transfer is unfinished");
}

#[test]
fn last_voters_of_a_share_wait_for_an_absent_leaver() {
    let [with_voters, without_voters] = [false, true].map(|are_voters_stopped| {
        let (mut cluster, mut leavers, holder) = depart_during_offense(7, 1);
        leavers.retain(|&leaver| are_voters_stopped && leaver != holder && cluster.get_repair_backlog(leaver) == 0);
        leavers.into_iter().for_each(|leaver| cluster.kill_relay(leaver));
        has_evidence_after_heal(&mut cluster)
    });
    assert!(with_voters);
    assert!(without_voters, "the offender is not exposed");
}

#[test]
fn leavers_finish_after_the_forwarding_of_an_absent_leaver() {
    let (mut cluster, leavers, holder) = depart_during_offense(7, 1);
    for relay_id in cluster.list_relays().into_iter().filter(|relay_id| !leavers.contains(relay_id)) {
        cluster.disconnect_link(relay_id, holder);
        cluster.connect_link(relay_id, holder);
    }
    assert!(leavers.iter().all(|&leaver| cluster.get_repair_backlog(leaver) > 0));
    assert!(has_evidence_after_heal(&mut cluster));
    assert!(leavers.iter().all(|&leaver| cluster.get_repair_backlog(leaver) == 0));
}

#[test]
fn leavers_do_not_wait_for_one_that_has_finished_and_stopped() {
    let [early_epoch, late_epoch] = [3, 6].map(|offset| Epoch(EPOCH.0 + offset));
    let departures = (0..7).map(|index| (index, if index == 0 { early_epoch } else { late_epoch })).collect();
    let plan = ClusterPlan { relay_count: 12, departures, has_cells: false, ..ClusterPlan::default() };
    let mut cluster = Cluster::start_with(plan);
    let leavers = cluster.list_stores();
    cluster.run_until(early_epoch.start_time() + Duration::from_secs(35));
    assert_eq!(cluster.get_repair_backlog(leavers[0]), 0);
    cluster.kill_relay(leavers[0]);
    cluster.run_until(late_epoch.start_time() + Duration::from_secs(60));
    assert!(leavers[1..].iter().all(|&leaver| cluster.get_repair_backlog(leaver) == 0));
}

#[test]
fn leaver_stays_finished_after_a_restart_beside_stopped_leavers() {
    let (mut cluster, leavers, _) = depart_during_offense(7, 0);
    assert!(has_evidence_after_heal(&mut cluster));
    assert!(leavers.iter().all(|&leaver| cluster.get_repair_backlog(leaver) == 0));
    leavers.iter().for_each(|&leaver| cluster.kill_relay(leaver));
    cluster.start_relay(leavers[3]);
    cluster.run_for(Duration::from_secs(30));
    assert_eq!(cluster.get_repair_backlog(leavers[3]), 0);
}

#[test]
fn leaver_stays_finished_after_a_restart_beside_an_absent_validator() {
    let backlogs = [true, false].map(|is_certified| {
        let end_epoch = EPOCH.next();
        let departures = vec![(0, end_epoch)];
        let mut cluster = Cluster::start_with(ClusterPlan { relay_count: 8, departures, ..ClusterPlan::default() });
        let [leaver, absent_relay, ..] = cluster.list_stores()[..] else { unreachable!() };
        let message = make_message(&cluster, EPOCH, 0, b"a");
        let index = list_validators(&cluster, &message).iter().position(|&relay_id| relay_id == leaver).unwrap();
        cluster.set_partition((!is_certified).then_some(leaver).as_slice());
        cluster.run_for(Duration::from_secs(2));
        assert_eq!(publish(&mut cluster, &message, index).is_ok(), is_certified);
        cluster.set_partition(&[]);
        cluster.run_until(end_epoch.start_time() + Duration::from_secs(30));
        cluster.kill_relay(absent_relay);
        assert_eq!(cluster.get_repair_backlog(leaver), 0);
        cluster.kill_relay(leaver);
        cluster.start_relay(leaver);
        cluster.run_for(Duration::from_secs(30));
        cluster.get_repair_backlog(leaver)
    });
    assert_eq!(backlogs, [0, 0]);
}

#[test]
fn last_voters_of_a_share_wait_for_a_validator_that_has_restarted_after_the_lease() {
    let (mut cluster, leavers, holder) =
        depart_during_offense_with(ClusterPlan { lease_end_epoch: Epoch(EPOCH.0 + 6), ..ClusterPlan::default() }, 7, 0);
    cluster.kill_relay(holder);
    cluster.start_relay(holder);
    let has_evidence = has_evidence_after_heal(&mut cluster);
    assert!(has_evidence || leavers.iter().all(|&leaver| cluster.get_repair_backlog(leaver) > 0));
}

#[test]
fn share_outlasts_wipes_of_its_voters_one_at_a_time() {
    for is_repair_interrupted in [false, true] {
        let (mut cluster, voters, _) = depart_during_offense(0, 0);
        for voter in voters {
            cluster.replace_disk(voter, selkie_storage::MemoryDisk::new());
            if is_repair_interrupted {
                cluster.run_for(Duration::from_secs(4));
                cluster.kill_relay(voter);
                cluster.start_relay(voter);
            }
            cluster.run_for(Duration::from_secs(120));
            assert!(
                cluster.disks[&voter].list_files().unwrap().iter().all(|(name, _)| !name.starts_with("share-repair"))
            );
        }
        assert!(has_evidence_after_heal(&mut cluster), "is_repair_interrupted = {is_repair_interrupted}");
    }
}

/// Returns a cluster in which the holder of an offender's second share is cut off, and the five voters of the first.
fn create_cluster_with_absent_holder() -> (Cluster, Vec<RelayId>) {
    let (cluster, mut voters, _) = depart_during_offense(0, 0);
    voters.retain(|voter| {
        cluster.disks[voter].list_files().unwrap().iter().any(|(name, _)| name.starts_with("shares-v1"))
    });
    assert_eq!(voters.len(), 5);
    (cluster, voters)
}

#[test]
fn share_outlasts_wipes_of_its_last_two_voters() {
    let (mut cluster, voters) = create_cluster_with_absent_holder();
    voters[2..].iter().for_each(|&voter| cluster.kill_relay(voter));
    for &voter in &voters[..2] {
        cluster.replace_disk(voter, selkie_storage::MemoryDisk::new());
        cluster.run_for(Duration::from_secs(60));
    }
    assert!(has_evidence_after_heal(&mut cluster));
}

/// Gives the last voter `record_count` records that no other validator has, and returns a wiped one after its repair.
fn repair_from_last_voter(record_count: usize, disk_budget_bytes: Option<u64>) -> (Cluster, RelayId) {
    let (mut cluster, voters) = create_cluster_with_absent_holder();
    let [wiped, source, ..] = voters[..] else { unreachable!() };
    voters[1..].iter().for_each(|&voter| cluster.kill_relay(voter));
    let storage = cluster.open_storage(source);
    let original = RecordLog::ALL.read_records(&storage, EPOCH).unwrap()[0];
    let make_record = |index: u32| {
        let value = selkie_rln::Signal::derive("filler", &[&index.to_le_bytes()]);
        Record { nullifier: Nullifier::from_bytes(value.as_bytes()).unwrap(), ..original }
    };
    let roster = cluster.network.roster();
    let is_shared =
        |record: &Record| [wiped, source].iter().all(|&id| roster.get_validators(&record.nullifier).contains(id));
    let records = Vec::from_iter((0..400_000).map(make_record).filter(is_shared).take(record_count));
    assert_eq!(records.len(), record_count);
    RecordLog::ALL.append(&storage, EPOCH, EPOCH.start_time(), &records).unwrap();
    drop(storage);
    cluster.start_relay(source);
    cluster.disk_budget_bytes = disk_budget_bytes.unwrap_or(cluster.disk_budget_bytes);
    cluster.replace_disk(wiped, selkie_storage::MemoryDisk::new());
    cluster.run_for(Duration::from_secs(120));
    (cluster, wiped)
}

#[test]
fn share_repair_takes_every_record_of_a_busy_epoch_from_the_last_voter() {
    let (mut cluster, wiped) = repair_from_last_voter(40_000, None);
    cluster.kill_relay(wiped);
    assert_eq!(RecordLog::ALL.read_records(&cluster.open_storage(wiped), EPOCH).unwrap().len(), 40_001);
}

#[test]
fn liar_does_not_fill_the_disk_of_a_wiped_validator_in_a_cell_without_a_quorum() {
    let measure_disk = |record_count, budget_bytes| -> u64 {
        let (cluster, wiped) = repair_from_last_voter(record_count, budget_bytes);
        cluster.disks[&wiped].list_files().unwrap().iter().map(|(_, length)| length).sum()
    };
    // The budget just fits the made-up records. Without them the disk holds under 250 KB.
    let budget_bytes = measure_disk(20_000, None).max(1_000_000) / 32 * 33;
    let used_bytes = measure_disk(20_000, Some(budget_bytes));
    // From this size on, a store refuses all messages.
    assert!(used_bytes < budget_bytes / 16 * 15, "one peer's records fill the disk: {used_bytes} bytes");
}

#[test]
fn last_voter_gets_a_sixty_fourth_of_the_disk_however_often_the_repair_restarts() {
    let (mut cluster, wiped) = repair_from_last_voter(3000, Some(64 * 96 * 1000));
    for _ in 0..2 {
        cluster.kill_relay(wiped);
        assert_eq!(RecordLog::ALL.read_records(&cluster.open_storage(wiped), EPOCH).unwrap().len(), 1000);
        cluster.start_relay(wiped);
        cluster.run_for(Duration::from_secs(60));
    }
}

#[test]
fn share_repair_is_repeated_after_its_sources_were_unreadable_or_down() {
    for has_read_error in [true, false] {
        let (mut cluster, voters) = create_cluster_with_absent_holder();
        let (wiped, sources) = (voters[0], &voters[1..]);
        match has_read_error {
            true => mark_bad_sectors(&cluster, sources, "shares-v1"),
            false => sources.iter().for_each(|&source| cluster.kill_relay(source)),
        }
        cluster.replace_disk(wiped, selkie_storage::MemoryDisk::new());
        cluster.run_for(Duration::from_secs(30));
        match has_read_error {
            true => cluster.disks.values().for_each(|disk| disk.clear_bad_sectors()),
            false => sources.iter().for_each(|&source| cluster.start_relay(source)),
        }
        cluster.run_for(Duration::from_secs(90));
        sources.iter().for_each(|&source| cluster.kill_relay(source));
        assert!(has_evidence_after_heal(&mut cluster), "has_read_error = {has_read_error}");
    }
}

#[test]
fn peer_that_makes_up_shares_and_never_finishes_affects_no_repair() {
    let (mut cluster, voters, _) = depart_during_offense(0, 0);
    let [wiped, liar, ..] = voters[..] else { unreachable!() };
    cluster.kill_relay(voters[6]);
    let expected = RecordLog::ALL.read_records(&cluster.open_storage(voters[6]), EPOCH).unwrap();
    cluster.start_relay(voters[6]);
    cluster.filter = Box::new(move |_, to, body| {
        to != liar
            || !matches!(body, Body::Validation(message) if matches!(message.body, Some(Validation::RepairRequest(_))))
    });
    cluster.replace_disk(wiped, selkie_storage::MemoryDisk::new());
    let forged =
        Record { nullifier: expected[0].nullifier, ..forge_record(&make_message(&cluster, EPOCH, 0, b"a"), 0) };
    let request = Some(wire::ShareRepairRequest { epoch: EPOCH.0, page_index: 0 });
    let page = wire::ShareRepairPage { request, records: Record::encode_list([&forged; 2]), ..Default::default() };
    for _ in 0..100 {
        cluster.run_for(Duration::from_millis(300));
        send_validation(&mut cluster, liar, wiped, Validation::RepairPage(page.clone()));
    }
    cluster.kill_relay(wiped);
    assert!(RecordLog::ALL.read_records(&cluster.open_storage(wiped), EPOCH).unwrap() == expected);
}

fn has_evidence_after_heal(cluster: &mut Cluster) -> bool {
    let evidence_count = count_frames(cluster, is_evidence);
    cluster.set_partition(&[]);
    cluster.run_for(Duration::from_secs(30));
    evidence_count.get() > 0
}
