//! Service inside regions that a partition has cut off.

use std::collections::HashSet;
use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

use super::absences::Absences;
use crate::history::{Event, History, MemberIndex, Origin, TimeMs, Topology, convert_seconds};
use crate::workload::{FaultAction, Target, Workload};

const DELIVERY_LIMIT_MS: TimeMs = 2_000;

/// Deliveries to another online phone, where both phones were in a partition's target regions at the scheduled send
/// and for 2 s more.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize, Serialize)]
pub struct CutOffDeliveries {
    /// Whether or not the message was accepted.
    pub due: u64,
    pub within_2_s: u64,
}

/// The target regions of one partition.
struct Side {
    /// The sends in this period have their whole delivery limit inside the partition.
    send_period: RangeInclusive<TimeMs>,
    phones: HashSet<MemberIndex>,
}

impl CutOffDeliveries {
    /// Counts those of a sorted `history`.
    pub(super) fn new(history: &History, workload: &Workload, topology: &Topology, absences: &Absences) -> Self {
        let (sides, mut counts) = (list_sides(history, workload), Self::default());
        for send in history.sends.iter().filter(|send| send.origin == Origin::Honest) {
            let has_sender =
                |side: &&Side| side.send_period.contains(&send.scheduled_ms) && side.phones.contains(&send.member);
            let sender_sides: Vec<_> = sides.iter().filter(has_sender).collect();
            if sender_sides.is_empty() {
                continue;
            }
            let (deliveries, deadline_ms) = (history.get_deliveries(send.key), send.scheduled_ms + DELIVERY_LIMIT_MS);
            let receivers = topology.subscribers[send.channel as usize].iter().filter(|member| {
                topology.is_live_recipient(send, **member)
                    && sender_sides.iter().any(|side| side.phones.contains(member))
                    && absences.is_online(**member, send.scheduled_ms..=deadline_ms)
            });
            for &member in receivers {
                let first = deliveries.get(deliveries.partition_point(|delivery| delivery.member < member));
                counts.due += 1;
                counts.within_2_s +=
                    u64::from(first.is_some_and(|first| first.member == member && first.time_ms <= deadline_ms));
            }
        }
        counts
    }
}

fn list_sides(history: &History, workload: &Workload) -> Vec<Side> {
    let partitions = (0..).zip(&workload.faults).filter(|(_, fault)| {
        fault.action == FaultAction::Partition && matches!(fault.target, Some(Target::Regions(_)))
    });
    let sides = partitions.map(|(fault_index, fault)| {
        let end_ms = fault.for_s.map_or(TimeMs::MAX, |for_s| convert_seconds(fault.at_s + for_s));
        let phones = history.events.iter().flat_map(|event| match event {
            Event::FaultStarted { index, phones, .. } if *index == fault_index => &phones[..],
            _ => &[],
        });
        Side {
            send_period: convert_seconds(fault.at_s)..=end_ms - DELIVERY_LIMIT_MS,
            phones: phones.copied().collect(),
        }
    });
    sides.collect()
}
