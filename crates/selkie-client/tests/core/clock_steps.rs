//! The lifetimes and the times of messages when the phone's clock is set.
