//! Admission proofs. One serves every connection to a relay in an hour, so each is kept in the store.
//!
//! A member has [`ADMISSION_LIMIT`] slots at each relay. A relay that sees one slot from two addresses can link them, so each
//! device keeps to one slot, and an import or a copy takes the next. A device that finds its own in use changes to the next for good,
//! and goes to another relay if all are. Once it has tried every relay in vain, it takes another device's slot.

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use selkie_protocol::wire::{self, client_frame};
use selkie_protocol::{ADMISSION_LIMIT, Rejection, RejectionCode, RelayId, RetryClass, Timestamp};
use selkie_rln::IdentitySecret;

use super::proxy::Proxy;
use crate::Result;
use crate::core::RequestId;
use crate::core::context::{Context, ProofJob};
use crate::core::roots::Roots;
use crate::proof::{Claim, build_admit};
use crate::store::DeviceNumber;
use crate::timing::DelayEstimator;

const VERDICT_TIMEOUT: Duration = Duration::from_secs(5);
const RETRY_DELAYS: Range<Duration> = Duration::from_millis(200)..Duration::from_secs(2);
/// After this many refusals in a row, another relay is tried.
const MAX_REFUSALS: u32 = 4;

#[derive(Default)]
pub struct Admission {
    /// It lasts until the proxy closes the connection, in the hour after the proof's.
    is_granted: bool,
    /// Whether the connection serves only calls to the registry, and counts as admitted without a proof.
    pub is_waived: bool,
    /// Whether a message waits for the proxy, so that the proof is prepared during the dial.
    pub is_urgent: bool,
    /// See `Admit::is_wakeup`. Any refusal then makes the phone try its other relay.
    pub is_wakeup: bool,
    /// See `Admit::is_transfer`.
    pub is_transfer: bool,
    /// Whether the proof replaces another device's connection. See `Admit::keeps_other_devices`.
    pub evicts_device: bool,
    /// The hour of the last proof that was sent.
    pub hour: u64,
    /// See `Admitted::ticket_log_id`.
    pub ticket_log_id: u64,
    pub job: Option<AdmissionJob>,
    request: Option<AdmitRequest>,
    refusal_count: u32,
    retry_time: Timestamp,
    /// Those that the relay has reported as in use.
    used_nullifiers: Vec<Bytes>,
}

struct AdmitRequest {
    id: RequestId,
    sent_time: Timestamp,
    nullifier: Bytes,
}

/// An admission proof that is being computed.
pub struct AdmissionJob {
    pub proof: Option<ProofJob>,
    pub relay_id: RelayId,
    hour: u64,
    /// When its root expires.
    end_time: Timestamp,
    is_transfer: bool,
}

impl AdmissionJob {
    /// Starts a proof that `relay_id` accepts in the hour of `last_time`, at least until then, and whose nullifier is not
    /// among `used_nullifiers`. Returns `None` while the prover is busy or the root is being fetched.
    pub fn start(
        context: &mut Context,
        roots: &mut Roots,
        secret: &IdentitySecret,
        (relay_id, last_time): (RelayId, Timestamp),
        used_nullifiers: &[Bytes],
    ) -> Result<Option<Self>> {
        let Some((path, end_time)) = roots.require_admission_path(last_time) else { return Ok(None) };
        let stored_slot: Option<u16> = context.store.load_number(DeviceNumber::AdmissionSlot)?;
        let (hour, first_slot) =
            (last_time.hour(), stored_slot.unwrap_or(context.first_admission_slot) % ADMISSION_LIMIT);
        let scope = context.environment.network.id.derive_admission_scope(relay_id, hour);
        let is_free = |&slot: &u16| {
            let nullifier = || secret.compute_nullifier(&scope.external_nullifier, slot);
            used_nullifiers.iter().all(|used| used[..] != nullifier().as_bytes()[..])
        };
        let slot = (first_slot..ADMISSION_LIMIT).chain(0..first_slot).find(is_free).unwrap_or(first_slot);
        if stored_slot != Some(slot) {
            context.store.save_admission_slot(Some(slot))?;
        }
        let proof = context.start_proof(Claim::for_admission(&path, &scope, slot), secret, &path)?;
        Ok(proof.is_some().then_some(Self { proof, relay_id, hour, end_time, is_transfer: false }))
    }

    /// Removes the job in `slot` if its proof is prepared, and stores and returns the result.
    pub fn finish(slot: &mut Option<Self>, context: &Context, secret: &IdentitySecret) -> Result<Option<wire::Admit>> {
        let prepared = slot.as_mut().and_then(|job| ProofJob::take_prepared(&mut job.proof));
        let Some(((claim, prepared), job)) = prepared.and_then(|prepared| Some((prepared, slot.take()?))) else {
            return Ok(None);
        };
        let scope = context.environment.network.id.derive_admission_scope(job.relay_id, job.hour);
        let admit = build_admit(job.hour, claim.finish_proof(secret, prepared, scope.x));
        let admit = wire::Admit { keeps_other_devices: true, is_transfer: job.is_transfer, ..admit };
        context.store.save_admission(job.relay_id, &admit, job.end_time)?;
        Ok(Some(admit))
    }
}

