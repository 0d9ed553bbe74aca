//! Planted leaks of inboxes.

use data_encoding::HEXLOWER;
use prost::Message;
use selkie_protocol::wire::{self, peer_frame};
use selkie_protocol::{InboxSignature, RelayId, RequestKind};

use super::model::{SUBJECTS, build_inbox_read};
use super::tap::capture_contents;
use super::{assert_violations, list_violations, plant_leak};
use crate::audit::capture::Content;
use crate::audit::inspector::Inspector;
use crate::audit::judge_samples;

#[test]
fn address_is_found_anywhere_and_a_tag_or_blinded_key_in_a_log() {
    let (inbox, epoch) = (&SUBJECTS.members[2].inbox, SUBJECTS.epochs[1]);
    let mut model = plant_leak(|_| ());
    model.relays[0].files.push(("index-0.seg".into(), inbox.address().as_bytes().into()));
    model.relays[1].standard_error = HEXLOWER.encode(inbox.derive_tag(epoch).as_bytes()).into();
    model.relays[2].metrics =
        Some(HEXLOWER.encode(&InboxSignature::encode_list([&inbox.sign_request(epoch, RelayId(9))])));
    let expected = [
        "private_disks: relay 0: the secret or address of the inbox of member 2",
        "private_logs: relay 1: a tag or blinded key of the inbox of member 2",
        "private_metrics: relay 2: a tag or blinded key of the inbox of member 2",
    ];
    assert_violations(&model, &expected);
}

#[test]
fn read_of_an_inbox_with_other_tags_or_from_its_proxy_is_found() {
    let mut model = plant_leak(|_| ());
    model.record_request(1, 3, RequestKind::Read, &wire::Read { prefixes: vec![0; 8].into(), ..build_inbox_read(3) });
    assert_violations(&model, &["private_inbox_reads: relay 3: a read of an inbox in epoch 30000000 names other tags"]);

    let (model, mut inspector) = (plant_leak(|_| ()), Inspector::new(&SUBJECTS, &[], []));
    for entry in &model.relays[0].entries {
        let Content::Request { request, .. } = &entry.content else { continue };
        inspector.direct_reads.extend(wire::StreamOpen::decode(&request[..]).unwrap().sealed.first_chunk());
    }
    let expected = "private_inbox_reads: relay 0: a read of an inbox in epoch 30000000 shows its proxy";
    assert_eq!(list_violations(model.inspect_relays(&inspector)), [expected]);
}

#[test]
fn tap_tells_a_read_of_its_own_phones_from_one_that_it_passes_on() {
    let build_frame = |byte, next_relay_id| {
        let open = wire::StreamOpen {
            kind: RequestKind::Read.into(),
            sealed: vec![byte; 150].into(),
            next_relay_id,
            ..Default::default()
        };
        wire::PeerFrame { body: Some(peer_frame::Body::StreamOpen(open)) }
    };
    let contents = capture_contents(|tap| {
        tap.observe_received_frame(RelayId(1), &build_frame(1, Some(2)));
        for frame in [build_frame(1, None), build_frame(2, Some(3)), build_frame(3, None)] {
            tap.observe_sent_frame(RelayId(2), &frame);
        }
    });
    let direct_reads = contents.iter().filter(|content| matches!(content, Content::DirectRead(_)));
    assert!(matches!(Vec::from_iter(direct_reads)[..], [Content::DirectRead([3, ..])]));
}

#[test]
fn fanout_with_two_neighboring_epochs_of_an_inbox_is_counted() {
    let mut model = plant_leak(|_| ());
    for (member, epoch) in [(0, SUBJECTS.epochs[0]), (0, SUBJECTS.epochs[1]), (1, SUBJECTS.epochs[1])] {
        let signature = SUBJECTS.members[member].inbox.sign_request(epoch, SUBJECTS.relays[0].0);
        let inbox_signature = InboxSignature::encode_list([&signature]);
        model.record_request(
            1,
            0,
            RequestKind::Subscribe,
            &wire::Subscribe { epoch: epoch.0, inbox_signature, ..Default::default() },
        );
    }
    let figures = judge_samples(&model.build_history()).unwrap().1;
    assert_eq!([figures.repeated_subscriptions, figures.subscriptions], [1, 3]);
}
