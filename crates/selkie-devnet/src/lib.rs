//! Creates a test network's directory and runs its relays as child processes.
//!
//! [`Devnet`] does everything for a network on one machine. The load generator uses the parts.

mod blueprint;
mod devnet;
mod layout;
mod ports;
mod process;

pub use blueprint::{Blueprint, RelayBlueprint, write_gateway_files};
pub use devnet::{Devnet, GATEWAY_NAME};
pub use layout::{Layout, RelayLayout};
pub use ports::PortReservations;
pub use process::{RelayProcess, exit_with_parent, follow_parent, supervise};
