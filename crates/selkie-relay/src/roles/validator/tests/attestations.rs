//! Votes that rest on two other validators' verifications.

use super::*;

/// The step of the tests that hold frames back.
const TICK_INTERVAL: Duration = Duration::from_millis(25);

pub fn send_validation(cluster: &mut Cluster, from: RelayId, to: RelayId, body: Validation) {
    cluster.send_frame(from, to, Body::Validation(wire::ValidationMessage { body: Some(body) }));
}

fn make_request(message: &Message, attester: RelayId) -> Validation {
    Validation::VoteRequest(wire::VoteRequest {
        ballot: Some(message.envelope.ballot().to_wire()),
        proof: Some(message.proof.to_wire()),
        attester: Some(attester.0),
        ..Default::default()
    })
}

fn make_attestation(message: &Message) -> Validation {
    let digest = message.proof.hash_statement(message.envelope.ballot());
    Validation::Attestation(wire::Attestation { digests: digest.to_vec().into() })
}

fn is_attestation(body: &Body) -> bool {
    matches!(body, Body::Validation(wire::ValidationMessage { body: Some(Validation::Attestation(_)) }))
}

/// Publishes 40 messages, and returns how many proofs the relays have verified since their start.
fn count_verifications(cluster: &mut Cluster) -> u64 {
    let messages: Vec<_> = (0..40).map(|message_id| make_message(cluster, EPOCH, message_id, b"text")).collect();
    assert_eq!(publish_all(cluster, &messages.iter().zip((0..8).cycle()).collect::<Vec<_>>()), [Ok(()); 40]);
    cluster.count_verified_proofs()
}

#[test]
fn two_validators_verify_a_proof_and_five_record_it() {
    let mut cluster = Cluster::start();
    let verified_count = count_verifications(&mut cluster);
    assert!((80..110).contains(&verified_count), "{verified_count} verifications");
    assert_eq!(count_records(&cluster), 200);
}

#[test]
fn validators_verify_the_proof_when_the_attester_is_silent() {
    let mut cluster = Cluster::start();
    cluster.filter = Box::new(|_, _, body| !is_attestation(body));
    assert!(count_verifications(&mut cluster) >= 200);
}

#[test]
fn validators_rely_on_an_attester_again_once_it_attests_in_time() {
    let mut cluster = Cluster::start();
    cluster.filter = Box::new(|_, _, body| !is_attestation(body));
    count_verifications(&mut cluster);
    cluster.filter = Box::new(|_, _, _| true);
    cluster.run_for(Duration::from_secs(1));
    let recovery_count = count_verifications(&mut cluster);
    cluster.run_for(Duration::from_secs(1));
    let verified_count = count_verifications(&mut cluster) - recovery_count;
    assert!(verified_count < 140, "{verified_count} verifications");
}

/// Pitfall test (proofs): Publishing and voting verify the proof, at any load.
#[test]
fn one_lying_validator_gets_no_vote_for_an_invalid_proof() {
    let mut cluster = Cluster::start();
    let forged = invalidate_proof(make_message(&cluster, EPOCH, 0, b"forged"));
    let (validators, vote_count) = (list_validators(&cluster, &forged), count_frames(&mut cluster, is_vote));
    let outsider = cluster.list_relays().into_iter().find(|id| !validators.contains(id)).unwrap();
    let liar = validators[0];
    // A new voter for each case, because a voter that has caught the liar verifies everything from it.
    let cases = [(liar, liar), (outsider, outsider), (validators[7], liar), (validators[4], liar)];
    for (&voter, (named_attester, actual_attester)) in validators[1..].iter().zip(cases) {
        send_validation(&mut cluster, actual_attester, voter, make_attestation(&forged));
        send_validation(&mut cluster, liar, voter, make_request(&forged, named_attester));
    }
    cluster.run_for(PUBLISH_TIME);
    assert_eq!((vote_count.get(), count_records(&cluster)), (0, 0));
}

/// The coordinator is honest, and the attester lies.
#[test]
fn early_request_is_no_claim_that_its_proof_is_valid() {
    let mut cluster = Cluster::start();
    let forged = invalidate_proof(make_message(&cluster, EPOCH, 0, b"forged"));
    let [coordinator, attester, ref voters @ ..] = list_validators(&cluster, &forged)[..] else { unreachable!() };
    let Validation::VoteRequest(request) = make_request(&forged, attester) else { unreachable!() };
    let report_count = count_frames(&mut cluster, |body| matches!(body, Body::FailureReport(_)));
    for &voter in voters {
        send_validation(&mut cluster, attester, voter, make_attestation(&forged));
        let request = wire::VoteRequest { is_early: true, ..request.clone() };
        send_validation(&mut cluster, coordinator, voter, Validation::VoteRequest(request));
    }
    cluster.run_for(PUBLISH_TIME);
    assert_eq!((count_records(&cluster), report_count.get()), (0, 0));
}

