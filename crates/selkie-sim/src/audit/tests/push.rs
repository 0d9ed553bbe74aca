use data_encoding::HEXLOWER;
use prost::Message;
use selkie_protocol::push::TOKEN_BYTES;
use selkie_protocol::wire::{self, peer_frame::Body};

use super::model::{Model, SUBJECTS};
use super::tap::capture_contents;
use super::{assert_violations, list_violations, plant_leak};
use crate::audit::capture::{Content, Entry};
use crate::audit::inspector::Inspector;
use crate::audit::push::TokenScanner;
use crate::history::{Event, History};

fn get_nullifier() -> Vec<u8> {
    SUBJECTS.nullifiers.values().map(|(nullifier, _)| nullifier.as_bytes().to_vec()).min().unwrap()
}

fn build_write(tokens: Vec<u8>) -> wire::PeerFrame {
    let envelope = wire::Envelope { nullifier: get_nullifier().into(), tokens: tokens.into(), ..Default::default() };
    let message = Some(wire::CertifiedEnvelope { envelope: Some(envelope), ..Default::default() });
    wire::PeerFrame { body: Some(Body::Write(wire::Write { message, ..Default::default() })) }
}

fn build_batch(tokens: Vec<u8>) -> wire::PeerFrame {
    wire::PeerFrame { body: Some(Body::Tokens(wire::TokenBatch { tokens: tokens.into(), has_lost_tokens: false })) }
}

#[test]
fn handle_or_device_secret_at_a_relay_is_found() {
    let model = plant_leak(|send| send.forwarded_prefix = SUBJECTS.members[3].handle.0.into());
    assert_violations(&model, &["private_frames: relay 0: the push handle of member 3"]);
    let model = plant_leak(|send| send.stored_suffix = SUBJECTS.members[3].device_secret.expose_bytes().into());
    assert_violations(&model, &["private_disks: relay 0: the secret of member 3"]);
}

#[test]
fn tag_or_message_in_a_batch_of_tokens_is_found() {
    let mut model = plant_leak(|_| ());
    model.record_content(2, 0, Content::SentFrame(build_batch(get_nullifier()).encode_to_vec()));
    assert_violations(&model, &["private_frames: relay 2: an identifier of a message"]);
}

#[test]
fn token_on_a_disk_is_found() {
    let model = plant_leak(|send| send.stored_suffix = vec![0xee; TOKEN_BYTES]);
    let write =
        Entry { time_ms: 0, content: Content::SentFrame(build_write(vec![0xee; 4 * TOKEN_BYTES]).encode_to_vec()) };
    let mut inspector = Inspector::new(&SUBJECTS, &SUBJECTS.channels, []);
    inspector.token_scanner = TokenScanner::new(write.find_token().into_iter().collect());
    let violations = list_violations(model.inspect_relays(&inspector));
    assert!(violations[0].starts_with("private_disks: relay 0: a push token is in messages-0.seg"), "{violations:?}");
}

#[test]
fn tokens_that_share_a_forwarder_or_stay_among_their_stores_are_found() {
    let violations = |offsets: [u32; 2]| {
        list_violations(Model::generate(0, |send| send.forwarder_offsets = offsets).build_history())
    };
    assert_eq!(
        violations([9, 9]),
        ["scattered_tokens: stores pass all tokens of a message to one forwarder in 1536 of 1536 cases"]
    );
    assert_eq!(
        violations([3, 9]),
        ["scattered_tokens: stores pass a token to another of its stores in 1536 of 1536 cases"]
    );
}

#[test]
fn gateway_may_store_handles_but_log_none_and_hold_no_tag() {
    let (inspector, handle) = (Inspector::new(&SUBJECTS, &SUBJECTS.channels, []), SUBJECTS.members[3].handle.0);
    let judge_gateway = |file: &[u8], log: String| {
        let sample = inspector.inspect_gateway(&[("devices".into(), file.into())], log.as_bytes());
        list_violations(History { events: vec![Event::AuditSample(Box::new(sample))], ..History::default() })
    };
    assert_eq!(judge_gateway(&handle, "listening".into()), [""; 0]);
    let tag = SUBJECTS.channels[1].1.derive_tag(SUBJECTS.epochs[0]);
    assert_eq!(
        judge_gateway(tag.as_bytes(), HEXLOWER.encode(&handle)),
        [
            "private_gateway: a tag of channel 1 is in the gateway's devices",
            "private_gateway: the push handle of member 3 is in the gateway's log"
        ]
    );
}

#[test]
fn tap_records_the_forwarder_of_each_followed_token() {
    let forwarder = SUBJECTS.relays[4].0;
    let contents = capture_contents(|tap| {
        tap.observe_received_frame(forwarder, &build_write([[1; TOKEN_BYTES], [2; _]].concat()));
        tap.observe_sent_frame(forwarder, &build_batch([[2; TOKEN_BYTES], [3; _]].concat()));
    });
    let sent = Vec::from_iter(contents.iter().filter(|content| matches!(content, Content::SentToken { .. })));
    assert!(matches!(sent[..], [Content::SentToken { nullifier, forwarder_id }]
        if nullifier[..] == get_nullifier()[..8] && *forwarder_id == forwarder.0));
}
