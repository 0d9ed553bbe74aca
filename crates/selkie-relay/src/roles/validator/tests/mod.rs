//! Publishing on whole relays. `selkie-dst` covers the same code under random faults.

mod attestations;
mod clean_stop;
mod disks;
mod entry_store;
mod forwarding;
mod lying_peer;
mod parts;
mod reservation_floods;
mod reservations;
mod restart;

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use rand::SeedableRng;
use rand::rngs::ChaCha12Rng;
use selkie_protocol::wire::peer_frame::Body;
use selkie_protocol::wire::validation_message::Body as Validation;
use selkie_protocol::wire::{reply, stream_reply};
use selkie_protocol::{
    Envelope, Epoch, MembershipProof, RejectionCode, RelayId, RequestKind, SignatureChecker, Tag, Timestamp,
    seal_request, wire,
};
use selkie_rln::{IdentitySecret, MerkleRoot, PROOF_BYTES, Proof, Share, UpperTree};
use selkie_storage::{DiskFault, MemoryDisk};

use super::records::{Record, RecordLog};
use crate::test_cluster::{Cluster, EPOCH, TAG, TESTER};

/// Enough for a vote, a write and one hedge.
const PUBLISH_TIME: Duration = Duration::from_millis(700);
/// Stands for a `PartlyStored` among the outcomes. No publish is refused with this code.
const PARTLY_STORED: RejectionCode = RejectionCode::Conflict;

struct Message {
    envelope: Envelope,
    proof: MembershipProof,
    is_low_priority: bool,
}

fn make_message(cluster: &Cluster, epoch: Epoch, message_id: u16, text: &[u8]) -> Message {
    make_tagged_message(cluster, epoch, message_id, TAG.into(), text)
}

fn make_tagged_message(cluster: &Cluster, epoch: Epoch, message_id: u16, tag: Tag, text: &[u8]) -> Message {
    let secret = IdentitySecret::from_bytes(&[5; 32]).unwrap();
    let envelope = cluster.network.make_envelope(&secret, message_id, epoch, tag, text);
    let scope = cluster.network.network.id.derive_external_nullifier(epoch);
    let (_, y) = secret.compute_share(&scope, message_id, envelope.ballot().x);
    let proof = Proof::from_bytes(&[1; PROOF_BYTES]).unwrap();
    Message { envelope, proof: MembershipProof { proof, root: UpperTree::new().get_root(), y }, is_low_priority: false }
}

fn invalidate_proof(message: Message) -> Message {
    Message {
        proof: MembershipProof { proof: Proof::from_bytes(&[0; PROOF_BYTES]).unwrap(), ..message.proof },
        ..message
    }
}

fn list_validators(cluster: &Cluster, message: &Message) -> Vec<RelayId> {
    cluster.network.roster().get_validators(&message.envelope.ballot().nullifier).ids().collect()
}

/// Sends all `messages` at once, each to the validator at its index, and returns the outcomes.
fn publish_all(cluster: &mut Cluster, messages: &[(&Message, usize)]) -> Vec<Result<(), RejectionCode>> {
    publish_within(cluster, messages, PUBLISH_TIME)
}

/// Like [`publish_all`]. A message without an answer after `timeout` has the code `Unspecified`.
fn publish_within(
    cluster: &mut Cluster,
    messages: &[(&Message, usize)],
    timeout: Duration,
) -> Vec<Result<(), RejectionCode>> {
    let build_request = |message: &Message, _| wire::Publish {
        envelope: Some(message.envelope.to_wire()),
        proof: Some(message.proof.to_wire()),
        ..Default::default()
    };
    let replies = send_requests(cluster, messages, timeout, build_request);
    let check_reply = |(reply, (message, _)): (Result<_, _>, &(&Message, _))| match reply? {
        reply::Body::Accepted(accepted) => accepted
            .verify_receipts(&message.envelope, cluster.network.roster(), &SignatureChecker::default())
            .map_err(|rejection| rejection.code),
        reply::Body::PartlyStored(_) => Err(PARTLY_STORED),
        _ => panic!("a publish has no other reply"),
    };
    replies.into_iter().zip(messages).map(check_reply).collect()
}

