//! Which epochs take writes, which are frozen, and which have expired.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use selkie_protocol::{Epoch, Hash, Rejection, RejectionCode, Timestamp};
use selkie_storage::{Storage, StorageError};

use super::Completion;
use super::archive::LogHistory;
use super::log::{FULL_BACKUP_KIND, LOG_KIND, find_backup};
use super::markers::Marker;
use crate::Lane;
use crate::chain::Chain;
use crate::common::context::Context;
use crate::roles::shared::stores::CLOCK_SLACK;

/// By this long after the clock check, peers have told a relay whether its disk lacks an earlier start.
const FIRST_START_DELAY: Duration = Duration::from_secs(5);

/// Whether `epoch` precedes the one frozen last. Its repair gets only the CPU time and bandwidth that texts leave free.
pub(super) fn is_old_epoch(epoch: Epoch, now: Timestamp) -> bool {
    epoch < now.first_unfrozen_epoch().previous()
}

pub(super) struct Lifecycle {
    start_uptime: Duration,
    /// The last time to which the clock has jumped without the wall clock, or 0. The network can have stood still there.
    pub resume_time: Timestamp,
    /// Set once a peer has shown that the disk at this start lacked something from an earlier one.
    pub is_loss_detected: bool,
    /// The uptime of the first timeout with a checked clock.
    check_uptime: Option<Duration>,
    was_disk_empty: bool,
    /// The last epoch that was open when the disk was wiped or rolled back.
    last_lost_epoch: Option<Epoch>,
    has_recorded_loss: bool,
    /// The newest [`Marker::OPENED`], or 0.
    pub opened_epoch: Epoch,
    /// The epochs that had no index at the start, and whose logs had lost records.
    pub damaged_epochs: BTreeSet<Epoch>,
    /// The epochs that had no index at the start and a backup of their log, with the length of a full backup.
    backup_lengths: BTreeMap<Epoch, Option<u64>>,
    /// [`Marker::INDEXED`] at the start. An earlier epoch without an index or a log has had its files deleted.
    pub indexed_end_epoch: Epoch,
    /// The epochs that had a log but no index at the start.
    loaded_epochs: BTreeSet<Epoch>,
    /// The epoch after the newest one with an index on disk at the start.
    first_unindexed_epoch: Epoch,
    /// The epochs that have been frozen by the clock and have not expired. `None` until the clock has been checked.
    retained_epochs: Option<Range<Epoch>>,
    /// The `end_epoch` of the last relay that left, and the hash of that and the later departures.
    departures: (Option<Epoch>, Hash),
}

/// What changes when the clock passes a freeze time, or a departure is published or takes effect.
pub(super) struct LifecycleStep {
    /// Newly frozen epochs, or all retained ones if they may have new custodians.
    pub epochs_to_reconcile: Range<Epoch>,
    pub first_retained_epoch: Epoch,
}

impl Lifecycle {
    pub fn load(
        context: &Context,
        storage: &Storage,
        newest_indexed_epoch: Option<Epoch>,
        damaged_epochs: BTreeSet<Epoch>,
        loaded_epochs: BTreeSet<Epoch>,
    ) -> Result<Self, StorageError> {
        let describe_backup = |&epoch: &Epoch| {
            let backup = find_backup(storage, epoch)?;
            Some((epoch, (backup.kind == FULL_BACKUP_KIND).then(|| storage.get_length(backup))))
        };
        Ok(Self {
            backup_lengths: loaded_epochs.iter().filter_map(describe_backup).collect(),
            start_uptime: context.uptime,
            resume_time: Timestamp(0),
            is_loss_detected: false,
            check_uptime: None,
            was_disk_empty: newest_indexed_epoch.is_none() && storage.list(LOG_KIND)?.is_empty(),
            last_lost_epoch: Marker::LOST.list_epochs(storage)?.pop_last(),
            damaged_epochs,
            loaded_epochs,
            indexed_end_epoch: Marker::INDEXED.list_epochs(storage)?.pop_last().unwrap_or_default(),
            has_recorded_loss: false,
            opened_epoch: Marker::OPENED.list_epochs(storage)?.pop_last().unwrap_or_default(),
            first_unindexed_epoch: newest_indexed_epoch.map_or(Epoch(0), Epoch::next),
            retained_epochs: None,
            departures: Default::default(),
        })
    }

