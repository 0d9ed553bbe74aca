//! Measures the two leaks that the design accepts: a store sees who registers a tag, and which tags one read asks for.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::Sample;
use crate::history::{ChannelIndex, RelayIndex};
use crate::world::RegionIndex;

type Fanouts = BTreeSet<(RelayIndex, RegionIndex)>;

/// What a store can learn about some channels. Neither leak is a violation.
#[derive(Clone, Debug, Default, Deserialize, Serialize)]
pub struct ResidualLeaks {
    /// The followed channels that these figures cover.
    pub channels: u64,
    /// Telling a channel's next tag from another channel's, by the regions of their fanouts.
    pub by_regions: Guesses,
    /// The same by the fanouts themselves, where the regions are equal.
    pub by_fanouts: Guesses,
    /// Captured catch-up requests that ask for one of the channels.
    pub reads: u64,
    /// Those of them that ask for one channel in two epochs or more.
    pub linking_reads: u64,
}

/// The result of choices between a right and a wrong candidate.
#[derive(Clone, Copy, Debug, Default, Deserialize, Serialize)]
pub struct Guesses {
    pub trials: u64,
    /// The share of right choices, with a tie as half. Chance is 0.5.
    pub accuracy: f64,
}

impl Guesses {
    fn add_trial(&mut self, right_similarity: f64, wrong_similarity: f64) {
        let score = 0.5 + 0.5 * f64::from(right_similarity.total_cmp(&wrong_similarity) as i8);
        self.trials += 1;
        self.accuracy += (score - self.accuracy) / self.trials as f64;
    }
}

impl ResidualLeaks {
    /// Measures the channels that `is_covered` selects, against all followed channels as wrong candidates.
    pub(super) fn measure(sample: &Sample, is_covered: impl Fn(ChannelIndex) -> bool) -> Self {
        let list_regions = |fanouts: &Fanouts| fanouts.iter().map(|(_, region)| *region).collect::<BTreeSet<_>>();
        let views: BTreeMap<_, _> =
            sample.fanouts.iter().map(|(key, fanouts)| (*key, (fanouts, list_regions(fanouts)))).collect();
        let (mut leaks, mut channels) = (Self::default(), BTreeSet::new());
        for (&(epoch, channel), (fanouts, regions)) in views.iter().filter(|((_, channel), _)| is_covered(*channel)) {
            channels.insert(channel);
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
        leaks.channels = channels.len() as u64;
        for read in &sample.reads {
            let channels: Vec<_> =
                read.iter().map(|(channel, _)| *channel).filter(|channel| is_covered(*channel)).collect();
            leaks.reads += u64::from(!channels.is_empty());
            leaks.linking_reads += u64::from(channels.windows(2).any(|pair| pair[0] == pair[1]));
        }
        leaks
    }
}

/// The Jaccard index.
fn compute_overlap<T: Ord>(left: &BTreeSet<T>, right: &BTreeSet<T>) -> f64 {
    left.intersection(right).count() as f64 / left.union(right).count() as f64
}

impl std::fmt::Display for ResidualLeaks {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "{} channels", self.channels)?;
        for (name, Guesses { trials, accuracy }) in [("regions", self.by_regions), ("fanouts", self.by_fanouts)] {
            if trials > 0 {
                write!(formatter, "; {:.0}% of {trials} two-way guesses right by {name}", 100.0 * accuracy)?;
            }
        }
        write!(formatter, "; {} of {} reads span epochs", self.linking_reads, self.reads)
    }
}