/// Sends a request for each of `messages` to the validator at its index, and returns the replies after `timeout`.
fn send_requests(
    cluster: &mut Cluster,
    messages: &[(&Message, usize)],
    timeout: Duration,
    build_request: impl Fn(&Message, RelayId) -> wire::Publish,
) -> Vec<Result<reply::Body, RejectionCode>> {
    cluster.received.clear();
    let mut rng = ChaCha12Rng::seed_from_u64(cluster.allocate_number());
    let mut openers = Vec::new();
    for (stream_id, (message, index)) in (0..).zip(messages) {
        let coordinator = list_validators(cluster, message)[*index];
        let publish = build_request(message, coordinator);
        let key = cluster.network.get_keys(coordinator).sealing_key();
        let (sealed, opener) = seal_request(&key, RequestKind::Publish, &publish, &mut rng).unwrap();
        let (kind, is_low_priority) = (RequestKind::Publish.into(), message.is_low_priority);
        let open = wire::StreamOpen { stream_id, kind, sealed, is_low_priority, ..Default::default() };
        cluster.send_frame(TESTER, coordinator, Body::StreamOpen(open));
        openers.push(opener);
    }
    cluster.run_for(timeout);
    let mut outcomes = vec![Err(RejectionCode::Unspecified); messages.len()];
    for (_, _, body) in &cluster.received {
        let Body::StreamReply(wire::StreamReply { stream_id, body: Some(body), .. }) = body else { continue };
        let index = *stream_id as usize;
        outcomes[index] = match body {
            stream_reply::Body::Refusal(refusal) => Err(refusal.code()),
            stream_reply::Body::Reply(reply) => match openers[index].open_reply(&reply.ciphertext).unwrap() {
                reply::Body::Refusal(refusal) => Err(refusal.code()),
                body => Ok(body),
            },
        };
    }
    outcomes
}

fn publish(cluster: &mut Cluster, message: &Message, coordinator_index: usize) -> Result<(), RejectionCode> {
    publish_all(cluster, &[(message, coordinator_index)])[0]
}

/// Counts the frames between relays for which `is_counted` holds.
fn count_frames(cluster: &mut Cluster, is_counted: fn(&Body) -> bool) -> Rc<Cell<usize>> {
    let count = Rc::new(Cell::new(0));
    let counter = count.clone();
    cluster.filter = Box::new(move |_, _, body| {
        counter.set(counter.get() + usize::from(is_counted(body)));
        true
    });
    count
}

fn is_vote(body: &Body) -> bool {
    matches!(body, Body::Validation(wire::ValidationMessage { body: Some(Validation::Vote(_)) }))
}

fn is_evidence(body: &Body) -> bool {
    matches!(body, Body::Chain(wire::ChainMessage { body: Some(wire::chain_message::Body::Evidence(evidence)) }) if !evidence.reports.is_empty())
}

fn count_records(cluster: &Cluster) -> usize {
    let count_at = |relay_id| {
        let storage = cluster.open_storage(relay_id);
        let epochs = RecordLog::ALL.list_epochs(&storage).unwrap();
        epochs.into_iter().map(|epoch| RecordLog::ALL.read_records(&storage, epoch).unwrap().len()).sum::<usize>()
    };
    cluster.list_relays().into_iter().map(count_at).sum()
}

#[test]
fn five_validators_record_a_message_and_seven_stores_keep_it() {
    let mut cluster = Cluster::start();
    let message = make_message(&cluster, EPOCH, 0, b"first");
    assert_eq!(publish(&mut cluster, &message, 0), Ok(()));
    assert_eq!((count_records(&cluster), cluster.count_copies(message.envelope.id())), (5, 7));
}

#[test]
fn a_second_signal_blocks_all_of_the_offenders_nullifiers() {
    let mut cluster = Cluster::start();
    let [first, second, other] =
        [(0, b"a"), (0, b"b"), (1, b"c")].map(|(id, text)| make_message(&cluster, EPOCH, id, text));
    assert_eq!(publish(&mut cluster, &first, 0), Ok(()));
    assert!(publish(&mut cluster, &second, 7).is_err());
    assert_eq!(publish(&mut cluster, &other, 3), Err(RejectionCode::Slashed));
    assert_eq!(cluster.count_copies(second.envelope.id()), 0);
}