impl Admission {
    pub fn waive() -> Self {
        Self { is_granted: true, is_waived: true, ..Self::default() }
    }

    pub fn is_awaiting(&self, request_id: RequestId) -> bool {
        self.request.as_ref().is_some_and(|request| request.id == request_id)
    }

    pub fn is_refused(&self) -> bool {
        self.refusal_count >= MAX_REFUSALS
    }

    /// Whether the proxy refuses this phone or gives no verdict.
    pub fn has_failed(&self, context: &mut Context, round_trip: DelayEstimator) -> bool {
        self.is_refused()
            || self.request.as_ref().is_some_and(|request| {
                context.is_timed_out(request.sent_time + round_trip.get_mean() + VERDICT_TIMEOUT)
            })
    }

    pub fn restart_timeout(&mut self, now: Timestamp) {
        self.request.iter_mut().for_each(|request| request.sent_time = now);
    }
}

impl Proxy {
    pub fn is_admitted(&self) -> bool {
        self.view.is_some() && self.admission.is_granted
    }

    /// Sends this hour's stored proof, and returns whether there is one.
    pub fn send_stored_admission(&mut self, context: &mut Context) -> Result<bool> {
        let admit = context.store.load_admission(self.relay.id, context.get_network_time())?;
        let admit = admit.filter(|admit| !self.admission.used_nullifiers.contains(&admit.nullifier));
        Ok(admit.map(|admit| self.send_admit(context, admit)).is_some())
    }

    /// Sends a proof for the current hour, after making it if the store has none.
    pub fn advance_admission(
        &mut self,
        context: &mut Context,
        roots: &mut Roots,
        secret: &IdentitySecret,
    ) -> Result<()> {
        let network_time = context.get_network_time();
        let admission = &self.admission;
        if admission.is_granted
            || admission.request.is_some()
            || admission.is_refused()
            || !context.is_due(admission.retry_time)
        {
            return Ok(());
        }
        let needs_proof = self.admission.job.is_none()
            && match self.view {
                Some(_) => !self.send_stored_admission(context)?,
                None => context.store.load_admission(self.relay.id, network_time)?.is_none(),
            };
        if needs_proof {
            let target = (self.relay.id, Timestamp::from_hour(network_time.hour() + 1) - Duration::from_millis(1));
            let job = AdmissionJob::start(context, roots, secret, target, &self.admission.used_nullifiers)?;
            self.admission.job = job.map(|job| AdmissionJob { is_transfer: self.admission.is_transfer, ..job });
        }
        if self.view.is_some()
            && let Some(admit) = AdmissionJob::finish(&mut self.admission.job, context, secret)?
        {
            self.send_admit(context, admit);
        }
        Ok(())
    }

    pub fn handle_admitted(&mut self, wire::Admitted { ticket_log_id }: wire::Admitted) {
        self.admission =
            Admission { is_granted: true, hour: self.admission.hour, ticket_log_id, ..Admission::default() };
    }

    pub fn handle_admission_refusal(
        &mut self,
        context: &mut Context,
        roots: Option<&mut Roots>,
        rejection: &Rejection,
    ) -> Result<()> {
        let admission = &mut self.admission;
        let request = admission.request.take();
        if rejection.code == RejectionCode::AdmissionInUse {
            admission.used_nullifiers.extend(request.map(|request| request.nullifier));
            if admission.used_nullifiers.len() >= ADMISSION_LIMIT.into() {
                admission.refusal_count = MAX_REFUSALS;
            }
            return Ok(());
        }
        admission.refusal_count += 1;
        admission.retry_time = context.get_retry_time(admission.refusal_count + 1, RETRY_DELAYS);
        let is_final = rejection.code.retry_class() == RetryClass::Never;
        if is_final || admission.is_wakeup || rejection.code == RejectionCode::Overloaded {
            admission.refusal_count = MAX_REFUSALS;
        }
        // A relay that has pruned a root cannot tell it from one that it has not seen yet.
        let is_root_refused = rejection.code == RejectionCode::StaleRoot
            || (rejection.code == RejectionCode::UnknownRoot && admission.refusal_count > 1);
        if is_final || is_root_refused {
            roots.into_iter().for_each(Roots::discard_paths);
            context.store.remove_admission(self.relay.id, admission.hour)?;
        }
        Ok(())
    }

    fn send_admit(&mut self, context: &mut Context, admit: wire::Admit) {
        self.admission.hour = admit.hour;
        let nullifier = admit.nullifier.clone();
        let Admission { is_wakeup, is_transfer, evicts_device, .. } = self.admission;
        let admit = wire::Admit { is_wakeup, is_transfer, keeps_other_devices: !evicts_device, ..admit };
        let id = self.start_request(context, client_frame::Body::Admit(admit));
        self.admission.request = Some(AdmitRequest { id, sent_time: context.now, nullifier });
    }
}
