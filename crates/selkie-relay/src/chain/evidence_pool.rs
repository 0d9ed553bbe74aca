//! Evidence that no checkpoint has acted on yet.
//!
//! The relay that finds two shares, the *origin*, stores the evidence, sends it to every relay that is or becomes
//! reachable, and submits it to the registry. In case the origin fails, relays also store what they receive, pull what
//! they lack from random peers, and slowly submit what they hold.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use rand::seq::IteratorRandom;
use selkie_protocol::wire::{chain_message::Body, registry_request};
use selkie_protocol::{
    Directory, Evidence, Hash, NetworkId, Rejection, RejectionCode, RelayId, Timestamp, extract_wall_time, hash_parts,
    require_field, split_chunks, wire,
};
use selkie_rln::IdentitySecret;
use selkie_storage::{PreservedSegment, SegmentId, Storage, StorageError};

use super::blocklist::{Blocklist, OffenderId};
use super::calls::{Calls, Outcome, list_replicas};
use super::{Completion, send_chain_message};
use crate::common::context::Context;
use crate::common::log_writer::{BackupRecords, LogWriter};
use crate::common::timers::Timer;

const SEGMENT: PreservedSegment =
    PreservedSegment { segment: SegmentId { kind: "evidence", number: 0 }, backup_kind: "evidence-unreadable" };
/// The most reports that one other relay can make this one hold.
pub const MAX_REPORTS_PER_ORIGIN: usize = 2048;
/// The limit for all other relays' reports together, and separately for this relay's own.
const MAX_REPORT_COUNT: usize = 16_384;
/// 54 KB per frame.
const MAX_PAGE_REPORT_COUNT: usize = 256;
/// Stretched by the same again for each [`IDS_PER_PULL_INTERVAL`] ids in the request, which bounds the bandwidth.
const PULL_INTERVAL: Duration = Duration::from_millis(500);
/// The time between two pages of this relay's own reports.
const PUSH_INTERVAL: Duration = Duration::from_millis(25);
const IDS_PER_PULL_INTERVAL: usize = 1024;
const MAX_CALL_COUNT: usize = 128;
/// Before a report is submitted again. A checkpoint normally ends it sooner.
const RESUBMIT_DELAY: Duration = Duration::from_secs(3);
/// Another origin's report is submitted once it is this old.
const TAKEOVER_DELAY: Duration = Duration::from_secs(5);
const TAKEOVER_INTERVAL: Duration = Duration::from_secs(1);
/// The final answers of this many replicas settle a report, so that one liar cannot suppress it.
const SETTLING_ANSWER_COUNT: usize = 2;
/// A settled report is dropped once the chain has advanced this far, and so has passed the slashing if there was one.
const SETTLED_LIFETIME: Duration = Duration::from_secs(600);

struct Entry {
    report: wire::EvidenceReport,
    /// How many reports of the same origin were held before this one.
    rank: usize,
    answered_by: Vec<RelayId>,
    /// The uptime from which this relay may submit another origin's report.
    takeover_time: Duration,
}

impl Entry {
    fn is_settled(&self) -> bool {
        self.answered_by.len() >= SETTLING_ANSWER_COUNT
    }
}

pub struct EvidencePool {
    own_id: RelayId,
    entries: BTreeMap<OffenderId, Entry>,
    origin_counts: BTreeMap<RelayId, usize>,
    writer: LogWriter<wire::EvidenceReport>,
    /// This relay's own reports by sequence number, and how many of them each peer has been sent on its current link.
    own_reports: BTreeMap<u64, OffenderId>,
    own_report_count: u64,
    sent_counts: BTreeMap<RelayId, u64>,
    /// When to submit each of this relay's own reports.
    submissions: BTreeSet<(Duration, OffenderId)>,
    calls: Calls<OffenderId>,
    settled: VecDeque<(Timestamp, OffenderId)>,
    pull_time: Duration,
    takeover_time: Duration,
    /// The last restore of the registry that has answered the settled reports.
    restore_time: Timestamp,
}

impl EvidencePool {
    /// Restores the stored reports, except those that `blocklist` shows to be done.
    pub fn load(context: &mut Context, storage: &Storage, blocklist: &mut Blocklist) -> Result<Self, StorageError> {
        let (writer, reports) = LogWriter::<wire::EvidenceReport>::open(storage, SEGMENT)?;
        let mut pool = Self {
            own_id: context.id,
            entries: BTreeMap::new(),
            origin_counts: BTreeMap::new(),
            writer,
            own_reports: BTreeMap::new(),
            own_report_count: 0,
            sent_counts: BTreeMap::new(),
            submissions: BTreeSet::new(),
            calls: Calls::new(),
            settled: VecDeque::new(),
            pull_time: Duration::ZERO,
            takeover_time: Duration::ZERO,
            restore_time: Timestamp::default(),
        };
        reports.iter().for_each(|reports| pool.restore_reports(context, blocklist, reports));
        Ok(pool)
    }

