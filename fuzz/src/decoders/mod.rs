//! Every decoder that takes a whole input. The input's first byte selects one.

mod attachments;
mod command_line;
mod contacts;
mod directories;
mod gateway;
mod grants;
mod issuer;
pub(crate) mod push;
pub(crate) mod shards;
mod simulator;
mod tls;

use std::path::Path;
use std::sync::{Arc, LazyLock};

use bytes::Bytes;
use data_encoding::BASE32_NOPAD;
use prost::Message;
use selkie_client::{Client, Content, Environment, Invite, Item, ItemKind, MessageUid};
use selkie_groth16::{Proof, Statement, Verifier, VerifyingKey, snarkjs};
use selkie_protocol::testing::TestNetwork;
use selkie_protocol::wire::{self, operator_command, registry_request};
use selkie_protocol::{
    CertifiedMessage, Checkpoint, Directory, DirectoryHistory, Network, ReplyOpener, ReplySealer, RequestKind,
    SignatureChecker, StatusStatement, compress_directory, open_request, seal_request,
};
use selkie_rln::{Bucket, MerklePath, MerkleTree, UpperPath, UpperTree};
use selkie_sim::history::MessageKey;
use selkie_sim::payload::{decode_payload, encode_payload};
use selkie_sim::workload::Workload;
use selkie_storage::{Disk, MemoryDisk, SegmentId, Storage};
use selkie_transport::{FrameDecoder, encode_frame};
use selkie_voucher::api::{REFUNDS_PATH, VOUCHERS_PATH};
use selkie_voucher::{IssuerPublicKey, IssuerSecretKey, OwnerKey};

use crate::fixture::{FIRST_EPOCH, ISSUER, ISSUER_PEM, MEMBERS, TEST, create_paused_runtime, create_rng};

const SEGMENT: SegmentId = SegmentId { kind: "test", number: 0 };
const RELAY_CONFIG: &str = "network_file = 'n'\nkey_file = 'k'\ndata_directory = 'd'\nlisten_address = '[::]:1'";
const GATEWAY_CONFIG: &str =
    "listen_address = '[::]:1'\ncontact = 'mailto:a@example.org'\nallowed_networks = ['10.0.0.0/8']";
const IDENTITY_LABEL: &str = "selkie-identity1-";
const IDENTITY_CODE: &str = include_str!("../../../crates/selkie-client/tests/fixtures/identity-v1.txt");

struct Decoder {
    name: &'static str,
    /// Returns whether the input is valid.
    decode: fn(&[u8]) -> bool,
    /// Returns a valid input.
    build_seed: fn() -> Vec<u8>,
}

macro_rules! define_decoders {
    ($($name:literal: $decode:expr, $seed:expr;)*) => {
        const DECODERS: &[Decoder] = &[$(Decoder { name: $name, decode: $decode, build_seed: || $seed.into() }),*];
    };
}

