//! Finds the epochs whose rosters a restore of the registry has changed after their messages were accepted.
//!
//! No reader can verify those messages, and they lie in other groups. Only a store that holds one can notice that, so
//! each store of a restored network verifies the first message of each log, and reports the failures to its peers.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use prost::Message;
use selkie_protocol::wire::{self, store_message};
use selkie_protocol::{
    COMPLETE_STORE_QUORUM, CertifiedMessage, Directory, Epoch, Group, Hash, RelayId, Roster, SignatureChecker,
};
use selkie_storage::Storage;

use crate::Lane;
use crate::chain::Chain;
use crate::common::context::Context;
use crate::common::timers::Timer;
use crate::roles::shared::stores::{MAX_FUTURE_EPOCHS, send_to_store};
use crate::roles::store::Completion;
use crate::roles::store::log::read_first_message;

/// The epochs that start later than this after a restore's time are taken to have the restored chain's rosters.
const MAX_RESTORE_DURATION: Duration = Duration::from_secs(24 * 3600);
/// A store waits this long for its groups' reports on a directory.
pub(crate) const REPORT_TIMEOUT: Duration = Duration::from_secs(60);
/// The epochs that one task checks.
const SLICE_EPOCH_COUNT: u64 = 256;
/// A report lists the newest epochs up to this count.
const MAX_REPORTED_EPOCHS: usize = 16_384;

/// Returns the epoch after the last one whose roster a restore of `directory` can have changed.
fn get_end_epoch(directory: &Directory) -> Epoch {
    let restore_time = directory.replicas().restore_time();
    if restore_time.0 == 0 { Epoch(0) } else { (restore_time + MAX_RESTORE_DURATION).epoch().next() }
}

/// Returns the roster of `epoch` if a restore has changed it since the store took its first message.
pub(crate) fn find_changed_roster<'a>(storage: &Storage, directory: &'a Directory, epoch: Epoch) -> Option<&'a Roster> {
    if epoch >= get_end_epoch(directory) {
        return None;
    }
    let (message, roster) = (read_first_message(storage, epoch)?, directory.get_roster(epoch)?);
    (!is_certified(&message, roster)).then_some(roster)
}

/// Whether the `encoded` `CertifiedEnvelope` has a valid certificate under `roster`.
pub(crate) fn is_certified(encoded: &[u8], roster: &Roster) -> bool {
    let message = wire::CertifiedEnvelope::decode(encoded);
    message.is_ok_and(|message| CertifiedMessage::from_wire(message, roster, &SignatureChecker::with_tables()).is_ok())
}

/// The epochs whose rosters one store has found changed in the directory with `directory_hash`.
struct Report {
    directory_hash: Hash,
    epochs: BTreeSet<Epoch>,
}

/// What a group's other stores say about an epoch's roster.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum RosterState {
    Unchanged,
    /// Too many reports are outstanding.
    Unknown,
    Changed,
}

/// The peers' last reports. A clone shares them.
#[derive(Clone, Default)]
pub(crate) struct PeerReports {
    reports: Arc<BTreeMap<RelayId, Arc<Report>>>,
    /// The directory for which [`REPORT_TIMEOUT`] has passed.
    timed_out_hash: Option<Hash>,
}

impl PeerReports {
    /// Evaluates the reports of `group` other than that of `store_id`. One member may lie or be silent.
    pub(crate) fn get_state(
        &self,
        directory: &Directory,
        epoch: Epoch,
        group: Group,
        store_id: RelayId,
    ) -> RosterState {
        if epoch >= get_end_epoch(directory) {
            return RosterState::Unchanged;
        }
        let (mut changed_count, mut missing_count) = (0, 0);
        for peer in group.ids().filter(|&peer| peer != store_id) {
            match self.reports.get(&peer).filter(|report| report.directory_hash == *directory.hash()) {
                Some(report) => changed_count += usize::from(report.epochs.contains(&epoch)),
                None => missing_count += 1,
            }
        }
        if changed_count >= COMPLETE_STORE_QUORUM {
            RosterState::Changed
        } else if changed_count + missing_count >= COMPLETE_STORE_QUORUM
            && self.timed_out_hash != Some(*directory.hash())
        {
            RosterState::Unknown
        } else {
            RosterState::Unchanged
        }
    }
}

