//! Hands the shares that got no certificate to the rest of their groups. This is where an offender's two shares meet
//! after a partition, however long ago their epoch closed.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use selkie_protocol::wire::validation_message::Body as Validation;
use selkie_protocol::{Epoch, RelayId, wire};

use super::Completion;
use super::epoch_records::EpochRecords;
use super::records::{MAX_PAGE_RECORDS, Record, RecordLog};
use super::send_validation;
use crate::Lane;
use crate::chain::Chain;
use crate::context::Context;

/// A share is handed off if no certificate is reported for it within this time.
pub const HANDOFF_DELAY: Duration = Duration::from_millis(1500);
const ACKNOWLEDGEMENT_TIMEOUT: Duration = Duration::from_secs(3);
/// The newest epochs' backlogs stay in memory. Older ones wait on disk until a peer that lacks them is reachable.
const RESIDENT_EPOCHS: u64 = 3;
const MAX_LOADED_BACKLOGS: usize = 16;

enum Records {
    OnDisk,
    Loading,
    Loaded(Vec<Record>),
}

/// One epoch's uncertified shares.
struct UncertifiedShares {
    records: Records,
    /// For each peer that lacks some of `records`, the index of the first. `None` until the records have been seen.
    cursors: Option<BTreeMap<RelayId, usize>>,
}

struct Page {
    handoff_id: u64,
    epoch: Epoch,
    end_index: usize,
    deadline: Duration,
}

#[derive(Default)]
pub struct Handoff {
    /// Fresh records with the time at which they are due, oldest first.
    undecided: VecDeque<(Duration, Epoch, Record)>,
    backlogs: BTreeMap<Epoch, UncertifiedShares>,
    /// The one unacknowledged page of each peer.
    pages: BTreeMap<RelayId, Page>,
    page_count: u64,
}

impl Handoff {
    /// Resumes the backlogs that `epochs` have on disk.
    pub fn resume(&mut self, epochs: Vec<Epoch>) {
        self.backlogs.extend(
            epochs.into_iter().map(|epoch| (epoch, UncertifiedShares { records: Records::OnDisk, cursors: None })),
        );
    }

    pub fn track_record(&mut self, context: &Context, epoch: Epoch, record: Record) {
        self.undecided.push_back((context.uptime + HANDOFF_DELAY, epoch, record));
    }

    pub fn handle_timeout(&mut self, context: &mut Context, chain: &Chain, epochs: &BTreeMap<Epoch, EpochRecords>) {
        // On slow links the certificates' notices come late, and handoffs would exceed all other traffic.
        let slack = 3 * context.peers.get_timeout_slack();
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
        self.pages.retain(|_, page| !context.is_due(page.deadline + slack));
        self.manage_backlogs(context);
        self.send_pages(context, chain);
    }

    fn add_records(&mut self, context: &mut Context, chain: &Chain, epoch: Epoch, new_records: Vec<Record>) {
        let empty = || UncertifiedShares { records: Records::Loaded(Vec::new()), cursors: Some(BTreeMap::new()) };
        match self.backlogs.entry(epoch).or_insert_with(empty) {
            UncertifiedShares { records: Records::Loaded(records), cursors: Some(cursors) } => {
                add_cursors(cursors, context.id, chain, epoch, records.len(), &new_records);
                records.extend(&new_records);
            }
            // Loads run on the lane of this write, so the next one sees it.
            backlog => *backlog = UncertifiedShares { records: Records::OnDisk, cursors: None },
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
        let mut loaded_count = 0;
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
                    .is_none_or(|cursors| cursors.keys().any(|&peer| context.peers.is_reachable(peer)));
            match backlog.records {
                Records::Loaded(_) if !is_needed => backlog.records = Records::OnDisk,
                Records::OnDisk if is_needed && (!is_old || loaded_count < MAX_LOADED_BACKLOGS) => {
                    backlog.records = Records::Loading;
                    context.spawn(Lane::Records, move |services| {
                        Completion::UncertifiedLoaded(
                            epoch,
                            RecordLog::UNCERTIFIED.read_records(&services.storage, epoch),
                        )
                    });
                }
                _ => {}
            }
            loaded_count += usize::from(!matches!(backlog.records, Records::OnDisk));
            true
        });
    }

    pub fn handle_backlog(&mut self, context: &Context, chain: &Chain, epoch: Epoch, records: Vec<Record>) {
        let Some(backlog) = self.backlogs.get_mut(&epoch).filter(|backlog| matches!(backlog.records, Records::Loading))
        else {
            return;
        };
        // A failed write leaves a gap on disk, so earlier indices mean nothing.
        self.pages.retain(|_, page| page.epoch != epoch);
        let mut cursors = BTreeMap::new();
        add_cursors(&mut cursors, context.id, chain, epoch, 0, &records);
        cursors.retain(|peer, _| backlog.cursors.as_ref().is_none_or(|unfinished| unfinished.contains_key(peer)));
        *backlog = UncertifiedShares { records: Records::Loaded(records), cursors: Some(cursors) };
    }

    fn send_pages(&mut self, context: &mut Context, chain: &Chain) {
        fail::fail_point!("share_handoff", |_| ());
        for (&epoch, backlog) in self.backlogs.iter().rev() {
            let UncertifiedShares { records: Records::Loaded(records), cursors: Some(cursors) } = backlog else {
                continue;
            };
            let Ok(roster) = chain.get_roster(epoch) else { continue };
            for (&peer, &cursor) in cursors {
                if self.pages.contains_key(&peer) || !context.peers.is_reachable(peer) {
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
                self.pages.insert(
                    peer,
                    Page { handoff_id, epoch, end_index, deadline: context.uptime + ACKNOWLEDGEMENT_TIMEOUT },
                );
            }
        }
    }

    pub fn handle_acknowledgement(&mut self, peer: RelayId, handoff_id: u64) {
        let Some((_, page)) = self.pages.extract_if(peer..=peer, |_, page| page.handoff_id == handoff_id).next() else {
            return;
        };
        if let Some(UncertifiedShares { records: Records::Loaded(records), cursors: Some(cursors) }) =
            self.backlogs.get_mut(&page.epoch)
        {
            if page.end_index < records.len() {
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
