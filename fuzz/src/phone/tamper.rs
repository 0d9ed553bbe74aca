//! Stands between a phone and its relays with the relays' keys, so that it can edit the plaintext of sealed replies.

use std::collections::HashMap;

use selkie_protocol::wire::{self, client_frame, proxy_frame};
use selkie_protocol::{RelayId, ReplyOpener, ReplySealer, RequestKind, open_request, seal_request};
use selkie_sim::mutator::{Mutator, reseal_request};

use crate::fixture::{TEST, create_rng};

/// For each request id, the context toward the relay and the one toward the phone.
#[derive(Default)]
pub(super) struct Tamperer(HashMap<u64, (ReplyOpener, ReplySealer)>);

impl Tamperer {
    /// Opens a sealed request, and seals it again under a context of its own. A `mutator` edits the plaintext of a publish, the
    /// route and ticket of any request, and every other frame.
    pub fn take_over_request(&mut self, frame: &mut wire::ClientFrame, mut mutator: Option<&mut Mutator>) {
        let Some(client_frame::Body::Forward(forward)) = &mut frame.body else {
            if let Some(edited) = mutator.and_then(|mutator| mutator.mutate_message(frame).ok()) {
                *frame = edited;
            }
            return;
        };
        let (keys, kind, rng) = (TEST.get_keys(RelayId(forward.relay_id)), forward.kind(), &mut create_rng());
        let (mut opener, sealer) = reseal_request(keys, kind, &mut forward.sealed, rng).unwrap();
        if let Some(mutator) = mutator.as_mut().filter(|_| kind == RequestKind::Publish) {
            let publish: wire::Publish = open_request(keys, kind, &forward.sealed, rng).unwrap().0;
            let edited = mutator.mutate_message(&publish).unwrap_or(publish);
            (forward.sealed, opener) = seal_request(&keys.sealing_key(), kind, &edited, rng).unwrap();
        }
        if let Some(edited) = mutator.and_then(|mutator| mutator.mutate_message(forward).ok()) {
            (forward.second_hop_id, forward.ticket) = (edited.second_hop_id, edited.ticket);
        }
        self.0.insert(frame.request_id, (opener, sealer));
    }

    /// Seals a reply for the phone, and edits its plaintext or any other frame if there is a `mutator`. A reply that a relay
    /// has damaged passes as it is.
    pub fn pass_frame(&mut self, mut frame: wire::ProxyFrame, mutator: Option<&mut Mutator>) -> wire::ProxyFrame {
        let Some(proxy_frame::Body::Reply(sealed)) = &mut frame.body else {
            return mutator.and_then(|mutator| mutator.mutate_message(&frame).ok()).unwrap_or(frame);
        };
        if let Some((opener, sealer)) = self.0.get_mut(&frame.request_id)
            && let Ok(body) = opener.open_reply(&sealed.ciphertext)
        {
            let reply = wire::Reply { body: Some(body) };
            let edited = mutator.and_then(|mutator| mutator.mutate_message(&reply).ok()?.body);
            sealed.ciphertext = sealer.seal_reply(edited.or(reply.body).unwrap());
        }
        frame
    }
}

/// Moves the `pieces` of a shard write into its last frame, where the request can be opened, and leaves their frames empty.
pub(super) fn join_pieces(pieces: &mut Vec<u8>, frame: &mut wire::ClientFrame) {
    match &mut frame.body {
        Some(client_frame::Body::ShardPiece(piece)) => pieces.extend(std::mem::take(piece)),
        Some(client_frame::Body::Forward(forward)) if forward.kind() == RequestKind::ShardWrite => {
            forward.sealed = [&std::mem::take(pieces)[..], &forward.sealed].concat().into();
        }
        _ => {}
    }
}
