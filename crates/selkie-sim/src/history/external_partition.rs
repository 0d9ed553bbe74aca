//! A partition that something other than the simulator made between the machines of a split run.

use std::str::FromStr;

use anyhow::{Context, Error, Result};

use super::{Event, TimeMs};
use crate::plan::Plan;
use crate::testbed::Shard;
use crate::workload::FaultAction;

/// `FROM..TO:MACHINE,MACHINE`: the machines were cut off from the others between two times, in Unix seconds.
#[derive(Clone, Debug, PartialEq)]
pub struct ExternalPartition {
    times_s: (u32, u32),
    machines: Vec<u32>,
}

impl FromStr for ExternalPartition {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let parse = || {
            let (times, machines) = text.split_once(':')?;
            let (from, to) = times.split_once("..")?;
            let machines = machines.split(',').map(|machine| machine.parse().ok()).collect::<Option<_>>()?;
            Some(Self { times_s: (from.parse().ok()?, to.parse().ok()?), machines })
        };
        parse().filter(|parsed| parsed.times_s.0 <= parsed.times_s.1).context("expected FROM..TO:MACHINE[,MACHINE]")
    }
}

impl ExternalPartition {
    /// Returns the events that the simulator would have recorded for the partition, as the fault at `index`.
    pub fn to_events(&self, index: u32, plan: &Plan, shard: &Shard, start_unix_ms: u64) -> [Event; 2] {
        let shards: Vec<_> = self.machines.iter().map(|&machine| Shard { machine, ..shard.clone() }).collect();
        let relays =
            (0..plan.relay_regions.len() as u32).filter(|relay| shards.iter().any(|shard| shard.has_relay(*relay)));
        let phones = plan.members.list_all().filter(|member| shards.iter().any(|shard| shard.has_phone(*member)));
        let convert_time = |unix_s: u32| TimeMs::from(unix_s) * 1_000 - start_unix_ms as TimeMs;
        let (action, relays, phones) = (FaultAction::Partition, Vec::from_iter(relays), phones.collect());
        [
            Event::FaultStarted {
                index,
                action,
                time_ms: convert_time(self.times_s.0),
                relays: relays.clone(),
                phones,
            },
            Event::FaultEnded { index, time_ms: convert_time(self.times_s.1), relays },
        ]
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::workload::Workload;

    #[test]
    fn partition_isolates_the_relays_and_phones_of_its_machines() {
        let text = "name = 'test'\nduration_s = 9\nnetwork.relays = 6\nmembers = { registered = 4, online = 4 }";
        let (plan, shard) = (Plan::new(Workload::parse(text).unwrap()), Shard::new(0, 4, Some(2), 0).unwrap());
        let events = ExternalPartition::from_str("102..105:1,2").unwrap().to_events(7, &plan, &shard, 100_000);
        let (action, relays, phones) = (FaultAction::Partition, vec![1, 3, 5], vec![0, 2, 4]);
        assert_eq!(events[0], Event::FaultStarted { index: 7, action, time_ms: 2_000, relays: relays.clone(), phones });
        assert_eq!(events[1], Event::FaultEnded { index: 7, time_ms: 5_000, relays });
        assert!(["5..4:1", "1..2", "1..2:"].iter().all(|text| ExternalPartition::from_str(text).is_err()));
    }
}
