//! The bodies of the fuzz targets. A panic, an overflow, a hang or a huge allocation is a finding.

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
