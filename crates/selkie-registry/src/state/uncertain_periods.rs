//! The epochs whose rosters a restore may have changed.
//!
//! Nothing shows that a restore's chain is the latest. Later checkpoints can have leased any epoch from its lease end on
//! with another roster, and relays can have used those until the restored registry starts.

use selkie_protocol::{Epoch, Timestamp, wire};

use super::roster::decode_directory;
use super::{PublishedChain, Registry};

impl Registry {
    /// Returns the first epoch of all uncertain periods, an open one included.
    pub fn find_first_uncertain_epoch(&self) -> Option<Epoch> {
        decode_directory(&self.directory).uncertain_periods.iter().map(|period| Epoch(period.first_epoch)).min()
    }

    /// Starts the period of a restore from `chain`.
    pub(super) fn open_uncertain_period(&mut self, chain: &PublishedChain) {
        // The network file can name a restore that `chain` lacks, whose rosters have been in use too.
        let lacks_restore = self.network.get_restore_time(&chain.directory) > chain.directory.replicas().restore_time();
        let earlier_epoch = self.network.file.first_uncertain_epoch.filter(|_| lacks_restore);
        let first_epoch = earlier_epoch.into_iter().fold(chain.head.lease_end_epoch.0, u64::min);
        self.directory = self.edit_directory().edit_directory(|directory| {
            // A restore that has never started leaves its period open.
            let open_periods = directory.uncertain_periods.extract_if(.., |period| period.end_epoch.is_none());
            let first_epoch = open_periods.map(|period| period.first_epoch).fold(first_epoch, u64::min);
            directory.uncertain_periods.push(wire::UncertainPeriod { first_epoch, end_epoch: None });
        });
    }

    /// Ends the open period with the epochs that have opened by `time`, and forgets it if that leaves none.
    pub(super) fn close_uncertain_period(&mut self, time: Timestamp) {
        let end_epoch = time.open_epochs().end().next().0;
        self.directory = self.edit_directory().edit_directory(|directory| {
            directory
                .uncertain_periods
                .retain_mut(|period| period.first_epoch < *period.end_epoch.get_or_insert(end_epoch));
        });
    }
}