#[test]
fn proofs_leave_before_their_verdict_except_after_a_forged_one() {
    let mut cluster = Cluster::start();
    let validators = list_validators(&cluster, &make_message(&cluster, EPOCH, 0, b"text"));
    let messages = (0..).map(|message_id| make_message(&cluster, EPOCH, message_id, b"text"));
    let messages = Vec::from_iter(messages.filter(|message| list_validators(&cluster, message) == validators).take(5));
    let early_count = count_frames(
        &mut cluster,
        |body| matches!(body, Body::Validation(wire::ValidationMessage { body: Some(Validation::VoteRequest(request)) }) if request.is_early),
    );
    let steps = [(true, 0, 1), (false, 0, 1), (false, 0, 0), (true, 0, 0), (true, 10, 1)];
    for (message, (is_valid, delay_s, expected_count)) in messages.into_iter().zip(steps) {
        cluster.run_for(Duration::from_secs(delay_s));
        let result = publish(&mut cluster, &if is_valid { message } else { invalidate_proof(message) }, 0);
        assert_eq!((result.is_ok(), early_count.take()), (is_valid, expected_count));
    }
}

#[test]
fn an_attestation_covers_the_share() {
    let mut cluster = Cluster::start();
    let original = make_message(&cluster, EPOCH, 0, b"original");
    let mut forged = invalidate_proof(make_message(&cluster, EPOCH, 0, b"original"));
    forged.proof.y = selkie_rln::ShareValue::from_bytes(&[3; 32]).unwrap();
    let validators = list_validators(&cluster, &original);
    for &voter in &validators[2..] {
        send_validation(&mut cluster, validators[1], voter, make_attestation(&original));
        send_validation(&mut cluster, validators[0], voter, make_request(&forged, validators[1]));
    }
    cluster.run_for(PUBLISH_TIME);
    assert_eq!(count_records(&cluster), 0);
}

#[test]
fn a_spot_check_ends_the_trust_in_two_colluding_validators() {
    let mut cluster = Cluster::start();
    let [coordinator, attester, voter] = cluster.list_relays()[..3] else { unreachable!() };
    let is_in_group = |message: &Message| {
        [coordinator, attester, voter].iter().all(|id| list_validators(&cluster, message).contains(id))
    };
    let forged = (0..).map(|message_id| invalidate_proof(make_message(&cluster, EPOCH, message_id, b"forged")));
    let forged: Vec<_> = forged.filter(is_in_group).take(400).collect();
    let mut record_counts = Vec::new();
    for messages in forged.chunks(200) {
        for message in messages {
            send_validation(&mut cluster, attester, voter, make_attestation(message));
            send_validation(&mut cluster, coordinator, voter, make_request(message, attester));
        }
        cluster.run_for(PUBLISH_TIME);
        record_counts.push(count_records(&cluster));
    }
    assert!(record_counts[0] > 0 && record_counts[1] == record_counts[0], "{record_counts:?} records");
}

#[test]
fn one_lying_attester_with_slow_pongs_fails_no_attempt() {
    let mut cluster = Cluster::start();
    let messages = (0..).map(|message_id| make_message(&cluster, EPOCH, message_id, b"text"));
    let validators = list_validators(&cluster, &make_message(&cluster, EPOCH, 0, b"text"));
    let messages: Vec<_> =
        messages.filter(|message| list_validators(&cluster, message) == validators).take(10).collect();
    let get_nearest = |id| {
        *validators.iter().filter(|&&other| other != id).min_by_key(|&&other| cluster.get_latency(id, other)).unwrap()
    };
    let index =
        (0..8).min_by_key(|&index| cluster.get_latency(validators[index], get_nearest(validators[index]))).unwrap();
    let (coordinator, liar) = (validators[index], get_nearest(validators[index]));
    // The liar answers the coordinator's pings at once and all others after 850 ms. It sends empty attestations and no votes.
    let held = Rc::new(std::cell::RefCell::new(Vec::new()));
    let sink = held.clone();
    cluster.filter = Box::new(move |from, to, body| match body {
        Body::Pong(_) if from == liar && to != coordinator => {
            sink.borrow_mut().push((to, body.clone(), 34));
            false
        }
        Body::Validation(wire::ValidationMessage { body: Some(Validation::Attestation(attestation)) })
            if from == liar =>
        {
            attestation.digests.clear();
            true
        }
        _ => from != liar || !is_vote(body),
    });
    for &other in validators.iter().filter(|&&id| id != liar && id != coordinator) {
        cluster.disconnect_link(liar, other);
        cluster.connect_link(liar, other);
    }
    let run_ticks = |cluster: &mut Cluster, tick_count| {
        for _ in 0..tick_count {
            cluster.run_for(TICK_INTERVAL);
            for &other in validators.iter().filter(|&&id| id != liar) {
                send_validation(cluster, liar, other, Validation::Attestation(Default::default()));
            }
            let due: Vec<_> = held
                .borrow_mut()
                .extract_if(.., |(_, _, ticks)| {
                    *ticks -= 1;
                    *ticks == 0
                })
                .collect();
            due.into_iter().for_each(|(to, body, _)| cluster.send_frame(liar, to, body));
        }
    };
    run_ticks(&mut cluster, 200);
    let mut stored_count = 0;
    for message in &messages {
        publish_within(&mut cluster, &[(message, index)], Duration::ZERO);
        run_ticks(&mut cluster, 140);
        stored_count += usize::from(cluster.count_copies(message.envelope.id()) >= 4);
    }
    assert_eq!(stored_count, messages.len());
}

