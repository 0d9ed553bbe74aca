//! Stands between a phone and its relays with the relays' keys, so that it can edit the plaintext of sealed replies.

use std::collections::HashMap;

use selkie_protocol::wire::{self, client_frame, proxy_frame};
use selkie_protocol::{RelayId, ReplyOpener, ReplySealer};
use selkie_sim::mutator::{Mutator, reseal_request};

use crate::fixture::{TEST, create_rng};

/// For each request id, the context toward the relay and the one toward the phone.
#[derive(Default)]
pub(super) struct Tamperer(HashMap<u64, (ReplyOpener, ReplySealer)>);

impl Tamperer {
    /// Opens a sealed request, and seals it again under a context of its own.
    pub fn take_over_request(&mut self, frame: &mut wire::ClientFrame) {
        let Some(client_frame::Body::Forward(forward)) = &mut frame.body else { return };
        let keys = TEST.get_keys(RelayId(forward.relay_id));
        let contexts = reseal_request(keys, forward.kind(), &mut forward.sealed, &mut create_rng()).unwrap();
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
