//! Hands the shares that got no certificate to the rest of their groups. This is where an offender's two shares meet
//! after a partition, however long ago their epoch closed.
//!
//! While a member of the group is unreachable, some receivers take the share into their own backlogs, so that it
//! outlives the validator that took it.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use selkie_protocol::wire::validation_message::Body as Validation;
use selkie_protocol::{Epoch, Rate, RelayId, TokenBucket, wire};

use super::Completion;
use super::epoch_records::EpochRecords;
use super::records::{MAX_PAGE_RECORDS, Record, RecordLog};
use super::send_validation;
use crate::Lane;
use crate::chain::Chain;
use crate::context::Context;
use crate::peers::SLOW_LINK_SLACK;

/// A share is handed off if no certificate is reported for it within this time.
const HANDOFF_DELAY: Duration = Duration::from_millis(1500);
/// On slow links the certificates' notices come late, and handoffs would exceed all other traffic.
const SLACK_FACTOR: u32 = 3;
/// By this long after its write, a share is certified or in the backlog on disk.
pub const MAX_UNDECIDED_TIME: Duration =
    HANDOFF_DELAY.saturating_mul(2).saturating_add(SLOW_LINK_SLACK.saturating_mul(SLACK_FACTOR));
/// The first reachable members of a group that keep its handed-off shares. One may be the origin, and one may lie.
const KEEPER_COUNT: usize = 3;
/// The shares kept for one peer, which can make them up. That is 17 MB a day.
const KEPT_SHARE_RATE: Rate = Rate { per_second: 2.0, burst: 2048.0 };
const ACKNOWLEDGEMENT_TIMEOUT: Duration = Duration::from_secs(3);
/// The newest epochs' backlogs stay in memory. Older ones wait on disk until a peer that lacks them can get a page.
const RESIDENT_EPOCHS: u64 = 3;
const MAX_LOADING_BACKLOGS: usize = 16;
/// Unacknowledged pages for one peer. A day has 1,440 epochs, which then take 23 round trips.
pub const MAX_WINDOW_PAGES: usize = 64;
/// A peer gets no further page while this many records are unacknowledged.
pub const MAX_WINDOW_RECORDS: usize = 4 * MAX_PAGE_RECORDS;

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
}

impl UncertifiedShares {
    const UNSEEN: Self = Self { records: Records::OnDisk, record_count: 0, cursors: None };
}

struct Page {
    handoff_id: u64,
    record_count: usize,
    end_index: usize,
}

/// The unacknowledged pages of one peer, at most one for each epoch.
struct Window {
    pages: BTreeMap<Epoch, Page>,
    /// When all of them are given up. Each acknowledgement renews it.
    deadline: Duration,
}

/// Whether `peer` can get a page of `epoch` now.
fn can_send(context: &Context, windows: &BTreeMap<RelayId, Window>, peer: RelayId, epoch: Epoch) -> bool {
    let max_record_count = if context.peers.are_links_slow() { MAX_PAGE_RECORDS } else { MAX_WINDOW_RECORDS };
    context.peers.is_reachable(peer)
        && windows.get(&peer).is_none_or(|Window { pages, .. }| {
            pages.len() < MAX_WINDOW_PAGES
                && !pages.contains_key(&epoch)
                && pages.values().map(|page| page.record_count).sum::<usize>() < max_record_count
        })
}

#[derive(Default)]
pub struct Handoff {
    /// Fresh records with the time at which they are due, oldest first.
    undecided: VecDeque<(Duration, Epoch, Record)>,
    backlogs: BTreeMap<Epoch, UncertifiedShares>,
    windows: BTreeMap<RelayId, Window>,
    page_count: u64,
    keeping_quotas: BTreeMap<RelayId, TokenBucket>,
}

impl Handoff {
    /// Resumes the backlogs that `epochs` have on disk.
    pub fn resume(&mut self, epochs: Vec<Epoch>) {
        self.backlogs.extend(epochs.into_iter().map(|epoch| (epoch, UncertifiedShares::UNSEEN)));
    }

