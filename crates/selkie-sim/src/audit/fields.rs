//! Lists the fields of a wire message by reflection, so that a field added to the schema is audited without a change here.

use prost_reflect::{DynamicMessage, ReflectMessage, Value};

use crate::mutator::SCHEMA;

pub const ROOT_FIELD: &str = "MembershipProof.root";
pub const TAG_FIELD: &str = "Envelope.tag";

/// Fields that follow from the epoch, the placement or the signer's batch. Unrelated messages share their few values by
/// chance, so the statistical test judges them instead.
const SKIPPED_FIELDS: [&str; 10] = [
    "Ballot.epoch",
    "Envelope.epoch",
    "Write.entry_store",
    "Write.attester",
    "VoteRequest.attester",
    "VoteRequest.attestation_recipients",
    "CastVote.vote",
    "CertifiedEnvelope.certificate",
    "VoteRefusal.refusal",
    "ShardWrite.certificate",
];

/// Returns the name and bytes of each scalar in `encoded`, a `message_name`. Integers are little-endian, and have four
/// bytes if they fit in them.
pub fn list_fields(message_name: &str, encoded: &[u8]) -> Vec<(String, Vec<u8>)> {
    let descriptor =
        SCHEMA.get_message_by_name(&format!("selkie.v1.{message_name}")).expect("the schema has the message");
    let mut fields = Vec::new();
    if let Ok(message) = DynamicMessage::decode(descriptor, encoded) {
        collect_fields(message_name, &Value::Message(message), &mut fields);
    }
    fields
}

fn collect_fields(name: &str, value: &Value, fields: &mut Vec<(String, Vec<u8>)>) {
    let bytes = match value {
        _ if SKIPPED_FIELDS.contains(&name) => return,
        Value::Message(message) => {
            let descriptor = message.descriptor();
            let collect_field = |(field, value): (prost_reflect::FieldDescriptor, _)| {
                collect_fields(&format!("{}.{}", descriptor.name(), field.name()), value, fields)
            };
            return message.fields().for_each(collect_field);
        }
        Value::List(values) => return values.iter().for_each(|value| collect_fields(name, value, fields)),
        Value::Bytes(bytes) => bytes.to_vec(),
        Value::String(text) => text.clone().into(),
        Value::U32(number) => encode_integer((*number).into()),
        Value::I32(number) => encode_integer(number.cast_unsigned().into()),
        Value::U64(number) => encode_integer(*number),
        Value::I64(number) => encode_integer(number.cast_unsigned()),
        _ => return,
    };
    fields.push((name.into(), bytes));
}

fn encode_integer(number: u64) -> Vec<u8> {
    u32::try_from(number).map_or(number.to_le_bytes().into(), |number| number.to_le_bytes().into())
}
