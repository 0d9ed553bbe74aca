//! Tests of the public API.

mod formats;
mod vectors;
