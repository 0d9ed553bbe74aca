//! The push gateway. `docs/push.md` is its manual, and [`selkie_protocol::push`] has its wire formats.
//!
//! ```text
//! relays ─▶ intake ─▶ wakes (one thread: duplicates, rates, numbers, journal) ─▶ delivery ─▶ services
//! phones ─▶ registration ─▶ membership (proofs), devices (SQLite)
//! ```
//!
//! The gateway acknowledges a batch of tokens once its wake-ups are on disk, and keeps them there until a push service
//! has taken them. A failed read or write of its databases stops it.

mod config;
mod database;
mod delivery;
mod devices;
mod gateway;
mod intake;
mod listener;
mod membership;
mod metrics;
mod registration;
mod reservations;
mod restore;
mod roster;
mod services;
mod source_limits;
mod wakes;
mod workers;

pub use config::{ApnsConfig, Config, FcmConfig};
pub use devices::{derive_handle, import_devices};
pub use gateway::run;
pub use services::derive_vapid_public_key;