    fn restore_reports(&mut self, context: &Context, blocklist: &mut Blocklist, reports: &[wire::EvidenceReport]) {
        // Newest first, because the older reports of an origin that is over its limit have been settled and dropped.
        for report in reports.iter().rev() {
            let Ok(evidence) = decode_evidence(report) else { continue };
            if report.origin == context.id.0 {
                self.insert_own_report(context, blocklist, &evidence);
            } else if self.has_room_for(RelayId(report.origin)) && self.is_new(blocklist, &evidence) {
                self.insert_report(context, blocklist, evidence.secret(), copy_report(report, &evidence));
            }
        }
    }

    pub fn finish_backup_read(
        &mut self,
        context: &Context,
        blocklist: &mut Blocklist,
        results: Vec<BackupRecords<wire::EvidenceReport>>,
    ) {
        for reports in self.writer.finish_backup_read(context, results) {
            self.restore_reports(context, blocklist, &reports);
        }
    }

    /// Takes evidence that this relay has found.
    pub fn report_evidence(&mut self, context: &mut Context, blocklist: &mut Blocklist, evidence: &Evidence) {
        if let Some(report) = self.insert_own_report(context, blocklist, evidence) {
            self.writer.append_record(report);
        }
    }

    fn insert_own_report(
        &mut self,
        context: &Context,
        blocklist: &mut Blocklist,
        evidence: &Evidence,
    ) -> Option<wire::EvidenceReport> {
        let id = OffenderId::derive(evidence.secret());
        let is_reported = self.entries.get(&id).is_some_and(|entry| entry.report.origin == self.own_id.0);
        if is_reported || blocklist.is_slashed(id) || self.count_reports(self.own_id) >= MAX_REPORT_COUNT {
            return None;
        }
        let signature =
            context.select_keys(context.now.epoch()).sign_digest(&hash_report(&context.network.id, evidence.secret()));
        let report = wire::EvidenceReport { evidence: Some(evidence.to_wire()), origin: self.own_id.0, signature };
        self.remove_report(id);
        self.insert_report(context, blocklist, evidence.secret(), report.clone());
        self.own_reports.insert(self.own_report_count, id);
        self.own_report_count += 1;
        self.submissions.insert((context.uptime, id));
        Some(report)
    }

    pub fn handle_reports(
        &mut self,
        context: &mut Context,
        directory: &Directory,
        blocklist: &mut Blocklist,
        reports: &[wire::EvidenceReport],
    ) -> Result<(), Rejection> {
        for report in reports.iter().take(MAX_PAGE_REPORT_COUNT) {
            let Some(origin) = directory.get_relay(RelayId(report.origin)) else { continue };
            if !self.has_room_for(origin.id) {
                continue;
            }
            let evidence = decode_evidence(report)?;
            if !self.is_new(blocklist, &evidence) {
                continue;
            }
            let first_epoch = (context.now - context.network.parameters().unbonding()).epoch();
            if !origin.has_signed_since(
                first_epoch,
                &hash_report(&context.network.id, evidence.secret()),
                &report.signature,
            ) {
                return Err(Rejection::new(RejectionCode::BadCertificate, "the report is not signed by its origin"));
            }
            if origin.id == self.own_id {
                self.report_evidence(context, blocklist, &evidence);
                continue;
            }
            let report = copy_report(report, &evidence);
            self.writer.append_record(report.clone());
            self.insert_report(context, blocklist, evidence.secret(), report);
        }
        Ok(())
    }

    fn has_room_for(&self, origin: RelayId) -> bool {
        let foreign_count = self.entries.len() - self.count_reports(self.own_id);
        self.count_reports(origin) < MAX_REPORTS_PER_ORIGIN && foreign_count < MAX_REPORT_COUNT
    }

    fn is_new(&self, blocklist: &Blocklist, evidence: &Evidence) -> bool {
        let id = OffenderId::derive(evidence.secret());
        !self.entries.contains_key(&id) && !blocklist.is_slashed(id)
    }

