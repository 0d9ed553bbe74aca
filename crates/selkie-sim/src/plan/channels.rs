//! Channels: who subscribes, and how messages are spread over them.

use rand::distr::weighted::WeightedIndex;
use rand::seq::index;
use rand::{Rng, RngExt};

use super::derive_rng;
use crate::history::{ChannelIndex, MemberIndex};
use crate::workload::Workload;

/// Draws each channel's subscribers, class by class. Within a class the busiest channel comes first.
///
/// A workload without channel classes gets one channel without subscribers, for its joining members and attackers.
pub(super) fn draw_subscribers(workload: &Workload) -> Vec<Vec<MemberIndex>> {
    let mut rng = derive_rng(workload.seed, "subscribers", 0);
    let online_count = workload.members.online as usize;
    let mut channels = Vec::new();
    for class in &workload.traffic.channel_classes {
        for _ in 0..class.channels {
            let sample = index::sample(&mut rng, online_count, online_count.min(class.subscribers as usize));
            let mut subscribers: Vec<_> = sample.iter().map(|index| index as MemberIndex).collect();
            subscribers.sort_unstable();
            channels.push(subscribers);
        }
    }
    channels.resize(channels.len().max(1), Vec::new());
    channels
}

/// Draws channels in proportion to their traffic.
#[derive(Debug)]
pub struct ChannelSampler(WeightedIndex<f64>);

impl ChannelSampler {
    pub(super) fn new(workload: &Workload) -> Self {
        let mut weights = Vec::new();
        for class in &workload.traffic.channel_classes {
            let zipf_weights = (1..=class.channels).map(|rank| f64::from(rank).powf(-class.zipf));
            let total: f64 = zipf_weights.clone().sum();
            weights.extend(zipf_weights.map(|weight| class.share * weight / total));
        }
        if !weights.iter().any(|weight| *weight > 0.0) {
            weights = vec![1.0];
        }
        Self(WeightedIndex::new(weights).expect("weights are finite, and one is positive"))
    }

    /// Draws the channel of one message.
    pub fn draw_channel(&self, rng: &mut impl Rng) -> ChannelIndex {
        rng.sample(&self.0) as ChannelIndex
    }

    /// Returns the `count` channels with the most messages.
    pub fn list_busiest(&self, count: usize) -> Vec<ChannelIndex> {
        let mut channels: Vec<_> = self.0.weights().zip(0..).collect();
        channels.sort_by(|left, right| right.0.total_cmp(&left.0));
        channels.into_iter().take(count).map(|(_, channel)| channel).collect()
    }
}
