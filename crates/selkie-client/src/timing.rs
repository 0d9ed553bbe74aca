//! The client's shared timeouts.

use std::time::Duration;

pub use selkie_protocol::compute_backoff;

/// The longest that transfers on the phone's link postpone a timeout, so that a proxy cannot stall the phone for good.
pub const MAX_TIMEOUT_EXTENSION: Duration = Duration::from_secs(60);
/// A download has stalled once no byte has arrived for this long.
pub const MAX_PACKET_INTERVAL: Duration = Duration::from_secs(1);

/// A phone has few samples, and its link changes quickly.
pub type DelayEstimator = selkie_protocol::DelayEstimator<3>;
