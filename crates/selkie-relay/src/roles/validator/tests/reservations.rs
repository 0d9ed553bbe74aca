//! Reservations on whole relays.

use std::cell::RefCell;

use selkie_protocol::{OwnedKey, Reservation, ReservationDigest, ReservationKey, Roster};
use selkie_rln::{IdentitySecret, Nullifier};
use selkie_storage::Disk as _;

use super::attestations::send_validation;
use super::*;
use crate::roles::validator::records::MAX_PAGE_RECORDS;
use crate::roles::validator::recovery::PAGES_PER_REQUEST;

/// Relays cannot check whose secret it is, so any serves.
pub(super) fn derive_reservation(
    roster: &Roster,
    nullifier: &Nullifier,
    content: &[u8; 32],
) -> (Reservation, OwnedKey) {
    let secret = IdentitySecret::from_bytes(&[1; 32]).unwrap();
    let owned = OwnedKey::derive(&secret, nullifier, roster);
    let digest = ReservationDigest::compute(&secret, &owned.key, content);
    (Reservation { epoch: EPOCH, key: owned.key, digest }, owned)
}

fn build_reservation(roster: &Roster, message: &Message) -> Reservation {
    let ballot = message.envelope.ballot();
    Reservation { epoch: ballot.epoch, ..derive_reservation(roster, &ballot.nullifier, ballot.x.as_bytes()).0 }
}

fn build_request(roster: &Roster, message: &Message, coordinator: RelayId) -> wire::Publish {
    let ballot = message.envelope.ballot();
    let key_proof =
        derive_reservation(roster, &ballot.nullifier, ballot.x.as_bytes()).1.build_proof(roster, coordinator);
    let reservation = wire::Reservation { key_proof, ..build_reservation(roster, message).to_wire() };
    wire::Publish { reservation: Some(reservation), ..Default::default() }
}

/// Reserves all `messages` at once, each through the validator at its index. Returns the number of other digests.
pub(super) fn reserve_all(cluster: &mut Cluster, messages: &[(&Message, usize)]) -> Vec<Result<usize, RejectionCode>> {
    let roster = cluster.network.roster().clone();
    let build_request = |message: &Message, coordinator| build_request(&roster, message, coordinator);
    let count_digests = |body| match body {
        reply::Body::Reserved(reserved) => {
            ReservationDigest::decode_list(&reserved.other_digests, usize::MAX).unwrap().len()
        }
        _ => panic!("a reservation has no other reply"),
    };
    let replies = send_requests(cluster, messages, PUBLISH_TIME, build_request);
    replies.into_iter().map(|reply| reply.map(count_digests)).collect()
}

#[test]
fn at_most_one_of_two_simultaneous_reservations_finds_no_other() {
    let mut cluster = Cluster::start();
    for index in 0..8 {
        let [first, second] = [b"a", b"b"].map(|text| make_message(&cluster, EPOCH, index as u16, text));
        let counts = reserve_all(&mut cluster, &[(&first, 0), (&second, index)]);
        assert!(counts.iter().all(Result::is_ok) && counts.contains(&Ok(1)), "coordinator {index}: {counts:?}");
    }
    assert_eq!(count_records(&cluster), 0);
}

#[test]
fn burst_of_reservations_shares_signatures_and_a_conflict_affects_only_its_own() {
    let mut cluster = Cluster::start();
    let roster = cluster.network.roster().clone();
    let validators = list_validators(&cluster, &make_message(&cluster, EPOCH, 0, b"a"));
    let is_in_cell = |&id: &u16| list_validators(&cluster, &make_message(&cluster, EPOCH, id, b"a")) == validators;
    let ids = Vec::from_iter((0..).filter(is_in_cell).take(40));
    let other = make_message(&cluster, EPOCH, ids[17], b"b");
    assert_eq!(reserve_all(&mut cluster, &[(&other, 0)]), [Ok(0)]);

    let messages = Vec::from_iter(ids.iter().map(|&id| make_message(&cluster, EPOCH, id, b"a")));
    let requests = Vec::from_iter(messages.iter().map(|message| (message, 0)));
    let build_request = |message: &Message, coordinator| build_request(&roster, message, coordinator);
    let (mut refused_ids, mut commitments) = (Vec::new(), std::collections::BTreeSet::new());
    for (index, reply) in send_requests(&mut cluster, &requests, PUBLISH_TIME, build_request).into_iter().enumerate() {
        let Ok(reply::Body::Reserved(reserved)) = reply else { panic!("reservation {index} has failed") };
        if reserved.has_quorum(&build_reservation(&roster, &messages[index]), &roster, &SignatureChecker::default()) {
            commitments.insert(reserved.signature.slice(..32));
        } else {
            refused_ids.push(ids[index]);
        }
        assert_eq!(reserved.other_digests.is_empty(), index != 17);
    }
    assert!(refused_ids == [ids[17]] && commitments.len() <= 8, "{refused_ids:?}, {}", commitments.len());
}

