//! Each test names a lie that has hurt a network, and expects some seed to tell it.

use selkie_protocol::wire::{chain_message, reply};
use selkie_protocol::{RequestKind, seal_request};

use super::*;

const SEED_COUNT: u64 = 4_000;
const PEERS: [RelayId; 2] = [RelayId(1), RelayId(2)];

fn start_tamperer(seed: u64, excluded_codes: &'static [RejectionCode]) -> Tamperer {
    let mut tamperer = Tamperer::new(Arc::new(RelayKeys::from_seed(&[0; 32])), TamperSettings { seed, excluded_codes });
    tamperer.is_active = true;
    for peer in PEERS {
        tamperer.intercept_event(&mut Event::LinkUp(peer), &mut Vec::new());
    }
    tamperer
}

/// Returns what leaves within 25 ms when the relay sends `bodies` to its first peer.
fn send_frames(tamperer: &mut Tamperer, bodies: impl IntoIterator<Item = Body>) -> Vec<(RelayId, Body)> {
    let actions = bodies.into_iter().map(|body| Action::Send(PEERS[0], wire::PeerFrame { body: Some(body) }));
    let mut actions = actions.filter_map(|action| tamperer.falsify_action(action)).collect();
    tamperer.uptime += Duration::from_millis(25);
    tamperer.release_actions(&mut actions);
    let get_frame = |action| if let Action::Send(target, frame) = action { Some((target, frame.body?)) } else { None };
    actions.into_iter().filter_map(get_frame).collect()
}

fn receive_frame(tamperer: &mut Tamperer, body: Body) -> (Body, Vec<Action>) {
    let (mut event, mut actions) = (Event::Frame(PEERS[0], wire::PeerFrame { body: Some(body) }), Vec::new());
    tamperer.intercept_event(&mut event, &mut actions);
    let Event::Frame(_, frame) = event else { unreachable!() };
    (frame.body.unwrap(), actions)
}

fn build_stream_reply(ciphertext: Bytes) -> Body {
    let body = Some(stream_reply::Body::Reply(wire::SealedReply { ciphertext, ..Default::default() }));
    Body::StreamReply(wire::StreamReply { body, ..Default::default() })
}

/// Returns what a subscriber decrypts when the relay answers it with `replies`.
fn serve_subscription(tamperer: &mut Tamperer, stays_active: bool, replies: &[reply::Body]) -> Vec<reply::Body> {
    let (keys, kind, rng) = (tamperer.keys.clone(), RequestKind::Subscribe, &mut derive_rng(0, "test", 0));
    let (sealed, mut opener) = seal_request(&keys.sealing_key(), kind, &wire::Subscribe::default(), rng).unwrap();
    let open = Body::StreamOpen(wire::StreamOpen { kind: kind.into(), sealed, ..Default::default() });
    let (Body::StreamOpen(open), _) = receive_frame(tamperer, open) else { unreachable!() };
    let (_, mut sealer) = selkie_protocol::open_request::<wire::Subscribe>(&keys, kind, &open.sealed, rng).unwrap();
    tamperer.is_active = stays_active;
    let frames =
        send_frames(tamperer, replies.iter().map(|reply| build_stream_reply(sealer.seal_reply(reply.clone()))));
    let open_frame = |(_, body)| match body {
        Body::StreamReply(wire::StreamReply { body: Some(stream_reply::Body::Reply(sealed)), .. }) => {
            opener.open_reply(&sealed.ciphertext).ok()
        }
        _ => None,
    };
    frames.into_iter().filter_map(open_frame).collect()
}

#[test]
fn received_checkpoint_is_passed_on_with_surplus_signatures() {
    let signatures = vec![wire::ReplicaSignature { signer_index: 1, signature: vec![1; 64].into() }];
    let original = wire::SignedCheckpoint { checkpoint: vec![2; 100].into(), signatures };
    let update =
        chain_message::Body::Update(wire::ChainUpdate { checkpoint: Some(original.clone()), ..Default::default() });
    let is_padded = |action| {
        let Action::Send(target, wire::PeerFrame { body: Some(Body::Chain(message)) }) = action else { return false };
        let Some(chain_message::Body::Update(wire::ChainUpdate { checkpoint: Some(padded), .. })) = message.body else {
            return false;
        };
        target == PEERS[1]
            && padded.checkpoint == original.checkpoint
            && padded.signatures.starts_with(&original.signatures)
            && padded.encoded_len() > 100_000
    };
    let frame = Body::Chain(wire::ChainMessage { body: Some(update) });
    assert!(
        (0..SEED_COUNT).flat_map(|seed| receive_frame(&mut start_tamperer(seed, &[]), frame.clone()).1).any(is_padded)
    );
}

#[test]
fn every_reply_becomes_an_unsealed_bad_proof_unless_that_code_is_excluded() {
    let count_refusals = |seed, excluded_codes| {
        let frames = send_frames(&mut start_tamperer(seed, excluded_codes), vec![build_stream_reply(Bytes::new()); 5]);
        let is_refusal = |(_, body): &&(RelayId, Body)| {
            matches!(body, Body::StreamReply(wire::StreamReply { body: Some(stream_reply::Body::Refusal(refusal)), .. })
                if refusal.code() == RejectionCode::BadProof)
        };
        frames.iter().filter(is_refusal).count()
    };
    let seed = (0..SEED_COUNT).find(|seed| count_refusals(*seed, &[]) == 5).unwrap();
    assert_eq!(count_refusals(seed, &[RejectionCode::BadProof]), 0);
}

#[test]
fn fanout_withholds_a_delivery_and_completes_the_epoch() {
    let replies = [reply::Body::Delivery(Default::default()), reply::Body::EpochComplete(Default::default())];
    let is_withheld = |seed: &u64| serve_subscription(&mut start_tamperer(*seed, &[]), true, &replies) == replies[1..];
    let seed = (0..SEED_COUNT).find(is_withheld).unwrap();
    assert!(
        serve_subscription(&mut start_tamperer(seed, &[]), false, &replies) == replies,
        "the stream outlives the fault"
    );
}

#[test]
fn replication_is_edited_only_by_a_follower() {
    let body = Some(wire::registry_message::Body::Replication(vec![1; 40].into()));
    let original = Body::Registry(wire::RegistryMessage { body });
    let is_edited = |seed, is_registry_leader| {
        let mut tamperer = Tamperer { is_registry_leader, ..start_tamperer(seed, &[]) };
        send_frames(&mut tamperer, [original.clone()]).iter().any(|(_, body)| *body != original)
    };
    assert!(!is_edited((0..SEED_COUNT).find(|seed| is_edited(*seed, false)).unwrap(), true));
}
