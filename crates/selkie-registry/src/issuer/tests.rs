mod partners;

use std::cell::Cell;
use std::sync::Arc;

use axum::http::StatusCode;
use axum::{Json, Router};
use prost::Message;
use selkie_protocol::testing::TestNetwork;
use selkie_protocol::wire;
use selkie_protocol::{Network, NetworkFile, StatusStatement};
use selkie_storage::{Disk, DiskFault, MemoryDisk, Storage};
use selkie_voucher::{BlindedVoucher, IssuerClient, IssuerError, OwnerKey, Voucher};
use tokio::net::TcpListener;

use super::{InvitationKey, Issuer, IssuerOptions, LedgerStorage, OpenError, Policy, repair_ledger};
use crate::testing::{
    ISSUER_KEY, NEXT_ISSUER_KEY, encode_public_key, load_disk, make_handover, make_network, rotate_issuer_key,
    save_disk,
};

thread_local! {
    /// The private-key operations of this thread.
    pub static SIGNATURE_COUNT: Cell<usize> = const { Cell::new(0) };
}

async fn bind_loopback() -> (TcpListener, String) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    (listener, url)
}

fn open_copies([data, mirror]: [&Arc<MemoryDisk>; 2]) -> LedgerStorage {
    LedgerStorage { data: Storage::new(data.clone()).unwrap(), mirror: Storage::new(mirror.clone()).unwrap() }
}

fn add_empty_mirror(data: Storage) -> LedgerStorage {
    LedgerStorage { data, mirror: Storage::new(Arc::new(MemoryDisk::new())).unwrap() }
}

/// Starts an issuer whose mirror is empty.
async fn start_issuer(policy: Policy, disk: &Arc<MemoryDisk>) -> IssuerClient {
    start_issuer_of(make_network(5).network, policy, [disk, &Arc::default()]).await
}

async fn start_issuer_of(network: Arc<Network>, policy: Policy, disks: [&Arc<MemoryDisk>; 2]) -> IssuerClient {
    let (listener, url) = bind_loopback().await;
    let issuer = Issuer::open(network.clone(), ISSUER_KEY.clone(), open_copies(disks), policy).unwrap();
    tokio::spawn(issuer.serve(listener, std::future::pending()));
    IssuerClient::new(&url, &network.file.issuer.public_key, &network.id.0).unwrap()
}

fn make_key(seed: u8) -> OwnerKey {
    OwnerKey::from_seed(&[seed; 32])
}

/// Returns the HTTP status. The client has verified the voucher of a successful response.
fn get_status(result: Result<Voucher, IssuerError>) -> u16 {
    match result {
        Ok(_) => 200,
        Err(IssuerError::Refused { status, .. }) => status.as_u16(),
        Err(error) => panic!("{error}"),
    }
}

#[tokio::test]
async fn open_issuer_needs_no_credential_but_the_network_key() {
    let client = start_issuer(Policy::Open, &Arc::default()).await;
    assert_eq!(get_status(client.request_voucher(&make_key(1), None).await), 200);
    let storage = Storage::new(Arc::new(MemoryDisk::new())).unwrap();
    let result = Issuer::open(TestNetwork::new(5).network, ISSUER_KEY.clone(), add_empty_mirror(storage), Policy::Open);
    assert!(matches!(result, Err(OpenError::WrongKey)));
}

