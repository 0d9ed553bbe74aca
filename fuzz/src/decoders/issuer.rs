//! The issuer's HTTP bodies, posted to an issuer that this process runs on loopback, and its ledger.

use std::net::Ipv4Addr;
use std::sync::{Arc, LazyLock};

use selkie_protocol::StatusStatement;
use selkie_registry::issuer::{InvitationKey, Issuer, LedgerStorage, OpenError, Policy};
use selkie_storage::{MemoryDisk, SegmentId, Storage};
use selkie_voucher::api::{IssueRequest, IssueResponse, RefundRequest};
use selkie_voucher::{BlindedVoucher, IssuerSecretKey, OwnerKey, Statement};
use tokio::net::TcpListener;
use tokio::runtime::Runtime;

use crate::fixture::{ISSUER, ISSUER_PEM, TEST, create_rng};

struct Server {
    runtime: Runtime,
    client: reqwest::Client,
    url: String,
}

static SERVER: LazyLock<Server> = LazyLock::new(|| {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let listener = runtime.block_on(TcpListener::bind((Ipv4Addr::LOCALHOST, 0))).unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    runtime.spawn(open_issuer(&[]).unwrap().serve(listener, std::future::pending()));
    Server { runtime, client: selkie_voucher::configure_http_client().no_proxy().build().unwrap(), url }
});

static BLINDED: LazyLock<BlindedVoucher> =
    LazyLock::new(|| BlindedVoucher::new(&ISSUER.get_public_key(), &TEST.network.id.0, &create_owner()).unwrap());

fn create_owner() -> OwnerKey {
    OwnerKey::from_seed(&[1; 32])
}

/// Opens an issuer whose ledger has `records`.
pub(super) fn open_issuer(records: &[&[u8]]) -> Result<Issuer, OpenError> {
    let storage = Storage::new(Arc::new(MemoryDisk::new())).unwrap();
    storage.append(SegmentId { kind: "issuer", number: 0 }, records).unwrap();
    let storage = LedgerStorage { data: storage, mirror: Storage::new(Arc::new(MemoryDisk::new())).unwrap() };
    Issuer::open(TEST.network.clone(), IssuerSecretKey::from_pem(ISSUER_PEM).unwrap(), storage, Policy::Invitations)
}

/// No body may cause a server error.
pub(super) fn post_body(path: &str, body: &[u8]) -> bool {
    let request = SERVER.client.post(format!("{}{path}", SERVER.url)).header("content-type", "application/json");
    let status = SERVER.runtime.block_on(async {
        let response = request.body(body.to_vec()).send().await.unwrap();
        let status = response.status();
        response.bytes().await.unwrap();
        status
    });
    assert!(!status.is_server_error(), "{status}");
    status.is_success()
}

pub(super) fn build_voucher_request() -> Vec<u8> {
    let credential = Some(InvitationKey::new(&ISSUER).generate_code(&mut create_rng()));
    serde_json::to_vec(&IssueRequest {
        key_id: None,
        blinded_message: BLINDED.get_message().into(),
        credential,
        network_id: None,
    })
    .unwrap()
}

pub(super) fn build_refund_request() -> Vec<u8> {
    let (owner, blinded_message) = (create_owner(), BLINDED.get_message());
    let request = RefundRequest {
        key_id: None,
        blinded_message: blinded_message.into(),
        certificate: TEST.certify_status(StatusStatement::REFUNDED, owner.get_public_key().as_bytes(), 3),
        signature: owner.sign_statement(&TEST.network.id.0, Statement::Refund { blinded_message }).into(),
    };
    serde_json::to_vec(&request).unwrap()
}

pub(super) fn build_response() -> Vec<u8> {
    serde_json::to_vec(&IssueResponse { blind_signature: ISSUER.sign_blinded(BLINDED.get_message()).unwrap() }).unwrap()
}

pub(super) fn decode_response(input: &[u8]) -> bool {
    serde_json::from_slice(input)
        .is_ok_and(|response: IssueResponse| BLINDED.finalize(&response.blind_signature).is_ok())
}