/// The store's check of its logs against one directory.
struct Scan {
    report: Report,
    start_uptime: Duration,
    next_epoch: Epoch,
    /// The first unfrozen epoch at the start of the pass. Its log can still get a first message, so the next pass starts there.
    open_epoch: Epoch,
    /// Whether a pass has ended, so that `report` covers all logs.
    has_report: bool,
    needs_broadcast: bool,
}

/// It stores nothing, so each start repeats the scan.
#[derive(Default)]
pub(crate) struct InvalidatedEpochs {
    pub peer_reports: PeerReports,
    scan: Option<Scan>,
    is_checking: bool,
}

impl InvalidatedEpochs {
    /// Starts to check the next epochs, or sends the report at the end of a pass.
    pub fn handle_timeout(&mut self, context: &mut Context, chain: &Chain) {
        let directory = chain.get_directory();
        if get_end_epoch(directory) == Epoch(0) || !context.is_clock_checked || self.is_checking {
            return;
        }
        let (directory_hash, open_epoch) = (*directory.hash(), context.now.first_unfrozen_epoch());
        self.scan.take_if(|scan| scan.report.directory_hash != directory_hash);
        let scan = self.scan.get_or_insert_with(|| Scan {
            report: Report { directory_hash, epochs: BTreeSet::new() },
            start_uptime: context.uptime,
            next_epoch: Epoch(0),
            open_epoch,
            has_report: false,
            needs_broadcast: true,
        });
        self.peer_reports.timed_out_hash =
            (context.uptime >= scan.start_uptime + REPORT_TIMEOUT).then_some(directory_hash);

        let end_epoch = get_end_epoch(directory).min(Epoch(scan.open_epoch.0 + MAX_FUTURE_EPOCHS));
        let retained_epoch = (open_epoch.start_time() - context.network.parameters().retention()).epoch();
        let first_epoch = scan.next_epoch.max(retained_epoch).max(Epoch(context.network.file.first_epoch));
        if first_epoch < end_epoch {
            scan.next_epoch = end_epoch.min(Epoch(first_epoch.0 + SLICE_EPOCH_COUNT));
            self.is_checking = true;
            let (directory, epochs) = (directory.clone(), first_epoch.through(scan.next_epoch.previous()));
            return context.spawn(Lane::Archive, move |services| {
                let is_changed = |&epoch: &Epoch| find_changed_roster(&services.storage, &directory, epoch).is_some();
                Completion::RostersChecked(epochs.filter(is_changed).collect())
            });
        }
        scan.has_report = true;
        if scan.open_epoch < open_epoch {
            (scan.next_epoch, scan.open_epoch) = (scan.open_epoch, open_epoch);
            context.trigger_timer(Timer::Store);
        }
        if std::mem::take(&mut scan.needs_broadcast) {
            let peers = directory.relays().map(|relay| relay.id);
            for peer in Vec::from_iter(peers.filter(|&peer| peer != context.id && context.peers.is_linked(peer))) {
                self.send_report(context, peer);
            }
        }
    }

    /// Takes the `epochs` of a slice whose rosters have changed.
    pub fn finish_check(&mut self, epochs: Vec<Epoch>) {
        self.is_checking = false;
        let Some(scan) = &mut self.scan else { return };
        let new_epochs = Vec::from_iter(epochs.into_iter().filter(|&epoch| scan.report.epochs.insert(epoch)));
        if let Some((first_epoch, last_epoch)) = new_epochs.first().zip(new_epochs.last()) {
            tracing::error!(%first_epoch, %last_epoch, "a restore has changed the rosters of stored messages, which are lost");
            scan.needs_broadcast = true;
        }
    }

    /// Sends the report to `peer`, unless the first pass is still running.
    pub fn send_report(&self, context: &mut Context, peer: RelayId) {
        let Some(Scan { report, has_report: true, .. }) = &self.scan else { return };
        let report = wire::InvalidatedEpochs {
            directory_hash: Bytes::copy_from_slice(&report.directory_hash),
            epochs: report.epochs.iter().rev().take(MAX_REPORTED_EPOCHS).map(|epoch| epoch.0).collect(),
        };
        send_to_store(context, peer, store_message::Body::InvalidatedEpochs(report));
    }

    pub fn handle_report(&mut self, peer: RelayId, report: &wire::InvalidatedEpochs) {
        let Ok(directory_hash) = report.directory_hash[..].try_into() else { return };
        let epochs = report.epochs.iter().take(MAX_REPORTED_EPOCHS).copied().map(Epoch).collect();
        Arc::make_mut(&mut self.peer_reports.reports).insert(peer, Arc::new(Report { directory_hash, epochs }));
    }
}