    fn insert_report(
        &mut self,
        context: &Context,
        blocklist: &mut Blocklist,
        secret: &IdentitySecret,
        report: wire::EvidenceReport,
    ) {
        let rank = self.count_reports(RelayId(report.origin));
        self.origin_counts.insert(RelayId(report.origin), rank + 1);
        blocklist.add_suspect(secret, rank);
        self.entries.insert(
            OffenderId::derive(secret),
            Entry { report, rank, answered_by: Vec::new(), takeover_time: context.uptime + TAKEOVER_DELAY },
        );
    }

    /// Forgets a report. The schedules skip its id when they reach it.
    pub fn remove_report(&mut self, id: OffenderId) {
        if let Some(entry) = self.entries.remove(&id) {
            self.origin_counts.entry(RelayId(entry.report.origin)).and_modify(|count| *count -= 1);
        }
    }

    pub fn count_reports(&self, origin: RelayId) -> usize {
        self.origin_counts.get(&origin).copied().unwrap_or(0)
    }

    fn get_open_report(&self, id: &OffenderId) -> Option<&wire::EvidenceReport> {
        self.entries.get(id).filter(|entry| !entry.is_settled()).map(|entry| &entry.report)
    }

    /// Sends `peer` the reports that it lacks, those of origins with few reports first.
    pub fn serve_pull(
        &self,
        context: &mut Context,
        peer: RelayId,
        request: &wire::GetEvidence,
    ) -> Result<(), Rejection> {
        let known_ids: BTreeSet<_> = split_chunks("known_ids", &request.known_ids)?.iter().collect();
        let missing = self.entries.iter().filter(|(id, entry)| !entry.is_settled() && !known_ids.contains(&id.0));
        let mut missing: Vec<_> = missing.map(|(_, entry)| entry).collect();
        missing.sort_by_key(|entry| entry.rank);
        send_reports(
            context,
            peer,
            missing.iter().take(MAX_PAGE_REPORT_COUNT).map(|entry| entry.report.clone()).collect(),
        );
        Ok(())
    }

    pub fn handle_link_down(&mut self, peer: RelayId) {
        self.sent_counts.remove(&peer);
    }

    pub fn handle_reply(&mut self, context: &mut Context, peer: RelayId, reply: &wire::RegistryReply) {
        self.calls.handle_reply(context, peer, reply);
    }

    pub fn handle_timeout(
        &mut self,
        context: &mut Context,
        directory: &Directory,
        blocklist: &mut Blocklist,
        head_time: Timestamp,
    ) {
        self.calls.handle_timeout(context);
        while let Some((id, outcome)) = self.calls.poll_finished() {
            self.handle_outcome(context, id, outcome);
        }
        self.expire_settled_reports(context, directory.replicas().restore_time(), blocklist, head_time);
        self.push_own_reports(context);
        self.pull_reports(context);
        self.submit_reports(context, directory);
    }

    /// A restore voids the answers: it loses a slashing that no checkpoint has published. It can also unlist an
    /// offender, who may register again, so for the evidence retention after it a report is repeated and not dropped.
    fn expire_settled_reports(
        &mut self,
        context: &Context,
        restore_time: Timestamp,
        blocklist: &mut Blocklist,
        head_time: Timestamp,
    ) {
        let is_restored = std::mem::replace(&mut self.restore_time, restore_time) != restore_time;
        let is_repeated = is_restored
            || head_time < extract_wall_time(restore_time) + context.network.parameters().evidence_retention();
        while let Some((_, id)) =
            self.settled.pop_front_if(|(time, _)| is_restored || *time + SETTLED_LIFETIME <= head_time)
        {
            match self.entries.get_mut(&id) {
                Some(entry) if !entry.is_settled() => {}
                Some(entry) if is_repeated => {
                    entry.answered_by.clear();
                    self.submissions.extend((entry.report.origin == self.own_id.0).then_some((context.uptime, id)));
                }
                _ => {
                    self.remove_report(id);
                    blocklist.remove_suspect(id);
                }
            }
        }
    }

    fn push_own_reports(&mut self, context: &mut Context) {
        self.own_reports.retain(|_, id| self.entries.get(id).is_some_and(|entry| !entry.is_settled()));
        if self.own_reports.is_empty() {
            return;
        }
        for peer in context.peers.list_reachable().collect::<Vec<_>>() {
            let sent_count = self.sent_counts.entry(peer).or_default();
            let mut reports = Vec::new();
            for (sequence, id) in self.own_reports.range(*sent_count..).take(MAX_PAGE_REPORT_COUNT) {
                reports.push(self.entries[id].report.clone());
                *sent_count = sequence + 1;
            }
            if reports.len() == MAX_PAGE_REPORT_COUNT {
                context.set_timer(Timer::Chain, context.uptime + PUSH_INTERVAL);
            }
            send_reports(context, peer, reports);
        }
    }