/// Pitfall test (nullifiers): A second signal is caught until the epoch closes.
#[test]
fn reuse_at_the_last_instant_of_an_epoch_is_caught() {
    let mut cluster = Cluster::start();
    let [first, second] = [b"a", b"b"].map(|text| make_message(&cluster, EPOCH, 0, text));
    assert_eq!(publish(&mut cluster, &first, 0), Ok(()));
    cluster.run_until(EPOCH.close_time() - Duration::from_millis(3));
    let evidence_count = count_frames(&mut cluster, is_evidence);
    assert_eq!(publish(&mut cluster, &second, 0), Err(RejectionCode::NullifierUsed));
    assert!(evidence_count.get() > 0);
}

/// Pitfall test (nullifiers): A replay is harmless after restarts, with other proof bytes, or late.
#[test]
fn a_replay_is_stored_once_and_slashes_nobody() {
    let mut cluster = Cluster::start();
    let evidence_count = count_frames(&mut cluster, is_evidence);
    let mut message = make_message(&cluster, EPOCH, 0, b"first");
    assert_eq!(publish(&mut cluster, &message, 0), Ok(()));
    for relay_id in cluster.list_relays() {
        cluster.kill_relay(relay_id);
        cluster.start_relay(relay_id);
    }
    cluster.run_for(Duration::from_secs(3));
    let mut rerandomized = [9; PROOF_BYTES];
    rerandomized[0] = 1;
    message.proof.proof = Proof::from_bytes(&rerandomized).unwrap();
    assert_eq!(publish(&mut cluster, &message, 5), Ok(()));
    cluster.run_until(EPOCH.close_time());
    assert_eq!(publish(&mut cluster, &message, 2), Err(RejectionCode::BadEpoch));
    assert!(cluster.list_stores().into_iter().all(|store| cluster.list_durable_ids(store) == [message.envelope.id()]));
    assert_eq!(evidence_count.get(), 0);
}

/// Pitfall test (nullifiers): Forged proofs for 2,000 epochs create no record.
#[test]
fn bad_proofs_for_any_epoch_leave_no_record_and_displace_none() {
    let mut cluster = Cluster::start();
    let original = make_message(&cluster, EPOCH, 0, b"original");
    let forged = invalidate_proof(make_message(&cluster, EPOCH, 0, b"forged"));
    assert_eq!(publish(&mut cluster, &forged, 0), Err(RejectionCode::BadProof));
    let distant: Vec<_> =
        (2..2002).map(|offset| invalidate_proof(make_message(&cluster, Epoch(EPOCH.0 + offset), 0, b"far"))).collect();
    for batch in distant.chunks(250) {
        let outcomes = publish_all(&mut cluster, &batch.iter().zip((0..8).cycle()).collect::<Vec<_>>());
        assert_eq!(outcomes, [Err(RejectionCode::BadEpoch); 250]);
    }
    assert_eq!(count_records(&cluster), 0);
    assert_eq!(publish_all(&mut cluster, &[(&forged, 0), (&original, 0)]), [Err(RejectionCode::BadProof), Ok(())]);
}

/// Pitfall test (proofs): Publishing and voting verify the proof, at any load.
#[test]
fn a_validator_verifies_what_a_lying_coordinator_sends() {
    let mut cluster = Cluster::start();
    let forged = invalidate_proof(make_message(&cluster, EPOCH, 0, b"forged"));
    let (validators, vote_count) = (list_validators(&cluster, &forged), count_frames(&mut cluster, is_vote));
    let request = wire::VoteRequest {
        ballot: Some(forged.envelope.ballot().to_wire()),
        proof: Some(forged.proof.to_wire()),
        ..Default::default()
    };
    let body = Body::Validation(wire::ValidationMessage { body: Some(Validation::VoteRequest(request)) });
    validators[1..].iter().for_each(|&validator| cluster.send_frame(validators[0], validator, body.clone()));
    cluster.run_for(PUBLISH_TIME);
    assert_eq!((vote_count.get(), count_records(&cluster)), (0, 0));
}

