//! The erased content that a late rotation has to repeat.
