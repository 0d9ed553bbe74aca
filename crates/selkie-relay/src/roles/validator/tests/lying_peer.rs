//! A member of the group that forges merge pages, forwarded shares and notices.

use std::cell::RefCell;

use selkie_rln::{Nullifier, Signal};

use super::attestations::send_validation;
use super::*;

pub(super) fn forge_record(message: &Message, seed: u8) -> Record {
    let share = Share { x: Signal::derive("forged", &[&[seed]]), y: message.proof.y };
    Record { nullifier: message.envelope.ballot().nullifier, share }
}

fn get_validation(body: &mut Body) -> Option<&mut Validation> {
    if let Body::Validation(message) = body { message.body.as_mut() } else { None }
}

fn restart_relay(cluster: &mut Cluster, relay_id: RelayId) {
    cluster.kill_relay(relay_id);
    cluster.start_relay(relay_id);
    cluster.run_for(Duration::from_secs(3));
}

/// Restarts the first two validators of `message`. The peer nearest to each reports two forged shares of its nullifier.
fn merge_forged_records(cluster: &mut Cluster, message: &Message) {
    let validators = list_validators(cluster, message);
    for &victim in &validators[..2] {
        let liar = *validators[2..].iter().min_by_key(|&&peer| cluster.get_latency(victim, peer)).unwrap();
        let records = Record::encode_list(&[0, 1].map(|seed| forge_record(message, seed)));
        cluster.filter = Box::new(move |from, _, body| {
            if let Some(Validation::MergePage(page)) = get_validation(body).filter(|_| from == liar) {
                page.records = records.clone();
            }
            true
        });
        restart_relay(cluster, victim);
    }
    assert!(count_records(cluster) >= 4);
}

#[test]
fn forged_merge_records_refuse_no_honest_message() {
    let mut cluster = Cluster::start();
    let message = make_message(&cluster, EPOCH, 0, b"text");
    merge_forged_records(&mut cluster, &message);
    assert_eq!([0, 1].map(|index| publish(&mut cluster, &message, index)), [Ok(()); 2]);
}

#[test]
fn forged_merge_records_hide_no_offender() {
    let mut cluster = Cluster::start();
    let [first, second] = [b"a", b"b"].map(|text| make_message(&cluster, EPOCH, 0, text));
    merge_forged_records(&mut cluster, &first);
    let evidence_count = count_frames(&mut cluster, is_evidence);
    _ = publish(&mut cluster, &first, 0);
    assert_eq!(publish(&mut cluster, &second, 0), Err(RejectionCode::NullifierUsed));
    assert!(evidence_count.get() > 0);
}

#[test]
fn peer_that_keeps_a_merge_open_adds_no_record() {
    let mut cluster = Cluster::start();
    let message = make_message(&cluster, EPOCH, 0, b"text");
    let [victim, liar, ..] = list_validators(&cluster, &message)[..] else { unreachable!() };
    let withheld_pages = Rc::new(RefCell::new(Vec::new()));
    let sink = withheld_pages.clone();
    cluster.filter = Box::new(move |from, _, body| {
        let Some(Validation::MergePage(page)) = get_validation(body).filter(|_| from == liar) else { return true };
        sink.borrow_mut().push(page.clone());
        false
    });
    restart_relay(&mut cluster, victim);
    let make_record =
        |seed| Record { nullifier: Nullifier::from_bytes(&[seed; 32]).unwrap(), ..forge_record(&message, 0) };
    let records = Record::encode_list(&Vec::from_iter((1..100).map(make_record)));
    // First within the epochs that needed a merge, then in a later one.
    for _ in 0..2 {
        let pages = withheld_pages.take();
        assert!(!pages.is_empty());
        for mut page in pages {
            (page.records, page.request.as_mut().unwrap().cursor) = (records.clone(), 0);
            send_validation(&mut cluster, liar, victim, Validation::MergePage(page));
        }
        cluster.run_for(PUBLISH_TIME);
        assert_eq!(count_records(&cluster), 0);
        restart_relay(&mut cluster, victim);
        cluster.run_for(Duration::from_secs(180));
    }
}

