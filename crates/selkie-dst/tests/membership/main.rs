//! A member's life on real relays and phones in virtual time: registration, two devices, withdrawal and refund.

mod mls;
mod network;
mod registrar;

use std::time::Duration;

use rand::seq::IteratorRandom;
use rayon::prelude::*;
use selkie_client::{ClientCore, Identity, Membership, MessageUid, SendState};
use selkie_harness::{Model, Node};
use selkie_protocol::EPOCH_DURATION;

use self::network::{CHANNEL, Network, RELAY_COUNT, REPLICA_COUNT, SECOND};
use self::registrar::{LEAVING_PERIOD, UNBONDING_PERIOD};

/// The time that an app waits for a call.
const CALL_TIMEOUT: Duration = Duration::from_secs(10);

fn run_seeds(run_seed: impl Fn(u64) + Sync + Send) {
    (0..20).into_par_iter().for_each(run_seed);
}

fn generate_identity(network: &mut Network) -> Identity {
    Identity::generate(network.streams.get_rng("identity", 0))
}

fn send_text(network: &mut Network, phone: usize) -> MessageUid {
    network.update_phone(phone, |core, now| core.send(now, CHANNEL, b"text")).unwrap()
}

/// Runs two devices from their registration to the refund, beside a paused relay and a liar. Returns the packets' digest.
fn run_life_cycle(seed: u64) -> blake3::Hash {
    let mut network = Network::start(seed);
    let faulty = (0..RELAY_COUNT).sample(network.streams.get_rng("faults", 0), 2);
    network.harness.set_paused(faulty[0], true);
    if seed.is_multiple_of(2) { &mut network.lying_gateways } else { &mut network.withholding_proxies }
        .insert(faulty[1]);
    let (identity, phones) =
        (generate_identity(&mut network), [faulty[1], faulty[0]].map(|relay| network.start_phone(relay)));
    for phone in phones {
        assert_eq!(network.register_member(phone, &identity, CALL_TIMEOUT).unwrap(), Membership::Active, "seed {seed}");
    }
    assert_eq!(network.registrar.registration_count, 1);

    let mut ids = Vec::from_iter((0..8).map(|index| send_text(&mut network, phones[index % 2])));
    network.advance_time(2 * EPOCH_DURATION);
    ids.sort_by_key(|id| id.0);
    for phone in phones {
        let mut received =
            Vec::from_iter(network.phones[phone].take_messages().map(|message| (message.id, message.is_own)));
        received.sort_by_key(|(id, _)| id.0);
        assert_eq!(received, Vec::from_iter(ids.iter().map(|&id| (id, true))), "seed {seed}, phone {phone}");
    }

    let result = network.run_call(phones[0], CALL_TIMEOUT, ClientCore::start_withdrawal);
    assert_eq!(result.unwrap(), Membership::Leaving, "seed {seed}");
    network.advance_time(LEAVING_PERIOD);
    // The other device learns of the withdrawal only from the tree.
    let late_id = send_text(&mut network, phones[1]);
    network.advance_time(UNBONDING_PERIOD / 2);
    assert!(matches!(network.phones[1].core.get_send_state(late_id), Ok(SendState::Rejected { .. })), "seed {seed}");
    let [first, second] = phones.map(|phone| network.get_membership(phone));
    assert!(matches!(first, Membership::Removed { .. }) && first == second, "seed {seed}: {first:?}, {second:?}");
    network.advance_time(UNBONDING_PERIOD / 2 + CALL_TIMEOUT);
    assert_eq!(phones.map(|phone| network.get_membership(phone)), [Membership::Refunded; 2], "seed {seed}");
    assert!(network.registrar.chain.slashed.is_empty(), "seed {seed}");
    assert!(
        !network
            .harness
            .list_connections()
            .any(|(_, [dialer, relay])| { matches!(dialer, Node::Phone(_)) && relay != Node::Relay(faulty[0]) })
    );
    network.digest.finalize()
}

#[test]
fn two_devices_register_send_and_follow_a_withdrawal_beside_a_paused_relay_and_a_liar() {
    run_seeds(|seed| _ = run_life_cycle(seed));
}

#[test]
fn one_seed_gives_the_same_packets() {
    assert_eq!(run_life_cycle(1), run_life_cycle(1));
}

#[test]
fn registration_reaches_the_replicas_on_the_smaller_side_of_a_partition() {
    run_seeds(|seed| {
        let mut network = Network::start(seed);
        network.separated_relays.extend(0..REPLICA_COUNT - 1);
        network.advance_time(3 * SECOND);
        let (identity, phone) = (generate_identity(&mut network), network.start_phone(seed as usize % RELAY_COUNT));
        assert_eq!(network.register_member(phone, &identity, CALL_TIMEOUT).unwrap(), Membership::Active, "seed {seed}");
    });
}

#[test]
fn registration_fails_without_a_majority_and_its_repetition_spends_one_voucher() {
    run_seeds(|seed| {
        let mut network = Network::start(seed);
        (0..3).for_each(|replica| network.harness.set_paused(replica, true));
        let (identity, phone) = (generate_identity(&mut network), network.start_phone(0));
        assert!(network.register_member(phone, &identity, 45 * SECOND).unwrap_err().is_retryable(), "seed {seed}");
        assert_eq!(network.get_membership(phone), Membership::Unregistered);
        (0..3).for_each(|replica| network.harness.set_paused(replica, false));
        network.resume_connections();
        assert_eq!(network.register_member(phone, &identity, CALL_TIMEOUT).unwrap(), Membership::Active, "seed {seed}");
        assert_eq!(network.registrar.registration_count, 1);
    });
}

#[test]
fn phone_repeats_a_lost_registration_and_sends_its_message() {
    run_seeds(|seed| {
        let mut network = Network::start(seed);
        let (identity, phone) = (generate_identity(&mut network), network.start_phone(0));
        network.register_member(phone, &identity, CALL_TIMEOUT).unwrap();
        network.registrar.forget_members();
        network.advance_time(2 * EPOCH_DURATION);
        let id = send_text(&mut network, phone);
        network.advance_time(CALL_TIMEOUT);
        assert_eq!(network.phones[phone].describe_unaccepted(id), None, "seed {seed}");
        assert_eq!((network.get_membership(phone), network.registrar.registration_count), (Membership::Active, 2));
    });
}
