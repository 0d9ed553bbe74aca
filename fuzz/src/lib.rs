//! The bodies of the fuzz targets. A panic, an overflow, a hang or a huge allocation is a finding.
//!
//! Keep each finding as a test in the crate that had the bug. `scripts/fuzz.sh` builds on stable Rust, without a
//! sanitizer. For AddressSanitizer, run `cargo +nightly fuzz run TARGET`.
//!
//! The targets `relay`, `phone`, `membership` and `replica` edit Protocol Buffers field by field and recompute
//! checksums, because edits of raw bytes rarely pass the first signature.
//! Options of standard types, and what the simulator reads from its own child processes, are not fuzzed.

pub mod chats;
mod cluster;
mod damage;
pub mod decoders;
mod fixture;
pub mod keys;
pub mod membership;
pub mod phone;
pub mod relay;
pub mod replica;
#[cfg(test)]
mod tests;