#[tokio::test]
async fn invitation_buys_one_voucher_across_a_full_disk_and_a_power_cut() {
    let disk = Arc::new(MemoryDisk::new());
    let client = start_issuer(Policy::Invitations, &disk).await;
    let code = InvitationKey::new(&ISSUER_KEY).generate_code(&mut rand::rng());
    for credential in [None, Some(""), Some("AAAA-AAAA-AAAA-AAAA-AAAA-AAAA-AAAA-AAAA"), Some(&code[..19])] {
        assert_eq!(get_status(client.request_voucher(&make_key(1), credential).await), 403);
    }
    disk.set_fault(Some(DiskFault::Full));
    assert!(client.request_voucher(&make_key(2), Some(&code)).await.err().unwrap().is_retryable());
    disk.set_fault(None);
    assert_eq!(get_status(client.request_voucher(&make_key(1), Some(&code)).await), 200);

    disk.lose_power(0);
    let client = start_issuer(Policy::Invitations, &disk).await;
    let pasted_code = format!(" {}\n", code.to_lowercase().replace('-', " \r\n"));
    assert_eq!(get_status(client.request_voucher(&make_key(2), Some(&pasted_code)).await), 409);
    assert_eq!(get_status(client.request_voucher(&make_key(1), Some(&pasted_code)).await), 200);
}

#[tokio::test]
async fn request_for_another_network_leaves_the_code_unspent() {
    let (network, (listener, url)) = (make_network(5).network, bind_loopback().await);
    let storage = open_copies([&Arc::default(), &Arc::default()]);
    let issuer = Issuer::open(network.clone(), ISSUER_KEY.clone(), storage, Policy::Invitations).unwrap();
    tokio::spawn(issuer.serve(listener, std::future::pending()));
    let [other_client, client] =
        [[9; 32], network.id.0].map(|id| IssuerClient::new(&url, &network.file.issuer.public_key, &id).unwrap());
    let code = InvitationKey::new(&ISSUER_KEY).generate_code(&mut rand::rng());
    let result = other_client.request_voucher(&make_key(1), Some(&code)).await;
    assert!(result.is_err_and(|error| error.is_credential_unspent() && error.to_string().contains("another network")));
    assert_eq!(get_status(client.request_voucher(&make_key(2), Some(&code)).await), 200);

    // The request of 0.2.0 has no `network_id`.
    let blinded = BlindedVoucher::new(&ISSUER_KEY.get_public_key(), &network.id.0, &make_key(2)).unwrap();
    let message: String = blinded.get_message().iter().map(|byte| format!("{byte:02x}")).collect();
    let body = std::collections::BTreeMap::from([("blinded_message", message), ("credential", code)]);
    let request = selkie_voucher::configure_http_client().build().unwrap().post(format!("{url}/v1/vouchers"));
    assert_eq!(request.json(&body).send().await.unwrap().status(), 200);
}

#[tokio::test]
async fn damaged_ledger_is_refused_by_name_and_its_repair_revives_only_the_lost_codes() {
    const FILE_NAME: &str = "issuer-0.seg";
    let disk = Arc::new(MemoryDisk::new());
    let client = start_issuer(Policy::Invitations, &disk).await;
    let codes: Vec<_> = (0..10).map(|_| InvitationKey::new(&ISSUER_KEY).generate_code(&mut rand::rng())).collect();
    for code in &codes {
        assert_eq!(get_status(client.request_voucher(&make_key(1), Some(code)).await), 200);
    }
    // The file has a header of 36 bytes, 10 records of 41 and an end marker of 8.
    let damages: [(fn(&MemoryDisk), _); 4] = [
        (|disk| disk.flip_bit(FILE_NAME, 90 * 8), 1),
        (|disk| disk.flip_bit(FILE_NAME, 79 * 8), 1),
        (|disk| disk.flip_bit(FILE_NAME, 445 * 8), 1),
        (|disk| disk.write_at(FILE_NAME, 354, &[0; 100]).unwrap(), 3),
    ];
    for (damage_disk, lost_count) in damages {
        let disk = Arc::new(MemoryDisk::clone(&disk));
        damage_disk(&disk);
        let storage = Storage::new(disk.clone()).unwrap();
        let result = Issuer::open(
            make_network(5).network,
            ISSUER_KEY.clone(),
            add_empty_mirror(storage.clone()),
            Policy::Invitations,
        );
        assert!(result.err().unwrap().to_string().contains(FILE_NAME));

        assert_eq!(repair_ledger(&storage).unwrap(), codes.len() - lost_count);
        let (client, mut revived_count) = (start_issuer(Policy::Invitations, &disk).await, 0);
        for code in &codes {
            revived_count += usize::from(client.request_voucher(&make_key(2), Some(code)).await.is_ok());
        }
        assert_eq!(revived_count, lost_count);
    }
}