define_decoders! {
    "frames": decode_frames, build_frames();
    "certificate": decode_certificate, build_certificate().encode_to_vec();
    "checkpoint": |input| Checkpoint::decode(input).is_ok(), build_checkpoint();
    "directory": decode_directory, TEST.directory.encoded().to_vec();
    "view-directory": extract_directory, wire::View { directory_delta: DirectoryHistory::new(&TEST.directory).build_delta(TEST.directory.hash()), ..Default::default() }.encode_to_vec();
    "compressed-directory": extract_directory, wire::View { compressed_directory: compress_directory(TEST.directory.encoded()), ..Default::default() }.encode_to_vec();
    "directory-history": decode_directory_history, DirectoryHistory::new(&TEST.directory).to_wire().encode_to_vec();
    "registry-request": decode_registry_request, build_registry_requests(&TEST)[0].encode_to_vec();
    "sealed-reply": |input| open_reply_stream().0.open_reply(input).is_ok(), open_reply_stream().1.seal_reply(wire::reply::Body::Subscribed(Default::default()));
    "network-file": decode_network_file, TEST.network.to_toml();
    "relay-config": |input| toml::from_slice::<selkie_relay::Config>(input).is_ok(), RELAY_CONFIG;
    "proof": verify_proof, snarkjs::read_proof(&read_vector("/valid/0/proof")).unwrap().as_bytes();
    "verifying-key": decode_verifying_key, VECTOR_KEY.to_bytes();
    "snarkjs-key": |input| snarkjs::read_key(input).is_ok(), read_vector("/verifying_key");
    "snarkjs-proof": |input| snarkjs::read_proof(input).is_ok(), read_vector("/valid/0/proof");
    "snarkjs-inputs": |input| snarkjs::read_public_inputs(input).is_ok(), read_vector("/valid/0/public_inputs");
    "issuer-public-key": |input| decode_text(input, |text| text.parse::<IssuerPublicKey>().is_ok()), ISSUER.get_public_key().to_string();
    "issuer-secret-key": |input| decode_text(input, |text| IssuerSecretKey::from_pem(text).is_ok()), ISSUER_PEM;
    "merkle-path": |input| MerklePath::from_bytes(input).map(|path| assert_eq!(path.to_bytes(), input)).is_ok(), build_tree().get_path(1).unwrap().to_bytes();
    "upper-path": |input| UpperPath::from_bytes(input).map(|path| assert_eq!(path.to_bytes(), input)).is_ok(), build_tree().get_upper_path(0).unwrap().to_bytes();
    "tree": |input| MerkleTree::from_trusted_bytes(&fix_checksum(input)).map(|tree| tree.get_path(1)).is_ok(), build_tree().to_bytes();
    "upper-tree": |input| UpperTree::from_trusted_bytes(&fix_checksum(input)).map(|tree| tree.get_upper_path(1)).is_ok(), UpperTree::from_bucket_roots(&build_tree().get_bucket_roots()).unwrap().to_bytes();
    "bucket": |input| Bucket::from_trusted_bytes(&fix_checksum(input)).map(|bucket| bucket.get_leaves()).is_ok(), build_tree().get_bucket(0).unwrap().to_bytes();
    "segment": decode_segment, build_segment();
    "invite-code": decode_invite, Invite::from_bytes([2; 32]).to_code();
    "socks5-proxy": |input| str::from_utf8(input).is_ok_and(|text| text.parse::<selkie_client::Socks5Proxy>().is_ok()), String::from("socks5://user:p%40ss@[::1]:9050");
    "identity-code": import_identity, read_identity_content();
    "contact-code": contacts::accept_code, contacts::build_code();
    "contact-identity-code": contacts::import_contacts, contacts::build_identity_code();
    "ciphertext": |input| Invite::from_bytes([2; 32]).decrypt(FIRST_EPOCH, input).is_some(), Invite::from_bytes([2; 32]).encrypt(FIRST_EPOCH, MessageUid([3; 16]), b"text").unwrap();
    "content": |input| Content::decode(FIRST_EPOCH, input).map(|content| content.encode(FIRST_EPOCH)).is_some(), Content { text: None, stamp: None, items: vec![Item { kind: ItemKind(2), uid: MessageUid([3; 16]), content: vec![4] }] }.encode(FIRST_EPOCH).unwrap();
    "attachment": attachments::decode_descriptor, attachments::build_descriptor();
    "workload": decode_workload, include_str!("../../../workloads/crashes.toml");
    "attack-workload": decode_workload, include_str!("../../../workloads/botnet.toml");
    "key-file": decode_key_file, format!("selkie-key-v1:{}", "ab".repeat(32));
    "voucher-request": |input| issuer::post_body(VOUCHERS_PATH, input), issuer::build_voucher_request();
    "refund-request": |input| issuer::post_body(REFUNDS_PATH, input), issuer::build_refund_request();
    "issuer-response": issuer::decode_response, issuer::build_response();
    "issuer-ledger": |input| issuer::open_issuer(&[input]).is_ok(), [1; 33];
    "member-certificate": |input| StatusStatement::REFUNDED.verify_certificate(&TEST.network, &TEST.network.genesis, input).is_ok(), TEST.certify_status(StatusStatement::REFUNDED, &[1; 32], 3);
    "key-list": |input| TEST.network.verify_keys(input).is_ok(), TEST.rotate_root().to_wire().encode_to_vec();
    "history": simulator::decode_history, simulator::read_history_content();
    "report": |input| decode_text(input, simulator::render_report), simulator::build_report();
    "pass": |input| selkie_transport::find_pass(input).is_some(), "selkie-pass/12345678";
    "tls-key": tls::present_key, tls::build_key_info();
    "seconds": |input| decode_text(input, command_line::apply_seconds), "1.5";
    "relay-entry": |input| decode_text(input, command_line::decode_relay_entry), toml::to_string(&TEST.network.file.relays[0]).unwrap();
    "partition": |input| decode_text(input, simulator::decode_partition), "102..105:1,2";
    "payload": |input| decode_payload(input) != MessageKey::UNKNOWN, encode_payload(MessageKey(7), 64);
    "token-batch": push::open_tokens, push::build_token_batch();
    "push": |input| push::SECRET.open_push(input).is_ok(), push::build_web_push();
    "push-plaintext": push::advance_cursor, push::build_push().encode();
    "push-endpoint": push::encrypt_for_endpoint, push::SECRET.build_web_push_endpoint("u".into()).encode_to_vec();
    "gateway-entry": push::decode_gateway_entry, push::build_gateway_entry();
    "shard-write": shards::verify_write, shards::build_write(FIRST_EPOCH, 0).encode_to_vec();
    "shard-log": shards::scan_log, shards::build_record();
    "shards": shards::decode_part, shards::build_part();
    "gateway-handles": gateway::send_request, gateway::build_handles();
    "gateway-test": gateway::send_unauthorized, gateway::build_test();
    "gateway-config": |input| toml::from_slice::<selkie_gateway::Config>(input).is_ok_and(|config| config.check_values().is_ok()), GATEWAY_CONFIG;
    "seat-table": directories::edit_directory, [0; 64];
    "directory-delta": directories::apply_delta, directories::build_delta();
    "grants": grants::verify_answer, grants::sign_answer(0).encode_to_vec();
    "aggregate": grants::verify_aggregate, grants::build_aggregate();
    "device-link": contacts::open_link, contacts::build_link();
    "address-code": contacts::request_contact, contacts::build_address();
    "invite-content": decode_invite_content, contacts::build_rotated_invite();
    "segment-name": |input| decode_text(input, list_segment), SEGMENT.to_string();
}

