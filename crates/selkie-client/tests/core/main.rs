//! The client's state machine against a scripted network, in virtual time.

mod chain;
mod delivery;
mod failover;
mod lying_proxy;
mod overload;
mod privacy;
mod quota;
mod relays;
mod tree_data;
mod world;