    fn get_start_time(&self, context: &Context) -> Timestamp {
        (context.now - (context.uptime - self.start_uptime)).max(self.resume_time)
    }

    /// The last epoch that an earlier process can have written to.
    pub fn get_start_epoch(&self, context: &Context) -> Epoch {
        *(self.get_start_time(context) + CLOCK_SLACK).open_epochs().end()
    }

    /// Notes a loss of the disk once peers have shown it, on the disk too, so that a restart does not hide it.
    /// The loss precedes the start, however late they show it.
    pub fn record_loss(&mut self, context: &mut Context) {
        if self.is_loss_detected && context.is_clock_checked && !std::mem::replace(&mut self.has_recorded_loss, true) {
            self.record_lost_epochs(context, self.get_start_epoch(context));
        }
    }

    /// Notes that a loss of the disk includes the epochs up to `last_epoch`.
    pub fn record_lost_epochs(&mut self, context: &mut Context, last_epoch: Epoch) {
        let epoch = last_epoch.max(self.last_lost_epoch.unwrap_or_default());
        self.last_lost_epoch = Some(epoch);
        context.spawn(Lane::Archive, move |services| {
            Completion::LossRecorded(Marker::LOST.set_epoch(&services.storage, epoch))
        });
    }

    /// Records each leased epoch that opens, so that a restart with slow clocks does not resume before it.
    pub fn record_opening(&mut self, context: &mut Context, chain: &Chain) {
        let epoch = *context.now.open_epochs().end();
        if context.is_clock_checked && self.opened_epoch < epoch && epoch < chain.get_lease_end_epoch() {
            self.opened_epoch = epoch;
            context.spawn(Lane::Archive, move |services| {
                Completion::MarkerWritten(Marker::OPENED.advance_epoch(&services.storage, epoch))
            });
        }
    }

    /// The oldest epoch that this store has not frozen. It never decreases, whatever the clock does.
    pub fn get_first_open_epoch(&self) -> Epoch {
        self.retained_epochs.as_ref().map_or(Epoch(0), |epochs| epochs.end).max(self.first_unindexed_epoch)
    }

    /// Refuses a write to `epoch` unless it is open. A store whose disk is lost relies on its clock for this.
    pub fn check_open(&self, context: &Context, epoch: Epoch) -> Result<(), Rejection> {
        if !context.is_clock_checked {
            return Err(Rejection::new(RejectionCode::NotReady, "the store has not checked its clock yet"));
        }
        let first_epoch = self.get_first_open_epoch().max(context.now.first_unfrozen_epoch());
        epoch.check_within(&(first_epoch..=*(context.now + CLOCK_SLACK).open_epochs().end()))
    }

    /// The epochs that this store has frozen and that have not expired.
    pub fn get_retained_epochs(&self) -> Range<Epoch> {
        self.retained_epochs.clone().unwrap_or_default()
    }

    /// Whether an earlier process can have written to the epoch's log, and whether that log may be lost if it has no
    /// index. `None` while the store cannot tell whether its disk was wiped or rolled back.
    pub fn get_log_history(&self, context: &Context, epoch: Epoch) -> Option<LogHistory> {
        let start_time = self.get_start_time(context);
        if self.damaged_epochs.contains(&epoch) {
            // A full backup can still turn out to be rolled back.
            (self.get_full_backup_length(epoch).is_none() || self.has_heard_peers(context)).then_some(LogHistory::Lost)
        } else if start_time + CLOCK_SLACK < epoch.open_time() {
            Some(LogHistory::Uninterrupted)
        } else if Some(epoch) <= self.last_lost_epoch
            || epoch < self.indexed_end_epoch && !self.loaded_epochs.contains(&epoch)
        {
            Some(LogHistory::Lost)
        } else {
            // A validator votes only once a quorum has compared its incarnation.
            let is_compared = context.peers.own_heartbeat.is_voting && !self.was_disk_empty && !self.is_loss_detected;
            (is_compared || self.has_heard_peers(context)).then_some(LogHistory::Unknown)
        }
    }

