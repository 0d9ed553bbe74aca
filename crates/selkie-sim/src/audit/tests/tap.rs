use prost::Message;
use selkie_protocol::RelayId;
use selkie_protocol::wire::{self, peer_frame, store_message, validation_message};
use tracing_subscriber::prelude::*;

use super::model::{SUBJECTS, wrap_validation};
use crate::audit::Tap;
use crate::audit::capture::{Content, load_entries};

pub fn capture_contents(observe: impl FnOnce(&Tap)) -> Vec<Content> {
    let directory = tempfile::tempdir().unwrap();
    let relay_directory = directory.path().join("relay-0");
    let tap = Tap::create(&relay_directory.join("relay.toml")).unwrap();
    SUBJECTS.build_watchlist().save(directory.path()).unwrap();
    tap.synchronize();
    observe(&tap);
    tap.synchronize();
    load_entries(&relay_directory).unwrap().into_iter().map(|entry| entry.content).collect()
}

#[test]
fn rare_trace_statement_is_captured_among_frequent_ones() {
    let contents = capture_contents(|tap| {
        tracing::subscriber::with_default(tracing_subscriber::registry().with(tap.build_log_layer()), || {
            (0..100_000).for_each(|_| tracing::trace!(target: "dependency", "frequent"));
            tracing::trace!(target: "dependency", "rare");
        })
    });
    assert!(contents.len() < 100, "{} lines", contents.len());
    assert!(matches!(contents.last(), Some(Content::LogLine(line)) if line.ends_with(b"rare\n")));
}

#[test]
fn rare_store_message_is_captured_among_frequent_ones() {
    let build_frame =
        |body| wire::PeerFrame { body: Some(peer_frame::Body::Store(wire::StoreMessage { body: Some(body) })) };
    let rare_frame = build_frame(store_message::Body::ReceiptRefusal(Default::default()));
    let contents = capture_contents(|tap| {
        (0..1_000).for_each(|_| {
            tap.observe_sent_frame(RelayId(1), &build_frame(store_message::Body::Receipts(Default::default())))
        });
        tap.observe_sent_frame(RelayId(1), &rare_frame);
    });
    assert!(matches!(contents.last(), Some(Content::SentFrame(bytes)) if *bytes == rare_frame.encode_to_vec()));
}

#[test]
fn each_watched_frame_is_captured_once_and_others_are_sampled() {
    let build_vote = |nullifier: &[u8]| {
        let ballot = Some(wire::Ballot { nullifier: nullifier.to_vec().into(), ..Default::default() });
        wire::PeerFrame {
            body: Some(wrap_validation(validation_message::Body::Vote(wire::CastVote {
                ballot,
                ..Default::default()
            }))),
        }
    };
    let watched = capture_contents(|tap| {
        for (nullifier, _) in SUBJECTS.nullifiers.values() {
            (0..7).for_each(|_| tap.observe_sent_frame(RelayId(1), &build_vote(nullifier.as_bytes())));
        }
    });
    assert_eq!(watched.len(), SUBJECTS.nullifiers.len());
    let others =
        capture_contents(|tap| (0..100_000).for_each(|_| tap.observe_sent_frame(RelayId(1), &build_vote(&[1; 32]))));
    assert!((100..300).contains(&others.len()), "{} frames", others.len());
}

#[test]
fn fragmented_frames_are_captured_whole_in_both_directions() {
    let request = wire::StreamOpen { sealed: vec![7; 5_000].into(), ..Default::default() };
    let encoded = wire::PeerFrame { body: Some(peer_frame::Body::StreamOpen(request.clone())) }.encode_to_vec();
    let contents = capture_contents(|tap| {
        for (index, chunk) in encoded.chunks(2_000).enumerate() {
            let (data, is_first, is_last) = (chunk.to_vec().into(), index == 0, index == 2);
            let fragment = wire::Fragment { data, is_first, is_last, ..Default::default() };
            let frame = wire::PeerFrame { body: Some(peer_frame::Body::Fragment(fragment)) };
            tap.observe_sent_frame(RelayId(1), &frame);
            tap.observe_received_frame(RelayId(1), &frame);
        }
    });
    let [Content::SentFrame(sent), Content::Request { request: received, .. }] = &contents[..] else {
        panic!("{} entries are not one sent frame and one request", contents.len());
    };
    assert!(*sent == encoded && *received == request.encode_to_vec());
}
