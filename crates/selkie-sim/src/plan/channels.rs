//! Channels: who subscribes, and how messages are spread over them.

use std::ops::Range;

use rand::distr::weighted::WeightedIndex;
use rand::seq::index;
use rand::{Rng, RngExt};

use super::{Members, derive_rng};
use crate::history::{ChannelIndex, MemberIndex, Topology};
use crate::workload::{ChannelKind, Workload};

/// Draws each channel's subscribers, class by class. Within a class the busiest channel comes first.
///
/// A workload with only contacts, or without classes, gets a last channel without subscribers for its joining members and attackers.
pub(super) fn draw_subscribers(workload: &Workload, members: &Members) -> Vec<Vec<MemberIndex>> {
    let mut rng = derive_rng(workload.seed, "subscribers", 0);
    let mut draw_phones = |phones: &Range<MemberIndex>, count: u32| {
        let (start, sample) = (phones.start, index::sample(&mut rng, phones.len(), phones.len().min(count as usize)));
        sample.into_iter().map(move |index| start + index as MemberIndex)
    };
    let mut channels = Vec::new();
    for class in &workload.traffic.channel_classes {
        for _ in 0..class.channels {
            let mut subscribers = Vec::from_iter(draw_phones(&members.online, class.subscribers));
            subscribers.extend(draw_phones(&members.suspended, class.suspended_subscribers));
            if class.kind == ChannelKind::Contact {
                subscribers = subscribers.iter().flat_map(|phone| members.device_pairs.list_phones(*phone)).collect();
            }
            subscribers.sort_unstable();
            subscribers.dedup();
            channels.push(subscribers);
        }
    }
    if workload.traffic.channel_classes.iter().all(|class| class.kind == ChannelKind::Contact) {
        channels.push(Vec::new());
    }
    channels
}

/// Returns the channels of each class of contacts.
pub(super) fn list_contact_chats(workload: &Workload) -> Vec<Range<ChannelIndex>> {
    let mut end = 0;
    let chats = workload.traffic.channel_classes.iter().filter_map(|class| {
        end += class.channels;
        (class.kind == ChannelKind::Contact).then_some(end - class.channels..end)
    });
    chats.collect()
}

/// Draws channels in proportion to their traffic.
#[derive(Debug)]
pub struct ChannelSampler(WeightedIndex<f64>);

impl ChannelSampler {
    /// Draws only from the classes of `kinds`. If those have no traffic, it draws the first channel that is no contact chat.
    pub(super) fn new(workload: &Workload, topology: &Topology, kinds: &[ChannelKind]) -> Self {
        let mut weights = Vec::new();
        for class in &workload.traffic.channel_classes {
            let zipf_weights = (1..=class.channels).map(|rank| f64::from(rank).powf(-class.zipf));
            let total: f64 = zipf_weights.clone().sum();
            let share = if kinds.contains(&class.kind) { class.share } else { 0.0 };
            weights.extend(zipf_weights.map(|weight| share * weight / total));
        }
        if !weights.iter().any(|weight| *weight > 0.0) {
            let channel = topology.list_shared_channels().next().expect("one channel is no contact chat");
            weights = vec![0.0; channel as usize];
            weights.push(1.0);
        }
        Self(WeightedIndex::new(weights).expect("weights are finite, and one is positive"))
    }

    /// Draws the channel of one message.
    pub fn draw_channel(&self, rng: &mut impl Rng) -> ChannelIndex {
        rng.sample(&self.0) as ChannelIndex
    }

    /// Returns the `count` channels with the most messages.
    pub fn list_busiest(&self, count: usize) -> Vec<ChannelIndex> {
        let mut channels: Vec<_> = self.0.weights().zip(0..).filter(|(weight, _)| *weight > 0.0).collect();
        channels.sort_by(|left, right| right.0.total_cmp(&left.0));
        channels.into_iter().take(count).map(|(_, channel)| channel).collect()
    }
}
