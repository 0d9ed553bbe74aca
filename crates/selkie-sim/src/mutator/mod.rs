//! Edits wire messages field by field. Edits of the raw bytes would rarely get past the first hash or signature.

mod padding;
mod refusals;
mod resealing;

use std::sync::LazyLock;

use arbitrary::{Result, Unstructured};
use bytes::Bytes;
use data_encoding::HEXLOWER;
pub(crate) use padding::pad_message;
use prost::Message;
use prost_reflect::{DescriptorPool, DynamicMessage, Kind, ReflectMessage, Value};
pub(crate) use refusals::{has_rejection_code, insert_refusal};
pub use resealing::reseal_request;

const MAX_EDITS: u32 = 6;
const MAX_DEPTH: u32 = 8;
const BOUNDARY_NUMBERS: [u64; 10] =
    [0, 1, 1 << 16, 1 << 24, 1 << 31, u32::MAX as u64, 1 << 48, i64::MAX as u64, u64::MAX - 1, u64::MAX];
/// The sizes of prefixes, ids, field elements, signatures, records and proofs.
const ITEM_SIZES: [usize; 7] = [1, 8, 16, 32, 64, 96, 384];

/// The wire schema.
pub(crate) static SCHEMA: LazyLock<DescriptorPool> = LazyLock::new(|| {
    DescriptorPool::decode(selkie_protocol::WIRE_DESCRIPTORS).expect("the build made the descriptors")
});

/// Converts a message of [`selkie_protocol::wire`] to a form whose fields can be listed.
pub fn reflect_message<T: Message>(message: &T) -> DynamicMessage {
    let name = std::any::type_name::<T>().rsplit("::").next().expect("a type has a name");
    let descriptor = SCHEMA.get_message_by_name(&format!("selkie.v1.{name}")).expect("the schema has the message");
    DynamicMessage::decode(descriptor, Bytes::from(message.encode_to_vec()))
        .expect("the type is generated from the schema")
}

/// Names a frame by the variant of each `oneof` in it, such as `PeerFrame.chain.update`.
pub fn get_frame_kind(mut message: &DynamicMessage) -> String {
    let mut kind = message.descriptor().name().to_owned();
    while let Some((field, value)) =
        message.fields().find(|(field, _)| field.containing_oneof().is_some_and(|oneof| !oneof.is_synthetic()))
    {
        kind.extend([".", field.name()]);
        if let Some(encoded) = value.as_bytes() {
            // An encoded `ReplicaMessage` starts with the tag of its variant.
            kind.extend([".", &HEXLOWER.encode(&encoded[..encoded.len().min(1)])]);
        }
        let Some(part) = value.as_message() else { break };
        message = part;
    }
    kind
}

/// Draws edits from a fuzzer's input, or from random bytes.
pub struct Mutator<'a> {
    pub input: Unstructured<'a>,
    /// Numbers that mean something now, such as the epoch and the relays' ids.
    pub numbers: Vec<u64>,
}

impl Mutator<'_> {
    /// Returns `message` after a few edits, or none.
    pub fn mutate_message<T: Message + Default>(&mut self, message: &T) -> Result<T> {
        let mut dynamic = reflect_message(message);
        for _ in 0..self.input.int_in_range(0..=MAX_EDITS)? {
            self.edit_message(&mut dynamic, MAX_DEPTH)?;
        }
        Ok(dynamic.transcode_to().expect("each edit keeps the type of its field"))
    }

    /// Edits one field of `message`, at any depth.
    pub(crate) fn edit_field(&mut self, message: &mut DynamicMessage) -> Result<()> {
        self.edit_message(message, MAX_DEPTH)
    }

    fn edit_message(&mut self, message: &mut DynamicMessage, depth: u32) -> Result<()> {
        let mut fields: Vec<_> = message.fields().map(|(field, _)| field).collect();
        // Setting another variant of a oneof discards the present one, so present fields are preferred.
        if fields.is_empty() || self.input.ratio(1, 4)? {
            fields = message.descriptor().fields().collect();
        }
        if fields.is_empty() || depth == 0 {
            return Ok(());
        }
        let field = self.input.choose(&fields)?;
        let mut value = message.get_field(field).into_owned();
        self.edit_value(&mut value, &field.kind(), depth - 1)?;
        match self.input.ratio(15, 16)? {
            true => message.set_field(field, value),
            false => message.clear_field(field),
        }
        Ok(())
    }

    fn edit_value(&mut self, value: &mut Value, kind: &Kind, depth: u32) -> Result<()> {
        match value {
            Value::Message(message) => self.edit_message(message, depth)?,
            Value::List(items) => {
                let index = self.input.choose_index(items.len() + 1)?;
                match (items.get(index).cloned(), self.input.int_in_range(0..=3)?) {
                    (None, _) => items.push(Value::default_value(kind)),
                    (Some(item), 0) => items.extend(vec![item; self.input.int_in_range(1..=9)?]),
                    (Some(_), 1) => {
                        items.truncate(index);
                        return Ok(());
                    }
                    _ => {}
                }
                self.edit_value(&mut items[index], kind, depth)?;
            }
            Value::Bytes(bytes) => *bytes = self.edit_bytes(bytes)?,
            Value::String(text) => *text = self.input.arbitrary()?,
            Value::Bool(flag) => *flag = !*flag,
            Value::U32(number) => *number = self.edit_number((*number).into())? as u32,
            Value::U64(number) => *number = self.edit_number(*number)?,
            Value::EnumNumber(number) => *number = self.input.int_in_range(-1..=60)?,
            _ => {}
        }
        Ok(())
    }

    fn edit_number(&mut self, number: u64) -> Result<u64> {
        Ok(match self.input.int_in_range(0..=3)? {
            0 => number.wrapping_add_signed(self.input.int_in_range(-8..=8)?),
            1 => *self.input.choose(&BOUNDARY_NUMBERS)?,
            2 => *self.input.choose(&self.numbers)?,
            _ => self.input.arbitrary()?,
        })
    }

    /// Overwrites, truncates, repeats or replaces `original`, or edits one of its bytes as a varint.
    pub fn edit_bytes(&mut self, original: &[u8]) -> Result<Bytes> {
        let (mut bytes, offset) = (original.to_vec(), self.input.choose_index(original.len() + 1)?);
        match self.input.int_in_range(0..=5)? {
            0 => {
                bytes.iter_mut().skip(offset).zip(self.edit_number(0)?.to_le_bytes()).for_each(|(old, new)| *old = new)
            }
            1 => bytes.iter_mut().skip(offset).zip([self.input.arbitrary()?]).for_each(|(old, new)| *old = new),
            2 => bytes.truncate(offset),
            3 => bytes.extend(original),
            4 => {
                let mut varint = Vec::new();
                let (head, tail) = (&original[..offset], original[offset..].split_first().unwrap_or((&0, &[])));
                prost::encoding::encode_varint(self.edit_number((*tail.0).into())?, &mut varint);
                bytes = [head, &varint, tail.1].concat();
            }
            _ => {
                bytes = vec![self.input.arbitrary()?; self.input.choose(&ITEM_SIZES)? * self.input.int_in_range(1..=3)?]
            }
        }
        Ok(bytes.into())
    }
}
