//! How soon an offender's shares meet behind the backlog of a long partition.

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
