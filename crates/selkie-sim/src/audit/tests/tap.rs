use prost::Message;
use selkie_protocol::wire::{self, peer_frame, store_message, validation_message};
use tracing_subscriber::prelude::*;

use super::model::{SUBJECTS, wrap_validation};
use crate::audit::Tap;
use crate::audit::capture::{Content, load_entries};

fn capture_contents(observe: impl FnOnce(&Tap)) -> Vec<Content> {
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
        (0..1_000)
            .for_each(|_| tap.observe_sent_frame(&build_frame(store_message::Body::Receipts(Default::default()))));
        tap.observe_sent_frame(&rare_frame);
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
            (0..7).for_each(|_| tap.observe_sent_frame(&build_vote(nullifier.as_bytes())));
        }
    });
    assert_eq!(watched.len(), SUBJECTS.nullifiers.len());
    let others = capture_contents(|tap| (0..100_000).for_each(|_| tap.observe_sent_frame(&build_vote(&[1; 32]))));
    assert!((100..300).contains(&others.len()), "{} frames", others.len());
}
