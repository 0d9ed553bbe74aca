//! One random stream for each purpose and machine, so that a further draw from one leaves all others unchanged.

use std::collections::HashMap;

use rand::rngs::ChaCha8Rng;
use selkie_sim::plan::derive_rng;

/// The independent random streams of one seed.
pub struct RandomStreams {
    seed: u64,
    streams: HashMap<(&'static str, usize), ChaCha8Rng>,
}

impl RandomStreams {
    /// Creates the streams of `seed`.
    pub fn new(seed: u64) -> Self {
        Self { seed, streams: HashMap::new() }
    }

    /// Returns the stream of the item at `index` among those called `purpose`.
    pub fn get_rng(&mut self, purpose: &'static str, index: usize) -> &mut ChaCha8Rng {
        self.streams.entry((purpose, index)).or_insert_with(|| derive_rng(self.seed, purpose, index as u64))
    }
}