/// Sends the first relay those of `message_count` messages that it can coordinate, all at once.
fn publish_burst(cluster: &mut Cluster, message_count: u16) -> Vec<Result<(), RejectionCode>> {
    // The tags share their stores, but not the limit of one channel.
    let make_tag = |id: u16| Tag::from_bytes(&[&TAG[..14], &id.to_le_bytes()].concat()).unwrap();
    let messages: Vec<_> =
        (0..message_count).map(|id| make_tagged_message(cluster, EPOCH, id, make_tag(id), b"load")).collect();
    let coordinator = cluster.list_relays()[0];
    let find_index =
        |message| Some((message, list_validators(cluster, message).iter().position(|&id| id == coordinator)?));
    let requests: Vec<_> = messages.iter().filter_map(find_index).collect();
    publish_all(cluster, &requests)
}

#[test]
fn overload_is_refused_explicitly_and_leaves_nothing_behind() {
    let mut cluster = Cluster::start();
    let outcomes = publish_burst(&mut cluster, 1500);
    let accepted_count = outcomes.iter().filter(|outcome| outcome.is_ok()).count();
    assert!(accepted_count > 0 && accepted_count < outcomes.len());
    assert!(outcomes.iter().all(|outcome| matches!(outcome, Ok(()) | Err(RejectionCode::Overloaded))));
    assert_eq!(cluster.list_durable_ids(cluster.list_stores()[0]).len(), accepted_count);
}

#[test]
fn burst_of_twice_the_window_waits_for_room() {
    let outcomes = publish_burst(&mut Cluster::start(), 256);
    assert_eq!(outcomes, [Ok(()); 256]);
}

#[test]
fn channel_over_its_rate_is_refused_before_any_vote_and_replays_do_not_count() {
    let mut cluster = Cluster::start();
    let coordinator = cluster.list_relays()[0];
    let find_coordinator = |message: Message| {
        Some((list_validators(&cluster, &message).iter().position(|&id| id == coordinator)?, message))
    };
    let messages = (0..).map(|id| make_message(&cluster, EPOCH, id, b"hello"));
    let messages: Vec<_> = messages.filter_map(find_coordinator).take(600).collect();
    let requests: Vec<_> = messages.iter().map(|(index, message)| (message, *index)).collect();
    // A step offers 112 messages per second, in too small a burst to fill the coordinator's window.
    let publish_step = |cluster: &mut Cluster, step| publish_within(cluster, step, Duration::from_millis(400));
    let outcomes: Vec<_> = requests.chunks(45).flat_map(|step| publish_step(&mut cluster, step)).collect();
    let accepted_count = outcomes.iter().filter(|outcome| outcome.is_ok()).count();
    assert!(outcomes.iter().all(|outcome| matches!(outcome, Ok(()) | Err(RejectionCode::QuotaExceeded))));
    assert!((300..495).contains(&accepted_count), "{accepted_count}");
    assert_eq!(count_records(&cluster), 5 * accepted_count);

    for _ in 0..14 {
        assert_eq!(publish_step(&mut cluster, &requests[..45]), [Ok(()); 45]);
    }
}

#[test]
fn channel_keeps_to_its_rate_through_all_validators_of_a_cell() {
    let mut cluster = Cluster::start();
    let messages = Vec::from_iter((0..2560).map(|id| make_message(&cluster, EPOCH, id, b"hello")));
    let requests = Vec::from_iter(messages.iter().zip((0..8).cycle()));
    let start_time = cluster.get_time();
    let outcomes = requests.chunks(320).flat_map(|step| publish_within(&mut cluster, step, Duration::from_millis(400)));
    let accepted_count = outcomes.filter(Result::is_ok).count();
    // The limit is 400 messages per second, with a burst of 2 s.
    let max_count = (400.0 * (cluster.get_time().duration_since(start_time).as_secs_f64() + 2.0)) as usize;
    assert!(accepted_count <= max_count, "the channel exceeds its rate, {accepted_count} > {max_count}");
}

