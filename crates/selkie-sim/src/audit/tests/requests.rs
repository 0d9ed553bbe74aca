//! What the audit makes of the sealed requests that a relay opens.

use bytes::Bytes;
use selkie_protocol::wire::{self, registry_request};
use selkie_protocol::{RequestKind, Tag, TagPrefix};

use super::model::{Model, SUBJECTS, build_send};
use super::{assert_violations, list_violations, plant_leak};
use crate::audit::{PrivacyFigures, judge_samples};

fn get_figures(model: &Model) -> PrivacyFigures {
    judge_samples(&model.build_history()).unwrap().1
}

#[test]
fn fixed_proxy_narrows_a_sender_to_the_phones_of_that_proxy() {
    let model = plant_leak(|send| (send.proxy, send.first_validator) = (Some(send.member % 16), 16));
    let links = get_figures(&model).proxy_links;
    assert_eq!([links.messages, links.linked_messages], [64 * 6 * 3; 2]);
    // Three of the other 63 members have the same proxy.
    assert!((links.accuracy - (1.0 - 1.5 / 63.0)).abs() < 1e-9 && links.candidates == 4.0, "{links}");

    let mut history = model.build_history();
    history.sends = (0..631).map(|member| build_send(0, member)).collect();
    assert_eq!(judge_samples(&history).unwrap().1.proxy_links.candidates, 31.0);
}

#[test]
fn random_proxy_links_nothing() {
    let links = get_figures(&plant_leak(|send| send.proxy = Some((send.first_store + 10) % 20))).proxy_links;
    assert!((links.accuracy - 0.5).abs() < 0.03 && links.candidates > 32.0, "{links}");
}

#[test]
fn witness_with_two_epochs_of_a_phone_is_counted_and_with_both_in_one_request_is_found() {
    let [first, second] = [0, 1].map(|index| SUBJECTS.channels[0].1.derive_tag(SUBJECTS.epochs[index]));
    let build_witness_request = |tags: &[Tag]| wire::Subscribe {
        witness_prefixes: TagPrefix::encode_list(tags.iter().map(|tag| tag.prefix())),
        ..Default::default()
    };
    let mut model = plant_leak(|_| ());
    let subscription = wire::Subscribe { tags: Tag::encode_list([first]), ..Default::default() };
    model.record_request(1, 0, RequestKind::Subscribe, &subscription);
    for witness in [0, 2] {
        model.record_request(1, witness, RequestKind::Subscribe, &build_witness_request(&[second]));
    }
    let figures = get_figures(&model);
    assert_eq!([figures.repeated_subscriptions, figures.subscriptions], [1, 3]);
    assert_eq!(list_violations(model.build_history()), [""; 0]);

    model.record_request(1, 3, RequestKind::Subscribe, &build_witness_request(&[first, second]));
    assert_violations(&model, &["private_frames: relay 3: a subscription has tags of 2 epochs"]);
}

#[test]
fn locate_is_a_finding_only_with_an_identifier_of_a_message() {
    let commitment = Bytes::copy_from_slice(SUBJECTS.members[3].secret.compute_commitment().as_bytes());
    let build_request = |nonce| {
        let locate = wire::Locate { commitment: commitment.clone(), nonce, ..Default::default() };
        wire::RegistryRequest { body: Some(registry_request::Body::Locate(locate)) }
    };
    let mut model = plant_leak(|_| ());
    model.record_request(1, 0, RequestKind::Registry, &build_request(7));
    assert_eq!(list_violations(model.build_history()), [""; 0]);
    let nullifier_prefix = *SUBJECTS.nullifiers.keys().next().unwrap();
    model.record_request(1, 0, RequestKind::Registry, &build_request(u64::from_le_bytes(nullifier_prefix)));
    assert_violations(&model, &["private_frames: relay 0: the commitment of member 3 is beside a message"]);
}
