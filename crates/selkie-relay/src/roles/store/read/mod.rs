//! Serves the reads of phones, fanouts and other stores.

pub(super) mod lookup;
pub(super) mod peer_reads;
pub(super) mod phone_reads;