    pub fn track_record(&mut self, context: &Context, epoch: Epoch, record: Record) {
        self.undecided.push_back((context.uptime + HANDOFF_DELAY, epoch, record));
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
            self.add_records(context, chain, epoch, records);
        }
        self.windows.retain(|_, window| !window.pages.is_empty() && !context.is_due(window.deadline + slack));
        self.send_pages(context, chain);
        self.manage_backlogs(context);
    }

    /// Takes those of `records` into the backlog that an unreachable member lacks. `peer` has handed them off.
    pub fn keep_records(
        &mut self,
        context: &mut Context,
        chain: &Chain,
        peer: RelayId,
        epoch: Epoch,
        mut records: Vec<Record>,
    ) {
        let Ok(roster) = chain.get_roster(epoch) else { return };
        let quota = self.keeping_quotas.entry(peer).or_insert_with(|| TokenBucket::new(KEPT_SHARE_RATE));
        records.retain(|record| {
            let group = roster.get_validators(&record.nullifier);
            let reachable = || group.ids().filter(|&id| id == context.id || context.peers.is_reachable(id));
            reachable().count() < group.size()
                && reachable().take(KEEPER_COUNT).any(|id| id == context.id)
                && quota.try_take(context.uptime, 1.0)
        });
        if !records.is_empty() {
            self.add_records(context, chain, epoch, records);
        }
    }

    fn add_records(&mut self, context: &mut Context, chain: &Chain, epoch: Epoch, new_records: Vec<Record>) {
        let empty = || UncertifiedShares {
            records: Records::Loaded(Vec::new()),
            record_count: 0,
            cursors: Some(BTreeMap::new()),
        };
        match self.backlogs.entry(epoch).or_insert_with(empty) {
            UncertifiedShares { records: Records::Loaded(records), record_count, cursors: Some(cursors) } => {
                add_cursors(cursors, context.id, chain, epoch, records.len(), &new_records);
                records.extend(&new_records);
                *record_count = records.len();
            }
            UncertifiedShares { records: records @ (Records::Loading | Records::Outdated), cursors, .. } => {
                (*records, *cursors) = (Records::Outdated, None);
            }
            // Loads run on the lane of this write, so the next one sees it.
            backlog => *backlog = UncertifiedShares::UNSEEN,
        }
        let time = context.now;
        context.spawn(Lane::Records, move |services| {
            Completion::Maintained(RecordLog::UNCERTIFIED.append(&services.storage, epoch, time, &new_records))
        });
    }

    /// Deletes the old backlogs that are finished or expired, and keeps in memory only those that can make progress.
    fn manage_backlogs(&mut self, context: &mut Context) {
        let first_resident = Epoch(context.now.epoch().0.saturating_sub(RESIDENT_EPOCHS));
        let first_kept = (context.now - context.network.parameters().evidence_retention()).epoch();
        let is_loading = |backlog: &&UncertifiedShares| matches!(backlog.records, Records::Loading);
        let mut loading_count = self.backlogs.values().filter(is_loading).count();
        self.backlogs.retain(|&epoch, backlog| {
            let is_old = epoch < first_resident;
            if is_old && (epoch < first_kept || backlog.cursors.as_ref().is_some_and(BTreeMap::is_empty)) {
                context.spawn(Lane::Records, move |services| {
                    Completion::Maintained(RecordLog::UNCERTIFIED.remove(&services.storage, epoch))
                });
                return false;
            }
            let is_needed = !is_old
                || backlog
                    .cursors
                    .as_ref()
                    .is_none_or(|cursors| cursors.keys().any(|&peer| can_send(context, &self.windows, peer, epoch)));
            match backlog.records {
                Records::Loaded(_) if !is_needed => backlog.records = Records::OnDisk,
                Records::OnDisk if is_needed && (!is_old || loading_count < MAX_LOADING_BACKLOGS) => {
                    (backlog.records, loading_count) = (Records::Loading, loading_count + 1);
                    context.spawn(Lane::Records, move |services| {
                        Completion::UncertifiedLoaded(
                            epoch,
                            RecordLog::UNCERTIFIED.read_records(&services.storage, epoch),
                        )
                    });
                }
                _ => {}
            }
            true
        });
    }

    pub fn handle_backlog(&mut self, context: &Context, chain: &Chain, epoch: Epoch, records: Vec<Record>) {
        let Some(backlog) = self.backlogs.get_mut(&epoch) else { return };
        match backlog.records {
            Records::Loading => {}
            Records::Outdated => return backlog.records = Records::OnDisk,
            Records::OnDisk | Records::Loaded(_) => return,
        }
        // A failed write leaves a gap on disk, and earlier indices then mean nothing.
        if backlog.cursors.is_none() || backlog.record_count != records.len() {
            self.windows.values_mut().for_each(|window| _ = window.pages.remove(&epoch));
            let mut cursors = BTreeMap::new();
            add_cursors(&mut cursors, context.id, chain, epoch, 0, &records);
            cursors.retain(|peer, _| backlog.cursors.as_ref().is_none_or(|unfinished| unfinished.contains_key(peer)));
            backlog.cursors = Some(cursors);
        }
        (backlog.record_count, backlog.records) = (records.len(), Records::Loaded(records));
    }

    fn send_pages(&mut self, context: &mut Context, chain: &Chain) {
        fail::fail_point!("share_handoff", |_| ());
        for (&epoch, backlog) in self.backlogs.iter().rev() {
            let UncertifiedShares { records: Records::Loaded(records), cursors: Some(cursors), .. } = backlog else {
                continue;
            };
            let Ok(roster) = chain.get_roster(epoch) else { continue };
            for (&peer, &cursor) in cursors {
                if !can_send(context, &self.windows, peer, epoch) {
                    continue;
                }
                self.page_count += 1;
                let (handoff_id, end_index) = (self.page_count, records.len().min(cursor + MAX_PAGE_RECORDS));
                let page = records[cursor..end_index].iter();
                let records =
                    Record::encode_list(page.filter(|record| roster.get_validators(&record.nullifier).contains(peer)));
                send_validation(
                    context,
                    peer,
                    Validation::Handoff(wire::Handoff { handoff_id, epoch: epoch.0, records }),
                );
                let deadline = context.uptime + ACKNOWLEDGEMENT_TIMEOUT;
                let window = self.windows.entry(peer).or_insert(Window { pages: BTreeMap::new(), deadline });
                window.pages.insert(epoch, Page { handoff_id, record_count: end_index - cursor, end_index });
            }
        }
    }

    pub fn handle_acknowledgement(&mut self, context: &Context, peer: RelayId, handoff_id: u64) {
        let Some(window) = self.windows.get_mut(&peer) else { return };
        let Some((epoch, page)) = window.pages.extract_if(.., |_, page| page.handoff_id == handoff_id).next() else {
            return;
        };
        window.deadline = context.uptime + ACKNOWLEDGEMENT_TIMEOUT;
        if let Some(UncertifiedShares { record_count, cursors: Some(cursors), .. }) = self.backlogs.get_mut(&epoch) {
            if page.end_index < *record_count {
                cursors.insert(peer, page.end_index);
            } else {
                cursors.remove(&peer);
            }
        }
    }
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
