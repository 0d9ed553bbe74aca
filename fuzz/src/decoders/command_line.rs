//! The values that the `selkie` program parses itself. Those of standard types are left to clap.

// The program has no library target.
#[path = "../../../crates/selkie-cli/src/timeout.rs"]
mod timeout;

use selkie_protocol::{RelayInfo, RelaySection, parse_toml};

use crate::fixture::create_paused_runtime;

/// Any accepted `--timeout` must be usable as a deadline.
pub(super) fn apply_seconds(text: &str) -> bool {
    let Ok(duration) = timeout::parse_seconds(text) else { return false };
    create_paused_runtime().block_on(timeout::apply_timeout(Some(duration), async {})).unwrap();
    true
}

/// An `entry.toml`, whose name, address and region are the options of `selkie relay init`.
pub(super) fn decode_relay_entry(text: &str) -> bool {
    parse_toml(text).is_ok_and(|entry: RelaySection| entry.to_wire().and_then(RelayInfo::from_wire).is_ok())
}
