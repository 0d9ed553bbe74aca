//! Deterministic simulation: the real relay and client state machines on a simulated network, disk and clock.
//!
//! One seed decides the topology, the traffic, the faults and every delay, so a failing seed replays exactly. Two parts
//! are stand-ins: proofs are hashes of their public inputs, and the registry is one model instead of five replicas.
//! [`run_replicas`] runs the real replicas by themselves.
//!
//! Beside safety, a run requires that no honest phone is banned, and that honest relays' memory, disks and frames stay
//! bounded. If a liar is the only fault, a message must be accepted within 30 s and a checkpoint must spread within 10
//! s.

mod attacker;
mod faults;
mod members;
mod network;
mod oracle;
mod progress;
mod relay_host;
mod replicas;
mod resources;
mod scenario;
mod streams;
mod trace;
mod world;
mod zone_cut;

pub use oracle::{Outcome, Totals};
pub use replicas::run_replicas;
pub use scenario::Scenario;
pub use streams::RandomStreams;
pub use trace::describe_packet;

/// Runs `scenario` to its end. With `is_traced`, each fault, send and frame is printed to standard error.
pub fn run_scenario(scenario: &Scenario, is_traced: bool) -> Outcome {
    world::World::new(scenario, is_traced).run()
}
