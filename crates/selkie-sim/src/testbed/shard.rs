//! Which machine runs which relay, phone and bot.

use std::ops::Range;

use anyhow::{Result, ensure};
use selkie_protocol::Timestamp;

use crate::history::{MemberIndex, RelayIndex};

/// One machine's part in a run. Relays, phones and bots are dealt out in turn.
#[derive(Clone, Debug, PartialEq, Eq, serde::Deserialize, serde::Serialize)]
pub struct Shard {
    /// This machine's position in the host list.
    pub machine: u32,
    pub relay_machines: Range<u32>,
    pub phone_machines: Range<u32>,
    /// The machines that run the attacks' sources without stake.
    pub bot_machines: Range<u32>,
}

impl Shard {
    /// The only machine of a run.
    pub const WHOLE: Self = Self { machine: 0, relay_machines: 0..1, phone_machines: 0..1, bot_machines: 0..1 };

    /// The last `bot_machine_count` machines run the bots; if it is 0, the phones' machines do. Of the others, the first
    /// `relay_machine_count` run the relays and the rest the phones; if it is `None`, all run both.
    pub fn new(
        machine: u32,
        machine_count: u32,
        relay_machine_count: Option<u32>,
        bot_machine_count: u32,
    ) -> Result<Self> {
        ensure!(machine < machine_count, "machine {machine} is outside 0..{machine_count}, the host list");
        ensure!(bot_machine_count < machine_count, "bot_machines = {bot_machine_count} is outside 0..{machine_count}");
        let end = machine_count - bot_machine_count;
        let (relay_machines, phone_machines) = match relay_machine_count {
            Some(count) => {
                ensure!((1..end).contains(&count), "relay_machines = {count} is outside 1..{end}");
                (0..count, count..end)
            }
            None => (0..end, 0..end),
        };
        let bot_machines = if bot_machine_count == 0 { phone_machines.clone() } else { end..machine_count };
        Ok(Self { machine, relay_machines, phone_machines, bot_machines })
    }

    /// Returns the number of machines in the run.
    pub fn get_machine_count(&self) -> u32 {
        self.bot_machines.end
    }

    /// Returns the machine that runs `relay`, and the relay's position among that machine's.
    pub fn locate_relay(&self, relay: RelayIndex) -> (u32, u32) {
        (relay % self.relay_machines.end, relay / self.relay_machines.end)
    }

    /// Returns whether this machine runs `relay`.
    pub fn has_relay(&self, relay: RelayIndex) -> bool {
        self.locate_relay(relay).0 == self.machine
    }

    /// Returns the machine that runs the phone of `member`.
    pub fn locate_phone(&self, member: MemberIndex) -> u32 {
        select_machine(&self.phone_machines, member)
    }

    /// Returns whether this machine runs the phone of `member`.
    pub fn has_phone(&self, member: MemberIndex) -> bool {
        self.locate_phone(member) == self.machine
    }

    /// Returns whether this machine runs the source at `source_index` of each attack without stake.
    pub fn has_bot(&self, source_index: u32) -> bool {
        select_machine(&self.bot_machines, source_index) == self.machine
    }
}

fn select_machine(machines: &Range<u32>, index: u32) -> u32 {
    machines.start + index % machines.len() as u32
}

/// What the machines of a split run agree on, in place of a control channel.
#[derive(Clone, Debug)]
pub struct Split {
    pub shard: Shard,
    /// The name or address of each machine.
    pub hosts: Vec<String>,
    /// A machine's relays listen on this port and the following ones.
    pub base_port: u16,
    /// When the measured time starts.
    pub start_time: Timestamp,
    /// Whether this machine has been restarted during the run. Its relays' data is kept.
    pub is_resuming: bool,
}

impl Split {
    /// Returns the host and port of `relay`. Machines that share a host get different ports.
    pub fn get_relay_address(&self, relay: RelayIndex) -> Result<(&str, u16)> {
        let (machine, position) = self.shard.locate_relay(relay);
        let host = &self.hosts[machine as usize];
        let count_sharers = |end: u32| self.hosts[..end as usize].iter().filter(|other| *other == host).count() as u32;
        let port = u32::from(self.base_port)
            + position * count_sharers(self.shard.relay_machines.end)
            + count_sharers(machine);
        ensure!(port <= u16::MAX.into(), "base_port {} leaves no port for relay {relay}", self.base_port);
        Ok((host, port as u16))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_relay_and_phone_is_on_one_machine() {
        let shards: Vec<_> = (0..5).map(|machine| Shard::new(machine, 5, Some(3), 0).unwrap()).collect();
        for index in 0..20 {
            assert_eq!(shards[..3].iter().filter(|shard| shard.has_relay(index)).count(), 1);
            assert_eq!(shards[3..].iter().filter(|shard| shard.has_phone(index)).count(), 1);
            assert!(!shards[0].has_phone(index) && !shards[4].has_relay(index));
            assert!(shards.iter().all(|shard| shard.has_bot(index) == shard.has_phone(index)));
        }
        assert!(Shard::new(5, 5, None, 0).is_err() && Shard::new(0, 5, Some(5), 0).is_err());
    }

    #[test]
    fn bot_machines_run_each_bot_and_nothing_else() {
        for relay_machine_count in [None, Some(2)] {
            let shards: Vec<_> =
                (0..5).map(|machine| Shard::new(machine, 5, relay_machine_count, 2).unwrap()).collect();
            assert_eq!(shards[0].get_machine_count(), 5);
            for index in 0..20 {
                assert!(shards[..3].iter().all(|shard| !shard.has_bot(index)));
                assert_eq!(shards[3..].iter().filter(|shard| shard.has_bot(index)).count(), 1);
                assert!(shards[3..].iter().all(|shard| !shard.has_phone(index) && !shard.has_relay(index)));
            }
        }
        assert!(Shard::new(0, 5, None, 5).is_err() && Shard::new(0, 5, Some(3), 2).is_err());
    }

    #[test]
    fn relays_on_one_host_get_different_ports() {
        let hosts = ["a", "b", "a"].map(String::from).into();
        let split = Split {
            shard: Shard::new(0, 3, None, 0).unwrap(),
            hosts,
            base_port: 100,
            start_time: Timestamp(0),
            is_resuming: false,
        };
        let addresses: Vec<_> = (0..6).map(|relay| split.get_relay_address(relay).unwrap()).collect();
        assert_eq!(addresses, [("a", 100), ("b", 100), ("a", 101), ("a", 102), ("b", 101), ("a", 103)]);
    }
}
