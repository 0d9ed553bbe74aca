//! Drives a test network as a workload file describes, records what clients saw, and checks it against each promise.
//!
//! A [`workload::Workload`] expands into a [`plan::Plan`]. Running the plan yields a [`history::History`], which
//! [`check`] judges and [`report`] summarizes.

pub mod check;
pub mod history;
pub mod payload;
pub mod plan;
pub mod report;
pub mod trapdoor;
pub mod workload;
pub mod world;
