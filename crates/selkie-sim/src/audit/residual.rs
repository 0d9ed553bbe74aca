//! Measures two leaks at a store: it sees who registers a tag, and which tags one read asks for.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use serde::{Deserialize, Serialize};

use super::Sample;
use super::subjects::MAX_CHANNELS;
use crate::history::{ChannelIndex, RelayIndex};
use crate::world::RegionIndex;

type Fanouts = BTreeSet<(RelayIndex, RegionIndex)>;

/// What a store can learn about some channels. Neither leak is a violation.
#[derive(Clone, Debug, Default, Deserialize, Serialize)]
#[serde(default)]
pub struct ResidualLeaks {
    /// The channels that these figures cover.
    pub channels: u64,
    /// Finding a channel's next tag among those of all channels, by an equal number of fanouts in each region.
    pub singled_out: Guesses,
    /// Telling a channel's next tag from another channel's, by the regions of their fanouts.
    pub by_regions: Guesses,
    /// The same by the fanouts themselves, where the regions are equal.
    pub by_fanouts: Guesses,
    /// Captured catch-up requests that ask for one of the channels.
    pub reads: u64,
    /// Those of them that ask for one channel in two epochs or more.
    pub linking_reads: u64,
}

/// The result of choices between a right candidate and wrong ones.
#[derive(Clone, Copy, Debug, Default, Deserialize, Serialize)]
pub struct Guesses {
    pub trials: u64,
    /// The share of right choices, with ties broken at random.
    pub accuracy: f64,
}

impl Guesses {
    fn add_trial(&mut self, right_similarity: f64, wrong_similarity: f64) {
        self.add_score(0.5 + 0.5 * f64::from(right_similarity.total_cmp(&wrong_similarity) as i8));
    }

    fn add_score(&mut self, score: f64) {
        self.trials += 1;
        self.accuracy += (score - self.accuracy) / self.trials as f64;
    }
}

impl ResidualLeaks {
    /// Measures the channels that `is_covered` selects, with the others as wrong candidates too.
    pub(super) fn measure(sample: &Sample, is_covered: impl Fn(ChannelIndex) -> bool) -> Self {
        let list_regions = |fanouts: &Fanouts| fanouts.iter().map(|(_, region)| *region).collect::<BTreeSet<_>>();
        let channels = BTreeSet::from_iter(sample.fanouts.keys().map(|(_, channel)| *channel));
        // Two-way choices take quadratic time, so they cover evenly spaced channels.
        let step = channels.len().div_ceil(MAX_CHANNELS) as ChannelIndex;
        let spaced = sample.fanouts.iter().filter(|((_, channel), _)| channel.is_multiple_of(step));
        let views: BTreeMap<_, _> = spaced.map(|(key, fanouts)| (*key, (fanouts, list_regions(fanouts)))).collect();
        let mut leaks = Self {
            channels: channels.into_iter().filter(|channel| is_covered(*channel)).count() as u64,
            singled_out: single_out_channels(sample, &is_covered),
            ..Self::default()
        };
        for (&(epoch, channel), (fanouts, regions)) in views.iter().filter(|((_, channel), _)| is_covered(*channel)) {
            let Some((next_fanouts, next_regions)) = views.get(&(epoch + 1, channel)) else { continue };
            let others = views.range((epoch + 1, 0)..(epoch + 2, 0)).filter(|((_, other), _)| *other != channel);
            for (_, (other_fanouts, other_regions)) in others {
                leaks
                    .by_regions
                    .add_trial(compute_overlap(regions, next_regions), compute_overlap(regions, other_regions));
                if other_regions == next_regions {
                    leaks
                        .by_fanouts
                        .add_trial(compute_overlap(fanouts, next_fanouts), compute_overlap(fanouts, other_fanouts));
                }
            }
        }
        for read in &sample.reads {
            let channels: Vec<_> =
                read.iter().map(|(channel, _)| *channel).filter(|channel| is_covered(*channel)).collect();
            leaks.reads += u64::from(!channels.is_empty());
            leaks.linking_reads += u64::from(channels.windows(2).any(|pair| pair[0] == pair[1]));
        }
        leaks
    }
}

fn single_out_channels(sample: &Sample, is_covered: impl Fn(ChannelIndex) -> bool) -> Guesses {
    let sort_regions = |fanouts: &Fanouts| {
        let mut regions: Vec<_> = fanouts.iter().map(|(_, region)| *region).collect();
        regions.sort_unstable();
        regions
    };
    let mut channel_counts = HashMap::<_, u32>::new();
    for ((epoch, _), fanouts) in &sample.fanouts {
        *channel_counts.entry((*epoch, sort_regions(fanouts))).or_default() += 1;
    }
    let mut guesses = Guesses::default();
    for (&(epoch, channel), fanouts) in sample.fanouts.iter().filter(|((_, channel), _)| is_covered(*channel)) {
        let Some(next_regions) = sample.fanouts.get(&(epoch + 1, channel)).map(sort_regions) else { continue };
        let is_match = next_regions == sort_regions(fanouts);
        guesses.add_score(f64::from(is_match) / f64::from(channel_counts[&(epoch + 1, next_regions)]));
    }
    guesses
}

/// The Jaccard index.
fn compute_overlap<T: Ord>(left: &BTreeSet<T>, right: &BTreeSet<T>) -> f64 {
    left.intersection(right).count() as f64 / left.union(right).count() as f64
}

impl std::fmt::Display for ResidualLeaks {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "{} channels", self.channels)?;
        if self.singled_out.trials > 0 {
            write!(formatter, ", {:.2}% singled out", 100.0 * self.singled_out.accuracy)?;
        }
        for (name, Guesses { trials, accuracy }) in [("regions", self.by_regions), ("fanouts", self.by_fanouts)] {
            if trials > 0 {
                write!(formatter, "; {:.0}% of {trials} two-way guesses right by {name}", 100.0 * accuracy)?;
            }
        }
        write!(formatter, "; {} of {} reads span epochs", self.linking_reads, self.reads)
    }
}
