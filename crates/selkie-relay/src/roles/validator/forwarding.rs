//! Forwards the shares that got no certificate to the rest of their groups. This is where an offender's two shares meet
//! after a partition, however long ago their epoch closed.
//!
//! While a member of the group is unreachable, some receivers take the share into their own backlogs, so that it
//! outlives the validator that took it. They mark it with `is_kept`, and nobody keeps such a share again, so made-up shares
//! neither circulate nor use up an honest validator's quota. A receiver that cannot read its own shares keeps it too.

use std::collections::{BTreeMap, BTreeSet, HashMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use selkie_protocol::wire::validation_message::Body as Validation;
use selkie_protocol::{Epoch, Evidence, Group, Rate, RelayId, TokenBucket, wire};
use selkie_storage::compute_reread_delay;

use super::Completion;
use super::epoch_records::EpochRecords;
use super::idle_peers::{IdlePeers, is_out_of_open_epochs};
use super::records::{ForwardingProgress, MAX_PAGE_RECORDS, Record, RecordLog};
use crate::Lane;
use crate::chain::Chain;
use crate::common::context::Context;
use crate::network::peers::SLOW_LINK_SLACK;
use crate::roles::shared::vote_request::send_validation;

/// A share is forwarded if no certificate is reported for it within this time.
const FORWARDING_DELAY: Duration = Duration::from_millis(1500);
/// On slow links the certificates' notices come late, and forwarded shares would exceed all other traffic.
const SLACK_FACTOR: u32 = 3;
/// By this long after its write, a share is certified or in the backlog on disk.
pub const MAX_UNDECIDED_TIME: Duration =
    FORWARDING_DELAY.saturating_mul(2).saturating_add(SLOW_LINK_SLACK.saturating_mul(SLACK_FACTOR));
/// The first reachable members of a group that keep its forwarded shares. One may be the origin, and one may lie.
const KEEPER_COUNT: usize = 3;
/// The shares kept for one peer, which can make them up. That is 17 MB a day.
const KEPT_SHARE_RATE: Rate = Rate { per_second: 2.0, burst: 2048.0 };
const ACKNOWLEDGEMENT_TIMEOUT: Duration = Duration::from_secs(3);
/// The newest epochs' backlogs stay in memory. Older ones wait on disk until a peer that lacks them can get a page.
const RESIDENT_EPOCHS: u64 = 3;
const MAX_LOADING_BACKLOGS: usize = 16;
const WRITE_RETRY_INTERVAL: Duration = Duration::from_secs(2);
const PROGRESS_RETRY_INTERVAL: Duration = Duration::from_secs(30);
/// How long a peer's read error delays this relay's data transfer. The peer keeps the shares, and its error may be permanent.
const PEER_READ_TIMEOUT: Duration = Duration::from_secs(60);
/// A reachable peer that has forwarded nothing for this long has none left for this relay.
pub const FORWARDING_IDLE_TIMEOUT: Duration =
    MAX_UNDECIDED_TIME.saturating_add(ACKNOWLEDGEMENT_TIMEOUT.saturating_mul(2));
/// A leaver's certified shares are redundant if this many of their voters stay, of which one may lie.
const MIN_REMAINING_VOTERS: usize = 2;
/// Unacknowledged pages for one peer. A day has 1,440 epochs, which then take 23 round trips.
pub const MAX_WINDOW_PAGES: usize = 64;
/// A peer gets no further page while this many records are unacknowledged.
pub const MAX_WINDOW_RECORDS: usize = 4 * MAX_PAGE_RECORDS;

/// An epoch, and any log but [`RecordLog::ALL`].
pub type BacklogId = (Epoch, RecordLog);

enum Records {
    OnDisk,
    Loading,
    /// A load is running, and lacks records that were added since.
    Outdated,
    Loaded(Vec<Record>),
}

/// One epoch's uncertified shares.
struct UncertifiedShares {
    records: Records,
    /// The number of `records` when they were last in memory.
    record_count: usize,
    /// For each peer that lacks some of `records`, the index of the first. `None` until the records have been seen.
    cursors: Option<BTreeMap<RelayId, usize>>,
    /// Set if the last load, or a peer's, has failed for some records: the uptime at which the forwarding starts again.
    retry_time: Option<Duration>,
    /// The uptime of the first such failure since `records` last grew.
    failure_time: Option<Duration>,
    /// Whether the last load has failed for some records.
    is_incomplete: bool,
    /// Whether every peer has got `records`, and only read errors beyond [`PEER_READ_TIMEOUT`] have them repeated.
    is_delivered: bool,
    /// Whether a [`ForwardingProgress`] for `records` is on disk or being written.
    is_progress_stored: bool,
}

impl UncertifiedShares {
    const UNSEEN: Self = Self {
        records: Records::OnDisk,
        record_count: 0,
        cursors: None,
        retry_time: None,
        failure_time: None,
        is_incomplete: false,
        is_delivered: false,
        is_progress_stored: false,
    };

    fn schedule_retry(&mut self, uptime: Duration) {
        let error_age = uptime - *self.failure_time.get_or_insert(uptime);
        self.retry_time.get_or_insert(uptime + compute_reread_delay(error_age));
    }

    /// Has the records loaded and forwarded again. Loads run on the lane of the writes, so they see every earlier one.
    fn invalidate_records(&mut self) {
        let is_loading = matches!(self.records, Records::Loading | Records::Outdated);
        *self = Self { records: if is_loading { Records::Outdated } else { Records::OnDisk }, ..Self::UNSEEN };
    }
}

/// One append to a backlog's segment.
pub struct BacklogWrite {
    backlog_id: BacklogId,
    records: Vec<Record>,
    is_retry: bool,
}

fn start_write(context: &mut Context, write: BacklogWrite) {
    let (time, (epoch, log)) = (context.now, write.backlog_id);
    context.spawn(Lane::Records, move |services| {
        let result = log.append(&services.storage, epoch, time, &write.records);
        Completion::UncertifiedWritten(write, result)
    });
}

struct Page {
    page_id: u64,
    record_count: usize,
    end_index: usize,
}

/// The unacknowledged pages of one peer, at most one for each backlog.
struct Window {
    pages: BTreeMap<BacklogId, Page>,
    /// When all of them are given up. Each acknowledgement renews it.
    deadline: Duration,
}

/// Whether `peer` can get a page of `backlog_id` now.
fn can_send(context: &Context, windows: &BTreeMap<RelayId, Window>, peer: RelayId, backlog_id: BacklogId) -> bool {
    let max_record_count = if context.peers.are_links_slow() { MAX_PAGE_RECORDS } else { MAX_WINDOW_RECORDS };
    context.peers.is_reachable(peer)
        && windows.get(&peer).is_none_or(|Window { pages, .. }| {
            pages.len() < MAX_WINDOW_PAGES
                && !pages.contains_key(&backlog_id)
                && pages.values().map(|page| page.record_count).sum::<usize>() < max_record_count
        })
}

#[derive(Default)]
pub struct ShareForwarding {
    /// Fresh records with the time at which they are due, oldest first.
    undecided: VecDeque<(Duration, Epoch, Record)>,
    /// The epochs whose last records the next start would take as undecided, each with the earliest uptime of its mark.
    unmarked_epochs: BTreeMap<Epoch, Duration>,
    /// The backlog writes that are running, without retries.
    running_write_count: usize,
    backlogs: BTreeMap<BacklogId, UncertifiedShares>,
    windows: BTreeMap<RelayId, Window>,
    /// The records that the disk has refused. Each load adds them to their backlog.
    unwritten_records: BTreeMap<BacklogId, Vec<Record>>,
    /// The uptime of their next write; [`Duration::MAX`] while one runs.
    write_retry_time: Duration,
    /// The earliest uptime of the next write of a [`ForwardingProgress`].
    progress_write_time: Duration,
    page_count: u64,
    keeping_quotas: BTreeMap<RelayId, TokenBucket>,
    pub idle_peers: IdlePeers,
    /// The pages that a peer has to repeat, because this relay could not read its own shares of their epoch.
    unmatched_pages: BTreeSet<(RelayId, Epoch)>,
    /// The uptime of the next call of [`Self::announce_unreadable_backlogs`] that sends anything.
    announcement_time: Duration,
}

impl ShareForwarding {
    /// Resumes the backlogs that are on disk.
    pub fn resume(&mut self, backlog_ids: Vec<BacklogId>) {
        self.backlogs.extend(backlog_ids.into_iter().map(|backlog_id| (backlog_id, UncertifiedShares::UNSEEN)));
    }

    pub fn track_record(&mut self, context: &Context, epoch: Epoch, record: Record) {
        self.undecided.push_back((context.uptime + FORWARDING_DELAY, epoch, record));
        self.unmarked_epochs.entry(epoch).or_default();
    }

    pub fn handle_timeout(&mut self, context: &mut Context, chain: &Chain, epochs: &BTreeMap<Epoch, EpochRecords>) {
        let slack = SLACK_FACTOR * context.peers.get_timeout_slack();
        let mut uncertified = BTreeMap::<Epoch, Vec<Record>>::new();
        while let Some(&(due_time, epoch, record)) = self.undecided.front() {
            if !epochs.get(&epoch).is_some_and(|records| records.is_certified(&record.nullifier)) {
                if !context.is_due(due_time + slack) {
                    break;
                }
                uncertified.entry(epoch).or_default().push(record);
            }
            self.undecided.pop_front();
        }
        for (epoch, records) in uncertified {
            self.add_records(context, chain, (epoch, RecordLog::UNCERTIFIED), records);
        }
        self.windows.retain(|_, window| !window.pages.is_empty() && !context.is_due(window.deadline + slack));
        self.send_pages(context, chain);
        self.announce_unreadable_backlogs(context, chain);
        self.manage_backlogs(context, chain);
        self.mark_decided_epoch(context);
        let must_repeat = |peer| self.unmatched_pages.iter().any(|&(sender, _)| sender == peer);
        self.idle_peers.handle_timeout(context, chain, FORWARDING_IDLE_TIMEOUT, must_repeat);
        if let Some((&backlog_id, records)) = self.unwritten_records.first_key_value()
            && context.is_due(self.write_retry_time)
        {
            self.write_retry_time = Duration::MAX;
            start_write(context, BacklogWrite { backlog_id, records: records.clone(), is_retry: true });
        }
    }

    /// Records that each share of the oldest unmarked epoch is certified or in a backlog on disk, once the epoch has closed.
    fn mark_decided_epoch(&mut self, context: &mut Context) {
        if let Some((&epoch, _)) = self.unmarked_epochs.iter().find(|&(_, &time)| time <= context.uptime)
            && epoch < *context.now.open_epochs().start()
            && self.running_write_count == 0
            && !self.unwritten_records.contains_key(&(epoch, RecordLog::UNCERTIFIED))
            && self.undecided.iter().all(|&(_, record_epoch, _)| record_epoch != epoch)
        {
            self.unmarked_epochs.remove(&epoch);
            // A start takes only the pages within `MAX_UNDECIDED_TIME` of the last one as undecided.
            let time = context.now + 2 * MAX_UNDECIDED_TIME;
            context.spawn(Lane::Records, move |services| {
                Completion::EpochMarked(epoch, RecordLog::ALL.append_empty_page(&services.storage, epoch, time))
            });
        }
    }

    pub fn schedule_mark_retry(&mut self, context: &Context, epoch: Epoch) {
        self.unmarked_epochs.insert(epoch, context.uptime + PROGRESS_RETRY_INTERVAL);
    }

    /// Sends empty pages to the peers that would otherwise count this relay as idle while it cannot read a backlog.
    fn announce_unreadable_backlogs(&mut self, context: &mut Context, chain: &Chain) {
        if context.uptime < self.announcement_time {
            return;
        }
        self.announcement_time = context.uptime + ACKNOWLEDGEMENT_TIMEOUT;
        let has_departed =
            |id| chain.get_directory().get_relay(id).is_some_and(|relay| relay.has_departed(context.now.epoch()));
        let mut peer_epochs = BTreeMap::new();
        for (&(epoch, _), _) in self.backlogs.iter().filter(|(_, backlog)| backlog.is_incomplete) {
            let Ok(roster) = chain.get_roster(epoch) else { continue };
            let peers = roster.list_cells_of(context.id).flat_map(Group::ids);
            peer_epochs
                .extend(peers.filter(|&peer| has_departed(peer) || has_departed(context.id)).map(|peer| (peer, epoch)));
        }
        peer_epochs.retain(|&peer, _| peer != context.id && context.peers.is_reachable(peer));
        for (peer, epoch) in peer_epochs {
            send_validation(
                context,
                peer,
                Validation::ForwardedShares(wire::ForwardedShares { epoch: epoch.0, ..Default::default() }),
            );
        }
    }

    /// Whether this relay has left the roster, and a relay that has not may lack one of its shares, or have one that only
    /// leavers can match.
    pub fn is_pending_after_departure(&mut self, context: &Context, chain: &Chain) -> bool {
        let has_departed = |&relay_id: &RelayId| {
            chain.get_directory().get_relay(relay_id).is_some_and(|relay| relay.has_departed(context.now.epoch()))
        };
        let mut has_finished = || {
            has_closed_last_epoch(context, chain)
                && self.has_received_all_shares(context, chain)
                && self.undecided.is_empty()
                && self.backlogs.values_mut().all(|backlog| {
                    let is_acknowledged = !backlog.is_incomplete
                        && backlog.cursors.as_ref().is_some_and(|cursors| cursors.keys().all(has_departed));
                    backlog.is_delivered |= is_acknowledged
                        && backlog.failure_time.is_some_and(|time| context.uptime >= time + PEER_READ_TIMEOUT);
                    backlog.is_delivered || is_acknowledged && backlog.retry_time.is_none()
                })
        };
        has_departed(&context.id) && !has_finished()
    }

    /// Stores who has acknowledged the backlogs that remain after the data transfer, or a restart would wait for all again.
    pub fn store_progress(&mut self, context: &mut Context, chain: &Chain) {
        if !has_closed_last_epoch(context, chain) || context.uptime < self.progress_write_time {
            return;
        }
        for (&backlog_id @ (epoch, log), backlog) in &mut self.backlogs {
            if let Some(cursors) = &backlog.cursors
                && !std::mem::replace(&mut backlog.is_progress_stored, true)
            {
                let UncertifiedShares { record_count, is_delivered, .. } = *backlog;
                let progress =
                    ForwardingProgress { record_count, is_delivered, pending_ids: cursors.keys().copied().collect() };
                context.spawn(Lane::Records, move |services| {
                    Completion::ProgressWritten(backlog_id, log.append_progress(&services.storage, epoch, &progress))
                });
            }
        }
    }

    pub fn schedule_progress_retry(&mut self, context: &Context, backlog_id: BacklogId) {
        self.progress_write_time = context.uptime + PROGRESS_RETRY_INTERVAL;
        self.backlogs.entry(backlog_id).and_modify(|backlog| backlog.is_progress_stored = false);
    }

    /// Whether each of [`list_dependent_validators`] has been idle for [`FORWARDING_IDLE_TIMEOUT`], and has nothing to repeat.
    fn has_received_all_shares(&self, context: &Context, chain: &Chain) -> bool {
        list_dependent_validators(context, chain).into_iter().all(|peer| self.idle_peers.contains(peer))
    }

    /// Returns the evidence that `records` give with the shares of `epoch` that the disk has refused.
    pub fn match_unwritten_records(&self, epoch: Epoch, records: &[Record]) -> Vec<Evidence> {
        let shares = HashMap::<_, _>::from_iter(records.iter().map(|record| (record.nullifier, record.share)));
        let logs = [RecordLog::UNCERTIFIED, RecordLog::KEPT].into_iter();
        let unwritten = logs.filter_map(|log| self.unwritten_records.get(&(epoch, log))).flatten();
        unwritten.filter_map(|record| record.find_evidence(*shares.get(&record.nullifier)?)).collect()
    }

    pub fn finish_write(&mut self, context: &Context, write: BacklogWrite, is_durable: bool) {
        let BacklogWrite { backlog_id, records, is_retry } = write;
        if is_retry {
            self.write_retry_time = context.uptime + if is_durable { Duration::ZERO } else { WRITE_RETRY_INTERVAL };
        } else {
            self.running_write_count -= 1;
        }
        let Some(backlog) = self.backlogs.get_mut(&backlog_id) else { return };
        if !is_retry && !is_durable {
            self.unwritten_records.entry(backlog_id).or_default().extend(records);
        } else if is_retry && is_durable {
            backlog.invalidate_records();
            let mut unwritten = self.unwritten_records.remove(&backlog_id).unwrap_or_default();
            unwritten.drain(..records.len().min(unwritten.len()));
            self.unwritten_records.extend((!unwritten.is_empty()).then_some((backlog_id, unwritten)));
        }
    }

    /// Notes that `peer` may have more to forward.
    pub fn record_activity(&mut self, peer: RelayId) {
        self.idle_peers.record_activity(peer);
    }

    /// Takes those of `records` into the backlog that an unreachable member lacks, or all if their match `is_incomplete`.
    /// `peer` has handed them off.
    pub fn keep_records(
        &mut self,
        context: &mut Context,
        chain: &Chain,
        peer: RelayId,
        epoch: Epoch,
        mut records: Vec<Record>,
        is_incomplete: bool,
    ) {
        self.record_activity(peer);
        self.unmatched_pages.remove(&(peer, epoch));
        self.unmatched_pages.extend(is_incomplete.then_some((peer, epoch)));
        let Ok(roster) = chain.get_roster(epoch) else { return };
        let quota = self.keeping_quotas.entry(peer).or_insert_with(|| TokenBucket::new(KEPT_SHARE_RATE));
        records.retain(|record| {
            let group = roster.get_validators(&record.nullifier);
            let reachable = || group.ids().filter(|&id| id == context.id || context.peers.is_reachable(id));
            let is_keeper =
                reachable().count() < group.size() && reachable().take(KEEPER_COUNT).any(|id| id == context.id);
            (is_keeper || is_incomplete) && quota.try_take(context.uptime, 1.0)
        });
        if !records.is_empty() {
            self.add_records(context, chain, (epoch, RecordLog::KEPT), records);
        }
    }

    fn add_records(&mut self, context: &mut Context, chain: &Chain, (epoch, log): BacklogId, new_records: Vec<Record>) {
        let empty = || UncertifiedShares {
            records: Records::Loaded(Vec::new()),
            cursors: Some(BTreeMap::new()),
            ..UncertifiedShares::UNSEEN
        };
        let backlog = self.backlogs.entry((epoch, log)).or_insert_with(empty);
        (backlog.failure_time, backlog.is_delivered, backlog.is_progress_stored) = (None, false, false);
        match backlog {
            UncertifiedShares { records: Records::Loaded(records), record_count, cursors: Some(cursors), .. } => {
                add_cursors(cursors, context.id, chain, epoch, records.len(), &new_records);
                records.extend(&new_records);
                *record_count = records.len();
            }
            backlog => backlog.invalidate_records(),
        }
        self.running_write_count += 1;
        start_write(context, BacklogWrite { backlog_id: (epoch, log), records: new_records, is_retry: false });
    }

    /// Deletes the old backlogs that are finished or expired, and keeps in memory only those that can make progress.
    ///
    /// A departed relay deletes a finished backlog at once, because a restart would owe it to the whole group again.
    fn manage_backlogs(&mut self, context: &mut Context, chain: &Chain) {
        let has_departed = has_closed_last_epoch(context, chain);
        let first_resident = Epoch(context.now.epoch().0.saturating_sub(RESIDENT_EPOCHS));
        let first_kept = chain.get_first_retained_epoch(context.now, context.network.parameters().evidence_retention());
        self.unmatched_pages.retain(|&(_, epoch)| epoch >= first_kept);
        let is_loading = |backlog: &&UncertifiedShares| matches!(backlog.records, Records::Loading);
        let mut loading_count = self.backlogs.values().filter(is_loading).count();
        self.backlogs.retain(|&backlog_id @ (epoch, log), backlog| {
            if matches!(backlog.records, Records::OnDisk | Records::Loaded(_))
                && backlog.retry_time.is_some_and(|retry_time| context.is_due(retry_time))
            {
                let UncertifiedShares { failure_time, is_delivered, is_progress_stored, .. } = *backlog;
                *backlog =
                    UncertifiedShares { failure_time, is_delivered, is_progress_stored, ..UncertifiedShares::UNSEEN };
            }
            let is_finished = backlog.retry_time.is_none() && backlog.cursors.as_ref().is_some_and(BTreeMap::is_empty);
            let is_old = has_departed || epoch < first_resident;
            if is_old && (epoch < first_kept || is_finished) {
                context
                    .spawn(Lane::Records, move |services| Completion::Maintained(log.remove(&services.storage, epoch)));
                self.unwritten_records.remove(&backlog_id);
                return false;
            }
            let is_needed = !is_old
                || self.unwritten_records.contains_key(&backlog_id)
                || backlog.cursors.as_ref().is_none_or(|cursors| {
                    cursors.keys().any(|&peer| can_send(context, &self.windows, peer, backlog_id))
                });
            match backlog.records {
                Records::Loaded(_) if !is_needed => backlog.records = Records::OnDisk,
                Records::OnDisk if is_needed && (!is_old || loading_count < MAX_LOADING_BACKLOGS) => {
                    (backlog.records, loading_count) = (Records::Loading, loading_count + 1);
                    let needs_progress = has_departed && backlog.cursors.is_none();
                    context.spawn(Lane::Records, move |services| {
                        let mut records = Vec::new();
                        let result = log.scan_pages(&services.storage, epoch, |_, page| records.extend(page));
                        let progress = needs_progress.then(|| log.read_progress(&services.storage, epoch)).flatten();
                        Completion::UncertifiedLoaded(backlog_id, records, progress, result)
                    });
                }
                _ => {}
            }
            true
        });
    }

    pub fn handle_backlog(
        &mut self,
        context: &Context,
        chain: &Chain,
        backlog_id: BacklogId,
        mut records: Vec<Record>,
        progress: Option<ForwardingProgress>,
        is_complete: bool,
    ) {
        let Some(backlog) = self.backlogs.get_mut(&backlog_id) else { return };
        match backlog.records {
            Records::Loading => {}
            Records::Outdated => return backlog.records = Records::OnDisk,
            Records::OnDisk | Records::Loaded(_) => return,
        }
        backlog.is_incomplete = !is_complete;
        if !is_complete {
            backlog.schedule_retry(context.uptime);
        }
        let unwritten = self.unwritten_records.get(&backlog_id);
        records.extend(unwritten.into_iter().flatten());
        // A failed read or write leaves a gap, and earlier indices then mean nothing.
        if unwritten.is_some() || backlog.cursors.is_none() || backlog.record_count != records.len() {
            self.windows.values_mut().for_each(|window| _ = window.pages.remove(&backlog_id));
            let mut cursors = BTreeMap::new();
            add_cursors(&mut cursors, context.id, chain, backlog_id.0, 0, &records);
            cursors.retain(|peer, _| backlog.cursors.as_ref().is_none_or(|unfinished| unfinished.contains_key(peer)));
            if let Some(progress) =
                progress.filter(|progress| is_complete && unwritten.is_none() && progress.record_count == records.len())
            {
                (backlog.is_delivered, backlog.is_progress_stored) =
                    (backlog.is_delivered || progress.is_delivered, true);
                // It does not say which peers had the read errors.
                cursors.retain(|peer, _| progress.is_delivered || progress.pending_ids.contains(peer));
            }
            backlog.cursors = Some(cursors);
        }
        (backlog.record_count, backlog.records) = (records.len(), Records::Loaded(records));
    }

    fn send_pages(&mut self, context: &mut Context, chain: &Chain) {
        fail::fail_point!("share_forwarding", |_| ());
        for (&backlog_id @ (epoch, log), backlog) in self.backlogs.iter().rev() {
            let UncertifiedShares { records: Records::Loaded(records), cursors: Some(cursors), .. } = backlog else {
                continue;
            };
            let Ok(roster) = chain.get_roster(epoch) else { continue };
            for (&peer, &cursor) in cursors {
                if !can_send(context, &self.windows, peer, backlog_id) {
                    continue;
                }
                self.page_count += 1;
                let (page_id, end_index) = (self.page_count, records.len().min(cursor + MAX_PAGE_RECORDS));
                let page = records[cursor..end_index].iter();
                let records =
                    Record::encode_list(page.filter(|record| roster.get_validators(&record.nullifier).contains(peer)));
                send_validation(
                    context,
                    peer,
                    Validation::ForwardedShares(wire::ForwardedShares {
                        page_id,
                        epoch: epoch.0,
                        records,
                        is_kept: log == RecordLog::KEPT,
                    }),
                );
                let deadline = context.uptime + ACKNOWLEDGEMENT_TIMEOUT;
                let window = self.windows.entry(peer).or_insert(Window { pages: BTreeMap::new(), deadline });
                window.pages.insert(backlog_id, Page { page_id, record_count: end_index - cursor, end_index });
            }
        }
    }

    pub fn handle_acknowledgement(&mut self, context: &Context, peer: RelayId, acknowledgement: wire::ForwardingAck) {
        let wire::ForwardingAck { page_id, is_incomplete } = acknowledgement;
        let Some(window) = self.windows.get_mut(&peer) else { return };
        let Some((backlog_id, page)) = window.pages.extract_if(.., |_, page| page.page_id == page_id).next() else {
            return;
        };
        window.deadline = context.uptime + ACKNOWLEDGEMENT_TIMEOUT;
        let Some(backlog) = self.backlogs.get_mut(&backlog_id) else { return };
        if is_incomplete {
            backlog.schedule_retry(context.uptime);
        }
        if let Some(cursors) = &mut backlog.cursors {
            if page.end_index < backlog.record_count {
                cursors.insert(peer, page.end_index);
            } else {
                cursors.remove(&peer);
            }
        }
    }
}

/// Whether this relay has departed, and none of its epochs is open.
fn has_closed_last_epoch(context: &Context, chain: &Chain) -> bool {
    let own_entry = chain.get_directory().get_relay(context.id);
    own_entry.is_some_and(|relay| is_out_of_open_epochs(context, relay))
}

/// The members, departed ones included, of those of this relay's groups in which a certificate can have fewer than
/// [`MIN_REMAINING_VOTERS`] left. A certified share is never forwarded, so theirs must come to this relay.
fn list_dependent_validators(context: &Context, chain: &Chain) -> BTreeSet<RelayId> {
    let current_epoch = context.now.epoch();
    let first_epoch = (context.now - context.network.parameters().evidence_retention()).epoch();
    let mut rosters =
        Vec::from_iter(first_epoch.through(current_epoch).filter_map(|epoch| chain.get_directory().get_roster(epoch)));
    rosters.dedup_by(|left, right| Arc::ptr_eq(left, right));
    let mut validators = BTreeSet::new();
    for group in rosters.into_iter().flat_map(|roster| roster.list_cells_of(context.id)) {
        let leaver_count = group.members().filter(|relay| relay.has_departed(current_epoch)).count();
        if leaver_count + MIN_REMAINING_VOTERS > group.vote_quorum() {
            validators.extend(group.ids());
        }
    }
    validators
}

/// Notes that the other validators of `records`, which start at `first_index` of their backlog, lack them.
fn add_cursors(
    cursors: &mut BTreeMap<RelayId, usize>,
    own_id: RelayId,
    chain: &Chain,
    epoch: Epoch,
    first_index: usize,
    records: &[Record],
) {
    let Ok(roster) = chain.get_roster(epoch) else { return };
    for peer in
        records.iter().flat_map(|record| roster.get_validators(&record.nullifier).ids()).filter(|&id| id != own_id)
    {
        cursors.entry(peer).or_insert(first_index);
    }
}
