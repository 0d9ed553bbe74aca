//! Dials through a proxy that is slower than the timeouts for TCP.

use std::sync::Arc;
use std::time::Duration;

use selkie_client::{Client, Clock, DialFuture, Dialer, Environment};
use selkie_protocol::{RelayId, Timestamp};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout};

use crate::world::World;

/// Notifies once a dial has lasted for `delay`, and then refuses it.
pub struct DelayedDialer {
    pub delay: Duration,
    pub completion: Arc<Notify>,
}

impl Dialer for DelayedDialer {
    fn dial(&self, _: RelayId, _: &str) -> DialFuture {
        let (delay, completion) = (self.delay, self.completion.clone());
        Box::pin(async move {
            sleep(delay).await;
            completion.notify_one();
            Err(std::io::ErrorKind::ConnectionRefused.into())
        })
    }

    fn get_max_delay(&self) -> Duration {
        Duration::from_secs(120)
    }
}

struct TokioClock(Timestamp, Instant);

impl Clock for TokioClock {
    fn get_time(&self) -> Timestamp {
        self.0 + self.1.elapsed()
    }
}

/// Opens the home of `world` with a clock that follows Tokio's.
pub fn open_client(world: &World, dialer: DelayedDialer) -> Client {
    let (dialer, clock) = (Arc::new(dialer), Arc::new(TokioClock(world.time, Instant::now())));
    Client::open_with(Some(world.home.path()), Environment { dialer, clock, ..world.environment.clone() }).unwrap()
}

#[tokio::test(start_paused = true)]
async fn dial_outlasts_the_delay_of_a_slow_proxy() {
    for (delay_s, timeout_s) in [(13, 40), (100, 400)] {
        let (world, completion) = (World::connect(9, 1), Arc::new(Notify::new()));
        let dialer = DelayedDialer { delay: Duration::from_secs(delay_s), completion: completion.clone() };
        let _client = open_client(&world, dialer);
        let result = timeout(Duration::from_secs(timeout_s), completion.notified()).await;
        assert!(result.is_ok(), "every dial was abandoned with delay_s = {delay_s}");
    }
}
