//! Load, faults and history checking for test networks.

pub mod trapdoor;
