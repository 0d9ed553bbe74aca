//! The bodies of the fuzz targets. A panic, an overflow, a hang or a huge allocation is a finding.

mod cluster;
pub mod decoders;
mod fixture;
mod mutator;
pub mod relay;
pub mod replica;
