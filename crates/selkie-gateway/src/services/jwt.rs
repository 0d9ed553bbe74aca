//! ES256 JSON Web Tokens (RFC 7519), with which VAPID and APNs authenticate the gateway.

use std::time::Duration;

use aws_lc_rs::rand::SystemRandom;
use aws_lc_rs::signature::EcdsaKeyPair;
use data_encoding::BASE64URL_NOPAD;
use parking_lot::Mutex;
use selkie_protocol::Timestamp;
use serde_json::Value;

use crate::gateway::read_clock;

/// APNs refuses a token that is older than an hour, and more than one new token in 20 minutes.
const RENEWAL_INTERVAL: Duration = Duration::from_secs(40 * 60);
const MIN_REJECTION_INTERVAL: Duration = Duration::from_secs(20 * 60);

pub(super) fn sign_jwt(key: &EcdsaKeyPair, header: &Value, claims: &Value) -> String {
    let input = [header, claims].map(|part| BASE64URL_NOPAD.encode(part.to_string().as_bytes())).join(".");
    let signature = key.sign(&SystemRandom::new(), input.as_bytes()).expect("a valid key signs any message");
    format!("{input}.{}", BASE64URL_NOPAD.encode(signature.as_ref()))
}

#[derive(Default)]
pub(super) struct CachedAuthorization {
    /// An `Authorization` header and the time of its creation.
    header: Mutex<(Timestamp, String)>,
    rejection_time: Mutex<Timestamp>,
}

impl CachedAuthorization {
    /// `create` takes the Unix time in seconds.
    pub fn get_or_renew(&self, create: impl FnOnce(u64) -> String) -> String {
        let mut cached = self.header.lock();
        let now = read_clock();
        if !(cached.0..cached.0 + RENEWAL_INTERVAL).contains(&now) {
            *cached = (now, create(now.0 / 1000));
        }
        cached.1.clone()
    }

    /// Has the next call renew `header`, which a service has refused as expired, unless that has happened recently.
    pub fn discard_header(&self, header: &str) {
        let (mut cached, mut time, now) = (self.header.lock(), self.rejection_time.lock(), read_clock());
        if cached.1 == header && !(*time..*time + MIN_REJECTION_INTERVAL).contains(&now) {
            (*cached, *time) = (Default::default(), now);
        }
    }
}