    /// Whether the start found the log of `epoch` damaged, or a recorded loss of the disk includes it.
    pub fn has_lost_log(&self, epoch: Epoch) -> bool {
        self.damaged_epochs.contains(&epoch) || self.has_lost_disk(epoch)
    }

    /// Whether a recorded loss of the disk includes `epoch`.
    pub fn has_lost_disk(&self, epoch: Epoch) -> bool {
        Some(epoch) <= self.last_lost_epoch
    }

    /// The file length of the full backup that the start found for the unindexed `epoch`.
    fn get_full_backup_length(&self, epoch: Epoch) -> Option<u64> {
        *self.backup_lengths.get(&epoch)?
    }

    /// Lists the unindexed epochs for which the start found a full backup, each with its file length.
    pub fn list_full_backups(&self) -> impl Iterator<Item = (Epoch, u64)> {
        self.backup_lengths.iter().filter_map(|(&epoch, &length)| Some((epoch, length?)))
    }

    /// Refuses a receipt for an epoch whose log has a backup, which must have every message that the store has signed for.
    pub fn check_receipt(&self, epoch: Epoch) -> Result<(), Rejection> {
        if self.backup_lengths.contains_key(&epoch) {
            let detail = format!("the store could not read its log of epoch {epoch}");
            return Err(Rejection::new(RejectionCode::DiskFailure, detail));
        }
        Ok(())
    }

    fn can_tell_loss(&self, context: &Context) -> bool {
        !self.was_disk_empty || self.has_heard_peers(context)
    }

    fn has_heard_peers(&self, context: &Context) -> bool {
        self.check_uptime.is_some_and(|uptime| context.uptime >= uptime + FIRST_START_DELAY)
    }

    /// Returns the epoch after the last one whose log is lost, or may still turn out to be.
    pub fn get_lost_end_epoch(&self, context: &Context) -> Epoch {
        let start_epoch = self.get_start_epoch(context);
        let is_undecided = self.last_lost_epoch < Some(start_epoch) && !self.can_tell_loss(context);
        let undecided_epoch = is_undecided.then_some(start_epoch);
        self.last_lost_epoch.max(undecided_epoch).map_or(Epoch(0), Epoch::next)
    }

    /// Freezes the epochs whose time has come. Only a leased epoch is frozen, which bounds the harm of a wrong clock.
    pub fn advance(&mut self, context: &Context, chain: &Chain) -> Option<LifecycleStep> {
        if !context.is_clock_checked {
            return None;
        }
        self.check_uptime.get_or_insert(context.uptime);
        let retention = context.network.parameters().retention();
        let network_start = Epoch(context.network.file.first_epoch);
        let first_epoch = match &self.retained_epochs {
            Some(epochs) => epochs.end,
            None => (context.now - retention).epoch().max(network_start),
        };
        let end_epoch = context.now.first_unfrozen_epoch().min(chain.get_lease_end_epoch());
        let (directory, epoch) = (chain.get_directory(), context.now.epoch());
        let departures = (directory.find_last_departure(epoch), directory.hash_recent_departures(epoch));
        let has_departure = std::mem::replace(&mut self.departures, departures) != departures;
        if end_epoch <= first_epoch {
            let epochs = self.retained_epochs.clone().filter(|_| has_departure)?;
            return Some(LifecycleStep { first_retained_epoch: epochs.start, epochs_to_reconcile: epochs });
        }

        let first_retained_epoch = (end_epoch.start_time() - retention).epoch().max(network_start);
        self.retained_epochs = Some(first_retained_epoch..end_epoch);
        let first_epoch = if has_departure { first_retained_epoch } else { first_epoch };
        Some(LifecycleStep { epochs_to_reconcile: first_epoch..end_epoch, first_retained_epoch })
    }
}
