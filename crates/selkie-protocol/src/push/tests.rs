use bytes::Bytes;
use data_encoding::BASE64URL_NOPAD;
use prost::Message;
use rand::SeedableRng;
use rand::rngs::ChaCha20Rng;
use selkie_rln::{Nullifier, Signal};

use super::web_push::{KeyPair, ReceiverKeys};
use super::*;
use crate::testing::TestNetwork;
use crate::{Directory, Envelope, Epoch, RelayKeys, Tag, Timestamp, wire};

const EPOCH: Epoch = Epoch(30_000_000);

fn seal_tokens(keys: &RelayKeys, address_count: u8, min_count: usize) -> Result<Tokens, crate::Rejection> {
    let test = TestNetwork::new(7);
    let (public_key, sealing_key) = (keys.public_key(), keys.sealing_key());
    let gateway =
        GatewayInfo { id: public_key.into(), public_key, sealing_key, name: "a".into(), address: "a:1".into() };
    let mut directory = wire::Directory::decode(test.network.genesis.encoded().clone()).unwrap();
    directory.gateways.push(gateway.to_wire());
    let directory = Directory::decode(&test.network, directory.encode_to_vec().into()).unwrap();
    let addresses = Vec::from_iter(
        (0..address_count).map(|index| PushAddress { gateway_id: gateway.id, handle: Handle([index; 16]) }),
    );
    let rng = &mut ChaCha20Rng::seed_from_u64(address_count.into());
    Tokens::seal(&directory, &addresses, min_count, EPOCH, &HintKey::derive(b"chat"), &[5; 16], rng)
}

#[test]
fn tokens_are_padded_and_open_only_at_their_gateway() {
    let (keys, other_keys) = (RelayKeys::from_seed(&[1; 32]), RelayKeys::from_seed(&[2; 32]));
    for (address_count, min_count, expected) in [(0, 0, 0), (0, 1, 4), (1, 0, 4), (5, 4, 16), (64, 0, 64)] {
        let tokens = seal_tokens(&keys, address_count, min_count).unwrap();
        assert_eq!(tokens.as_slice().len(), expected);
        let contents = Vec::from_iter(tokens.as_slice().iter().filter_map(|token| TokenContent::open(&keys, token)));
        let hints = std::collections::HashSet::<Hint>::from_iter(contents.iter().map(|content| content.hint));
        assert_eq!(hints.len(), usize::from(address_count));
        for TokenContent { epoch, hint, .. } in contents {
            assert!(epoch == EPOCH && HintKey::derive(b"chat").has_created(epoch, &hint));
            assert!(!HintKey::derive(b"chat").has_created(epoch.next(), &hint));
            assert!(!HintKey::derive(b"other").has_created(epoch, &hint));
        }
        assert!(tokens.as_slice().iter().all(|token| TokenContent::open(&other_keys, token).is_none()));
    }
    assert!(seal_tokens(&keys, 65, 0).is_err());
    let token = seal_tokens(&keys, 4, 0).unwrap().as_slice()[0];
    for bit in 0..8 * TOKEN_BYTES {
        let mut forged = token;
        forged[bit / 8] ^= 1 << (bit % 8);
        assert!(TokenContent::open(&keys, &forged).is_none(), "bit {bit}");
    }
}

#[test]
fn the_signal_covers_the_tokens_by_their_hash() {
    let (tag, payload, nullifier) =
        (Tag::from([3; 16]), Bytes::from(vec![4; 320]), Nullifier::from_bytes(&[1; 32]).unwrap());
    let plain = Envelope::new(EPOCH, tag, payload.clone(), nullifier).unwrap();
    assert_eq!(
        plain.ballot().x,
        Signal::derive("selkie signal v1", &[tag.as_bytes(), &EPOCH.0.to_le_bytes(), &payload])
    );
    let tokens = seal_tokens(&RelayKeys::from_seed(&[1; 32]), 1, 0).unwrap();
    let envelope = Envelope::with_tokens(EPOCH, tag, payload, tokens, nullifier).unwrap();
    assert_ne!(envelope.id(), plain.id());
    let mut stripped = envelope.clone();
    stripped.remove_tokens();
    let stripped = stripped.to_wire();
    let decoded = Envelope::from_wire(Some(stripped.clone())).unwrap();
    assert!(stripped.tokens.is_empty() && decoded.id() == envelope.id());
    assert!(envelope.require_tokens().is_ok() && plain.require_tokens().is_ok() && decoded.require_tokens().is_err());
    for tokens in [vec![0; 4 * TOKEN_BYTES], vec![0; TOKEN_BYTES], vec![0; 65 * TOKEN_BYTES], vec![0; 161]] {
        assert!(Envelope::from_wire(Some(wire::Envelope { tokens: tokens.into(), ..envelope.to_wire() })).is_err());
    }
    assert!(Envelope::from_wire(Some(wire::Envelope { token_hash: Bytes::new(), ..envelope.to_wire() })).is_err());
}

