//! A Selkie relay. [`Relay`] is a state machine without sockets, threads or clocks, with one module for each role.

mod chain;
mod common;
mod config;
#[cfg(any(test, feature = "testing"))]
pub mod harness;
mod key_file;
mod network;
mod relay;
mod roles;
mod runtime;
#[cfg(test)]
mod test_cluster;

pub use chain::{list_stored_checkpoints, restore_registry};
pub use common::context::Counters;
pub use common::event::{Action, ClientAction, ClientEvent, ConnectionId, Event};
pub use common::task::{Completion, Lane, ProofVerifier, Services, Task};
pub use common::timers::TIMER_RESOLUTION;
pub use config::{Config, ConfigError};
pub use key_file::{KeyFileError, append_key, create_secret_file, read_key_file, write_key_file};
pub use network::clock::Now;
pub use network::load_reporter::OwnLimits;
pub use relay::{Relay, RelaySetup};
pub use roles::shard_store::scan_stored_shards;
pub use roles::shared::status::ShardStatus;
#[cfg(any(test, feature = "testing"))]
pub use roles::store::import_complete_epoch;
pub use roles::store::{compute_sustained_rate, scan_stored_messages};
pub use runtime::{
    Environment, RelayStatus, RunError, SystemEnvironment, build_runtime, create_first_start_file, create_link_rate,
    run,
};
