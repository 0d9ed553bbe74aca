//! A phone behind a firewall that resets every handshake.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use selkie_client::{Client, Clock, DialFuture, Dialer, Environment, Identity, SystemClock};
use selkie_protocol::testing::TestNetwork;
use selkie_protocol::{RelayId, Timestamp};
use tokio::time::{Instant, sleep};

const TASK_DURATION: Duration = Duration::from_secs(20);

#[derive(Default)]
struct ResettingDialer(AtomicUsize);

impl Dialer for ResettingDialer {
    fn dial(&self, _: RelayId, _: &str) -> DialFuture {
        self.0.fetch_add(1, Ordering::Relaxed);
        Box::pin(async {
            sleep(Duration::from_millis(50)).await;
            Err(io::ErrorKind::ConnectionReset.into())
        })
    }
}

/// Follows tokio's paused clock.
struct PausedClock(Timestamp, Instant);

impl Clock for PausedClock {
    fn get_time(&self) -> Timestamp {
        self.0 + self.1.elapsed()
    }
}

#[tokio::test(start_paused = true)]
async fn later_background_tasks_make_few_connections_even_in_a_new_process() {
    let (home, dialer) = (tempfile::tempdir().unwrap(), Arc::new(ResettingDialer::default()));
    let clock = Arc::new(PausedClock(SystemClock.get_time(), Instant::now()));
    let environment = Environment { dialer: dialer.clone(), clock, ..Environment::new(TestNetwork::new(9).network) };
    let open_client = || Client::open_with(Some(home.path()), environment.clone()).unwrap();
    let run_task = async |client: &Client| {
        client.resume();
        sleep(TASK_DURATION).await;
        client.suspend();
        sleep(Duration::from_secs(900)).await;
        dialer.0.swap(0, Ordering::Relaxed)
    };
    let client = open_client();
    client.adopt_identity(Identity::generate(&mut rand::rng()), 0).unwrap();
    client.create_channel("friends").unwrap();
    let mut dial_counts = vec![run_task(&client).await, run_task(&client).await];
    drop(client);
    dial_counts.push(run_task(&open_client()).await);
    assert!((400..=450).contains(&dial_counts[0]), "{dial_counts:?}");
    assert!(dial_counts[1..].iter().all(|count| (5..=50).contains(count)), "{dial_counts:?}");
}
