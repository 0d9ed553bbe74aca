//! Stands between a phone and its relays with the relays' keys, so that it can edit the plaintext of sealed replies.

use std::collections::HashMap;

use prost::Message;
use selkie_protocol::wire::{self, client_frame, proxy_frame};
use selkie_protocol::{RelayId, ReplyOpener, ReplySealer, RequestKind, open_request, seal_request};

use crate::fixture::{TEST, create_rng};
use crate::mutator::Mutator;

/// For each request id, the context toward the relay and the one toward the phone.
#[derive(Default)]
pub(super) struct Tamperer(HashMap<u64, (ReplyOpener, ReplySealer)>);

impl Tamperer {
    /// Opens a sealed request, and seals it again under a context of its own.
    pub fn take_over_request(&mut self, frame: &mut wire::ClientFrame) {
        let Some(client_frame::Body::Forward(forward)) = &mut frame.body else { return };
        let contexts = match forward.kind() {
            RequestKind::Publish => reseal_request::<wire::Publish>(forward),
            RequestKind::Subscribe => reseal_request::<wire::Subscribe>(forward),
            RequestKind::Read => reseal_request::<wire::Read>(forward),
            RequestKind::Tree => reseal_request::<wire::GetTree>(forward),
            RequestKind::Registry | RequestKind::Unspecified => reseal_request::<wire::RegistryRequest>(forward),
        };
        self.0.insert(frame.request_id, contexts);
    }

    /// Seals a reply for the phone, and edits its plaintext or any other frame if there is a `mutator`.
    pub fn pass_frame(&mut self, mut frame: wire::ProxyFrame, mutator: Option<&mut Mutator>) -> wire::ProxyFrame {
        let Some(proxy_frame::Body::Reply(sealed)) = &mut frame.body else {
            return mutator.and_then(|mutator| mutator.mutate_message(&frame).ok()).unwrap_or(frame);
        };
        let (opener, sealer) = self.0.get_mut(&frame.request_id).unwrap();
        let reply = wire::Reply { body: Some(opener.open_reply(&sealed.ciphertext).unwrap()) };
        let edited = mutator.and_then(|mutator| mutator.mutate_message(&reply).ok()?.body);
        sealed.ciphertext = sealer.seal_reply(edited.or(reply.body).unwrap());
        frame
    }
}

fn reseal_request<T: Message + Default>(forward: &mut wire::Forward) -> (ReplyOpener, ReplySealer) {
    let (keys, kind, rng) = (TEST.get_keys(RelayId(forward.relay_id)), forward.kind(), &mut create_rng());
    let (request, sealer) = open_request::<T>(keys, kind, &forward.sealed, rng).unwrap();
    let (sealed, opener) = seal_request(&keys.sealing_key(), kind, &request, rng).unwrap();
    forward.sealed = sealed;
    (opener, sealer)
}