#[test]
fn reservation_is_idempotent_and_blocks_no_vote() {
    let mut cluster = Cluster::start();
    let [first, second] = [b"a", b"b"].map(|text| make_message(&cluster, EPOCH, 0, text));
    assert_eq!(reserve_all(&mut cluster, &[(&first, 0), (&first, 0), (&first, 1)]), [Ok(0); 3]);
    assert_eq!(publish(&mut cluster, &second, 0), Ok(()));
    assert_eq!(reserve_all(&mut cluster, &[(&first, 7)]), [Ok(0)]);
}

#[test]
fn reservation_needs_a_vote_quorum() {
    let mut cluster = Cluster::start();
    let message = make_message(&cluster, EPOCH, 0, b"a");
    let validators = list_validators(&cluster, &message);
    for (index, expected) in [(7, Ok(0)), (6, Ok(0)), (5, Ok(0)), (4, Err(RejectionCode::NoQuorum))] {
        cluster.kill_relay(validators[index]);
        assert_eq!(reserve_all(&mut cluster, &[(&message, 0)]), [expected], "{index} validators");
    }
}

#[test]
fn validators_that_have_lost_reservations_merge_them_before_they_grant_another() {
    for (is_wiped, restart_count) in [(true, 1), (true, 0), (false, 0)] {
        let mut cluster = Cluster::start();
        let [first, second] = [b"a", b"b"].map(|text| make_message(&cluster, EPOCH, 0, text));
        let validators = list_validators(&cluster, &first);
        cluster.set_partition(&validators[5..]);
        cluster.run_for(Duration::from_secs(2));
        assert_eq!(reserve_all(&mut cluster, &[(&first, 0)]), [Ok(0)]);
        cluster.set_partition(&[]);
        // The two quorums have only these in common.
        for &relay_id in &validators[3..5] {
            if is_wiped {
                cluster.replace_disk(relay_id, selkie_storage::MemoryDisk::new());
            } else {
                cluster.kill_relay(relay_id);
                cluster.disks[&relay_id].mark_bad_sector(&format!("reservations-v1-{EPOCH}.seg"), 0);
                cluster.start_relay(relay_id);
            }
            for _ in 0..restart_count {
                cluster.run_for(Duration::from_secs(2));
                cluster.kill_relay(relay_id);
                cluster.start_relay(relay_id);
            }
        }
        cluster.run_for(Duration::from_secs(5));
        cluster.set_partition(&validators[..3]);
        cluster.run_for(Duration::from_secs(2));
        assert_eq!(
            reserve_all(&mut cluster, &[(&second, 7)]),
            [Ok(1)],
            "is_wiped = {is_wiped}, restart_count = {restart_count}"
        );
        assert_eq!(publish(&mut cluster, &second, 7), Ok(()));
    }
}

/// Phones of 0.3.0 revealed shares without a reservation, so another device of the member would meet no conflict.
#[test]
fn epoch_that_release_0_3_0_can_have_served_gets_no_grant() {
    let [earlier_name, name] = [1, 2].map(|version| format!("incarnations-v{version}-0.seg"));
    // Four validators of the cell are too few for a quorum.
    for (upgrade_count, start_count, wiped_count) in [(8, 1, 0), (8, 2, 0), (4, 1, 0), (5, 1, 2)] {
        let mut cluster = Cluster::start();
        let [first, second] = [b"a", b"b"].map(|text| make_message(&cluster, EPOCH, 0, text));
        assert_eq!(publish(&mut cluster, &first, 0), Ok(()));
        let upgraded_ids = list_validators(&cluster, &first)[..upgrade_count].to_vec();
        let restart_relays = |cluster: &mut Cluster, is_upgrade: bool| {
            for &relay_id in &upgraded_ids {
                cluster.kill_relay(relay_id);
                if is_upgrade {
                    cluster.disks[&relay_id].rename(&name, &earlier_name).unwrap();
                }
                cluster.start_relay(relay_id);
            }
            cluster.run_for(Duration::from_secs(5));
        };
        (0..start_count).for_each(|index| restart_relays(&mut cluster, index == 0));
        for &relay_id in &upgraded_ids[..wiped_count] {
            cluster.replace_disk(relay_id, selkie_storage::MemoryDisk::new());
            cluster.run_for(Duration::from_secs(3));
        }
        assert_eq!(reserve_all(&mut cluster, &[(&second, 7)]), [Err(RejectionCode::NoQuorum)]);

        cluster.run_until(EPOCH.next().start_time());
        let message = make_message(&cluster, EPOCH.next(), 0, b"c");
        assert_eq!(reserve_all(&mut cluster, &[(&message, 0)]), [Ok(0)]);

        // A later restart costs only a merge.
        cluster.run_past_freeze(EPOCH);
        restart_relays(&mut cluster, false);
        let message = make_message(&cluster, EPOCH.next(), 1, b"d");
        assert_eq!(reserve_all(&mut cluster, &[(&message, 0)]), [Ok(0)]);
    }
}

