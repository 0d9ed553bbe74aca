//! What the liar tells the phones that are connected to it.

use rand::seq::IndexedRandom;
use rand::{Rng, RngExt};
use selkie_protocol::wire::{self, proxy_frame};
use selkie_protocol::{Directory, Rejection, RejectionCode};

/// The share of views and replies that it falsifies. The others keep the phone connected.
const FALSIFIED_SHARE: f64 = 0.25;
const MAX_TIME_SHIFT_MS: i64 = 300_000;
/// Codes that would make a phone give up a message, its root or its clock. `SLASHED`, `NULLIFIER_USED` and `NO_QUORUM`
/// are left out, because the checker takes an attacker's report of those as evidence.
const FALSE_CODES: [RejectionCode; 5] = [
    RejectionCode::BadProof,
    RejectionCode::Malformed,
    RejectionCode::Unauthorized,
    RejectionCode::StaleRoot,
    RejectionCode::BadEpoch,
];

/// Returns a refusal that has no cause.
pub(super) fn forge_refusal(rng: &mut impl Rng) -> wire::Refusal {
    Rejection::new(*FALSE_CODES.choose(rng).expect("the list is not empty"), "forged").into()
}

/// Returns what the phone gets instead of `frame`, if anything.
pub(super) fn falsify_frame(
    mut frame: wire::ProxyFrame,
    directory: &Directory,
    rng: &mut impl Rng,
) -> Option<wire::ProxyFrame> {
    if !rng.random_bool(FALSIFIED_SHARE) {
        return Some(frame);
    }
    match frame.body.as_mut()? {
        proxy_frame::Body::View(view) if rng.random() => {
            view.time_ms = view.time_ms.saturating_add_signed(rng.random_range(-MAX_TIME_SHIFT_MS..MAX_TIME_SHIFT_MS));
        }
        proxy_frame::Body::View(view) => view.unreachable_relays = directory.relays().map(|relay| relay.id.0).collect(),
        proxy_frame::Body::Reply(reply) => match rng.random_range(0..4) {
            0 => return None,
            1 => reply.ciphertext = reply.ciphertext.iter().map(|byte| !byte).collect(),
            2 => reply.is_last = !reply.is_last,
            _ => frame.body = Some(proxy_frame::Body::Refusal(forge_refusal(rng))),
        },
        _ => {}
    }
    Some(frame)
}