/// Offers a channel `step_count` messages every 400 ms for 8 s, spread over the validators at `indices`. Returns the
/// messages per second that are accepted in the last 4 s.
fn measure_channel_rate(
    cluster: &mut Cluster,
    indices: std::ops::Range<usize>,
    step_count: u16,
    mut prepare_step: impl FnMut(&mut Cluster),
) -> usize {
    let mut publish_step = |step: u16| {
        prepare_step(cluster);
        let ids = step * step_count..(step + 1) * step_count;
        let messages = Vec::from_iter(ids.map(|id| make_message(cluster, EPOCH, id, b"hello")));
        let requests = Vec::from_iter(messages.iter().zip(indices.clone().cycle()));
        publish_within(cluster, &requests, Duration::from_millis(400)).into_iter().filter(Result::is_ok).count()
    };
    Vec::from_iter((0..20).map(&mut publish_step))[10..].iter().sum::<usize>() / 4
}

fn start_single_cell() -> Cluster {
    Cluster::start_with(crate::test_cluster::ClusterPlan { relay_count: 8, ..Default::default() })
}

#[test]
fn busy_channel_gets_its_rate_with_any_number_of_seats() {
    for first_index in [0, 1, 3] {
        let rate = measure_channel_rate(&mut start_single_cell(), first_index..8, 400, |_| {});
        assert!((340..460).contains(&rate), "{rate} messages per second without {first_index} seats");
    }
}

#[test]
#[should_panic(expected = "known issue: the channel exceeds its lowered rate")]
fn known_issue_channel_exceeds_a_rate_that_disk_pressure_has_lowered() {
    let [seat_rate, cell_rate] = [3, 8].map(|validator_count| {
        let mut cluster = start_single_cell();
        // This pressure lowers the limit to 101 messages per second.
        cluster.filter = Box::new(|_, _, body| {
            if let Body::Ping(heartbeat) | Body::Pong(heartbeat) = body {
                heartbeat.disk_pressure = 770_625;
            }
            true
        });
        cluster.run_for(Duration::from_secs(3));
        measure_channel_rate(&mut cluster, 0..validator_count, 160, |_| {})
    });
    assert!((75..125).contains(&seat_rate) && cell_rate < 310, "seat_rate = {seat_rate}, cell_rate = {cell_rate}");
    assert!(cell_rate < 125, "known issue: the channel exceeds its lowered rate with {cell_rate} messages per second");
}

#[test]
fn one_store_cannot_keep_a_channel_from_the_validators_without_a_seat() {
    for (liar_count, expected_rate) in [(1, 390), (2, 0)] {
        let send_notices = |cluster: &mut Cluster| {
            let notice = wire::store_message::Body::BusyTags(wire::BusyTags { tags: TAG.to_vec().into() });
            let body = Body::Store(wire::StoreMessage { body: Some(notice) });
            let validators = list_validators(cluster, &make_message(cluster, EPOCH, 0, b"hello"));
            let seats = cluster.list_stores().into_iter().filter(|store| validators[..3].contains(store));
            for liar in seats.take(liar_count) {
                validators[3..].iter().for_each(|&to| cluster.send_frame(liar, to, body.clone()));
            }
        };
        assert_eq!(measure_channel_rate(&mut start_single_cell(), 3..8, 156, send_notices), expected_rate);
    }
}

#[test]
fn requests_without_a_valid_proof_do_not_use_up_a_channel_rate() {
    let mut cluster = Cluster::start();
    let coordinator = cluster.list_relays()[0];
    let find_index = |message: &Message| list_validators(&cluster, message).iter().position(|&id| id == coordinator);
    let messages = (0..).map(|id| make_message(&cluster, EPOCH, id, b"hello"));
    let mut messages = messages.filter_map(|message| Some((find_index(&message)?, message)));
    let valid: Vec<_> = messages.by_ref().take(14).collect();
    let forged: Vec<_> = messages.take(30).map(|(index, message)| (index, invalidate_proof(message))).collect();
    for message in &valid {
        let requests: Vec<_> = forged.iter().chain([message]).map(|(index, message)| (message, *index)).collect();
        assert_eq!(publish_within(&mut cluster, &requests, Duration::from_millis(400)).pop(), Some(Ok(())));
    }
}

