//! The proxy, driven through a whole relay.
