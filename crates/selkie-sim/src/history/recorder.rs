//! A history that many tasks append to.

use std::sync::{Mutex, MutexGuard};

use super::{Delivery, Event, History, Origin, Outcome, RelayIndex, SentMessage, TimeMs};

/// Collects a [`History`] during a run.
#[derive(Debug, Default)]
pub struct Recorder(Mutex<History>);

/// Refers to a recorded send whose outcome is still to come.
#[derive(Clone, Copy, Debug)]
pub struct SendHandle(usize);

/// The progress of the honest messages, and all deliveries.
#[derive(Clone, Copy, Debug, Default)]
pub struct Counts {
    pub offered: usize,
    pub accepted: usize,
    pub pending: usize,
    pub deliveries: usize,
}

impl Recorder {
    /// Records `send`. Call this before the message leaves, so that no delivery precedes its send.
    pub fn record_send(&self, send: SentMessage) -> SendHandle {
        let mut history = self.lock_history();
        history.sends.push(send);
        SendHandle(history.sends.len() - 1)
    }

    /// Sets the outcome of a recorded send.
    pub fn resolve_send(&self, handle: SendHandle, outcome: Outcome) {
        self.lock_history().sends[handle.0].outcome = outcome;
    }

    /// Records `delivery`.
    pub fn record_delivery(&self, delivery: Delivery) {
        self.lock_history().deliveries.push(delivery);
    }

    /// Records `event`.
    pub fn record_event(&self, event: Event) {
        self.lock_history().events.push(event);
    }

    /// Returns whether the workload's fault at `fault_index` has started on `relay`.
    pub fn has_fault_started(&self, fault_index: u32, relay: RelayIndex) -> bool {
        self.lock_history().events.iter().any(|event| {
            matches!(event, Event::FaultStarted { index, relays, .. } if *index == fault_index && relays.contains(&relay))
        })
    }

    /// Counts what has been recorded.
    pub fn get_counts(&self) -> Counts {
        let history = self.lock_history();
        let mut counts = Counts { deliveries: history.deliveries.len(), ..Counts::default() };
        for send in history.sends.iter().filter(|send| send.origin == Origin::Honest) {
            counts.offered += 1;
            counts.accepted += usize::from(send.is_accepted());
            counts.pending += usize::from(send.outcome == Outcome::Unresolved);
        }
        counts
    }

    /// Returns a copy of the history so far, ending at `end_ms`.
    pub fn take_snapshot(&self, end_ms: TimeMs) -> History {
        History { end_ms, ..self.lock_history().clone() }
    }

    fn lock_history(&self) -> MutexGuard<'_, History> {
        self.0.lock().expect("no task panics while it records")
    }
}
