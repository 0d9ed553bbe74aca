//! Turns an unauthenticated connection into a member's, and bans members.

use std::collections::BTreeMap;
use std::time::Duration;

use prost::Message;
use rand::RngExt;
use selkie_protocol::wire::proxy_frame::Body;
use selkie_protocol::{Hash, MembershipProof, Rejection, RejectionCode, RelayId, Timestamp, hash_bytes, wire};
use selkie_rln::{Nullifier, Proof, PublicInputs};

use super::connection::{Connection, Purpose};
use super::forwarding::Path;
use super::limits::{
    ADMISSION_EXPIRY_SPREAD, ADMISSION_HOUR_SLACK, BAN_ACCUSER_COUNT, MAX_ADMISSION_BATCH, MAX_ADMISSION_BATCH_DELAY,
    MAX_EXTRA_CONNECTIONS, MAX_QUEUED_ADMISSIONS, MEMBER_RECORDS_PER_CONNECTION, MIN_FORGED_ADMISSION_BATCH,
    MIN_MEMBER_RECORDS, Quotas, UNUSED_RECORD_LIFETIME, WAKEUP_DURATION, create_quota_rejection,
};
use super::tickets::TicketLog;
use super::{ConnectionId, Proxy};
use crate::Lane;
use crate::chain::Chain;
use crate::common::context::Context;

/// What the proxy remembers about one admission nullifier.
pub(super) struct Member {
    pub(super) quotas: Quotas,
    connection: Option<ConnectionId>,
    pub(super) ticket_log: Option<TicketLog>,
    /// Those for wake-ups and transfers, oldest first.
    extra_connections: Vec<(ConnectionId, Purpose)>,
    is_banned: bool,
    /// The path of each report of an invalid proof. They are disjoint, and get no further message of this admission.
    accusers: Vec<Path>,
    hour: u64,
    /// When its last connection ended.
    last_use_time: Duration,
    /// Hash of the last Admit that verified. The same bytes are admitted again without a verification.
    admit_hash: Hash,
}

impl Member {
    /// Returns a relay of `path` that can have written a report of an invalid proof.
    pub(super) fn find_accuser(&self, path: Path) -> Option<RelayId> {
        path.into_iter().find(|relay_id| self.accusers.as_flattened().contains(relay_id))
    }

    pub(super) fn is_expired(&self, &Context { now, uptime, .. }: &Context) -> bool {
        let is_unused = || {
            uptime > self.last_use_time + UNUSED_RECORD_LIFETIME
                && !self.is_banned
                && self.accusers.is_empty()
                && self.quotas.are_full(uptime)
        };
        self.list_connections().next().is_none() && (self.hour < (now - ADMISSION_HOUR_SLACK).hour() || is_unused())
    }

    pub(super) fn remove_connection(&mut self, uptime: Duration, id: ConnectionId) {
        self.last_use_time = uptime;
        self.connection.take_if(|other_id| *other_id == id);
        self.extra_connections.retain(|&(other_id, _)| other_id != id);
    }

    fn list_connections(&self) -> impl Iterator<Item = ConnectionId> {
        self.connection.into_iter().chain(self.extra_connections.iter().map(|&(id, _)| id))
    }

    /// Returns the connection that the admission of `claim` would close.
    fn find_replaced_connection(&self, claim: &Claim) -> Option<ConnectionId> {
        let mut similar = self.extra_connections.iter().rev().filter(|&&(_, purpose)| purpose == claim.purpose);
        match claim.purpose {
            Purpose::Regular => self.connection,
            _ => similar.nth(MAX_EXTRA_CONNECTIONS - 1).map(|&(id, _)| id),
        }
    }
}

/// One Admit frame.
struct Claim {
    id: ConnectionId,
    request_id: u64,
    nullifier: Nullifier,
    hour: u64,
    admit_hash: Hash,
    keeps_other_devices: bool,
    purpose: Purpose,
}

pub(super) struct PendingAdmission {
    claim: Claim,
    statement: (PublicInputs, Proof),
    arrival_time: Duration,
}

/// A verified batch of claims, each with whether its proof is valid.
pub(crate) struct Completion(Vec<(Claim, bool)>);

impl Connection {
    /// Echoes a new ticket's `signal_hash`. If it returns `false`, the connection must end without its frame.
    pub(super) fn spend_ticket(
        &mut self,
        context: &mut Context,
        members: &mut BTreeMap<Nullifier, Box<Member>>,
        request_id: u64,
        ticket: &wire::Ticket,
    ) -> bool {
        let member =
            self.member.filter(|_| self.purpose == Purpose::Regular).and_then(|nullifier| members.get_mut(&nullifier));
        let is_new = member.is_some_and(|member| TicketLog::spend_ticket(&mut member.ticket_log, ticket));
        if is_new {
            self.send_frame(context, request_id, Body::Echo(wire::Echo { signal_hash: ticket.signal_hash.clone() }));
        }
        is_new
    }
}

