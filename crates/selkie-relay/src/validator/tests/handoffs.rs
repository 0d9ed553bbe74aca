//! How soon an offender's shares meet behind the backlog of a long partition.

use selkie_rln::Nullifier;

use super::attestations::send_validation;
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
            |message: &wire::ValidationMessage| matches!(message.body, Some(Validation::HandoffAck(_)));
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
fn handed_off_share_outlives_the_validator_that_took_it() {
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
fn made_up_handoffs_take_little_disk_space() {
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
        let handoff = wire::Handoff { handoff_id: 0, epoch: EPOCH.0, records: Record::encode_list(&records) };
        send_validation(&mut cluster, validators[5], validators[0], Validation::Handoff(handoff));
    }
    cluster.run_for(Duration::from_secs(5));
    let kept = RecordLog::UNCERTIFIED.read_records(&cluster.open_storage(validators[0]), EPOCH).unwrap();
    assert!((1..2100).contains(&kept.len()), "{} records", kept.len());
}
