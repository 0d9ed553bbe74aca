//! Makes the leader write requests in groups. Each fsync rewrites a page of 4 KiB, nine times the size of an entry.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

const GROUP_INTERVAL: Duration = Duration::from_millis(100);

/// Clones share their state.
#[derive(Clone, Default)]
pub struct GroupCommit {
    /// When the last group was or will be released.
    release_time: Arc<Mutex<Option<Instant>>>,
}

impl GroupCommit {
    /// Returns at once on an idle registry, and otherwise together with the rest of the group.
    pub async fn join_group(&self) {
        let now = Instant::now();
        let release_time = {
            let mut last = self.release_time.lock();
            let next = last.map_or(now, |last| if last > now { last } else { now.max(last + GROUP_INTERVAL) });
            *last.insert(next)
        };
        sleep_until(release_time).await;
    }
}

#[cfg(test)]
mod tests {
    use futures_util::future::join_all;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn request_waits_only_within_the_interval_after_another() {
        let (groups, start_time) = (GroupCommit::default(), Instant::now());
        let measure_release_ms = async |arrival_ms| {
            sleep_until(start_time + Duration::from_millis(arrival_ms)).await;
            groups.join_group().await;
            start_time.elapsed().as_millis()
        };
        assert_eq!(join_all([0, 20, 90, 110, 450].map(measure_release_ms)).await, [0, 100, 100, 200, 450]);
    }
}
