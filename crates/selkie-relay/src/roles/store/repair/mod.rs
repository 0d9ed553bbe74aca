//! Finds what the store lacks or has lost, and copies it from other stores.

pub(super) mod backfill;
pub(super) mod epoch_states;
pub(super) mod fetcher;
pub(super) mod holdings;
pub(super) mod progress;
pub(super) mod reconciler;
pub(super) mod rollbacks;
pub(super) mod schedule;
pub(super) mod scrubber;
pub(super) mod start_state;