/// Decodes `input` with the decoder that its first byte selects.
pub fn decode_input(input: &[u8]) {
    if let Some((decoder, content)) =
        input.split_first().and_then(|(index, content)| Some((DECODERS.get(*index as usize)?, content)))
    {
        (decoder.decode)(content);
    }
}

/// Writes one input for each decoder into the target's default corpus.
pub fn write_seeds() {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("corpus/decoders");
    std::fs::create_dir_all(&directory).unwrap();
    for (index, Decoder { name, build_seed, .. }) in (0..).zip(DECODERS) {
        std::fs::write(directory.join(name), [vec![index], build_seed()].concat()).unwrap();
    }
}

/// Returns the decoders that refuse their own seed, from which the fuzzer would reach little.
pub fn list_invalid_seeds() -> Vec<&'static str> {
    let invalid = DECODERS.iter().filter(|decoder| !(decoder.decode)(&(decoder.build_seed)()));
    invalid.map(|decoder| decoder.name).collect()
}

fn decode_text(input: &[u8], decode: impl FnOnce(&str) -> bool) -> bool {
    str::from_utf8(input).is_ok_and(decode)
}

fn build_frames() -> Vec<u8> {
    let write = wire::Write { message: Some(build_certificate()), ..Default::default() };
    let mut stream = Vec::new();
    encode_frame(&wire::PeerFrame { body: Some(wire::peer_frame::Body::Write(write)) }, &mut stream);
    encode_frame(&wire::ClientFrame::default(), &mut stream);
    stream
}