/// Collects the answers to reservations with their senders, instead of delivering them.
fn withhold_answers(cluster: &mut Cluster) -> Rc<RefCell<Vec<(RelayId, wire::ReservationAnswer)>>> {
    let answers = Rc::new(RefCell::new(Vec::new()));
    let sink = answers.clone();
    cluster.filter = Box::new(move |from, _, body| match body {
        Body::Validation(wire::ValidationMessage { body: Some(Validation::ReservationAnswer(answer)) }) => {
            sink.borrow_mut().push((from, answer.clone()));
            false
        }
        _ => true,
    });
    answers
}

/// The coordinator of the first reservation lies: it paces its requests, and passes on all grants.
#[test]
fn reservation_that_wiped_validators_forget_has_no_quorum() {
    for is_wiped in [true, false] {
        let mut cluster = Cluster::start();
        let [first, second] = [b"a", b"b"].map(|text| make_message(&cluster, EPOCH, 0, text));
        let (validators, roster) = (list_validators(&cluster, &first), cluster.network.roster().clone());
        let (reservation, answers) = (build_reservation(&roster, &first), withhold_answers(&mut cluster));
        let request = wire::ReservationRequest { request_id: 0, reservations: vec![reservation.to_wire()] };
        let deliver_request = |cluster: &mut Cluster, recipients: &[_]| {
            let body = Validation::ReservationRequest(request.clone());
            recipients.iter().for_each(|&to| send_validation(cluster, validators[7], to, body.clone()));
            cluster.run_for(Duration::from_secs(1));
        };
        // The two quorums have only validators 3 and 4 in common.
        deliver_request(&mut cluster, &validators[3..5]);
        for &relay_id in validators[3..5].iter().filter(|_| is_wiped) {
            cluster.replace_disk(relay_id, selkie_storage::MemoryDisk::new());
        }
        cluster.run_for(Duration::from_secs(3));
        deliver_request(&mut cluster, &validators[..3]);
        let (cell, checker) = (roster.get_validators(reservation.key.locator()), SignatureChecker::default());
        let list_grants = |(signer, answer): (_, wire::ReservationAnswer)| {
            answer.list_grants(&roster, &[reservation], cell.get_index(signer).unwrap())
        };
        let grants = Vec::from_iter(answers.take().into_iter().flat_map(list_grants).map(|(_, grant)| grant));
        assert!(grants.len() == 5 && grants.iter().all(|grant| grant.is_signed(cell, &checker)));
        let mut reserved = wire::Reserved::new(Default::default(), grants.iter().collect(), cell);
        let has_quorum = reserved.has_quorum(&reservation, &roster, &checker);

        cluster.filter = Box::new(|_, _, _| true);
        cluster.set_partition(&validators[..3]);
        cluster.run_for(Duration::from_secs(2));
        let digest_count = reserve_all(&mut cluster, &[(&second, 7)])[0].unwrap();
        assert_eq!((has_quorum, digest_count), if is_wiped { (false, 0) } else { (true, 1) });

        for incarnations in [vec![], vec![u64::MAX; 8]] {
            reserved.grants.iter_mut().for_each(|grant| grant.incarnations.clone_from(&incarnations));
            assert!(!reserved.has_quorum(&reservation, &roster, &checker));
        }
    }
}

