//! What remains of a channel that was left.