/// The frames must not depend on how the stream is cut into reads.
fn decode_frames(input: &[u8]) -> bool {
    let split_stream = |read_bytes| {
        let (mut decoder, mut frames) = (FrameDecoder::default(), Vec::new());
        for read in input.chunks(read_bytes) {
            decoder.push_bytes(read);
            frames.extend(std::iter::from_fn(|| decoder.pop_frame(4096).ok()?));
        }
        frames
    };
    let frames = split_stream(usize::MAX);
    assert_eq!(frames, split_stream(3));
    let decode_frame = |frame: &Bytes| {
        wire::PeerFrame::decode(frame.clone()).is_ok()
            | wire::ClientFrame::decode(frame.clone()).is_ok()
            | wire::ProxyFrame::decode(frame.clone()).is_ok()
    };
    frames.iter().all(decode_frame)
}

fn build_certificate() -> wire::CertifiedEnvelope {
    TEST.certify(TEST.make_envelope(&MEMBERS[0], 0, FIRST_EPOCH, [7; 16].into(), b"text")).to_wire()
}

/// No edit may yield a certificate for another message.
fn decode_certificate(input: &[u8]) -> bool {
    static ORIGINAL: LazyLock<wire::CertifiedEnvelope> = LazyLock::new(build_certificate);
    let Ok(message) = wire::CertifiedEnvelope::decode(input) else { return false };
    let certified = CertifiedMessage::from_wire(message, TEST.roster(), &SignatureChecker::default());
    certified.map(|certified| assert!(certified.to_wire().envelope == ORIGINAL.envelope)).is_ok()
}

fn build_checkpoint() -> Bytes {
    let update = selkie_harness::Registry::new(&TEST, &*MEMBERS).make_checkpoint(&TEST, FIRST_EPOCH.start_time());
    update.unwrap().checkpoint.unwrap().checkpoint
}

fn extract_directory(input: &[u8]) -> bool {
    wire::View::decode(input).is_ok_and(|view| view.extract_directory(TEST.directory.encoded()).is_ok())
}

fn decode_directory_history(input: &[u8]) -> bool {
    let stored = wire::DirectoryHistory::decode(input).unwrap_or_default();
    let Some(mut history) = DirectoryHistory::from_wire(&stored, &TEST.directory) else { return false };
    history.append_version(&TEST.network.genesis);
    history.build_delta(TEST.directory.hash()).is_some()
}

fn decode_directory(input: &[u8]) -> bool {
    let Ok(directory) = Directory::decode(&TEST.network, Bytes::copy_from_slice(input)) else { return false };
    directory.get_custodians(FIRST_EPOCH, [7; 8].into(), selkie_protocol::Epoch(u64::MAX));
    true
}

/// A valid request of each kind.
pub(crate) fn build_registry_requests(test: &TestNetwork) -> Vec<wire::RegistryRequest> {
    let (network_id, owner) = (&test.network.id.0, OwnerKey::from_seed(&[1; 32]));
    let (commitment, owner_key) =
        (*MEMBERS[0].compute_commitment().as_bytes(), Bytes::copy_from_slice(owner.get_public_key().as_bytes()));
    let sign = |statement| Bytes::copy_from_slice(&owner.sign_statement(network_id, statement));
    let voucher = wire::Voucher {
        owner_key: owner_key.clone(),
        signature: ISSUER.issue_voucher(network_id, &owner).unwrap().signature.into(),
    };
    let bodies = [
        registry_request::Body::Register(wire::Register {
            voucher: Some(voucher),
            commitment: commitment.to_vec().into(),
            signature: sign(selkie_voucher::Statement::Register { commitment: &commitment }),
        }),
        registry_request::Body::Withdraw(wire::Withdraw {
            commitment: commitment.to_vec().into(),
            signature: sign(selkie_voucher::Statement::Withdraw { commitment: &commitment }),
            owner_key,
            expiry_time_ms: None,
        }),
        registry_request::Body::GetBucket(wire::GetBucket::default()),
        registry_request::Body::ChangeKeys(test.rotate_root().to_change()),
    ];
    let removal = operator_command::Action::RemoveRelay(test.relay_keys[4].public_key().as_bytes().to_vec().into());
    let command = selkie_registry::sign_command(&test.network, &test.operator_keys, 0, removal);
    bodies.into_iter().map(|body| wire::RegistryRequest { body: Some(body) }).chain([command]).collect()
}

