//! Threads that each have a connection to the device table, and take jobs in the order of their submission.

use anyhow::Result;
use tokio::sync::oneshot;

use crate::devices::DeviceTable;
use crate::gateway::Threads;

type Job = Box<dyn FnOnce(&DeviceTable) -> Result<()> + Send>;

/// The callers bound the queue: each connection and each push has at most one job in it.
pub(crate) struct Workers(flume::Sender<Job>);

impl Workers {
    /// The threads end when this is dropped, or when a job fails.
    pub fn start(
        threads: &mut Threads,
        name: &str,
        count: usize,
        open_table: impl Fn() -> Result<DeviceTable>,
    ) -> Result<Self> {
        let (sender, receiver) = flume::unbounded::<Job>();
        for _ in 0..count {
            let (table, receiver) = (open_table()?, receiver.clone());
            threads.spawn(name, move || receiver.iter().try_for_each(|job| job(&table)))?;
        }
        Ok(Self(sender))
    }

    /// Runs `job` in a transaction, even if the returned future is dropped. If `job` fails, the gateway stops and the
    /// future never resolves.
    pub fn run_job<T: Send + 'static, F: FnOnce(&DeviceTable) -> Result<T> + Send + 'static>(
        &self,
        job: F,
    ) -> impl Future<Output = T> + use<T, F> {
        self.run_without_transaction(|table| table.run_transaction(job))
    }

    /// Like [`Self::run_job`], for statements that SQLite refuses in a transaction.
    pub fn run_without_transaction<T: Send + 'static, F: FnOnce(&DeviceTable) -> Result<T> + Send + 'static>(
        &self,
        job: F,
    ) -> impl Future<Output = T> + use<T, F> {
        let (sender, receiver) = oneshot::channel();
        _ = self.0.send(Box::new(|table| job(table).map(|value| drop(sender.send(value)))));
        receive_answer(receiver)
    }
}

/// Waits for a thread's answer. A thread that drops the sender has failed, which stops the gateway.
pub(crate) async fn receive_answer<T>(receiver: oneshot::Receiver<T>) -> T {
    match receiver.await {
        Ok(value) => value,
        Err(_) => std::future::pending().await,
    }
}