fn build_list(time_ms: u64, numbers: std::ops::RangeInclusive<u8>) -> WakeList {
    let wakes = numbers.clone().map(|slot| Wake { slot, epoch: EPOCH, hint: Hint([slot; 12]) }).collect();
    WakeList { time: Timestamp(time_ms), start_time: Timestamp(1), last_number: (*numbers.end()).into(), wakes }
}

#[test]
fn pushes_have_one_length_and_open_only_on_their_device() {
    let rng = &mut ChaCha20Rng::seed_from_u64(1);
    let (secret, other_secret) = (DeviceSecret::generate(rng), DeviceSecret::generate(rng));
    let Some(wire::push_endpoint::Service::WebPush(endpoint)) = secret.build_web_push_endpoint(String::new()).service
    else {
        panic!("expected a Web Push endpoint")
    };
    for push in [Push::Test { code: [7; 16] }, Push::Wakes(build_list(5, 1..=1)), Push::Wakes(build_list(5, 3..=18))] {
        let sealed = secret.derive_push_key().seal_push(&push, rng);
        assert_eq!(sealed.len(), PUSH_BYTES);
        for bytes in [encrypt_web_push(&endpoint, &sealed, rng).unwrap(), sealed] {
            assert!(secret.open_push(&bytes).unwrap() == push);
            assert!(other_secret.open_push(&bytes).is_err() && secret.open_push(&bytes[1..]).is_err());
        }
    }
}

#[test]
fn the_cursor_skips_replays_and_reports_gaps() {
    let mut cursor = PushCursor::default();
    for (time_ms, numbers, expected_slots, expected_gap) in [
        (10, 1..=2, &[1, 2][..], false),
        (10, 1..=2, &[], false),
        (11, 1..=2, &[], false),
        (12, 2..=3, &[3], false),
        (14, 5..=5, &[5], true),
        (13, 4..=4, &[], false),
        (15, 2..=2, &[2], true),
    ] {
        let list = build_list(time_ms, numbers);
        let (wakes, has_gap) = cursor.advance(&list);
        assert_eq!((&Vec::from_iter(wakes.iter().map(|wake| wake.slot))[..], has_gap), (expected_slots, expected_gap));
    }
}

#[test]
fn web_push_matches_the_example_of_rfc_8291() {
    let decode = |text: &str| BASE64URL_NOPAD.decode(text.as_bytes()).unwrap();
    let receiver = ReceiverKeys {
        key_pair: KeyPair::from_scalar(&decode("q1dXpw3UpT5VOmu_cf_v6ih07Aems3njxI-JWgLcM94")).unwrap(),
        auth_secret: decode("BTBZMqHH6r4Tts7J_aSIgg").try_into().unwrap(),
    };
    let sender = KeyPair::from_scalar(&decode("yfWPiYE-n46HLnH0KqZOF1fJJU3MYrct3AELtAQ-oRw")).unwrap();
    let plaintext = b"When I grow up, I want to be a watermelon";
    let expected = decode(
        "DGv6ra1nlYgDCS1FRnbzlwAAEABBBP4z9KsN6nGRTbVYI_c7VJSPQTBtkgcy27mlmlMoZIIgDll6e3vCYLocInmYWAmS6TlzAC8wEqKK6PBru3jl7A_\
         yl95bQpu6cVPTpK4Mqgkf1CXztLVBSt2Ks3oZwbuwXPXLWyouBWLVWGNWQexSgSxsj_Qulcy4a-fN",
    );
    let body = sender.encrypt(&receiver.to_endpoint(String::new()), &decode("DGv6ra1nlYgDCS1FRnbzlw"), plaintext);
    assert_eq!(body.as_ref(), Some(&expected));
    assert_eq!(receiver.decrypt(&expected).unwrap(), plaintext);
}
