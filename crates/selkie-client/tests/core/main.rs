//! The client's state machine against real relays with scripted lies, in virtual time.

mod admission;
mod catch_up_request;
mod chain;
mod channels;
mod cluster;
mod delivery;
mod devices;
mod failover;
mod frames;
mod lying_fanout;
mod lying_proxy;
mod many_channels;
mod overload;
mod owners;
mod partition;
mod placeholders;
mod privacy;
mod quota;
mod relays;
mod restores;
mod sleep;
mod slow_link;
mod snapshots;
mod tree_data;
mod versions;
mod world;
