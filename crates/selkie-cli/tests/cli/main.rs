//! The `selkie` program as scripts use it: real processes, real sockets and real proofs.

mod harness;
mod promises;
