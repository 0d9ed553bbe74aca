//! The types, limits and messages that two roles must agree on. No role imports another.

pub(crate) mod forwarding;
pub(crate) mod reservation_rate;
pub(crate) mod status;
pub(crate) mod stores;
pub(crate) mod vote_request;
