//! Phones' requests to the registry.

use data_encoding::BASE64;
use rand::SeedableRng;
use rand::rngs::ChaCha12Rng;
use selkie_protocol::RejectionCode::{Overloaded, VoucherSpent};
use selkie_protocol::testing::TestNetwork;
use selkie_protocol::wire::peer_frame::Body;
use selkie_protocol::wire::{self, chain_message, registry_request, registry_response, reply};
use selkie_protocol::{RejectionCode, RequestKind};
use selkie_voucher::{IssuerSecretKey, OwnerKey, Statement};

use super::cluster::{Cluster, REPLICA_COUNT, SECOND};
use super::registry::make_secret;

const GET_STATUS: registry_request::Body = registry_request::Body::GetStatus(wire::GetStatus {});

fn call_registry(cluster: &mut Cluster, body: registry_request::Body) -> Result<(), RejectionCode> {
    let request = wire::RegistryRequest { body: Some(body) };
    cluster.call_relay(REPLICA_COUNT, RequestKind::Registry, &request).map(drop).map_err(|rejection| rejection.code)
}

#[test]
fn forged_spent_and_replayed_vouchers_do_not_reach_a_replica() {
    let issuer_key = IssuerSecretKey::generate(&mut ChaCha12Rng::seed_from_u64(1));
    let public_key = BASE64.encode(&issuer_key.get_public_key().to_der());
    let mut cluster = Cluster::start_network(TestNetwork::with_edit(7, |file| file.issuer.public_key = public_key));
    let network_id = cluster.network.network.id.0;
    let make_request = |voucher_seed: u8, owner_seed: u8, member_number| {
        let voucher = issuer_key.issue_voucher(&network_id, &OwnerKey::from_seed(&[voucher_seed; 32])).unwrap();
        let (owner_key, commitment) =
            (OwnerKey::from_seed(&[owner_seed; 32]), make_secret(member_number).compute_commitment());
        let statement = Statement::Register { commitment: commitment.as_bytes() };
        registry_request::Body::Register(wire::Register {
            voucher: Some(wire::Voucher {
                owner_key: owner_key.get_public_key().as_bytes().to_vec().into(),
                signature: voucher.signature.into(),
            }),
            commitment: commitment.as_bytes().to_vec().into(),
            signature: owner_key.sign_statement(&network_id, statement).to_vec().into(),
        })
    };
    assert_eq!(call_registry(&mut cluster, make_request(1, 2, 0)), Err(RejectionCode::BadVoucher));
    assert_eq!(cluster.calls.len(), 0);
    // Another commitment can be the one that has spent the voucher.
    for (member_number, code) in [(1, VoucherSpent), (2, Overloaded), (3, Overloaded), (1, VoucherSpent)] {
        assert_eq!(call_registry(&mut cluster, make_request(1, 1, member_number)), Err(code));
    }
    // The first two answers may be lost on their way to the phone.
    for _ in 0..3 {
        assert_eq!(call_registry(&mut cluster, make_request(2, 2, 0)), Ok(()));
    }
    assert_eq!(call_registry(&mut cluster, make_request(2, 2, 0)), Err(RejectionCode::Overloaded));
    assert_eq!(cluster.calls.len(), 4);
    cluster.run_for(10 * SECOND);
    assert_eq!(call_registry(&mut cluster, make_request(2, 2, 0)), Ok(()));
}

#[test]
fn phones_cannot_send_the_requests_of_relays() {
    let mut cluster = Cluster::start(7);
    for body in
        [registry_request::Body::Slash(Default::default()), registry_request::Body::GetBucket(Default::default())]
    {
        assert_eq!(call_registry(&mut cluster, body), Err(RejectionCode::Unauthorized));
    }
}

#[test]
fn a_call_fails_over_from_dead_replicas() {
    let mut cluster = Cluster::start(7);
    cluster.partition(|index| index < REPLICA_COUNT - 1);
    let start_time = cluster.get_time();
    assert_eq!(call_registry(&mut cluster, GET_STATUS), Ok(()));
    assert!(cluster.get_time().duration_since(start_time) < 2 * SECOND);

    cluster.partition(|index| index < REPLICA_COUNT);
    cluster.run_for(2 * SECOND);
    assert_eq!(call_registry(&mut cluster, GET_STATUS), Err(RejectionCode::NoQuorum));
}

#[test]
fn a_call_passes_a_silent_replica_and_times_out_if_all_are_silent() {
    let mut cluster = Cluster::start(7);
    let is_call = |body: &Body| {
        matches!(body, Body::Registry(wire::RegistryMessage { body: Some(wire::registry_message::Body::Call(_)) }))
    };
    let mut is_first = true;
    cluster.filter =
        Box::new(move |_, _, body| Some(body).filter(|body| !(is_call(body) && std::mem::take(&mut is_first))));
    assert_eq!(call_registry(&mut cluster, GET_STATUS), Ok(()));

    cluster.filter = Box::new(move |_, _, body| Some(body).filter(|body| !is_call(body)));
    assert_eq!(call_registry(&mut cluster, GET_STATUS), Err(RejectionCode::Timeout));
}

#[test]
fn status_comes_from_a_replica_that_follows_a_leader_or_else_from_the_highest() {
    for current_replica in (0..REPLICA_COUNT).map(Some).chain([None]) {
        let mut cluster = Cluster::start(7);
        cluster.filter = Box::new(move |from, _, mut body| {
            if let Body::Chain(wire::ChainMessage { body: Some(chain_message::Body::Reply(reply)) }) = &mut body {
                let leader_id = (current_replica == Some(from)).then_some(0);
                let status = wire::RegistryStatus { leader_id, height: from as u64, ..Default::default() };
                reply.response = Some(wire::RegistryResponse { body: Some(registry_response::Body::Status(status)) });
            }
            Some(body)
        });
        let request = wire::RegistryRequest { body: Some(GET_STATUS) };
        let Ok(reply::Body::Registry(wire::RegistryResponse { body: Some(registry_response::Body::Status(status)) })) =
            cluster.call_relay(REPLICA_COUNT, RequestKind::Registry, &request)
        else {
            panic!("expected a status")
        };
        assert_eq!(status.height as usize, current_replica.unwrap_or(REPLICA_COUNT - 1));
    }
}
