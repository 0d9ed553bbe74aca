//! Keeps the order of a burst across epochs, in which no receiver may learn that two texts have one sender.
//!
//! A text whose stamp does not refer to its predecessor gets its id and its reservation as usual. Its share then waits for the
//! predecessor's acceptance.

use std::collections::BTreeMap;

use super::sending::Sending;
use crate::core::context::Context;
use crate::core::holds::HOLD_TIMEOUT;

/// Sets [`Sending::is_held`] for each text of `queue`, in which a predecessor comes first.
pub fn update_holds(context: &mut Context, queue: &mut [Sending]) {
    // Whether each text that relays are not holding up is held itself.
    let mut held_flags = BTreeMap::new();
    for sending in queue {
        let is_previous_held = sending.outgoing.previous_sequence.and_then(|sequence| held_flags.get(&sequence));
        let needs_hold = is_previous_held.is_some() && sending.attempt.is_some() && !sending.refers_to_predecessor();
        let is_previous_held = is_previous_held == Some(&true);
        // The timeout starts when the predecessor may leave.
        let running_end_time = sending.hold_end_time.filter(|_| !is_previous_held);
        sending.hold_end_time = needs_hold.then(|| running_end_time.unwrap_or(context.now + HOLD_TIMEOUT));
        sending.is_held = is_previous_held || sending.hold_end_time.is_some_and(|time| !context.is_due(time));
        if !sending.outgoing.is_deferred && !sending.outgoing.has_receipt {
            held_flags.insert(sending.outgoing.sequence, sending.is_held);
        }
    }
}
