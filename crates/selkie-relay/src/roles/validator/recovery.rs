//! When a validator may vote after a start. It cannot tell an old disk from a current one, so it abstains in the
//! epochs that were open at its start until it has merged its peers' records and reservations.
//!
//! After a clean stop it has all that it has signed up to then, so fewer peers suffice: enough to show that no start between
//! that stop and this one has voted.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use selkie_protocol::wire::validation_message::Body as Validation;
use selkie_protocol::{Epoch, Group, GroupId, RelayId, Reservation, Roster, VERSION_5, wire};

use super::incarnations::{ClaimOutcome, Incarnations};
use super::records::{MAX_PAGE_RECORDS, Record, compute_single_source_limit};
use crate::chain::Chain;
use crate::common::context::Context;
use crate::roles::shared::vote_request::send_validation;

/// How soon a peer is asked again while its answer does not complete a quorum.
const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// It doubles twice, because a slow link would otherwise fill with copies of one page.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(2);
/// An earlier start may have voted by a clock that was this far ahead.
const CLOCK_MARGIN: Duration = Duration::from_secs(5);
/// Under protocol version 5, a clean stop also covers the epochs that open within this time. In return, each start needs
/// more informed peers in those that open within this time after it.
const RESTART_WINDOW: Duration = Duration::from_secs(25);
/// Bounds the records and reservations that one peer can make this validator hold for one epoch. That is twice a cell's
/// at ten times the peak.
const MAX_MERGE_PAGES: usize = 512;
/// Bounds the work for one page, which leaves out the records of the cells that the requester is not in.
const MAX_SCANNED_RECORDS: usize = 4 * MAX_PAGE_RECORDS;
/// The most pages that answer one request. A cell has twelve in an epoch at the peak.
pub const PAGES_PER_REQUEST: usize = 4;
/// The cursor of a request that only announces an incarnation.
const END_CURSOR: u64 = u64::MAX;

/// A peer's state when it sent its last page.
#[derive(Clone)]
pub struct Answer {
    peer: RelayId,
    epoch: Epoch,
    own_number: u64,
    peer_number: u64,
    recovered_groups: Vec<u32>,
}

/// The progress with one peer for one epoch.
#[derive(Default)]
struct Merge {
    cursor: u64,
    reservation_cursor: u64,
    /// The peer's incarnation that the cursors belong to.
    peer_number: u64,
    full_page_count: usize,
    /// The requests since the last page.
    unanswered_count: u32,
    next_request_time: Duration,
    answer: Option<Answer>,
}

/// Returns up to `max_count` shared `items` from `cursor` on, the next cursor, and whether no item follows that.
fn select_page<T>(items: &[T], cursor: u64, max_count: usize, is_shared: impl Fn(&T) -> bool) -> (Vec<&T>, u64, bool) {
    let unread = usize::try_from(cursor).ok().and_then(|cursor| items.get(cursor..)).unwrap_or_default();
    let mut scanned_count = 0;
    let scanned = unread.iter().take(MAX_SCANNED_RECORDS).inspect(|_| scanned_count += 1);
    let page = scanned.filter(|item| is_shared(item)).take(max_count).collect();
    (page, cursor.saturating_add(scanned_count as u64), scanned_count == unread.len())
}

/// Whether a clean stop can cover `epoch` before it opens. Earlier releases would vote in it with too few informed peers.
fn has_restart_window(chain: &Chain, epoch: Epoch, group: Group<'_>) -> bool {
    group.get_resume_quorum() < group.get_unrecovered_merge_quorum()
        && chain.get_directory().versions().get_version(epoch) >= VERSION_5
}

/// Why a validator needs no further merge in a cell.
#[derive(Clone, Copy, PartialEq)]
enum Basis {
    Merge,
    /// Its peers do not count it as recovered, because it can have forgotten an incarnation that a later start has recorded.
    CleanStop,
}

pub struct Recovery {
    pub incarnations: Incarnations,
    /// The last epoch in which an earlier start can have voted. `None` until the clock is checked.
    last_merge_epoch: Option<Epoch>,
    /// The last epoch that the clean stop of an earlier start can cover.
    last_window_epoch: Epoch,
    merges: BTreeMap<(Epoch, RelayId), Merge>,
    /// Epochs up to `last_merge_epoch` and ids of the cells whose records are complete.
    recovered: BTreeMap<(Epoch, GroupId), Basis>,
    /// The cells that a clean stop covers, with the incarnation number that follows it.
    resumable_cells: BTreeMap<(Epoch, GroupId), u64>,
    /// The peers that have recorded this incarnation.
    informed_peers: BTreeSet<RelayId>,
    /// How many records each peer has been the first to send, and the most for which its further pages are taken.
    new_record_counts: BTreeMap<RelayId, u64>,
    max_new_record_count: u64,
}

