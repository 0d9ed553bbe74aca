//! Which cores the relays and the load generator of one machine run on.

use anyhow::{Context, Result, ensure};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

use crate::workload::NetworkSpec;

/// The cores that this process may use, divided as a `[network]` table says.
pub(super) struct CoreAssignment<'a> {
    network: &'a NetworkSpec,
    allowed_cores: Vec<usize>,
}

impl<'a> CoreAssignment<'a> {
    /// Divides the cores. With `shared_cores`, the calling thread and its future threads leave those to the relays.
    pub fn reserve_cores(network: &'a NetworkSpec) -> Result<Self> {
        let affinity = sched_getaffinity(None)?;
        let allowed_cores: Vec<_> = (0..CpuSet::MAX_CPU).filter(|core| affinity.is_set(*core)).collect();
        if let Some(shared_count) = network.shared_cores.map(|count| count as usize) {
            let core_count = allowed_cores.len();
            ensure!(
                shared_count < core_count,
                "network.shared_cores = {shared_count} leaves the phones none of the {core_count} cores"
            );
            pin_thread(&allowed_cores[shared_count..])?;
        }
        Ok(Self { network, allowed_cores })
    }

    /// Returns the cores of the relay in `slot`, or none if it may use all.
    pub fn list_relay_cores(&self, slot: usize) -> Vec<usize> {
        let (first_index, core_count) = match (self.network.shared_cores, self.network.relay_cores) {
            (Some(shared_count), _) => (0, shared_count as usize),
            (None, Some(core_count)) => (slot * core_count as usize, core_count as usize),
            (None, None) => (0, 0),
        };
        self.allowed_cores
            .iter()
            .copied()
            .cycle()
            .skip(first_index % self.allowed_cores.len())
            .take(core_count)
            .collect()
    }
}

/// Confines the calling thread, and the threads that it starts afterwards, to `cores`.
pub fn pin_thread(cores: &[usize]) -> Result<()> {
    let mut affinity = CpuSet::new();
    cores.iter().for_each(|core| affinity.set(*core));
    sched_setaffinity(None, &affinity).with_context(|| format!("cannot run on the cores {cores:?}"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn relays_get_consecutive_cores_or_share_the_first() {
        for (key, expected_cores) in [
            ("", [vec![], vec![]]),
            ("relay_cores = 2", [vec![4, 5], vec![7, 4]]),
            ("shared_cores = 2", [vec![4, 5], vec![4, 5]]),
        ] {
            let network = &toml::from_str(&format!("relays = 9\n{key}")).unwrap();
            let assignment = CoreAssignment { network, allowed_cores: vec![4, 5, 7] };
            assert_eq!([0, 1].map(|slot| assignment.list_relay_cores(slot)), expected_cores, "{key}");
        }
    }

    #[test]
    fn phones_keep_a_core() {
        let network = toml::from_str("relays = 9\nshared_cores = 1024").unwrap();
        let error = CoreAssignment::reserve_cores(&network).err().unwrap();
        assert!(error.to_string().contains("network.shared_cores = 1024"), "{error}");
    }
}
