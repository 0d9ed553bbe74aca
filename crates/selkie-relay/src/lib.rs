//! A Selkie relay. [`Relay`] is a state machine without sockets, threads or clocks, with one module for each role.

mod assembly;
mod chain;
mod clock;
mod context;
mod coordinator;
mod event;
mod fair_queue;
mod fanout;
mod peers;
mod proxy;
mod relay;
mod role;
mod store;
mod stream;
mod task;
mod validator;

pub use context::Counters;
pub use event::{Action, Event, Now, TICK_INTERVAL};
pub use proxy::{ClientAction, ClientEvent};
pub use relay::{Relay, RelaySetup};
pub use store::scan_stored_messages;
pub use task::{Completion, Lane, ProofVerifier, Services, Task};
