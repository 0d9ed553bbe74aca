//! Keeps a text that has overtaken its sender's previous one from `receive`, until that arrives or a timeout passes.

use std::collections::BTreeMap;
use std::time::Duration;

use selkie_protocol::Timestamp;

use super::context::Context;
use crate::Result;

/// It exceeds the time in which a sender replaces a failed relay.
pub const HOLD_TIMEOUT: Duration = Duration::from_secs(3);

/// When each held text was first seen, by its sequence number in the store.
#[derive(Default)]
pub struct Holds(BTreeMap<i64, Timestamp>);

impl Holds {
    /// Whether a hold has timed out. Otherwise the core runs again when one does.
    pub fn is_due(&self, context: &mut Context) -> bool {
        self.0.values().any(|&start_time| context.now < start_time || context.is_due(start_time + HOLD_TIMEOUT))
    }

    /// Holds or releases each text that has a predecessor. Call it in the transaction that saves new texts.
    pub fn update(&mut self, context: &Context) -> Result<()> {
        let is_waiting = |start_time: &Timestamp| (*start_time..*start_time + HOLD_TIMEOUT).contains(&context.now);
        let sequences = context.store.hold_early_texts(|sequence| self.0.get(&sequence).is_none_or(is_waiting))?;
        let get_entry = |sequence| (sequence, self.0.get(&sequence).copied().unwrap_or(context.now));
        self.0 = sequences.into_iter().map(get_entry).collect();
        Ok(())
    }

    /// Releases all held texts, because the application expects to have every message.
    pub fn release_all(&mut self, context: &mut Context) -> Result<()> {
        if !std::mem::take(&mut self.0).is_empty() {
            context.store.run_transaction(|| context.store.hold_early_texts(|_| false))?;
            context.revision += 1;
        }
        Ok(())
    }
}
