//! Finds and forges the refusals in a message.

use prost_reflect::{DynamicMessage, ReflectMessage, Value};
use selkie_protocol::{Rejection, RejectionCode, wire};

use super::reflect_message;

/// Puts a refusal with `code` into the innermost part of `message` that has a field for one. Returns false if none has.
pub fn insert_refusal(message: &mut DynamicMessage, code: RejectionCode) -> bool {
    let mut parts = message.fields_mut().flat_map(|(_, value)| match value {
        Value::List(items) => items.as_mut_slice(),
        value => std::slice::from_mut(value),
    });
    if parts.any(|part| part.as_message_mut().is_some_and(|part| insert_refusal(part, code))) {
        return true;
    }
    drop(parts);
    let refusal = reflect_message(&wire::Refusal::from(Rejection::new(code, "forged")));
    let field = message
        .descriptor()
        .fields()
        .find(|field| !field.is_list() && field.kind().as_message() == Some(&refusal.descriptor()));
    field.map(|field| message.set_field(&field, Value::Message(refusal))).is_some()
}

/// Returns whether a refusal in `message`, at any depth, has one of `codes`.
pub fn has_rejection_code(message: &DynamicMessage, codes: &[RejectionCode]) -> bool {
    if message.descriptor().name() == "Refusal" {
        return message.transcode_to::<wire::Refusal>().is_ok_and(|refusal| codes.contains(&refusal.code()));
    }
    let parts = message.fields().flat_map(|(_, value)| value.as_list().unwrap_or(std::slice::from_ref(value)));
    parts.filter_map(Value::as_message).any(|part| has_rejection_code(part, codes))
}