#[test]
fn burst_of_merge_requests_gets_few_pages() {
    let mut cluster = Cluster::start();
    let [victim, liar, ..] = cluster.list_relays()[..] else { unreachable!() };
    let is_page = |body: &Body| matches!(get_validation(&mut body.clone()), Some(Validation::MergePage(_)));
    let page_count = count_frames(&mut cluster, is_page);
    let incarnation = Some(wire::Incarnation { relay_id: liar.0, signature: vec![0; 64].into(), ..Default::default() });
    let request = Validation::MergeRequest(wire::MergeRequest { incarnation, epoch: EPOCH.0, ..Default::default() });
    (0..1000).for_each(|_| send_validation(&mut cluster, liar, victim, request.clone()));
    cluster.run_for(PUBLISH_TIME);
    assert!((1..10).contains(&page_count.get()), "{} pages", page_count.get());
}

#[test]
fn notice_from_another_relay_than_the_coordinator_suppresses_no_forwarding() {
    let mut cluster = Cluster::start();
    let [first, second] = [b"a", b"b"].map(|text| make_message(&cluster, EPOCH, 0, text));
    let validators = list_validators(&cluster, &first);
    cluster.set_partition(&validators[..4]);
    cluster.run_for(Duration::from_secs(2));
    assert_eq!(publish_all(&mut cluster, &[(&first, 0), (&second, 7)]), [Err(RejectionCode::NoQuorum); 2]);
    let nullifiers = first.envelope.ballot().nullifier.as_bytes().to_vec().into();
    let notice = Validation::Certified(wire::CertifiedNotice { epoch: EPOCH.0, nullifiers });
    validators.iter().for_each(|&validator| send_validation(&mut cluster, TESTER, validator, notice.clone()));
    let evidence_count = count_frames(&mut cluster, is_evidence);
    cluster.set_partition(&[]);
    cluster.run_for(Duration::from_secs(3));
    assert!(evidence_count.get() > 0);
}

#[test]
#[should_panic(expected = "known limit: the offender is not exposed")]
fn known_limit_coordinator_that_discards_the_second_share_hides_no_offender() {
    let mut cluster = Cluster::start();
    let [first, second] = [b"a", b"b"].map(|text| make_message(&cluster, EPOCH, 0, text));
    assert_eq!(publish(&mut cluster, &first, 0), Ok(()));
    let (liar, has_evidence) = (list_validators(&cluster, &first)[1], Rc::new(Cell::new(false)));
    let sink = has_evidence.clone();
    cluster.filter = Box::new(move |from, _, body| {
        sink.set(sink.get() || (from != liar && is_evidence(body)));
        from != liar || !(is_evidence(body) || matches!(body, Body::Validation(_)))
    });
    assert!(publish(&mut cluster, &second, 1).is_err());
    cluster.run_for(Duration::from_secs(30));
    assert!(has_evidence.get(), "known limit: the offender is not exposed");
}

#[test]
fn endless_merge_pages_get_a_sixty_fourth_of_the_disk() {
    let mut cluster = Cluster::start();
    let message = make_message(&cluster, EPOCH, 0, b"text");
    let validators = list_validators(&cluster, &message);
    let (victim, liar, template) = (validators[0], validators[1], forge_record(&message, 0));
    let mut records = (0_u32..).map(move |index| {
        let value = Signal::derive("filler", &[&index.to_le_bytes()]);
        Record { nullifier: Nullifier::from_bytes(value.as_bytes()).unwrap(), ..template }
    });
    cluster.filter = Box::new(move |from, _, body| {
        let Some(Validation::MergePage(page)) = get_validation(body) else { return true };
        (page.records, page.is_last) = (Record::encode_list(&Vec::from_iter(records.by_ref().take(400))), false);
        // Without the pages of its other peers, the victim cannot finish the merge.
        from == liar
    });
    cluster.disk_budget_bytes = 64 * 96 * 1000;
    restart_relay(&mut cluster, victim);
    // The page that exceeds the limit is the last.
    assert_eq!(count_records(&cluster), 1200);
    cluster.filter = Box::new(|_, _, _| true);
    cluster.run_for(Duration::from_secs(10));
    assert!(cluster.get_relay(victim).get_heartbeat().is_voting);
}