/// Pitfall test (proofs): Publishing and voting verify the proof, at any load.
#[test]
fn overload_admits_no_bad_proof() {
    let mut cluster = Cluster::start();
    let make_load = |message_id| match make_message(&cluster, EPOCH, message_id, b"load") {
        message if message_id % 4 == 0 => invalidate_proof(message),
        message => message,
    };
    let messages: Vec<_> = (0..1500).map(make_load).collect();
    let coordinator = cluster.list_relays()[0];
    let find_index =
        |message| Some((message, list_validators(&cluster, message).iter().position(|&id| id == coordinator)?));
    let requests: Vec<_> = messages.iter().filter_map(find_index).collect();
    let outcomes = publish_all(&mut cluster, &requests);
    for outcome in [Ok(()), Err(RejectionCode::Overloaded), Err(RejectionCode::BadProof)] {
        assert!(outcomes.contains(&outcome), "no outcome is {outcome:?}");
    }
    let stored_ids: Vec<_> = cluster.list_stores().into_iter().flat_map(|id| cluster.list_durable_ids(id)).collect();
    assert!(messages.iter().step_by(4).all(|forged| !stored_ids.contains(&forged.envelope.id())));
}

/// Pitfall test (roots): Only signed roots count, also when a relay has none.
#[test]
fn a_message_under_a_home_made_root_leaves_no_record() {
    let mut cluster = Cluster::start();
    let mut message = make_message(&cluster, EPOCH, 0, b"first");
    message.proof.root = MerkleRoot::from_bytes(&[3; 32]).unwrap();
    // A validator holds the request for 1 s, in case the root's checkpoint is on its way.
    let outcomes = publish_within(&mut cluster, &[(&message, 0)], Duration::from_secs(2));
    assert_eq!(outcomes, [Err(RejectionCode::UnknownRoot)]);
    assert_eq!((count_records(&cluster), cluster.count_copies(message.envelope.id())), (0, 0));
}

/// Pitfall test (delivery): Full disks cause a refusal, never too few copies.
#[test]
fn with_full_disks_a_message_is_refused_or_on_four_other_stores() {
    for full_count in 1..=4 {
        let mut cluster = Cluster::start();
        let (message, stores) = (make_message(&cluster, EPOCH, 0, b"first"), cluster.list_stores());
        let (full, healthy) = stores.split_at(full_count);
        full.iter().for_each(|store| cluster.disks[store].set_fault(Some(DiskFault::Full)));
        let coordinator_index = list_validators(&cluster, &message).iter().position(|id| !full.contains(id)).unwrap();
        let outcome = publish(&mut cluster, &message, coordinator_index);
        let copy_count = healthy.iter().filter(|&&store| !cluster.list_durable_ids(store).is_empty()).count();
        match full_count {
            ..4 => assert!(outcome.is_ok() && copy_count >= 4, "{full_count} full: {outcome:?}, {copy_count} copies"),
            // The stores fail after the votes, so the refusal must say that the message may still be stored.
            _ => assert_eq!(outcome, Err(RejectionCode::Timeout)),
        }
    }
}

#[test]
fn silent_and_full_validators_cost_one_hedge() {
    let mut cluster = Cluster::start();
    let message = make_message(&cluster, EPOCH, 0, b"first");
    let mut validators = list_validators(&cluster, &message);
    let coordinator = validators.remove(0);
    validators.sort_by_key(|&validator| cluster.get_latency(coordinator, validator));
    cluster.set_partition(&validators[..2]);
    cluster.disks[&validators[2]].set_fault(Some(DiskFault::Full));
    assert_eq!(publish(&mut cluster, &message, 0), Ok(()));
}

/// Pitfall test (schedules): Shares on two sides without a quorum meet after the heal.
#[test]
fn shares_on_two_sides_without_a_quorum_meet_an_hour_later_despite_restarts() {
    let mut cluster = Cluster::start();
    let [first, second] = [b"a", b"b"].map(|text| make_message(&cluster, EPOCH, 0, text));
    let validators = list_validators(&cluster, &first);
    cluster.set_partition(&validators[..4]);
    cluster.run_for(Duration::from_secs(2));
    let vote_count = count_frames(&mut cluster, is_vote);
    assert_eq!(publish_all(&mut cluster, &[(&first, 0), (&second, 7)]), [Err(RejectionCode::NoQuorum); 2]);
    assert_eq!(vote_count.get(), 0);

    let evidence_count = count_frames(&mut cluster, is_evidence);
    for relay_id in [validators[0], validators[7]] {
        cluster.kill_relay(relay_id);
        cluster.start_relay(relay_id);
    }
    cluster.run_for(Duration::from_secs(3600));
    assert_eq!(evidence_count.get(), 0);
    cluster.set_partition(&[]);
    cluster.run_for(Duration::from_secs(2));
    assert!(evidence_count.get() > 0);
    assert_eq!(RecordLog::UNCERTIFIED.list_epochs(&cluster.open_storage(validators[0])).unwrap(), []);
}

