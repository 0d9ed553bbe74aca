//! The defaults of `selkie relay init` that follow from this machine. Nothing here uses the network.

use std::num::NonZeroU32;
use std::path::Path;

use anyhow::Result;
use selkie_storage::{Disk, FileDisk};

/// By default a relay leaves half of the disk's free space, and of the interface's speed, to the rest of the machine.
const DEFAULT_SHARE_DIVISOR: u64 = 2;

fn take_default_share(amount: u64) -> Option<NonZeroU32> {
    NonZeroU32::new(u32::try_from(amount / DEFAULT_SHARE_DIVISOR).unwrap_or(u32::MAX))
}

/// Returns the default disk budget for the existing `directory`.
pub fn measure_disk_mb(directory: &Path) -> Result<NonZeroU32> {
    Ok(take_default_share(FileDisk::open(directory)?.get_free_bytes()? / 1_000_000).unwrap_or(NonZeroU32::MIN))
}

/// Returns the default bandwidth, if Linux knows the speed of the default route's interface. A virtual one has none.
pub fn measure_bandwidth_mbit_s() -> Option<NonZeroU32> {
    let routes = std::fs::read_to_string("/proc/net/route").ok()?;
    let speed = std::fs::read_to_string(format!("/sys/class/net/{}/speed", find_default_interface(&routes)?)).ok()?;
    take_default_share(speed.trim().parse().ok()?)
}

fn find_default_interface(routes: &str) -> Option<&str> {
    routes.lines().find_map(|line| {
        let mut fields = line.split_whitespace();
        fields.next().filter(|_| fields.next() == Some("00000000"))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn interface_is_that_of_the_default_route() {
        let routes = "Iface\tDestination\tGateway\ndocker0\t000011AC\t00000000\nenp3s0\t00000000\t0102A8C0\n";
        assert_eq!([routes, "Iface\tDestination\n"].map(find_default_interface), [Some("enp3s0"), None]);
    }
}