#[test]
fn forged_grant_spoils_no_retry_and_no_request_after_that() {
    let mut cluster = Cluster::start();
    let mut message = make_message(&cluster, EPOCH, 0, b"a");
    let (validators, roster) = (list_validators(&cluster, &message), cluster.network.roster().clone());
    let (reservation, liar) = (build_reservation(&roster, &message), validators[1]);
    validators[6..].iter().for_each(|&relay_id| cluster.kill_relay(relay_id));
    cluster.filter = Box::new(move |from, _, body| {
        if let Body::Validation(wire::ValidationMessage { body: Some(Validation::ReservationAnswer(answer)) }) = body
            && from == liar
        {
            answer.signature = vec![1; 64].into();
        }
        true
    });
    let results = [false, true, false].map(|is_low_priority| {
        message.is_low_priority = is_low_priority;
        let build_request = |message: &Message, coordinator| build_request(&roster, message, coordinator);
        let reply = send_requests(&mut cluster, &[(&message, 0)], PUBLISH_TIME, build_request).remove(0);
        let Ok(reply::Body::Reserved(reserved)) = reply else { panic!("the round has failed") };
        reserved.has_quorum(&reservation, &roster, &SignatureChecker::default())
    });
    assert_eq!(results, [false, true, true]);
}

/// The vector of one grant claims to outdate all others.
#[test]
fn coordinator_replaces_an_inconsistent_grant() {
    let (incarnations, absent_count) = (vec![u64::MAX; 8], 2);
    let mut cluster = Cluster::start();
    let message = make_message(&cluster, EPOCH, 0, b"a");
    let (validators, roster) = (list_validators(&cluster, &message), cluster.network.roster().clone());
    let (reservation, signer) = (build_reservation(&roster, &message), validators[1]);
    validators[8 - absent_count..].iter().for_each(|&relay_id| cluster.kill_relay(relay_id));
    let mut forged = wire::ReservationAnswer { incarnations, ..Default::default() };
    forged.sign_batch(cluster.network.get_keys(signer), &roster, &[reservation]);
    cluster.filter = Box::new(move |from, _, body| {
        if let Body::Validation(wire::ValidationMessage { body: Some(Validation::ReservationAnswer(answer)) }) = body
            && from == signer
        {
            *answer = wire::ReservationAnswer { request_id: answer.request_id, ..forged.clone() };
        }
        true
    });
    let reply = send_requests(&mut cluster, &[(&message, 0)], PUBLISH_TIME, |message, coordinator| {
        build_request(&roster, message, coordinator)
    })
    .remove(0);
    let Ok(reply::Body::Reserved(reserved)) = reply else { panic!("the round has failed") };
    assert!(reserved.has_quorum(&reservation, &roster, &SignatureChecker::default()));
}

#[test]
fn wiped_validator_grants_reservations_as_soon_as_it_votes() {
    let mut cluster = Cluster::start();
    let message = make_message(&cluster, EPOCH, 0, b"a");
    let validators = list_validators(&cluster, &message);
    cluster.replace_disk(validators[4], selkie_storage::MemoryDisk::new());
    cluster.run_for(Duration::from_secs(3));
    assert!(cluster.get_relay(validators[4]).get_heartbeat().is_voting);
    validators[5..].iter().for_each(|&relay_id| cluster.kill_relay(relay_id));
    assert_eq!(reserve_all(&mut cluster, &[(&message, 0)]), [Ok(0)]);
}

#[test]
fn merge_brings_back_a_reservation_behind_several_pages_of_others() {
    let mut cluster = Cluster::start();
    let [first, second] = [b"a", b"b"].map(|text| make_message(&cluster, EPOCH, 0, text));
    let validators = list_validators(&cluster, &first);
    let roster = cluster.network.roster().clone();
    let create_nullifier = |index: u32| {
        let mut bytes = selkie_protocol::hash_parts("test", &[&index.to_le_bytes()]);
        bytes[31] = 0;
        Nullifier::from_bytes(&bytes).unwrap()
    };
    let is_in_cell = |nullifier: &Nullifier| roster.get_validators(nullifier).ids().eq(validators.iter().copied());
    for nullifier in (0..).map(create_nullifier).filter(is_in_cell).take(PAGES_PER_REQUEST * MAX_PAGE_RECORDS + 1) {
        let key = ReservationKey::from_bytes(nullifier.as_bytes()).unwrap();
        let reservations = vec![Reservation { key, ..build_reservation(&roster, &first) }.to_wire()];
        let request = Validation::ReservationRequest(wire::ReservationRequest { request_id: 0, reservations });
        validators[1..5].iter().for_each(|&to| send_validation(&mut cluster, validators[7], to, request.clone()));
    }
    cluster.run_for(Duration::from_secs(2));
    cluster.set_partition(&validators[5..]);
    cluster.run_for(Duration::from_secs(2));
    assert_eq!(reserve_all(&mut cluster, &[(&first, 0)]), [Ok(0)]);
    cluster.set_partition(&validators[..1]);
    validators[3..5].iter().for_each(|&relay_id| cluster.replace_disk(relay_id, selkie_storage::MemoryDisk::new()));
    cluster.run_for(Duration::from_secs(5));
    cluster.set_partition(&validators[..3]);
    cluster.run_for(Duration::from_secs(2));
    assert_eq!(reserve_all(&mut cluster, &[(&second, 7)]), [Ok(1)]);
}

