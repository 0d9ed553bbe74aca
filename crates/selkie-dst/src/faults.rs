//! Starts and ends faults. Several may overlap on one relay.

use std::collections::BTreeSet;

use selkie_harness::Node;
use selkie_storage::DiskFault;

use crate::Scenario;
use crate::scenario::Fault;
use crate::world::World;

/// The indices of the faults in force.
#[derive(Default)]
pub struct Conditions(BTreeSet<usize>);

impl Conditions {
    fn list<'a>(&self, scenario: &'a Scenario) -> impl Iterator<Item = &'a Fault> {
        self.0.iter().map(|&index| &scenario.faults[index])
    }

    /// Whether packets from `sender` to `receiver` are lost.
    pub fn is_blocked(&self, scenario: &Scenario, sender: Node, receiver: Node) -> bool {
        self.list(scenario).any(|fault| match fault {
            Fault::Partition { relays, phones, is_one_way } => {
                let [is_sender_inside, is_receiver_inside] = [sender, receiver].map(|node| match node {
                    Node::Relay(relay) => relays.contains(&relay),
                    Node::Phone(phone) => phones.contains(&phone),
                });
                is_sender_inside != is_receiver_inside && (is_sender_inside || !is_one_way)
            }
            Fault::CutLink { relays } => [[sender, receiver], [receiver, sender]].contains(&relays.map(Node::Relay)),
            Fault::PhoneOffline { phone } => [sender, receiver].contains(&Node::Phone(*phone)),
            _ => false,
        })
    }

    pub fn is_connected(&self, scenario: &Scenario, first: Node, second: Node) -> bool {
        !self.is_blocked(scenario, first, second) && !self.is_blocked(scenario, second, first)
    }

    pub fn is_paused(&self, scenario: &Scenario, index: usize) -> bool {
        self.list(scenario).any(|fault| matches!(fault, Fault::Pause { relay } if *relay == index))
    }

    pub fn is_crashed(&self, scenario: &Scenario, index: usize) -> bool {
        self.list(scenario).any(|fault| matches!(fault, Fault::Crash { relays, .. } if relays.contains(&index)))
    }

    pub fn get_skew_ms(&self, scenario: &Scenario, index: usize) -> i64 {
        let get_skew = |fault: &Fault| match *fault {
            Fault::ClockSkew { relay, skew_ms } if relay == index => Some(skew_ms),
            _ => None,
        };
        self.list(scenario).filter_map(get_skew).sum()
    }

    pub fn get_disk_fault(&self, scenario: &Scenario, index: usize) -> Option<DiskFault> {
        self.list(scenario).find_map(|fault| match *fault {
            Fault::Disk { relay, fault } if relay == index => Some(fault),
            _ => None,
        })
    }
}

impl World<'_> {
    pub fn start_fault(&mut self, index: usize) {
        self.conditions.0.insert(index);
        match &self.scenario.faults[index] {
            Fault::Crash { relays, crash } => {
                for &relay in relays {
                    self.crash_relay(relay, *crash);
                }
            }
            Fault::Disk { relay, .. } => self.oracle.remove_verified_shares(*relay),
            _ => {}
        }
        self.apply_conditions();
    }

    pub fn end_fault(&mut self, index: usize) {
        self.conditions.0.remove(&index);
        self.apply_conditions();
    }

    fn apply_conditions(&mut self) {
        for relay in 0..self.relays.len() {
            self.apply_relay_conditions(relay);
        }
    }
}
