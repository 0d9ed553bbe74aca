//! Drives a test network as a workload file describes, records what clients saw, and checks it against each promise.
//!
//! A [`workload::Workload`] expands into a [`plan::Plan`]. Running the plan yields a [`history::History`], which
//! [`check`] judges and [`report`] summarizes.

pub mod attacks;
pub mod audit;
pub mod catch_up;
pub mod check;
pub mod faults;
pub mod fleet;
pub mod history;
pub mod link;
pub mod mutator;
pub mod payload;
pub mod phones;
pub mod plan;
pub mod probes;
pub mod relay;
pub mod report;
pub mod run;
pub mod testbed;
pub mod trapdoor;
pub mod workload;
pub mod world;
