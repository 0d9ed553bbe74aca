//! The client's state machine against a scripted network, in virtual time.

mod chain;
mod channels;
mod delivery;
mod failover;
mod lying_fanout;
mod lying_proxy;
mod many_channels;
mod overload;
mod partition;
mod privacy;
mod quota;
mod relays;
mod slow_link;
mod takeover;
mod tree_data;
mod world;
