//! The `selkie` program as scripts use it: real processes, real sockets and real proofs.

mod attachments;
mod cells;
mod ceremony;
mod commands;
mod contacts;
mod devices;
mod encryption;
mod first_start;
mod forks;
mod gateway;
mod harness;
mod history;
mod log_failure;
mod monitor;
mod operations;
mod outbox;
mod package;
mod promises;
mod push;
mod recipes;
mod restore;
mod roster;
mod shared_home;
mod slow_dialer;
mod socks;
