//! The file descriptors that a run needs.

use anyhow::Result;
use rustix::process::{Resource, Rlimit};
use selkie_sim::plan::Plan;
use selkie_sim::testbed::Shard;
use selkie_sim::workload::FaultAction;

/// The open files that a run needs for each phone: its proxy, its standby, and a margin for reconnections.
const FILES_PER_PHONE: f64 = 2.2;
/// The further proxies that a subscriber holds, by the roster sizes up to which they apply.
const EXTRA_PROXY_COUNTS: [(u32, f64); 4] = [(19, 0.0), (29, 3.8), (59, 2.5), (240, 1.2)];
/// A further margin in a run with suspended phones, whose setup has used over four files per subscriber.
const PUSH_FILES_PER_PHONE: f64 = 3.0;
/// The open files that a run needs for each relay: pipes, a port reservation and probes.
const FILES_PER_RELAY: f64 = 12.0;
/// Up to half of the connections cross a partition. A phone closes and replaces them, but their sockets stay open, so
/// that the relay gets the last bytes and the close only at the heal.
const PARTITION_FILE_FACTOR: f64 = 1.5;

/// Raises the soft limit on open files to the hard limit, and returns it.
pub(super) fn raise_file_limit() -> Result<u64> {
    let maximum = rustix::process::getrlimit(Resource::Nofile).maximum;
    rustix::process::setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum })?;
    Ok(maximum.unwrap_or(u64::MAX))
}

/// Returns how many processes the shard needs if each may have `max_file_count` open files.
pub(super) fn count_processes(plan: &Plan, shard: &Shard, max_file_count: u64) -> u32 {
    let phone_count = (plan.members.list_all().filter(|member| !plan.members.suspended.contains(member)))
        .filter(|member| shard.has_phone(*member))
        .count();
    let relay_count = (0..plan.relay_regions.len() as u32).filter(|relay| shard.has_relay(*relay)).count();
    let subscriber_count = plan.members.online.clone().filter(|member| shard.has_phone(*member)).count();
    let extra_count = EXTRA_PROXY_COUNTS.iter().find(|(max_size, _)| plan.topology.relay_count <= *max_size);
    let push_count = if plan.members.suspended.is_empty() { 0.0 } else { PUSH_FILES_PER_PHONE };
    let extra_files = (extra_count.map_or(0.0, |(_, count)| *count) + push_count) * subscriber_count as f64;
    let factor = if plan.workload.has_fault(&[FaultAction::Partition]) { PARTITION_FILE_FACTOR } else { 1.0 };
    let file_count =
        factor * (FILES_PER_PHONE * phone_count as f64 + extra_files) + FILES_PER_RELAY * relay_count as f64;
    // Bots hold a socket for less than a second on average, and never more than half of the limit.
    let flood_rate = if shard.bot_machines.contains(&shard.machine) { plan.workload.get_flood_rate() } else { 0.0 };
    let max_file_count = max_file_count as f64;
    ((file_count + flood_rate.min(max_file_count / 2.0)) / max_file_count).ceil().max(1.0) as u32
}

#[cfg(test)]
mod tests {
    use selkie_sim::workload::Workload;

    use super::*;

    #[test]
    fn sockets_that_a_partition_holds_are_counted() {
        let path = concat!(env!("CARGO_MANIFEST_DIR"), "/../../workloads/partition.toml");
        let partitioned = Workload::load(path.as_ref()).unwrap().scale(0.05).unwrap();
        let connected = Workload { faults: Vec::new(), ..partitioned.clone() };
        let counts =
            [connected, partitioned].map(|workload| count_processes(&Plan::new(workload), &Shard::WHOLE, 20_000));
        assert_eq!(counts, [1, 2]);
    }
}
