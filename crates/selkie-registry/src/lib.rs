//! The registry: who is a member, which relays form the roster, and the signed checkpoints that publish both.
//!
//! `state` is the deterministic state machine, `raft` replicates its commands with openraft, and [`Replica`] runs both
//! inside a relay, over the relay's links and storage. [`issuer`] is the separate service that hands out stake.

mod blocks;
mod bulk_load;
mod codec;
mod genesis_check;
mod http_server;
pub mod issuer;
mod load_reports;
mod panics;
mod raft;
mod replica;
mod request;
mod request_verifier;
mod restore;
mod state;
#[cfg(test)]
mod testing;

pub use bulk_load::write_bulk_load_file;
pub use genesis_check::select_network_file;
pub use http_server::serve_http;
pub use load_reports::LoadReports;
pub use panics::{exit_on_panic, exit_on_task_panic};
pub use replica::{BackupOpener, Clock, Outbound, Replica, ReplicaConfig};
pub use request::{Request, RequestKeys, sign_command, verify_request};
pub use restore::{RestoreFile, RestoreOrder, Restored, describe_backup, restore_backup};
pub use state::PublishedChain;

/// The length of an Ed25519 signature.
const SIGNATURE_BYTES: usize = 64;

/// Runs hashing or disk work on tokio's blocking pool.
async fn run_blocking<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    match tokio::task::spawn_blocking(work).await.map_err(tokio::task::JoinError::try_into_panic) {
        Ok(output) => output,
        Err(Ok(panic)) => std::panic::resume_unwind(panic),
        // The runtime is shutting down, and is about to drop this task too.
        Err(Err(_)) => std::future::pending().await,
    }
}