#[test]
fn a_validator_with_an_empty_disk_abstains_until_it_has_its_peers_records() {
    let mut cluster = Cluster::start();
    let [first, second] = [b"a", b"b"].map(|text| make_message(&cluster, EPOCH, 0, text));
    let validators = list_validators(&cluster, &first);
    assert_eq!(publish(&mut cluster, &first, 0), Ok(()));
    cluster.set_partition(&validators[5..]);
    cluster.replace_disk(validators[0], MemoryDisk::new());
    cluster.run_for(Duration::from_secs(5));
    let other = (1..)
        .map(|id| make_message(&cluster, EPOCH, id, b"c"))
        .find(|other| list_validators(&cluster, other) == validators)
        .unwrap();
    assert_eq!(publish(&mut cluster, &other, 0), Err(RejectionCode::NoQuorum));

    cluster.set_partition(&[]);
    cluster.run_for(Duration::from_secs(2));
    assert_eq!(publish(&mut cluster, &other, 0), Ok(()));
    assert_eq!(publish(&mut cluster, &second, 0), Err(RejectionCode::NullifierUsed));
}

#[test]
fn version_1_records_stay_readable() {
    let storage = selkie_storage::Storage::new(std::sync::Arc::new(MemoryDisk::new())).unwrap();
    let page = [&7u64.to_le_bytes()[..], &[1; 32], &[2; 32], &[3; 32]].concat();
    let expected = Record {
        nullifier: selkie_rln::Nullifier::from_bytes(&[1; 32]).unwrap(),
        share: Share {
            x: selkie_rln::Signal::from_bytes(&[2; 32]).unwrap(),
            y: selkie_rln::ShareValue::from_bytes(&[3; 32]).unwrap(),
        },
    };
    for (kind, log) in [("shares-v1", RecordLog::ALL), ("handoff-v1", RecordLog::UNCERTIFIED)] {
        storage.append(selkie_storage::SegmentId { kind, number: EPOCH.0 }, [&page]).unwrap();
        assert!(log.read_pages(&storage, EPOCH).unwrap() == [(Timestamp(7), vec![expected])]);
    }
}

#[test]
fn overload_refuses_retries_before_any_vote_and_leaves_room_for_new_messages() {
    let mut cluster = Cluster::start();
    let coordinator = cluster.list_relays()[0];
    // Each message has its own tag, so that the windows refuse them and not the limit of a channel.
    let make_retry = |id: u16| {
        let tag = u128::from(id).to_be_bytes().into();
        Message { is_low_priority: true, ..make_tagged_message(&cluster, EPOCH, id, tag, b"hello") }
    };
    let find_coordinator = |message: Message| {
        Some((list_validators(&cluster, &message).iter().position(|&id| id == coordinator)?, message))
    };
    let mut messages: Vec<_> = (0..).map(make_retry).filter_map(find_coordinator).take(1020).collect();
    messages[1000..].iter_mut().for_each(|(_, message)| message.is_low_priority = false);

    let requests: Vec<_> = messages.iter().map(|(index, message)| (message, *index)).collect();
    let outcomes = publish_all(&mut cluster, &requests);
    let count_outcomes = |expected| outcomes.iter().filter(|&&outcome| outcome == expected).count();
    let (accepted_count, refused_count) = (count_outcomes(Ok(())), count_outcomes(Err(RejectionCode::Overloaded)));
    assert_eq!(outcomes[1000..], [Ok(()); 20]);
    assert!(refused_count >= 500 && accepted_count + refused_count == 1020, "{accepted_count}, {refused_count}");
    assert_eq!(count_records(&cluster), 5 * accepted_count);
}
