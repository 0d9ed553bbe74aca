//! Takes certified messages, makes them durable, and tells entry stores and fanouts about them.

pub(super) mod busy_tags;
pub(super) mod capacity;
pub(super) mod dispatcher;
pub(super) mod notifier;
pub(super) mod receipts;
pub(super) mod writer;
pub(super) mod writes;
