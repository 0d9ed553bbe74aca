//! What every role builds on: time, randomness, actions, queues and durable logs.

pub(crate) mod attestations;
pub(crate) mod clock_records;
pub(crate) mod context;
pub(crate) mod entry;
pub(crate) mod event;
pub(crate) mod fair_queue;
pub(crate) mod group_commit;
pub(crate) mod log_writer;
pub(crate) mod pacer;
pub(crate) mod pauses;
pub(crate) mod precomputer;
pub(crate) mod read_pacer;
pub(crate) mod stall_meter;
pub(crate) mod stream;
pub(crate) mod tag_limiter;
pub(crate) mod task;
pub(crate) mod timers;
