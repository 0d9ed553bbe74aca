//! A Selkie relay. [`Relay`] is a state machine without sockets, threads or clocks, with one module for each role.

mod attestations;
mod chain;
mod clock;
mod config;
mod context;
mod coordinator;
mod event;
mod fair_queue;
mod fanout;
mod flow;
mod group_commit;
#[cfg(any(test, feature = "testing"))]
pub mod harness;
mod key_file;
mod pacer;
mod pauses;
mod peers;
mod proxy;
mod relay;
mod role;
mod runtime;
mod second_hop;
mod store;
mod stream;
mod task;
#[cfg(test)]
mod test_cluster;
mod timers;
mod validator;

pub use chain::{list_stored_checkpoints, restore_registry};
pub use config::{Config, ConfigError, DEFAULT_DISK_BUDGET_MB};
pub use context::Counters;
pub use event::{Action, Event, Now};
pub use key_file::{KeyFileError, create_secret_file, read_key_file, write_key_file};
pub use proxy::{ClientAction, ClientEvent, ConnectionId};
pub use relay::{Relay, RelaySetup};
pub use runtime::{Environment, RelayStatus, RunError, SystemEnvironment, build_runtime, create_first_start_file, run};
#[cfg(any(test, feature = "testing"))]
pub use store::import_complete_epoch;
pub use store::{compute_sustained_rate, scan_stored_messages};
pub use task::{Completion, Lane, ProofVerifier, Services, Task};
pub use timers::TIMER_RESOLUTION;