impl Proxy {
    /// Makes every check that is cheaper than the proof's, and then queues the proof.
    pub(super) fn start_admission(
        &mut self,
        context: &mut Context,
        chain: &Chain,
        id: ConnectionId,
        request_id: u64,
        admit: &wire::Admit,
    ) -> Result<(), Rejection> {
        if self.get_member_mut(id).is_some() {
            return Err(Rejection::new(RejectionCode::Conflict, "the connection is admitted already"));
        }
        check_hour(admit.hour, context.now)?;
        let nullifier = Nullifier::from_bytes(&admit.nullifier)?;
        let claim = Claim {
            id,
            request_id,
            nullifier,
            hour: admit.hour,
            admit_hash: hash_bytes(
                &wire::Admit { is_wakeup: false, is_transfer: false, ..admit.clone() }.encode_to_vec(),
            ),
            keeps_other_devices: admit.keeps_other_devices,
            purpose: Purpose::from_admit(admit),
        };
        self.check_eligibility(chain, &claim)?;
        if claim.purpose == Purpose::Transfer && context.bulk.is_congested(context.uptime) {
            return Err(Rejection::new(
                RejectionCode::Overloaded,
                "the relay's link has no room for further transfers",
            ));
        }
        if self.members.get(&nullifier).is_some_and(|member| member.admit_hash == claim.admit_hash) {
            return self.admit_member(context, &claim);
        }
        let proof = MembershipProof::from_wire(admit.proof.as_ref())?;
        chain.check_admission_root(context.now, &proof.root)?;
        if self.admission_queue.len() >= MAX_QUEUED_ADMISSIONS {
            return Err(create_overload(MAX_QUEUED_ADMISSIONS, "admission proofs that wait for verification"));
        }
        let scope = context.network.id.derive_admission_scope(context.id, admit.hour);
        let statement = proof.to_admission_statement(&scope, nullifier);
        self.admission_queue.push_back(PendingAdmission { claim, statement, arrival_time: context.uptime });
        self.connections.entry(id).and_modify(|connection| connection.backlog = Some(Vec::new()));
        Ok(())
    }

    pub(super) fn verify_queued_admissions(&mut self, context: &mut Context) {
        if self.is_verifying || self.is_filling_batch(context) {
            return;
        }
        let queued = std::iter::from_fn(|| self.admission_queue.pop_front());
        let connected = queued.filter(|pending| self.connections.contains_key(&pending.claim.id));
        let (claims, statements): (Vec<_>, Vec<_>) =
            connected.take(MAX_ADMISSION_BATCH).map(|pending| (pending.claim, pending.statement)).unzip();
        if claims.is_empty() {
            return;
        }
        self.is_verifying = true;
        context.spawn(Lane::AdmissionProofs, move |services| {
            Completion(claims.into_iter().zip(services.verifier.verify_admissions(&statements)).collect())
        });
    }

    /// Forged proofs are checked in SIMD lanes, and an empty lane costs as much as a full one.
    fn is_filling_batch(&self, context: &mut Context) -> bool {
        self.has_forged_admissions
            && self.admission_queue.len() < MIN_FORGED_ADMISSION_BATCH
            && self
                .admission_queue
                .front()
                .is_some_and(|oldest| !context.is_due(oldest.arrival_time + MAX_ADMISSION_BATCH_DELAY))
    }

    pub fn handle_completion(&mut self, context: &mut Context, chain: &Chain, Completion(verdicts): Completion) {
        self.is_verifying = false;
        self.has_forged_admissions = verdicts.iter().any(|(_, is_valid)| !is_valid);
        context.counters.verified_proofs += verdicts.len() as u64;
        for (claim, is_valid) in verdicts {
            let Some(connection) = self.connections.get_mut(&claim.id) else { continue };
            let backlog = connection.backlog.take().unwrap_or_default();
            let result = if is_valid {
                self.check_eligibility(chain, &claim).and_then(|()| self.admit_member(context, &claim))
            } else {
                Err(Rejection::new(RejectionCode::BadProof, "the admission proof does not verify"))
            };
            if let Err(rejection) = result {
                self.refuse_request(context, claim.id, claim.request_id, rejection);
            }
            for frame in backlog {
                self.dispatch_frame(context, chain, claim.id, frame);
            }
        }
    }

    pub fn handle_slashed_admission(&mut self, context: &mut Context, nullifier: Nullifier) {
        self.ban_member(context, nullifier);
    }

    /// Notes that a relay of `path` has reported an invalid proof. Only this relay's own report is certain.
    pub(super) fn record_accusation(&mut self, context: &mut Context, nullifier: Nullifier, path: Path) {
        let Some(member) = self.members.get_mut(&nullifier) else { return };
        if member.find_accuser(path).is_none() {
            member.accusers.push(path);
        }
        if path == [context.id; 2] || member.accusers.len() >= BAN_ACCUSER_COUNT {
            self.ban_member(context, nullifier);
        }
    }