fn decode_registry_request(input: &[u8]) -> bool {
    static KEYS: LazyLock<selkie_registry::RequestKeys> = LazyLock::new(|| {
        let set_issuer = |grants: &mut wire::Grants| grants.issuer_keys = vec![ISSUER.get_public_key().to_der().into()];
        let keys = TEST.network.keys.edit_grants(&TEST.operator_keys, set_issuer).unwrap();
        selkie_registry::RequestKeys::new(&TEST.network, &keys.into())
    });
    wire::RegistryRequest::decode(input)
        .is_ok_and(|request| selkie_registry::verify_request(&TEST.network, &KEYS, &request).is_ok())
}

fn open_reply_stream() -> (ReplyOpener, ReplySealer) {
    let (keys, kind, rng) = (&TEST.relay_keys[0], RequestKind::Tree, &mut create_rng());
    let (sealed, opener) = seal_request(&keys.sealing_key(), kind, &wire::GetTree::default(), rng).unwrap();
    (opener, open_request::<wire::GetTree>(keys, kind, &sealed, rng).unwrap().1)
}

fn decode_key_file(input: &[u8]) -> bool {
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(file.path(), input).unwrap();
    selkie_relay::read_key_file(file.path()).is_ok()
}

fn decode_network_file(input: &[u8]) -> bool {
    let check_round_trip = |network: Network| assert!(Network::parse(&network.to_toml()).unwrap().id == network.id);
    decode_text(input, |text| Network::parse(text).map(check_round_trip).is_ok())
}

fn read_vector(pointer: &str) -> Vec<u8> {
    static VECTORS: LazyLock<serde_json::Value> = LazyLock::new(|| {
        serde_json::from_str(include_str!("../../../crates/selkie-groth16/tests/vectors/groth16-bls12-381.json"))
            .unwrap()
    });
    serde_json::to_vec(VECTORS.pointer(pointer).unwrap()).unwrap()
}

static VECTOR_KEY: LazyLock<VerifyingKey> =
    LazyLock::new(|| snarkjs::read_key(&read_vector("/verifying_key")).unwrap());

/// The vectorized and the portable verifier must agree, on the proof alone and on a batch with valid ones.
fn verify_proof(input: &[u8]) -> bool {
    static VERIFIERS: LazyLock<[Verifier; 2]> =
        LazyLock::new(|| [Verifier::new(&VECTOR_KEY), Verifier::new_portable(&VECTOR_KEY)]);
    let Ok(proof) = Proof::from_bytes(input) else { return false };
    let valid = snarkjs::read_proof(&read_vector("/valid/0/proof")).unwrap();
    let public_inputs = &snarkjs::read_public_inputs(&read_vector("/valid/0/public_inputs")).unwrap();
    let [vectorized, portable] = VERIFIERS.each_ref().map(|verifier| verifier.verify(&proof, public_inputs));
    assert_eq!(vectorized, portable);
    let batch = [&valid, &proof, &valid, &valid, &valid].map(|proof| Statement { proof, public_inputs });
    assert_eq!(VERIFIERS[0].fork().verify_batch(&batch), [Ok(()), portable, Ok(()), Ok(()), Ok(())]);
    portable.is_ok()
}

fn decode_verifying_key(input: &[u8]) -> bool {
    VerifyingKey::from_bytes(input).map(|key| assert_eq!(key.to_bytes(), input)).is_ok()
}

fn build_tree() -> MerkleTree {
    MerkleTree::from_leaves(&MEMBERS.each_ref().map(|secret| secret.compute_commitment().into())).unwrap()
}