#[tokio::test]
async fn spent_codes_outlive_the_loss_rollback_or_truncation_of_either_copy() {
    const FILE_NAME: &str = "issuer-0.seg";
    let start_on = async |disks: &[Arc<MemoryDisk>; 2]| {
        start_issuer_of(make_network(5).network, Policy::Invitations, disks.each_ref()).await
    };
    let copy_disks = |disks: &[Arc<MemoryDisk>; 2]| disks.each_ref().map(|disk| Arc::new(MemoryDisk::clone(disk)));
    let codes: Vec<_> = (0..6).map(|_| InvitationKey::new(&ISSUER_KEY).generate_code(&mut rand::rng())).collect();
    let disks = Default::default();
    let (client, mut old_disks) = (start_on(&disks).await, Default::default());
    for code in &codes {
        old_disks = copy_disks(&disks);
        assert_eq!(get_status(client.request_voucher(&make_key(1), Some(code)).await), 200);
    }
    for index in 0..2 {
        let truncate_copy = |length| {
            let disk = Arc::new(MemoryDisk::clone(&disks[index]));
            disk.truncate(FILE_NAME, length).map(|()| disk).unwrap()
        };
        for faulty_disk in [Arc::default(), old_disks[index].clone()].into_iter().chain([0, 20, 145].map(truncate_copy))
        {
            let mut disks = copy_disks(&disks);
            disks[index] = faulty_disk;
            start_on(&disks).await;
            // The first start has completed the faulty copy, which now suffices.
            disks[1 - index] = Arc::default();
            let client = start_on(&disks).await;
            assert_eq!(get_status(client.request_voucher(&make_key(2), Some(&codes[5])).await), 409);
            assert_eq!(get_status(client.request_voucher(&make_key(1), Some(&codes[5])).await), 200);
        }
    }
}

async fn start_lowercase_hook() -> Policy {
    let normalize_credential = async |Json(body): Json<serde_json::Value>| {
        Json(serde_json::json!({ "credential": body["credential"].as_str().unwrap().to_lowercase(), "amount": 5 }))
    };
    let (listener, url) = bind_loopback().await;
    tokio::spawn(
        axum::serve(listener, Router::new().route("/", axum::routing::post(normalize_credential))).into_future(),
    );
    Policy::Hook { url: url.parse().unwrap() }
}

#[tokio::test]
async fn every_spelling_that_the_hook_maps_to_one_credential_buys_the_same_voucher() {
    let client = start_issuer(start_lowercase_hook().await, &Arc::default()).await;
    for (seed, credential, status) in
        [(1, "Paid", 200), (2, "PAID", 409), (2, "paid", 409), (1, "PAID", 200), (1, "Paid", 200), (2, "other", 200)]
    {
        assert_eq!(get_status(client.request_voucher(&make_key(seed), Some(credential)).await), status, "{credential}");
    }
}

