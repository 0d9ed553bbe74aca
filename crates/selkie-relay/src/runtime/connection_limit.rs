//! How many phones' connections a machine can hold. `journal/proxy-capacity.md` has the measurements behind the constants.

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tracing::warn;

use super::tier::{MAX_UNAUTHENTICATED_CONNECTIONS, MAX_UNAUTHENTICATED_SOCKETS, MAX_WAITING_SOCKETS};
use crate::Config;

/// 1,100 phones hold up to 3,300 connections. The rest is for the phones of failed relays.
const CONNECTIONS_PER_CORE: f64 = 8192.0;
/// With so many cores, a relay is limited by the one thread of its state machine.
pub(super) const MAX_USEFUL_CORES: f64 = 4.0;
/// What a connection can take in the process and the kernel, with its share of held requests and admission records.
const CONNECTION_BYTES: u64 = 32 << 10;
/// The other roles and the buffers get the rest.
const CONNECTION_MEMORY_DIVISOR: u64 = 4;
/// For connections before their admission, links and segments.
const RESERVED_FILE_COUNT: u64 = MAX_UNAUTHENTICATED_SOCKETS as u64 + 2048;

/// Returns `max_member_connections`, or its default for this machine, and raises the soft limit on open files for it.
pub(super) fn reserve_connections(config: &Config) -> usize {
    let Rlimit { current, maximum } = getrlimit(Resource::Nofile);
    let max_file_count = maximum.unwrap_or(u64::MAX);
    let connection_count = config.max_member_connections.unwrap_or_else(|| {
        let memory_bytes = config.memory_mb.map_or_else(read_memory_bytes, |size| u64::from(size.get()) * 1_000_000);
        derive_limit(config.get_capacity().cores, memory_bytes, max_file_count)
    });
    let required = (connection_count as u64).saturating_add(RESERVED_FILE_COUNT);
    let raised = Rlimit { current: current.map(|current| current.max(required.min(max_file_count))), maximum };
    if setrlimit(Resource::Nofile, raised).is_err() || max_file_count < required {
        warn!(required, "the limit on open files is too low for max_member_connections; a flood can exhaust it");
    }
    connection_count
}

/// Returns how many unauthenticated connections each tier may hold. Call it after [`reserve_connections`].
pub(super) fn get_slot_count() -> usize {
    derive_slot_count(getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX))
}

/// Under a low limit, a flooded tier leaves as many files to the links and segments as it holds.
fn derive_slot_count(max_file_count: u64) -> usize {
    const MIN_SLOT_COUNT: u64 = 32;
    let spare_count = (max_file_count / 2).saturating_sub(MAX_WAITING_SOCKETS as u64);
    (spare_count / 2).clamp(MIN_SLOT_COUNT, MAX_UNAUTHENTICATED_CONNECTIONS as u64) as usize
}

fn derive_limit(core_count: f64, memory_bytes: u64, max_file_count: u64) -> usize {
    let by_cores = (core_count.min(MAX_USEFUL_CORES) * CONNECTIONS_PER_CORE) as u64;
    // Under a low limit, members keep half of the files.
    let by_files = max_file_count.saturating_sub(RESERVED_FILE_COUNT).max(max_file_count.min(RESERVED_FILE_COUNT) / 2);
    by_cores.min(by_files).min(memory_bytes / CONNECTION_MEMORY_DIVISOR / CONNECTION_BYTES) as usize
}

#[cfg(target_os = "linux")]
fn read_memory_bytes() -> u64 {
    let info = rustix::system::sysinfo();
    info.totalram as u64 * u64::from(info.mem_unit)
}

/// Only `memory_mb` sets a limit there.
#[cfg(not(target_os = "linux"))]
fn read_memory_bytes() -> u64 {
    u64::MAX
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn members_and_a_flooded_tier_leave_files_for_links_and_segments() {
        for max_file_count in [1024, 4096, 8192, 20_000] {
            let member_count = derive_limit(4.0, u64::MAX, max_file_count);
            let socket_count = member_count + MAX_WAITING_SOCKETS + derive_slot_count(max_file_count);
            assert!(socket_count + 192 <= max_file_count as usize, "max_file_count {max_file_count}");
        }
        assert_eq!(derive_slot_count(RESERVED_FILE_COUNT), MAX_UNAUTHENTICATED_CONNECTIONS);
    }

    #[test]
    fn scarcest_resource_sets_the_limit() {
        const GIB: u64 = 1 << 30;
        for (core_count, memory_bytes, max_file_count, expected) in [
            (1.0, 4 * GIB, 1 << 20, 8192),
            (0.5, 4 * GIB, 1 << 20, 4096),
            (32.0, 64 * GIB, 1 << 20, 32_768),
            (4.0, GIB / 2, 1 << 20, 4096),
            (4.0, 16 * GIB, 20_000, 11_424),
            (4.0, 16 * GIB, 4096, 2048),
        ] {
            assert_eq!(derive_limit(core_count, memory_bytes, max_file_count), expected);
        }
    }
}
