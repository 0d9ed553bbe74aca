//! Enlarges a message in ways that often leave its signatures valid.

use std::iter::repeat_n;

use bytes::Bytes;
use prost::Message;
use prost_reflect::{DynamicMessage, Kind, Value};
use rand::seq::SliceRandom;
use rand::{Rng, RngExt};

const MAX_ADDED_ITEM_COUNT: usize = 1 << 16;
/// A multiple of the size of each item that the protocol packs into a `bytes` field.
const RECORD_BYTES: usize = 96;
const FIELD_ELEMENT_BYTES: usize = 32;
const UNKNOWN_FIELD_NUMBER: u32 = 1_000;

/// Adds about `byte_count` bytes to one field of `message`, at any depth. Returns false if no field can grow.
pub fn pad_message(message: &mut DynamicMessage, byte_count: usize, rng: &mut impl Rng) -> bool {
    let mut fields: Vec<_> = message.fields_mut().collect();
    fields.shuffle(rng);
    fields.into_iter().any(|(field, value)| pad_value(value, &field.kind(), byte_count, rng))
}

fn pad_value(value: &mut Value, kind: &Kind, byte_count: usize, rng: &mut impl Rng) -> bool {
    match value {
        Value::Message(message) => return pad_message(message, byte_count, rng),
        Value::List(items) => pad_list(items, kind, byte_count, rng),
        Value::Bytes(bytes) => *bytes = pad_bytes(bytes, byte_count, rng),
        Value::String(text) => text.extend(repeat_n('x', byte_count)),
        _ => return false,
    }
    true
}

/// Pads one of `items`, appends a padded copy of one, or appends many copies or empty items.
fn pad_list(items: &mut Vec<Value>, kind: &Kind, byte_count: usize, rng: &mut impl Rng) {
    let index = rng.random_range(0..items.len());
    let mut item = items[index].clone();
    if rng.random() && pad_value(&mut item, kind, byte_count, rng) {
        return if rng.random() { items[index] = item } else { items.push(item) };
    }
    if rng.random() {
        item = Value::default_value(kind);
    }
    let item_bytes = match &item {
        Value::Message(message) => message.encoded_len(),
        Value::Bytes(bytes) => bytes.len(),
        _ => size_of::<u64>(),
    };
    items.extend(repeat_n(item, (byte_count / (item_bytes + 2)).clamp(1, MAX_ADDED_ITEM_COUNT)));
}

/// Appends random field elements: as further records, or as an unknown field in case `original` is an encoded message.
fn pad_bytes(original: &[u8], byte_count: usize, rng: &mut impl Rng) -> Bytes {
    let (mut padded, mut padding) = (original.to_vec(), vec![0; byte_count.next_multiple_of(RECORD_BYTES)]);
    for element in padding.chunks_mut(FIELD_ELEMENT_BYTES) {
        rng.fill_bytes(&mut element[1..FIELD_ELEMENT_BYTES - 1]);
    }
    match rng.random() {
        true => padded.append(&mut padding),
        false => prost::encoding::bytes::encode(UNKNOWN_FIELD_NUMBER, &padding, &mut padded),
    }
    padded.into()
}