/// Gives a tree snapshot the checksum of its content, which the fuzzer could not find.
fn fix_checksum(snapshot: &[u8]) -> Vec<u8> {
    match snapshot.split_last_chunk::<32>() {
        Some((start @ [_, content @ ..], _)) => [start, blake3::hash(content).as_bytes()].concat(),
        _ => snapshot.into(),
    }
}

fn build_segment() -> Vec<u8> {
    let disk = Arc::new(MemoryDisk::new());
    Storage::new(disk.clone()).unwrap().append(SEGMENT, ["first", "", "third"]).unwrap();
    disk.read_at(&SEGMENT.to_string(), 0, 1024).unwrap()
}

/// Whatever a readable file holds, an appended record must follow its intact records.
fn decode_segment(input: &[u8]) -> bool {
    let disk = Arc::new(MemoryDisk::new());
    disk.write_at(&SEGMENT.to_string(), 0, input).unwrap();
    let storage = Storage::new(disk.clone()).unwrap();
    let Ok(mut expected) = storage.scan(SEGMENT) else { return false };
    expected.push((storage.append(SEGMENT, ["new"]).unwrap()[0], "new".into()));
    assert_eq!(Storage::new(disk).unwrap().scan(SEGMENT).unwrap(), expected);
    true
}

/// A listed segment must be the file that was found.
fn list_segment(file_name: &str) -> bool {
    let disk = Arc::new(MemoryDisk::new());
    disk.write_at(file_name, 0, &build_segment()).unwrap();
    let numbers = Storage::new(disk).unwrap().list(SEGMENT.kind).unwrap();
    numbers.first().map(|&number| assert_eq!(SegmentId { number, ..SEGMENT }.to_string(), file_name)).is_some()
}

fn decode_invite(input: &[u8]) -> bool {
    decode_text(input, |text| {
        text.parse().map(|invite: Invite| assert_eq!(invite.to_code().parse(), Ok(invite))).is_ok()
    })
}

/// The input is the version in the label, and the content. The checksum is added.
fn decode_invite_content(input: &[u8]) -> bool {
    let Some((&version, content)) = input.split_first() else { return false };
    let Ok(invite) = write_code(&format!("selkie-invite{}-", char::from(version)), content).parse::<Invite>() else {
        return false;
    };
    contacts::use_member(|client| {
        client.join_channel("group", &Invite::from_bytes([2; 32])).unwrap();
        _ = client.apply_rotation("group", &invite);
        client.join_channel("other", &invite).is_ok() | client.export_identity().is_ok()
    })
}

/// The fixture's content, followed by a field that replaces its network id.
fn read_identity_content() -> Vec<u8> {
    [&read_code(IDENTITY_LABEL, IDENTITY_CODE)[..], &[0x0a, 32], &TEST.network.id.0].concat()
}

/// Returns the content of `code`, without its checksum.
pub(crate) fn read_code(label: &str, code: &str) -> Vec<u8> {
    let content = BASE32_NOPAD.decode(code.trim()[label.len()..].to_uppercase().as_bytes()).unwrap();
    content[..content.len() - 5].into()
}

/// Returns the code that has `content` and the right checksum.
fn write_code(label: &str, content: &[u8]) -> String {
    let checksum = blake3::derive_key("selkie code checksum v1", &[label.as_bytes(), content].concat());
    format!("{label}{}", BASE32_NOPAD.encode(&[content, &checksum[..5]].concat()))
}

/// Calls `body` with an empty client. Its runtime never runs, so it dials nothing.
fn use_client<T>(body: impl FnOnce(&Client) -> T) -> T {
    let runtime = create_paused_runtime();
    let _context = runtime.enter();
    body(&Client::open_with(None, Environment::new(TEST.network.clone())).unwrap())
}

fn import_identity(content: &[u8]) -> bool {
    use_client(|client| client.import_identity(&write_code(IDENTITY_LABEL, content)).is_ok())
}

fn decode_workload(input: &[u8]) -> bool {
    decode_text(input, |text| Workload::parse(text).and_then(|workload| workload.scale(0.05)).is_ok())
}
