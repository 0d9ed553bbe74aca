use openraft::EntryPayload;
use prost::Message as _;
use selkie_protocol::{MAX_REPLICA_COUNT, RejectionCode, wire};
use selkie_storage::Storage;

use super::log::{decode_entries, encode_entries};
use super::{decode_message, encode_entry, encode_message};
use crate::codec;
use crate::raft::log_store::LogStore;
use crate::raft::{Command, Entry, LogId, Vote};
use crate::replica::messages::{CheckpointId, Message};
use crate::replica::raft_checks::MAX_ENTRY_BYTES;
use crate::state::{AttestedOrder, CheckpointOrder, MAX_FINDINGS_BYTES, Observation, SignedObservation};
use crate::testing::{UNKNOWN_FIELD, load_disk};

#[test]
fn entries_of_released_logs_keep_their_stored_form_on_the_wire() {
    for fixture in ["replica-v1", "replica-v2"] {
        let log = LogStore::open(Storage::new(std::sync::Arc::new(load_disk(fixture))).unwrap()).unwrap();
        let entries = Vec::from(log.read_log().entries.clone());
        assert!(entries.len() > 1);
        assert_eq!(codec::encode(&decode_entries(&encode_entries(&entries)).unwrap()), codec::encode(&entries));
    }
}

#[test]
fn unknown_fields_and_kinds_of_messages_are_ignored() {
    let proposal = CheckpointId { height: 7, hash: [1; 32] };
    let extended = [&encode_message(&Message::Proposal(proposal))[..], &UNKNOWN_FIELD].concat();
    assert!(matches!(decode_message(&extended), Ok(Some(Message::Proposal(decoded))) if decoded == proposal));
    assert!(matches!(decode_message(&UNKNOWN_FIELD), Ok(None)));
}

#[test]
fn later_message_version_and_unknown_entries_need_an_upgrade() {
    let later = wire::ReplicaMessage { required_version: 2, body: None }.encode_to_vec();
    let make_entry = |payload| wire::LogEntry { log_id: Some(wire::LogId::default()), payload }.encode_to_vec();
    let blank = make_entry(Some(wire::log_entry::Payload::Blank(wire::NoContent {})));
    // Field 4 of the entry is a request, here of an unknown kind.
    let request = [&make_entry(None)[..], &[4 << 3 | 2, UNKNOWN_FIELD.len() as u8], &UNKNOWN_FIELD].concat();
    let decode_entry = |encoded: &Vec<u8>| decode_entries(&[encoded.clone().into()]);
    assert!(decode_entry(&blank).is_ok());
    let entries = [[make_entry(None), UNKNOWN_FIELD.into()].concat(), [blank, UNKNOWN_FIELD.into()].concat(), request];
    for rejection in entries.iter().map(|entry| decode_entry(entry).err()).chain([decode_message(&later).err()]) {
        let rejection = rejection.unwrap();
        assert!(
            rejection.code == RejectionCode::UpgradeRequired && rejection.detail.starts_with("upgrade"),
            "{rejection}"
        );
    }
}

#[test]
fn largest_order_of_seven_replicas_fits_into_an_entry() {
    let [time_ms, confirmed_height, signed_height] = [u64::MAX; 3];
    let findings = vec![1; MAX_FINDINGS_BYTES].into();
    let observation = Observation { time_ms, confirmed_height, signed_height, dead_relay_ids: Vec::new(), findings };
    let signed = SignedObservation { observation, replica_id: u32::MAX, signature: vec![1; 64].into() };
    let order = CheckpointOrder { time_ms, confirmed_height, signed_height, genesis_digest: [1; 32] };
    let command = Command::OrderV3(AttestedOrder { order, observations: vec![signed; MAX_REPLICA_COUNT] });
    let log_id = LogId::new(Vote::new(u64::MAX, u32::MAX).leader_id, u64::MAX);
    assert!(encode_entry(&Entry { log_id, payload: EntryPayload::Normal(command) }).len() <= MAX_ENTRY_BYTES);
}

#[test]
fn findings_are_stored_with_the_current_order_and_refused_in_an_earlier_one() {
    let observation = Observation { findings: vec![1, 2].into(), ..Observation::default() };
    let observations = vec![SignedObservation { observation, ..SignedObservation::default() }];
    let order = CheckpointOrder { time_ms: 1, confirmed_height: 2, signed_height: 3, genesis_digest: [1; 32] };
    let attested = AttestedOrder { order, observations };
    let make_entry =
        |command| Entry { log_id: LogId::new(Vote::new(1, 1).leader_id, 1), payload: EntryPayload::Normal(command) };
    let entry = make_entry(Command::OrderV3(attested.clone()));
    assert_eq!(encode_entry(&codec::decode(&codec::encode(&entry)).unwrap()), encode_entry(&entry));
    for make_command in [Command::OrderV1, Command::OrderV2, Command::UpgradeOrder] {
        assert!(decode_entries(&encode_entries(&[make_entry(make_command(attested.clone()))])).is_err());
    }
}
