//! Which members' logs a group's coverage rests on, so that a rollback which is detected later voids exactly that.
//!
//! Indexes and peers' pages are never trusted as they are: each use applies the known notices. The order in which
//! stores learn of a rollback therefore does not matter, and a store that has not learned of it completes no other.

use std::collections::BTreeMap;
use std::sync::Arc;

use selkie_protocol::wire::{Coverage, LogSource, RollbackNotice, RollbackRange};
use selkie_protocol::{
    Epoch, Group, MAX_ROLLBACK_RANGES, MAX_ROLLBACK_RELAY_IDS, MIN_ROLLBACK_RELAYS, RelayId, WRITE_QUORUM,
};

use super::completeness::Tally;

/// The coverage of one store's copy of a group.
#[derive(Clone, Default, PartialEq)]
pub(crate) struct Provenance {
    pub coverage: Coverage,
    /// As `GroupPage.sources`.
    pub sources: Vec<LogSource>,
}

fn tally_sources(surviving_count: usize) -> Tally {
    Tally { surviving_count, ..Tally::default() }
}

impl Provenance {
    /// A coverage that no notice changes.
    pub fn new(coverage: Coverage) -> Self {
        Self { coverage, sources: Vec::new() }
    }

    /// Whether every write quorum of `group` has a member among the sources.
    pub fn intersects_write_quorums(&self, group: Group) -> bool {
        tally_sources(self.sources.len()).intersects_write_quorums(group.size())
    }
}

/// The verified notices that have not expired.
#[derive(Clone, Default)]
pub(crate) struct RollbackNotices(pub Arc<Vec<RollbackNotice>>);

impl RollbackNotices {
    fn is_void(&self, epoch: Epoch, source: &LogSource) -> bool {
        let names_source = |notice: &RollbackNotice| {
            notice.relay_id == source.relay_id
                && (notice.first_epoch..=notice.last_epoch).contains(&epoch.0)
                && notice.boot_nonces.contains(&source.boot_nonce)
        };
        source.boot_nonce != 0 && self.0.iter().any(names_source)
    }

    /// Returns `View.rollback_ranges`, without those that end before `first_retained_epoch`.
    pub fn list_ranges(&self, first_retained_epoch: Epoch) -> Vec<RollbackRange> {
        // By epoch: how the number of a relay's notices that name it differs from the previous epoch's.
        let mut changes = BTreeMap::<u64, Vec<(u32, i32)>>::new();
        for notice in self.0.iter().filter(|notice| notice.first_epoch <= notice.last_epoch) {
            changes.entry(notice.first_epoch).or_default().push((notice.relay_id, 1));
            changes.entry(notice.last_epoch.saturating_add(1)).or_default().push((notice.relay_id, -1));
        }
        let (mut notice_counts, mut ranges) = (BTreeMap::<u32, i32>::new(), Vec::new());
        let mut range = RollbackRange::default();
        for (epoch, epoch_changes) in changes {
            epoch_changes
                .into_iter()
                .for_each(|(relay_id, change)| *notice_counts.entry(relay_id).or_default() += change);
            notice_counts.retain(|_, count| *count > 0);
            let relay_count = notice_counts.len() as u32;
            let is_named = (WRITE_QUORUM..=MAX_ROLLBACK_RELAY_IDS).contains(&notice_counts.len());
            let relay_ids = Vec::from_iter(notice_counts.keys().copied().filter(|_| is_named));
            if relay_count != range.relay_count || relay_ids != range.relay_ids {
                ranges.push(RollbackRange { end_epoch: epoch, ..range });
                range = RollbackRange { first_epoch: epoch, end_epoch: epoch, relay_count, relay_ids };
            }
        }
        ranges.retain(|range| range.relay_count >= MIN_ROLLBACK_RELAYS && range.end_epoch > first_retained_epoch.0);
        ranges.split_off(ranges.len().saturating_sub(MAX_ROLLBACK_RANGES))
    }

    /// Removes the void sources from `provenance` of `holder`, and lowers its coverage to what the rest support.
    pub fn remove_void_sources(
        &self,
        epoch: Epoch,
        group: Group,
        holder: RelayId,
        mut provenance: Provenance,
    ) -> Provenance {
        if provenance.sources.extract_if(.., |source| self.is_void(epoch, source)).count() == 0
            || provenance.coverage == Coverage::Complete && provenance.intersects_write_quorums(group)
        {
            return provenance;
        }
        let has_signed_messages = !group.contains(holder)
            || provenance.sources.iter().any(|source| source.relay_id == holder.0)
            || tally_sources(provenance.sources.len()).replaces_lost_log(group.size());
        let coverage = match provenance.coverage {
            _ if !has_signed_messages => Coverage::Lost,
            Coverage::Complete => Coverage::Unknown,
            coverage => coverage,
        };
        Provenance { coverage, ..provenance }
    }
}

/// The union of the sources of the copies that one attempt has merged.
#[derive(Default)]
pub(super) struct MergedSources {
    /// At most one for each member.
    sources: Vec<LogSource>,
    /// Whether one copy was complete whatever notices follow.
    has_final_copy: bool,
}

impl MergedSources {
    pub fn add_copy(&mut self, group: Group, holder: RelayId, Provenance { coverage, mut sources }: Provenance) {
        if sources.is_empty() && coverage != Coverage::Lost {
            self.has_final_copy |= coverage == Coverage::Complete;
            sources.push(LogSource { relay_id: holder.0, boot_nonce: 0 });
        }
        for source in sources.into_iter().filter(|source| group.contains(RelayId(source.relay_id))) {
            match self.sources.iter_mut().find(|known| known.relay_id == source.relay_id) {
                Some(known) if source.boot_nonce == 0 => *known = source,
                Some(_) => {}
                None => self.sources.push(source),
            }
        }
    }

    /// Returns the provenance of the merged copy, to which the tally has given `coverage`.
    pub fn make_provenance(&self, group: Group, coverage: Coverage) -> Provenance {
        let provenance = Provenance { coverage, sources: self.sources.clone() };
        let final_count = self.sources.iter().filter(|source| source.boot_nonce == 0).count();
        // Too few sources mean that the tally has relied on a merge by a release that recorded none.
        let is_final = self.has_final_copy
            || tally_sources(final_count).intersects_write_quorums(group.size())
            || !provenance.intersects_write_quorums(group);
        if coverage == Coverage::Complete && is_final { Provenance::new(coverage) } else { provenance }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn range_names_its_relays_once_they_can_be_a_write_quorum() {
        let notices = [(1, 10, 19), (2, 10, 19), (3, 10, 19), (4, 12, 13), (5, 14, 15)].map(
            |(relay_id, first_epoch, last_epoch)| RollbackNotice {
                relay_id,
                first_epoch,
                last_epoch,
                ..Default::default()
            },
        );
        let ranges = RollbackNotices(Arc::new(notices.into())).list_ranges(Epoch(0));
        let ranges =
            Vec::from_iter(ranges.into_iter().map(|range| (range.first_epoch, range.relay_count, range.relay_ids)));
        assert_eq!(ranges, [(10, 3, vec![]), (12, 4, vec![1, 2, 3, 4]), (14, 4, vec![1, 2, 3, 5]), (16, 3, vec![])]);
    }
}
