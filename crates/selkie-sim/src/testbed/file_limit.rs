//! Detects that the load generator has no file descriptor left. A client takes that for an unreachable relay, so the
//! checks would blame the network.

use std::sync::Arc;

use futures_util::TryFutureExt;
use rustix::io::Errno;
use selkie_client::{DialFuture, Dialer};
use selkie_protocol::RelayId;
use tokio_util::sync::CancellationToken;

/// Shared by all dialers of a process.
#[derive(Clone, Default)]
pub struct FileLimitMonitor(CancellationToken);

impl FileLimitMonitor {
    /// Returns a dialer that reports the failures of `dialer` to this monitor.
    pub(super) fn wrap_dialer(&self, dialer: Arc<dyn Dialer>) -> Arc<dyn Dialer> {
        Arc::new(MonitoredDialer { dialer, monitor: self.clone() })
    }

    /// Waits until a dial has failed with `EMFILE` or `ENFILE`, and returns the error that ends the run.
    pub async fn wait_until_exhausted(&self) -> anyhow::Error {
        self.0.cancelled().await;
        anyhow::anyhow!(
            "the load generator has run out of file descriptors: raise `ulimit -n`, lower --scale or add hosts"
        )
    }
}

struct MonitoredDialer {
    dialer: Arc<dyn Dialer>,
    monitor: FileLimitMonitor,
}

impl Dialer for MonitoredDialer {
    fn dial(&self, relay_id: RelayId, address: &str) -> DialFuture {
        let FileLimitMonitor(exhaustion) = self.monitor.clone();
        Box::pin(self.dialer.dial(relay_id, address).inspect_err(move |error| {
            if matches!(Errno::from_io_error(error), Some(Errno::MFILE | Errno::NFILE)) {
                exhaustion.cancel();
            }
        }))
    }
}