#[tokio::test]
async fn only_a_string_or_number_in_an_object_is_a_canonical_credential() {
    // The hook answers with the credential as its body.
    let echo_credential = async |Json(body): Json<serde_json::Value>| body["credential"].as_str().unwrap().to_owned();
    let (listener, url) = bind_loopback().await;
    tokio::spawn(axum::serve(listener, Router::new().route("/", axum::routing::post(echo_credential))).into_future());
    let client = start_issuer(Policy::Hook { url: url.parse().unwrap() }, &Arc::default()).await;
    let cases = [
        (r#"{"credential": "7"}"#, r#"{"credential": 7 }"#, 409),
        (r#"{"credential": "a"}"#, "\u{feff}{\"credential\": \"a\"}", 409),
        (r#"{"credential": 100000000000000000001}"#, r#"{"credential": 100000000000000000002}"#, 200),
        // Version 0.2.0 has allowed any body.
        (r#"["ok"]"#, r#"[ "ok"]"#, 200),
        (r#"{"credential": true}"#, r#"{"credential":true}"#, 200),
        (r#"{"credential": null}"#, r#"{"credential":null}"#, 200),
        (r#"{"credential": ""}"#, r#"{"credential":""}"#, 200),
        (r#"{"credential": {"id": 1}}"#, r#"{"credential":{"id": 1}}"#, 200),
        ("OK", "OK.", 200),
    ];
    for (first_body, second_body, status) in cases {
        assert_eq!(get_status(client.request_voucher(&make_key(1), Some(first_body)).await), 200, "{first_body}");
        assert_eq!(get_status(client.request_voucher(&make_key(2), Some(second_body)).await), status, "{second_body}");
    }
}

#[tokio::test]
async fn credentials_that_a_hook_returns_in_latin_1_do_not_collide() {
    let encode_body = async |body: String| Vec::from_iter(body.chars().map(|character| character as u8));
    let (listener, url) = bind_loopback().await;
    tokio::spawn(axum::serve(listener, Router::new().route("/", axum::routing::post(encode_body))).into_future());
    let client = start_issuer(Policy::Hook { url: url.parse().unwrap() }, &Arc::default()).await;
    for (index, credential, status) in [(1, "Müller", 200), (2, "Möller", 200), (3, "Müller", 409)] {
        assert_eq!(
            get_status(client.request_voucher(&make_key(index), Some(credential)).await),
            status,
            "{credential}"
        );
    }
}

#[tokio::test]
async fn private_key_is_used_only_for_a_signature_that_the_caller_gets() {
    let disk = Arc::new(MemoryDisk::new());
    let storage = Storage::new(disk.clone()).unwrap();
    let issuer =
        Issuer::open(make_network(5).network, ISSUER_KEY.clone(), add_empty_mirror(storage), Policy::Invitations)
            .map(Arc::new)
            .unwrap();
    for (byte, fault, status) in [(0xff, None, 400), (3, Some(DiskFault::Full), 503), (1, None, 200), (2, None, 409)] {
        disk.set_fault(fault);
        let result = issuer.clone().sign_message(vec![[7; 32]], None, vec![byte; 256]).await;
        assert_eq!(result.map_or_else(|failure| failure.0.as_u16(), |_| 200), status);
        assert_eq!(SIGNATURE_COUNT.take(), usize::from(status == 200), "status {status}");
    }
}

#[tokio::test]
async fn concurrent_requests_spend_an_invitation_once() {
    let client = start_issuer(Policy::Invitations, &Arc::default()).await;
    let code = InvitationKey::new(&ISSUER_KEY).generate_code(&mut rand::rng());
    let keys: Vec<_> = (0..8).map(make_key).collect();
    let results = futures_util::future::join_all(keys.iter().map(|key| client.request_voucher(key, Some(&code)))).await;
    assert_eq!(results.iter().filter(|result| result.is_ok()).count(), 1);
}

#[tokio::test]
async fn hook_decides_and_its_failure_is_retryable() {
    let check_credential = async |Json(body): Json<serde_json::Value>| match body["credential"].as_str() {
        Some("paid") => StatusCode::NO_CONTENT,
        Some("unpaid") => StatusCode::PAYMENT_REQUIRED,
        _ => StatusCode::INTERNAL_SERVER_ERROR,
    };
    let (listener, url) = bind_loopback().await;
    tokio::spawn(axum::serve(listener, Router::new().route("/", axum::routing::post(check_credential))).into_future());
    let client = start_issuer(Policy::Hook { url: url.parse().unwrap() }, &Arc::default()).await;
    for (seed, credential, status) in
        [(1, "unpaid", 403), (1, "other", 502), (1, "paid", 200), (1, "paid", 200), (2, "paid", 409)]
    {
        assert_eq!(get_status(client.request_voucher(&make_key(seed), Some(credential)).await), status, "{credential}");
    }
}

#[tokio::test]
async fn credential_is_not_reported_as_unspent_while_the_hook_can_still_accept_it() {
    let (sender, mut hook_requests) = tokio::sync::mpsc::unbounded_channel();
    let forward_request = move || {
        let (reply, status) = tokio::sync::oneshot::channel::<StatusCode>();
        let is_forwarded = sender.send(reply).is_ok();
        async move { if is_forwarded { status.await.unwrap() } else { StatusCode::CONFLICT } }
    };
    let (listener, url) = bind_loopback().await;
    tokio::spawn(axum::serve(listener, Router::new().route("/", axum::routing::post(forward_request))).into_future());
    let (client, key) = (start_issuer(Policy::Hook { url: url.parse().unwrap() }, &Arc::default()).await, make_key(1));
    let repeat_request = async {
        let reply = hook_requests.recv().await.unwrap();
        // The hook refuses every later request at once.
        hook_requests.close();
        let error = client.request_voucher(&key, Some("paid")).await.err().unwrap();
        assert!(error.is_retryable() && !error.is_credential_unspent(), "error = {error}");
        assert_eq!(get_status(client.request_voucher(&make_key(2), Some("other")).await), 403);
        reply.send(StatusCode::OK).unwrap();
    };
    let (result, ()) = tokio::join!(client.request_voucher(&key, Some("paid")), repeat_request);
    assert_eq!(get_status(result), 200);
    assert_eq!(get_status(client.request_voucher(&key, Some("paid")).await), 200);
}

#[tokio::test]
async fn refund_needs_a_majority_and_the_owner_key_and_is_paid_once() {
    let (keys, owner_key) = (make_network(5), make_key(1));
    let public_key = *owner_key.get_public_key().as_bytes();
    let make_certificate = |signer_count| keys.certify_status(StatusStatement::REFUNDED, &public_key, signer_count);
    let client = start_issuer(Policy::Invitations, &Arc::default()).await;
    let slashed = StatusStatement { state: wire::MemberState::Slashed, refund_time_ms: 0 };
    let result = client.request_refund(&owner_key, &keys.certify_status(slashed, &public_key, 5), &make_key(2)).await;
    assert_eq!(get_status(result), 403);
    for (signer_count, signer_seed, new_seed, status) in
        [(2, 1, 2, 403), (3, 9, 2, 403), (3, 1, 2, 200), (3, 1, 2, 200), (4, 1, 3, 409)]
    {
        let result =
            client.request_refund(&make_key(signer_seed), &make_certificate(signer_count), &make_key(new_seed)).await;
        assert_eq!(get_status(result), status);
    }
}

#[tokio::test]
async fn replicas_from_before_a_restore_cannot_certify_a_refund() {
    let (keys, owner_key) = (make_network(5), make_key(1));
    let network = Network::new(NetworkFile { restore_time_ms: Some(1), ..keys.network.file.clone() }).unwrap();
    let client = start_issuer_of(Arc::new(network), Policy::Invitations, [&Arc::default(), &Arc::default()]).await;
    let certificate = keys.certify_status(StatusStatement::REFUNDED, owner_key.get_public_key().as_bytes(), 5);
    assert_eq!(get_status(client.request_refund(&owner_key, &certificate, &make_key(2)).await), 403);
}

#[tokio::test]
async fn replaced_replicas_certify_no_refund_once_the_issuer_has_seen_their_successors() {
    let (test, owner_key, disks) = (make_network(10), make_key(1), [&Arc::default(), &Arc::default()]);
    let hand_over = |version, signer_indices: std::ops::Range<usize>, next_indices: std::ops::Range<usize>| {
        let public_keys = Vec::from_iter(test.relay_keys[next_indices].iter().map(encode_public_key));
        let sign_as = |(signer_index, signer)| wire::ReplicaSignature {
            signer_index,
            signature: selkie_protocol::sign_handover(signer, &test.network.id, version, &public_keys),
        };
        let signatures = (0..).zip(&test.relay_keys[signer_indices]).map(sign_as).collect();
        wire::ReplicaHandover { public_keys, signatures, restore_time_ms: 0 }
    };
    let (replacement, fork) = (hand_over(1, 0..5, 5..10), vec![make_handover(&test, 1), make_handover(&test, 2)]);
    let open_issuer =
        || Issuer::open(test.network.clone(), ISSUER_KEY.clone(), open_copies(disks), Policy::Invitations).unwrap();
    for handovers in [vec![replacement.clone()], Vec::new(), fork.clone()] {
        let directory = test.edit_directory(|directory| directory.handovers = handovers);
        open_issuer().get_replica_tracker().follow_directory(&directory).await.unwrap();
    }

    let client = start_issuer_of(test.network.clone(), Policy::Invitations, disks).await;
    let restore =
        wire::Directory::decode(test.make_restored_directory(selkie_protocol::Timestamp(1)).encoded().clone());
    let public_key = owner_key.get_public_key();
    let digest = StatusStatement::REFUNDED.compute_digest(&test.network.id, public_key.as_bytes());
    for (handovers, first_signer_index, status) in [
        (Vec::new(), 0, 403),
        (fork, 0, 403),
        (vec![replacement.clone()], 5, 200),
        (vec![replacement, hand_over(2, 5..10, 1..6)], 1, 200),
        (restore.unwrap().handovers, 0, 200),
    ] {
        let sign_as = |(signer_index, signer): (_, &selkie_protocol::RelayKeys)| wire::ReplicaSignature {
            signer_index,
            signature: signer.sign_digest(&digest),
        };
        let signatures = (0..5).zip(&test.relay_keys[first_signer_index..]).map(sign_as).collect();
        let certificate = wire::MemberCertificate {
            owner_key: public_key.as_bytes().to_vec().into(),
            handovers,
            signatures,
            roots: Vec::new(),
        };
        let result = client.request_refund(&owner_key, &certificate.encode_to_vec(), &make_key(2)).await;
        assert_eq!(get_status(result), status, "{} handovers", certificate.handovers.len());
    }
}

#[tokio::test]
async fn refund_is_paid_after_300_replacements_of_a_replica() {
    let (keys, owner_key) = (make_network(5), make_key(1));
    let encoded = keys.certify_status(StatusStatement::REFUNDED, owner_key.get_public_key().as_bytes(), 3);
    let handovers = (1..=300).map(|version| make_handover(&keys, version)).collect();
    let certificate = wire::MemberCertificate { handovers, ..wire::MemberCertificate::decode(&encoded[..]).unwrap() };
    let client = start_issuer(Policy::Invitations, &Arc::default()).await;
    assert_eq!(get_status(client.request_refund(&owner_key, &certificate.encode_to_vec(), &make_key(2)).await), 200);
}

#[tokio::test]
async fn former_key_keeps_its_codes_and_only_repeats_signatures_unless_it_is_revoked() {
    let (test, disks) = (make_network(5), [&Arc::default(), &Arc::default()]);
    let [spent_code, code] = [(); 2].map(|()| InvitationKey::new(&ISSUER_KEY).generate_code(&mut rand::rng()));
    let client = start_issuer_of(test.network.clone(), Policy::Invitations, disks).await;
    assert_eq!(get_status(client.request_voucher(&make_key(1), Some(&spent_code)).await), 200);
    let open_issuer = |revokes, former_keys| {
        let network = Arc::new(test.network.replace_keys(Some(&rotate_issuer_key(&test, revokes))).unwrap());
        let options = IssuerOptions { former_keys, ..IssuerOptions::default() };
        Issuer::open_with(network, NEXT_ISSUER_KEY.clone(), open_copies(disks), Policy::Invitations, options)
    };
    assert!(matches!(open_issuer(true, vec![ISSUER_KEY.clone()]), Err(OpenError::WrongFormerKey)));

    for (revokes, former_keys) in [(true, Vec::new()), (false, vec![ISSUER_KEY.clone()])] {
        let (listener, url) = bind_loopback().await;
        tokio::spawn(open_issuer(revokes, former_keys).unwrap().serve(listener, std::future::pending()));
        let former = IssuerClient::new(&url, &test.network.file.issuer.public_key, &test.network.id.0).unwrap();
        let current = former.clone().with_key(NEXT_ISSUER_KEY.get_public_key());
        let Err(IssuerError::OtherKey { keys }) = former.request_voucher(&make_key(2), Some(&code)).await else {
            panic!("the former key has signed a new voucher")
        };
        assert_eq!(test.network.verify_keys(&keys).unwrap(), rotate_issuer_key(&test, revokes));
        assert_eq!(former.request_voucher(&make_key(1), Some(&spent_code)).await.is_ok(), !revokes);
        for (credential, status) in [(&spent_code, 409), (&code, 200)] {
            let result = current.request_voucher(&make_key(2), Some(credential)).await;
            assert_eq!(get_status(result), if revokes { 403 } else { status });
        }
    }
}

#[tokio::test]
async fn certificate_without_the_rotation_of_the_root_key_buys_no_refund() {
    let (test, owner_key) = (make_network(5), make_key(1));
    let network = Arc::new(test.network.replace_keys(Some(&test.rotate_root())).unwrap());
    let client = start_issuer_of(network, Policy::Invitations, [&Arc::default(), &Arc::default()]).await;
    let encoded = test.certify_status(StatusStatement::REFUNDED, owner_key.get_public_key().as_bytes(), 3);
    let stolen = wire::Directory::decode(test.make_restored_directory(selkie_protocol::Timestamp(1)).encoded().clone());
    let (stolen, roots) = (stolen.unwrap().handovers, test.rotate_root().to_wire().roots);
    for (handovers, roots, status) in
        [(stolen.clone(), Vec::new(), 403), (stolen, roots.clone(), 403), (Vec::new(), roots, 200)]
    {
        let certificate = wire::MemberCertificate { handovers, roots, ..Message::decode(&encoded[..]).unwrap() };
        assert_eq!(
            get_status(client.request_refund(&owner_key, &certificate.encode_to_vec(), &make_key(2)).await),
            status
        );
    }
}

const FIXTURE: &str = "issuer-v1";
/// Made by version 1, and spent on `make_key(1)` in the fixture.
const FIXTURE_CODE: &str = "24DL-QBM5-BUA6-A4AN-D45K-UL3U-DQZQ-POVK";

#[tokio::test]
#[ignore = "writes the fixture; run it once for each new format version, under a new FIXTURE"]
async fn write_fixture() {
    let disk = Arc::new(MemoryDisk::new());
    let client = start_issuer(Policy::Invitations, &disk).await;
    assert_eq!(get_status(client.request_voucher(&make_key(1), Some(FIXTURE_CODE)).await), 200);
    save_disk(FIXTURE, &disk);
}

/// This also fails if an upgrade changes the blinding, which would cost members the vouchers that they are retrying.
#[tokio::test]
async fn version_1_code_stays_spent_on_the_same_owner_key() {
    let client = start_issuer(Policy::Invitations, &Arc::new(load_disk(FIXTURE))).await;
    assert_eq!(get_status(client.request_voucher(&make_key(2), Some(FIXTURE_CODE)).await), 409);
    assert_eq!(get_status(client.request_voucher(&make_key(1), Some(FIXTURE_CODE)).await), 200);
}