    fn pull_reports(&mut self, context: &mut Context) {
        if context.is_due(self.pull_time)
            && let Some(peer) = context.peers.list_reachable().choose(&mut context.rng)
        {
            self.pull_time = context.uptime + PULL_INTERVAL * (1 + self.entries.len() / IDS_PER_PULL_INTERVAL) as u32;
            context.set_timer(Timer::Chain, self.pull_time);
            let known_ids = self.entries.keys().flat_map(|id| id.0).collect();
            send_chain_message(context, peer, Body::GetEvidence(wire::GetEvidence { known_ids }));
        }
    }

    fn submit_reports(&mut self, context: &mut Context, directory: &Directory) {
        while self.calls.len() < MAX_CALL_COUNT
            && let Some(id) = pop_due(&mut self.submissions, context)
        {
            self.submit_report(context, directory, id);
        }
        if context.is_due(self.takeover_time) {
            self.takeover_time = context.uptime + TAKEOVER_INTERVAL;
            if let Some(id) = self.select_takeover(context) {
                self.submit_report(context, directory, id);
            }
        }
    }

    /// Draws an origin and then one of its overdue reports, so that one origin's invalid reports delay no other's report.
    fn select_takeover(&mut self, context: &mut Context) -> Option<OffenderId> {
        let mut overdue: BTreeMap<u32, Vec<_>> = BTreeMap::new();
        for (id, entry) in &mut self.entries {
            if entry.report.origin != self.own_id.0 && !entry.is_settled() && entry.takeover_time <= context.uptime {
                overdue.entry(entry.report.origin).or_default().push((id, entry));
            }
        }
        let (&id, entry) = overdue.into_values().choose(&mut context.rng)?.into_iter().choose(&mut context.rng)?;
        entry.takeover_time = context.uptime + TAKEOVER_DELAY;
        Some(id)
    }

    fn submit_report(&mut self, context: &mut Context, directory: &Directory, id: OffenderId) {
        let Some(evidence) = self.get_open_report(&id).and_then(|report| report.evidence.clone()) else { return };
        let mut replicas = list_replicas(context, directory);
        replicas.retain(|replica| !self.entries[&id].answered_by.contains(&replica.relay_id()));
        self.calls.start_call(context, id, registry_request::Body::Slash(evidence), replicas);
    }

    fn handle_outcome(&mut self, context: &Context, id: OffenderId, outcome: Outcome) {
        let Some(entry) = self.entries.get_mut(&id) else { return };
        if let Ok((replica, _)) = outcome
            && !entry.answered_by.contains(&replica)
        {
            entry.answered_by.push(replica);
        }
        if entry.is_settled() {
            self.settled.push_back((context.now, id));
        } else if entry.report.origin == self.own_id.0 {
            self.submissions.insert((context.uptime + RESUBMIT_DELAY, id));
        }
    }

    pub fn start_write(&mut self, context: &mut Context) {
        self.writer.start_backup_read(context, Completion::EvidenceBackupRead);
        let export_state = || self.entries.values().map(|entry| entry.report.clone()).collect();
        self.writer.start_write(context, export_state, |is_written| Completion::EvidenceWrite { is_written });
    }

    pub fn finish_write(&mut self, context: &Context, is_written: bool) {
        self.writer.finish_write(context, is_written);
    }
}

fn pop_due(schedule: &mut BTreeSet<(Duration, OffenderId)>, context: &mut Context) -> Option<OffenderId> {
    schedule.first().filter(|(due_time, _)| context.is_due(*due_time))?;
    schedule.pop_first().map(|(_, id)| id)
}

fn decode_evidence(report: &wire::EvidenceReport) -> Result<Evidence, Rejection> {
    Evidence::from_wire(require_field("evidence", report.evidence.as_ref())?)
}

/// Copies `report`, whose decoded `evidence` is given, out of the buffer that it was read from.
fn copy_report(report: &wire::EvidenceReport, evidence: &Evidence) -> wire::EvidenceReport {
    let signature = Bytes::copy_from_slice(&report.signature);
    wire::EvidenceReport { evidence: Some(evidence.to_wire()), origin: report.origin, signature }
}

pub fn hash_report(network_id: &NetworkId, secret: &IdentitySecret) -> Hash {
    hash_parts("selkie evidence report v1", &[&network_id.0, secret.expose_bytes()])
}

fn send_reports(context: &mut Context, peer: RelayId, reports: Vec<wire::EvidenceReport>) {
    if !reports.is_empty() {
        send_chain_message(context, peer, Body::Evidence(wire::EvidenceReports { reports }));
    }
}