#[test]
fn reservations_are_deleted_after_their_epoch() {
    let mut cluster = Cluster::start();
    let message = make_message(&cluster, EPOCH, 0, b"a");
    assert_eq!(reserve_all(&mut cluster, &[(&message, 0)]), [Ok(0)]);
    let count_files = |cluster: &Cluster| {
        let files = cluster.disks.values().flat_map(|disk| disk.list_files().unwrap());
        files.filter(|(name, _)| name.starts_with("reservations")).count()
    };
    assert!(count_files(&cluster) >= 5);
    cluster.run_until(EPOCH.close_time() + Duration::from_secs(10));
    assert_eq!(count_files(&cluster), 0);
}

/// A lying coordinator withholds a reservation, and sends made-up digests of its key through all other coordinators.
#[test]
fn coordinator_that_has_seen_a_key_cannot_block_it() {
    let mut cluster = Cluster::start();
    let [message, made_up] = [b"a", b"b"].map(|text| make_message(&cluster, EPOCH, 0, text));
    let (liar, roster) = (list_validators(&cluster, &message)[0], cluster.network.roster().clone());
    let attempts = Vec::from_iter((0..8).map(|index| (&made_up, index)));
    send_requests(&mut cluster, &attempts, PUBLISH_TIME, |message, _| build_request(&roster, message, liar));
    let build_request = |message: &Message, coordinator| build_request(&roster, message, coordinator);
    let reply = send_requests(&mut cluster, &[(&message, 1)], PUBLISH_TIME, build_request).remove(0);
    let Ok(reply::Body::Reserved(reserved)) = reply else { panic!("the round has failed") };
    assert!(reserved.has_quorum(&build_reservation(&roster, &message), &roster, &SignatureChecker::default()));
}

/// Restarts all relays with wall clocks that are `skew` ahead of the simulated time.
fn restart_with_skew(cluster: &mut Cluster, skew: Duration) {
    let relay_ids = cluster.list_relays();
    relay_ids.iter().for_each(|&relay_id| cluster.kill_relay(relay_id));
    cluster.clock_skews.extend(relay_ids.iter().map(|&relay_id| (relay_id, skew)));
    relay_ids.iter().for_each(|&relay_id| cluster.start_relay(relay_id));
    cluster.run_for(Duration::from_secs(3));
}

/// The first use of the id is a reservation, or a share that a phone of 0.3.0 has revealed without one.
#[test]
fn epoch_that_slow_clocks_reopen_gets_no_second_grant() {
    let outcomes = [false, true].map(|is_upgrade| {
        let (mut cluster, skew) = (Cluster::start(), Duration::from_secs(30));
        let [first, second] = [b"a", b"b"].map(|text| make_message(&cluster, EPOCH, 0, text));
        if is_upgrade {
            assert_eq!(publish(&mut cluster, &first, 0), Ok(()));
            for relay_id in cluster.list_relays() {
                cluster.kill_relay(relay_id);
                cluster.disks[&relay_id].rename("incarnations-v2-0.seg", "incarnations-v1-0.seg").unwrap();
            }
            cluster.list_relays().into_iter().for_each(|relay_id| cluster.start_relay(relay_id));
        } else {
            assert_eq!(reserve_all(&mut cluster, &[(&first, 0)]), [Ok(0)]);
        }
        restart_with_skew(&mut cluster, skew);
        // `EPOCH` is closed, and not yet frozen.
        cluster.run_until(EPOCH.end_time() + Duration::from_secs(25) - skew);
        restart_with_skew(&mut cluster, Duration::ZERO);
        assert!(cluster.get_relay(cluster.list_relays()[0]).get_time().open_epochs().contains(&EPOCH));
        let next = make_message(&cluster, EPOCH.next(), 0, b"c");
        reserve_all(&mut cluster, &[(&second, 7), (&next, 0)])
    });
    assert_eq!(outcomes, [[Err(RejectionCode::NoQuorum), Ok(0)]; 2]);
}
