//! What gateways and phones decode for push.

use std::sync::LazyLock;

use prost::Message;
use selkie_protocol::push::{
    DeviceSecret, GatewayInfo, GatewaySection, Handle, Hint, Push, PushCursor, TokenContent, Wake, WakeList,
    decode_token_batch, encrypt_web_push,
};
use selkie_protocol::wire::{self, push_endpoint::Service};
use selkie_protocol::{RelayKeys, Timestamp};

use crate::fixture::{FIRST_EPOCH, create_rng};

pub static SECRET: LazyLock<DeviceSecret> = LazyLock::new(|| DeviceSecret::from_bytes(&[1; 32]).unwrap());
static KEYS: LazyLock<RelayKeys> = LazyLock::new(|| RelayKeys::from_seed(&[2; 32]));

pub fn build_token_batch() -> Vec<u8> {
    let content = TokenContent { handle: Handle([3; 16]), epoch: FIRST_EPOCH, hint: Hint([4; 12]) };
    let token = content.seal(&KEYS.sealing_key(), &mut create_rng()).unwrap();
    wire::TokenBatch { tokens: token.to_vec().into(), has_lost_tokens: false }.encode_to_vec()
}

pub fn open_tokens(input: &[u8]) -> bool {
    let batch = wire::TokenBatch::decode(input).unwrap_or_default();
    decode_token_batch(&batch).is_ok_and(|tokens| tokens.iter().any(|token| TokenContent::open(&KEYS, token).is_some()))
}

pub fn build_push() -> Push {
    let wakes = vec![Wake { slot: 1, epoch: FIRST_EPOCH, hint: Hint([4; 12]) }];
    Push::Wakes(WakeList { time: Timestamp(9), start_time: Timestamp(1), last_number: 7, wakes })
}

pub fn build_web_push() -> Vec<u8> {
    let Some(Service::WebPush(endpoint)) = SECRET.build_web_push_endpoint(String::new()).service else {
        unreachable!()
    };
    let sealed = SECRET.derive_push_key().seal_push(&build_push(), &mut create_rng());
    encrypt_web_push(&endpoint, &sealed, &mut create_rng()).unwrap()
}

/// A push that is handled twice is new only once.
pub fn advance_cursor(input: &[u8]) -> bool {
    let Some(Push::Wakes(list)) = Push::decode(input) else { return false };
    let mut cursor = PushCursor { time: Timestamp(5), last_number: 5 };
    cursor.advance(&list);
    assert!(matches!(cursor.advance(&list), ([], false)));
    true
}

pub fn encrypt_for_endpoint(input: &[u8]) -> bool {
    match wire::PushEndpoint::decode(input).unwrap_or_default().service {
        Some(Service::WebPush(endpoint)) => encrypt_web_push(&endpoint, b"push", &mut create_rng()).is_ok(),
        _ => false,
    }
}

pub fn build_gateway_entry() -> String {
    toml::to_string(&GatewaySection::new(&KEYS, "name", "host:1")).unwrap()
}

pub fn decode_gateway_entry(input: &[u8]) -> bool {
    toml::from_slice::<GatewaySection>(input)
        .is_ok_and(|section| section.to_wire().and_then(GatewayInfo::from_wire).is_ok())
}