    /// Closes the nullifier's connections, and refuses the nullifier for as long as its hour is accepted.
    fn ban_member(&mut self, context: &mut Context, nullifier: Nullifier) {
        let Some(member) = self.members.get_mut(&nullifier) else { return };
        member.is_banned = true;
        for id in Vec::from_iter(member.list_connections()) {
            self.close_connection(context, id);
        }
    }

    pub(super) fn get_member_mut(&mut self, id: ConnectionId) -> Option<&mut Member> {
        self.members.get_mut(self.connections.get(&id)?.member.as_ref()?).map(Box::as_mut)
    }

    fn check_eligibility(&self, chain: &Chain, claim: &Claim) -> Result<(), Rejection> {
        let member = self.members.get(&claim.nullifier);
        if chain.is_admission_blocked(&claim.nullifier) {
            return Err(Rejection::new(RejectionCode::Slashed, "the member is slashed"));
        }
        if member.is_some_and(|member| member.is_banned) {
            return Err(Rejection::new(RejectionCode::Banned, "the admission is banned for the rest of its hour"));
        }
        let max_records =
            self.max_member_connections.saturating_mul(MEMBER_RECORDS_PER_CONNECTION).max(MIN_MEMBER_RECORDS);
        if member.is_none() && self.members.len() >= max_records {
            return Err(create_overload(max_records, "remembered admissions"));
        }
        let replaces_connection = member.is_some_and(|member| member.find_replaced_connection(claim).is_some());
        // A device keeps its proof for the hour, so only its own reconnection has the same bytes.
        let is_other_device = member.is_some_and(|member| member.admit_hash != claim.admit_hash);
        if replaces_connection && is_other_device && claim.keeps_other_devices && claim.purpose == Purpose::Regular {
            return Err(create_in_use_rejection());
        }
        if !replaces_connection && self.member_connection_count >= self.max_member_connections {
            return Err(create_overload(self.max_member_connections, "member connections"));
        }
        Ok(())
    }

    /// Binds the verified claim's nullifier to its connection, and closes the connection that had it.
    fn admit_member(&mut self, context: &mut Context, claim: &Claim) -> Result<(), Rejection> {
        let &Claim { id, request_id, nullifier, hour, admit_hash, purpose, .. } = claim;
        let is_regular = purpose == Purpose::Regular;
        let create_member = || {
            Box::new(Member {
                quotas: Quotas::new(),
                connection: None,
                ticket_log: None,
                extra_connections: Vec::new(),
                is_banned: false,
                accusers: Vec::new(),
                hour,
                last_use_time: context.uptime,
                admit_hash,
            })
        };
        let member = self.members.entry(nullifier).or_insert_with(create_member);
        if !member.quotas.admissions.try_take(context.uptime, 1.0) {
            return Err(create_quota_rejection("the member reconnects too often".into()));
        }
        // The hash also identifies the device that has the regular connection.
        if is_regular || member.connection.is_none() {
            member.admit_hash = admit_hash;
        }
        let ticket_log_id = if is_regular { TicketLog::open(&mut member.ticket_log, context) } else { 0 };
        let replaced_id = member.find_replaced_connection(claim);
        if is_regular {
            member.connection = Some(id);
        } else {
            member.extra_connections.push((id, purpose));
        }
        if let Some(replaced_id) = replaced_id {
            if is_regular {
                self.send_frame(context, replaced_id, 0, Body::Refusal(create_in_use_rejection().into()));
            }
            self.close_connection(context, replaced_id);
        }
        self.connections.entry(id).and_modify(|connection| {
            (connection.member, connection.purpose) = (Some(nullifier), purpose);
            connection.admission_end_time = match purpose == Purpose::Wakeup {
                true => context.now + WAKEUP_DURATION,
                false => Timestamp::from_hour(hour + 2) - ADMISSION_EXPIRY_SPREAD.mul_f64(context.rng.random()),
            };
        });
        self.member_connection_count += 1;
        self.send_frame(context, id, request_id, Body::Admitted(wire::Admitted { ticket_log_id }));
        Ok(())
    }
}

fn check_hour(hour: u64, now: Timestamp) -> Result<(), Rejection> {
    let accepted_hours = (now - ADMISSION_HOUR_SLACK).hour()..=(now + ADMISSION_HOUR_SLACK).hour();
    if accepted_hours.contains(&hour) {
        return Ok(());
    }
    Err(Rejection::new(RejectionCode::BadEpoch, format!("hour {hour} is outside accepted_hours {accepted_hours:?}")))
}

fn create_in_use_rejection() -> Rejection {
    Rejection::new(RejectionCode::AdmissionInUse, "another device of the member has this connection slot at the relay")
}

fn create_overload(maximum: usize, subject: &str) -> Rejection {
    Rejection::new(RejectionCode::Overloaded, format!("the relay is at its maximum of {maximum} {subject}"))
}
