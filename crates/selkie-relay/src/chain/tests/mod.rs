//! The chain role on many relays at once, with an in-memory registry, links and disks.

mod cluster;
mod conflicts;
mod following;
mod gateway;
mod lying_peer;
mod offenders;
mod registry;
mod restore;
mod roots;
mod signatures;
mod trees;