#[test]
fn one_attester_that_delays_its_attestations_closes_no_window() {
    let mut cluster = Cluster::start();
    let make_tag = |id: u16| Tag::from_bytes(&[&TAG[..14], &id.to_le_bytes()].concat()).unwrap();
    let messages = (0..).map(|id| make_tagged_message(&cluster, EPOCH, id, make_tag(id), b"text"));
    let validators = list_validators(&cluster, &make_message(&cluster, EPOCH, 0, b"text"));
    let messages: Vec<_> =
        messages.filter(|message| list_validators(&cluster, message) == validators).take(800).collect();
    // The first attester is prompt at first, and then sends everything just before the others would stop waiting.
    let (held, mut liar, mut frame_count) = (Rc::new(std::cell::RefCell::new(Vec::new())), None, 0);
    let sink = held.clone();
    cluster.filter = Box::new(move |from, to, body| {
        let Body::Validation(wire::ValidationMessage { body: Some(validation) }) = body else { return true };
        liar = liar.or(matches!(validation, Validation::Attestation(_)).then_some(from));
        frame_count += usize::from(liar == Some(from));
        let is_held = liar == Some(from) && frame_count > 50;
        sink.borrow_mut().extend(is_held.then(|| (from, to, body.clone())));
        !is_held
    });
    let mut delayed = std::collections::VecDeque::from(vec![Vec::new(); 7]);
    for step in messages.chunks(4).chain([&[][..]; 60]) {
        publish_within(&mut cluster, &Vec::from_iter(step.iter().map(|message| (message, 0))), Duration::ZERO);
        cluster.run_for(TICK_INTERVAL);
        delayed.push_back(held.take());
        delayed.pop_front().into_iter().flatten().for_each(|(from, to, body)| cluster.send_frame(from, to, body));
    }
    assert_eq!(cluster.get_relay(validators[0]).get_counters().accepted_messages, 800);
}

/// Publishes 400 messages among busy relays, one in each tick. From the 81st on, the frames for which `is_delayed` holds
/// wait for `tick_count` ticks. Returns the numbers of accepted messages and of verified proofs.
fn publish_with_delays(tick_count: usize, mut is_delayed: impl FnMut(RelayId, &Body) -> bool + 'static) -> (u64, u64) {
    let mut cluster = Cluster::start();
    cluster.flush_duration = Duration::from_millis(6);
    let make_tag = |id: u16| Tag::from_bytes(&[&TAG[..14], &id.to_le_bytes()].concat()).unwrap();
    let messages = (0..).map(|id| make_tagged_message(&cluster, EPOCH, id, make_tag(id), b"text"));
    let validators = list_validators(&cluster, &make_message(&cluster, EPOCH, 0, b"text"));
    let messages =
        Vec::from_iter(messages.filter(|message| list_validators(&cluster, message) == validators).take(400));
    let held = Rc::new(std::cell::RefCell::new(Vec::new()));
    let mut delayed = std::collections::VecDeque::from(vec![Vec::new(); tick_count]);
    let mut run_ticks = |cluster: &mut Cluster, messages: &[Message]| {
        for step in messages.chunks(1).chain(std::iter::repeat_n(&[][..], if messages.is_empty() { 120 } else { 0 })) {
            publish_within(cluster, &Vec::from_iter(step.iter().map(|message| (message, 0))), Duration::ZERO);
            cluster.run_for(TICK_INTERVAL);
            delayed.push_back(held.take());
            delayed.pop_front().into_iter().flatten().for_each(|(from, to, body)| cluster.send_frame(from, to, body));
        }
    };
    run_ticks(&mut cluster, &messages[..80]);
    let sink = held.clone();
    cluster.filter = Box::new(move |from, to, body| {
        let is_held = is_delayed(from, body);
        sink.borrow_mut().extend(is_held.then(|| (from, to, body.clone())));
        !is_held
    });
    run_ticks(&mut cluster, &messages[80..]);
    run_ticks(&mut cluster, &[]);
    (cluster.get_relay(validators[0]).get_counters().accepted_messages, cluster.count_verified_proofs())
}

/// The votes are late too, as in a saturated cell. Otherwise hedges would replace the waiting voters.
#[test]
fn busy_validators_wait_for_a_late_attestation() {
    let (accepted_count, verified_count) = publish_with_delays(12, |_, body| is_attestation(body) || is_vote(body));
    assert!(verified_count < 3 * accepted_count, "{verified_count} verifications for {accepted_count} messages");
}

#[test]
fn one_attester_that_delays_its_attestations_to_busy_validators_fails_no_message() {
    let mut liar = None;
    let (accepted_count, _) = publish_with_delays(21, move |from, body| {
        liar = liar.or(is_attestation(body).then_some(from));
        liar == Some(from) && matches!(body, Body::Validation(_))
    });
    assert_eq!(accepted_count, 400);
}
