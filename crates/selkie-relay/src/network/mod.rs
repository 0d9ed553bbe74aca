//! What a relay knows about the other relays: their health, the load of their links, and the network time.

pub(crate) mod bulk;
pub(crate) mod clock;
pub(crate) mod cpu_loads;
pub(crate) mod disk_pressure;
pub(crate) mod flow;
pub(crate) mod load_reporter;
pub(crate) mod peers;
