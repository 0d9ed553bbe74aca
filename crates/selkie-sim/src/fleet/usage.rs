//! A relay's resource use over all its processes. CPU time and memory come from the operating system.

use std::collections::VecDeque;

use procfs::WithCurrentSystemInfo;
use procfs::process::{Process, Stat};
use rustix::process::Pid;

use crate::history::{RelayIndex, RelayUsage};
use crate::relay::Status;

/// The traffic "at this moment" is that of the last so many samples.
const RECENT_SAMPLE_COUNT: usize = 8;

/// Sums the increases of counters that start at zero in each process.
pub struct UsageMeter {
    /// The resident size at the last sample.
    pub rss_bytes: u64,
    /// All that the relay has written to its sockets, with headers.
    pub link_bytes: u64,
    usage: RelayUsage,
    previous: Option<(Pid, u64, Status)>,
    recent_bytes: VecDeque<u64>,
}

impl UsageMeter {
    pub(super) fn new(relay: RelayIndex) -> Self {
        Self {
            rss_bytes: 0,
            link_bytes: 0,
            usage: RelayUsage { relay, ..RelayUsage::default() },
            previous: None,
            recent_bytes: VecDeque::new(),
        }
    }

    pub(super) fn add_sample(&mut self, pid: Pid, status: Status) {
        let Ok(stat) = Process::new(pid.as_raw_nonzero().get()).and_then(|process| process.stat()) else { return };
        let cpu_ms = get_cpu_ms(&stat);
        let previous = self.previous.replace((pid, cpu_ms, status)).filter(|previous| previous.0 == pid);
        let (_, previous_cpu_ms, previous_status) = previous.unwrap_or((pid, 0, Status::default()));
        let sent_bytes = status.sent_bytes - previous_status.sent_bytes;
        self.usage.cpu_ms += cpu_ms.saturating_sub(previous_cpu_ms);
        self.link_bytes += status.link_bytes - previous_status.link_bytes;
        self.usage.bytes_sent += sent_bytes;
        self.usage.verifications += status.verified_proofs - previous_status.verified_proofs;
        self.rss_bytes = stat.rss_bytes().get();
        self.usage.max_rss_bytes = self.usage.max_rss_bytes.max(self.rss_bytes);
        self.recent_bytes.push_front(sent_bytes);
        self.recent_bytes.truncate(RECENT_SAMPLE_COUNT);
    }

    /// Returns the usage since the last reset.
    pub fn get_usage(&self) -> &RelayUsage {
        &self.usage
    }

    /// Discards the usage up to the last sample.
    pub fn reset_usage(&mut self) {
        self.usage = RelayUsage { relay: self.usage.relay, ..RelayUsage::default() };
    }

    /// Returns the bytes sent during the last few samples.
    pub fn get_recent_bytes(&self) -> u64 {
        self.recent_bytes.iter().sum()
    }
}

fn get_cpu_ms(stat: &Stat) -> u64 {
    (stat.utime + stat.stime) * 1_000 / procfs::ticks_per_second()
}

/// Returns the CPU time of this process.
pub fn read_own_cpu_ms() -> anyhow::Result<u64> {
    Ok(get_cpu_ms(&Process::myself()?.stat()?))
}
