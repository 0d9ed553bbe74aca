//! The in-memory harness, with what a whole network needs: phones, stand-in proofs and a model of the registry.
//!
//! The hosts and connections are a module of `selkie-relay`, so that its unit tests can use them.

mod phone;
mod proofs;
mod registry;

pub use phone::{Phone, PhoneEvent};
pub use proofs::{HashProver, HashVerifier, make_proof};
pub use registry::{LEASE_EPOCHS, Registry};
pub use selkie_relay::harness::*;
