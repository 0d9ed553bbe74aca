//! The limits of Subscribe and Read requests. Relays refuse anything larger as malformed.

/// Tags in one Subscribe, padding included.
pub const MAX_SUBSCRIBE_TAGS: usize = 1024;
/// Prefixes in one Read, over all its epochs.
pub const MAX_READ_PREFIXES: usize = 32_768;
/// Reads that are open at once on a member's connection.
pub const MAX_OPEN_READS: usize = 512;
/// Entries of `known_ids` in one Subscribe or Read.
pub const MAX_KNOWN_IDS: usize = 16_384;
/// Entries of `rollback_ranges` in one View.
pub const MAX_ROLLBACK_RANGES: usize = 128;
/// The most `relay_ids` of a `RollbackRange`. A range with more relays names none, and counts for every channel.
pub const MAX_ROLLBACK_RELAY_IDS: usize = 64;
/// Relays whose rollback notices must name an epoch before phones read it again. One liar could name all epochs.
pub const MIN_ROLLBACK_RELAYS: u32 = 2;
/// Complete stores that a reader must hear from, so that one liar hides nothing.
pub const COMPLETE_STORE_QUORUM: usize = 2;
/// How long a `DelayNotice` or `Delayed` frame postpones the timeouts of its subject. The next one crosses up to three
/// slow links, and any of them can be waiting for a retransmission.
pub const DELAY_NOTICE_VALIDITY: std::time::Duration = std::time::Duration::from_secs(8);
/// A proxy sends a `Keepalive` with `request_id` 0 whenever this many more bytes of a member's incomplete frame have arrived.
pub const UPLOAD_REPORT_BYTES: usize = 8192;
