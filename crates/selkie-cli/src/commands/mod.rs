//! One module for each group of commands.

pub mod attachment;
pub mod cells;
pub mod ceremony;
pub mod channel;
pub mod chat;
pub mod contact;
mod declarations;
pub mod demo;
pub mod devnet;
pub mod gateway;
pub mod history;
pub mod identity;
pub mod issuer;
pub mod keys;
pub mod listen;
mod listen_queue;
pub mod member;
pub mod message;
pub mod network;
mod network_wait;
mod outages;
mod outbox;
mod proxy_variables;
pub mod push;
pub mod relay;
pub mod roster;
pub mod settings;
#[cfg(test)]
mod test_home;
pub mod verify;