impl Recovery {
    pub fn new(incarnations: Incarnations, capacity_bytes: u64) -> Self {
        Self {
            incarnations,
            last_merge_epoch: None,
            last_window_epoch: Epoch(0),
            merges: BTreeMap::new(),
            recovered: BTreeMap::new(),
            resumable_cells: BTreeMap::new(),
            informed_peers: BTreeSet::new(),
            new_record_counts: BTreeMap::new(),
            max_new_record_count: compute_single_source_limit(capacity_bytes),
        }
    }

    /// Fixes the epochs that need a merge. Call it once, with a checked clock.
    pub fn start(&mut self, context: &Context) {
        self.last_merge_epoch = Some(*(context.now + CLOCK_MARGIN).open_epochs().end());
        self.last_window_epoch = *(context.now + CLOCK_MARGIN + RESTART_WINDOW).open_epochs().end();
    }

    /// Lists the cells that a clean stop covers now: those in which no later start votes before it has informed
    /// [`Group::get_resume_quorum`] peers.
    pub fn list_resumable_cells(&self, context: &Context, chain: &Chain) -> Vec<(Epoch, GroupId)> {
        let (open_epochs, mut cells) = (context.now.open_epochs(), Vec::new());
        for epoch in open_epochs.start().through(*(context.now + RESTART_WINDOW).open_epochs().end()) {
            let Ok(roster) = chain.get_roster(epoch) else { continue };
            let is_covered = |&group: &Group<'_>| {
                (open_epochs.contains(&epoch) || has_restart_window(chain, epoch, group))
                    && self.may_vote(chain, epoch, group)
            };
            cells.extend(roster.list_cells_of(context.id).filter(is_covered).map(|group| (epoch, group.id())));
        }
        cells
    }

    /// Notes that the validator has all that the incarnation before `own_number` had in these cells at its clean stop.
    pub fn add_resumable_cells(&mut self, own_number: u64, epoch: Epoch, cell_ids: Vec<GroupId>) {
        self.resumable_cells.extend(cell_ids.into_iter().map(|cell_id| ((epoch, cell_id), own_number)));
    }

    /// Whether an earlier start can have voted in `epoch`.
    pub fn was_open_at_start(&self, epoch: Epoch) -> bool {
        self.last_merge_epoch.is_none_or(|last_merge_epoch| epoch <= last_merge_epoch)
    }

    /// Whether the records of `group` need no further merge.
    pub fn is_recovered(&self, epoch: Epoch, group: Group<'_>) -> bool {
        !self.was_open_at_start(epoch) || self.recovered.contains_key(&(epoch, group.id()))
    }

    /// Even in an epoch that needs no merge, enough peers must know this incarnation that the next start's merge quorum
    /// reports it. Otherwise that start could take the same number, and the votes of this one would stay valid.
    ///
    /// No merge can tell which ids the phones of a release before 0.4.0 have used: they revealed shares without a reservation,
    /// and no key can be matched with a nullifier. A grant in one of their epochs could get a member with two devices slashed.
    pub fn may_vote(&self, chain: &Chain, epoch: Epoch, group: Group<'_>) -> bool {
        let is_in_window = epoch <= self.last_window_epoch
            && !self.was_open_at_start(epoch)
            && has_restart_window(chain, epoch, group);
        let min_informed_count = if is_in_window { group.get_resume_quorum() } else { group.vote_quorum() - 1 };
        self.is_recovered(epoch, group)
            && !self.follows_earlier_release(epoch)
            && group.ids().filter(|relay_id| self.informed_peers.contains(relay_id)).count() >= min_informed_count
    }

    fn follows_earlier_release(&self, epoch: Epoch) -> bool {
        self.incarnations.follows_earlier_release && self.was_open_at_start(epoch)
    }

    /// Returns the last epoch that an earlier release can have served, once, when that is closed.
    pub fn take_finished_upgrade(&mut self, context: &Context) -> Option<Epoch> {
        let is_finished = self.incarnations.is_stored
            && !self.was_open_at_start(*(context.now - CLOCK_MARGIN).open_epochs().start())
            && std::mem::take(&mut self.incarnations.follows_earlier_release);
        self.last_merge_epoch.filter(|_| is_finished)
    }

    /// Asks every reachable neighbor whose records or acknowledgement is still needed.
    pub fn send_requests(&mut self, context: &mut Context, chain: &Chain, neighbors: &[RelayId]) {
        let Some(last_merge_epoch) = self.last_merge_epoch.filter(|_| self.incarnations.is_stored) else { return };
        let first_open = *context.now.open_epochs().start();
        self.merges.retain(|&(epoch, _), _| epoch >= first_open);
        for epoch in first_open.through(last_merge_epoch) {
            let Ok(roster) = chain.get_roster(epoch) else { continue };
            let groups = roster.list_cells_of(context.id);
            let peers: BTreeSet<_> =
                groups.filter(|&group| !self.is_recovered(epoch, group)).flat_map(Group::ids).collect();
            for peer in peers {
                self.send_request(context, peer, epoch);
            }
        }
        for &peer in neighbors {
            if !self.informed_peers.contains(&peer) {
                self.send_request(context, peer, context.now.epoch().max(last_merge_epoch.next()));
            }
        }
    }

    fn send_request(&mut self, context: &mut Context, peer: RelayId, epoch: Epoch) {
        if peer == context.id || !context.peers.is_reachable(peer) {
            return;
        }
        let merge = self.merges.entry((epoch, peer)).or_default();
        if context.is_due(merge.next_request_time) && merge.full_page_count < MAX_MERGE_PAGES {
            merge.next_request_time = context.uptime + REQUEST_TIMEOUT * (1 << merge.unanswered_count.min(2));
            merge.unanswered_count += 1;
            let cursor = if Some(epoch) > self.last_merge_epoch { END_CURSOR } else { merge.cursor };
            let incarnation = self.incarnations.get_claim(context.id).cloned();
            let reservation_cursor = if cursor == END_CURSOR { END_CURSOR } else { merge.reservation_cursor };
            let request = wire::MergeRequest { incarnation, epoch: epoch.0, cursor, reservation_cursor };
            send_validation(context, peer, Validation::MergeRequest(request));
        }
    }

    /// A request on the old link may be lost.
    pub fn handle_link_up(&mut self, peer: RelayId) {
        for (_, merge) in self.merges.iter_mut().filter(|((_, relay_id), _)| *relay_id == peer) {
            merge.next_request_time = Duration::ZERO;
        }
    }

    /// Answers `peer` from the requested epoch's `records` and `reservations`. The requester's incarnation must be on
    /// disk by now: every later vote names it, and every earlier one has its record in this or an earlier page.
    pub fn make_page(
        &self,
        own_id: RelayId,
        peer: RelayId,
        request: wire::MergeRequest,
        roster: &Roster,
        records: &[Record],
        reservations: &[Reservation],
    ) -> wire::MergePage {
        let is_shared = |nullifier: &_| roster.get_validators(nullifier).contains(peer);
        let (records, next_cursor, has_last_record) =
            select_page(records, request.cursor, MAX_PAGE_RECORDS, |record| is_shared(&record.nullifier));
        let (cursor, max_count) = (request.reservation_cursor, MAX_PAGE_RECORDS - records.len());
        let (reservations, next_reservation_cursor, has_last_reservation) =
            select_page(reservations, cursor, max_count, |reservation| is_shared(reservation.key.locator()));
        let groups = roster.list_cells_of(own_id);
        let epoch = Epoch(request.epoch);
        let recovered_groups = groups.filter(|group| {
            !self.was_open_at_start(epoch) || self.recovered.get(&(epoch, group.id())) == Some(&Basis::Merge)
        });
        wire::MergePage {
            records: Record::encode_list(records),
            next_cursor,
            reservations: reservations.into_iter().map(Reservation::to_wire).collect(),
            next_reservation_cursor,
            is_last: has_last_record && has_last_reservation,
            is_continued: false,
            follows_earlier_release: self.follows_earlier_release(epoch),
            incarnations: self.incarnations.list_claims(),
            recovered_groups: recovered_groups.map(|group| group.id().0).collect(),
            request: Some(request),
        }
    }

    /// Takes in a page, whose records the caller merges if this returns `Some`. The answer of a last page counts once
    /// they are on disk.
    pub fn handle_page(
        &mut self,
        context: &mut Context,
        chain: &Chain,
        neighbors: &[RelayId],
        peer: RelayId,
        page: &wire::MergePage,
    ) -> Option<Option<Answer>> {
        let request = page.request.as_ref()?;
        let epoch = Epoch(request.epoch);
        self.merges.get(&(epoch, peer)).filter(|merge| merge.unanswered_count > 0)?;
        let find_claim = |relay_id: RelayId| page.incarnations.iter().find(|claim| claim.relay_id == relay_id.0);
        let mut has_unknown_key = false;
        for claim in neighbors.iter().copied().chain([context.id]).filter_map(find_claim) {
            match self.incarnations.merge_claim(context, chain.get_directory(), claim) {
                ClaimOutcome::NumberKept => {}
                ClaimOutcome::UnknownKey => has_unknown_key = true,
                ClaimOutcome::Renumbered => {
                    self.merges.clear();
                    self.informed_peers.clear();
                    return None;
                }
            }
        }
        let own_claim = self.incarnations.get_claim(context.id)?;
        if request.incarnation.as_ref() != Some(own_claim) || find_claim(context.id) != Some(own_claim) {
            return None;
        }
        self.informed_peers.insert(peer);
        // Without that claim, this validator's votes would not outdate those of its relay's earlier starts. The request is
        // repeated until the directory has the key.
        if has_unknown_key || self.new_record_counts.get(&peer).is_some_and(|&count| count > self.max_new_record_count)
        {
            return None;
        }

        let peer_number = find_claim(peer)?.number;
        let merge = self
            .merges
            .get_mut(&(epoch, peer))
            .filter(|merge| merge.cursor == request.cursor && merge.reservation_cursor == request.reservation_cursor)?;
        let has_progress = merge.cursor != 0 || merge.reservation_cursor != 0;
        if std::mem::replace(&mut merge.peer_number, peer_number) != peer_number && has_progress {
            *merge = Merge { full_page_count: merge.full_page_count, ..Merge::default() };
            return None;
        }
        (merge.unanswered_count, merge.cursor) = (0, page.next_cursor);
        merge.reservation_cursor = page.next_reservation_cursor;
        if !page.is_last {
            merge.full_page_count += 1;
            if page.is_continued && merge.full_page_count < MAX_MERGE_PAGES {
                // On a slow link, an earlier request would repeat the pages that are under way.
                (merge.unanswered_count, merge.next_request_time) = (1, context.uptime + 4 * REQUEST_TIMEOUT);
            } else {
                merge.next_request_time = Duration::ZERO;
                self.send_request(context, peer, epoch);
            }
            return Some(None);
        }
        merge.next_request_time = context.uptime + POLL_INTERVAL;
        // A lost disk no longer shows that an earlier release has run on it, so only the peers can keep it from voting.
        if page.follows_earlier_release && !self.follows_earlier_release(epoch) {
            return Some(None);
        }
        let recovered_groups =
            page.recovered_groups.iter().copied().take(chain.get_directory().relays().count()).collect();
        Some(Some(Answer { peer, epoch, own_number: own_claim.number, peer_number, recovered_groups }))
    }

    /// Notes that a page of `peer` has added `count` records to the disk.
    pub fn count_new_records(&mut self, peer: RelayId, count: usize) {
        *self.new_record_counts.entry(peer).or_default() += count as u64;
    }

    /// Counts an answer whose records are on disk, and marks the groups that it completes.
    pub fn count_answer(&mut self, own_id: RelayId, chain: &Chain, answer: Answer) {
        let epoch = answer.epoch;
        let (Some(merge), Ok(roster)) = (self.merges.get_mut(&(epoch, answer.peer)), chain.get_roster(epoch)) else {
            return;
        };
        merge.answer = Some(answer);
        for group in roster.list_cells_of(own_id) {
            let answers: Vec<&Answer> = (group.ids())
                .filter_map(|peer| self.merges.get(&(epoch, peer))?.answer.as_ref())
                .filter(|answer| answer.own_number == self.incarnations.get_number(own_id))
                .filter(|answer| answer.peer_number == self.incarnations.get_number(answer.peer))
                .collect();
            let recovered_peers = answers.iter().filter(|answer| answer.recovered_groups.contains(&group.id().0));
            let key = (epoch, group.id());
            // A peer that knows of a start since the clean stop has made this one take another number.
            let follows_clean_stop = self.resumable_cells.get(&key) == Some(&self.incarnations.get_number(own_id));
            if recovered_peers.count() >= group.merge_quorum() || answers.len() >= group.get_unrecovered_merge_quorum()
            {
                self.recovered.entry(key).or_insert(Basis::Merge);
            } else if follows_clean_stop && answers.len() >= group.get_resume_quorum() {
                self.recovered.entry(key).or_insert(Basis::CleanStop);
            }
        }
    }
}
