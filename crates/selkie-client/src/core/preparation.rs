//! Proves the admissions of the next 24 hours ahead, so that a woken phone needs neither the prover nor tree data.
//!
//! Each hour gets relays of its own, as it would if the phone connected then. A fixed proxy would see the phone all day.

use std::time::Duration;

use selkie_protocol::{
    ADMISSION_ROOT_AGE, DomainKind, Hash, RelayId, RequestKind, Timestamp, derive_pass, seal_request, wire,
};
use selkie_rln::IdentitySecret;

use super::connections::{AdmissionJob, Connections};
use super::context::{Context, ProofJob};
use super::requests::{Requests, Schedule};
use super::roots::Roots;
use crate::Result;
use crate::draw::{draw_relay, draw_skipped_relays};

/// The second one serves if the first is down.
pub const RELAYS_PER_HOUR: usize = 2;

/// What the application has asked for.
#[derive(Clone, Copy, Default)]
pub struct PreparationGoal {
    /// Keeps the whole hours covered that a current root can cover.
    pub is_continuous: bool,
    /// Covers [`ADMISSION_ROOT_AGE`] from this local time, once.
    pub request_time: Option<Timestamp>,
}

impl PreparationGoal {
    /// Returns the network time until which the phone needs proofs.
    pub fn get_horizon(self, context: &Context) -> Option<Timestamp> {
        let now = context.get_network_time();
        let requested = self.request_time.map(|time| context.clock_offset.to_network_time(time).min(now));
        Some(requested.max(self.is_continuous.then(|| Timestamp::from_hour(now.hour())))? + ADMISSION_ROOT_AGE)
    }
}

#[derive(Default)]
pub struct Preparation {
    job: Option<AdmissionJob>,
    /// The horizon and the directory for which no proof is missing.
    covered: Option<(Timestamp, Hash)>,
}

impl Preparation {
    pub fn get_proof_job(&mut self) -> Option<&mut ProofJob> {
        self.job.as_mut()?.proof.as_mut()
    }

    /// Whether the store has every proof that `context` asks for.
    pub fn is_complete(&self, context: &Context) -> bool {
        context.preparation_goal.get_horizon(context) <= self.covered.map(|(horizon, _)| horizon)
    }

    /// Computes one proof at a time, and starts none while another runs. It sets no timer, so that it wakes no radio.
    pub fn advance(
        &mut self,
        context: &mut Context,
        requests: &mut Requests,
        roots: &mut Roots,
        secret: &IdentitySecret,
    ) -> Result<()> {
        let Some(horizon) = context.preparation_goal.get_horizon(context) else { return Ok(()) };
        let goal = Some((horizon, *requests.view().directory().hash()));
        loop {
            let relay_id = self.job.as_ref().map(|job| job.relay_id);
            if let Some((relay_id, admit)) = relay_id.zip(AdmissionJob::finish(&mut self.job, context, secret)?)
                && request_pass(context, requests, relay_id, &admit).is_some()
            {
                context.store.save_pass(relay_id, admit.hour, Some(derive_pass(&admit.nullifier)))?;
            }
            let connections = &requests.connections;
            if self.covered == goal || context.running_proof_count > 0 || !connections.is_admitted() {
                return Ok(());
            }
            context.store.initialize_revocation_time(connections.view.directory().replicas().revocation_time())?;
            let Some(target) = draw_missing_admission(context, connections, horizon)? else {
                self.covered = goal;
                context.revision += 1;
                return Ok(());
            };
            self.job = AdmissionJob::start(context, roots, secret, target, &[])?;
            if self.job.is_none() {
                return Ok(());
            }
        }
    }
}

/// Shows `admit` to its relay through a third one. A present proxy gets none, because it could tell the sender by the time.
fn request_pass(context: &mut Context, requests: &mut Requests, relay_id: RelayId, admit: &wire::Admit) -> Option<()> {
    if admit.hour <= context.get_network_time().hour() || requests.connections.is_proxy(relay_id) {
        return None;
    }
    let proxy = requests.connections.choose_proxy(context.now, |proxy| proxy.is_admitted().then_some(()))?;
    let route = requests.draw_route(context, proxy, false, |carrier_id| carrier_id == relay_id)?;
    let key = &requests.view().directory().get_relay(relay_id).filter(|_| route.target.id != relay_id)?.sealing_key;
    let (sealed_admit, _) = seal_request(key, RequestKind::Pass, admit, &mut context.rng).ok()?;
    let request = wire::PassRequest { relay_id: relay_id.0, sealed_admit };
    requests.send_request(context, &route, RequestKind::Pass, &request, Schedule::Immediate);
    Some(())
}

/// Returns a further relay for the first hour before `horizon` that has too few, and the last instant to cover in it.
fn draw_missing_admission(
    context: &mut Context,
    connections: &Connections,
    horizon: Timestamp,
) -> Result<Option<(RelayId, Timestamp)>> {
    let (now, directory) = (context.now, connections.view.directory());
    let last_time = horizon - Duration::from_millis(1);
    for hour in context.get_network_time().hour()..=last_time.hour() {
        let time = last_time.min(Timestamp::from_hour(hour + 1) - Duration::from_millis(1));
        let held_ids = context.store.list_prepared_relays(time)?;
        let held = held_ids.iter().filter_map(|&relay_id| directory.get_relay(relay_id));
        let held = Vec::from_iter(held.filter(|relay| !relay.has_departed(time.epoch())));
        if held.len() >= RELAYS_PER_HOUR {
            continue;
        }
        let roster = directory.get_roster(time.epoch());
        let light_ids = draw_skipped_relays(directory, time.epoch(), &mut context.rng);
        let relay = draw_relay(directory, time.epoch(), &mut context.rng, |relay| {
            let shares_domain = |kind| {
                roster.is_some_and(|roster| held.iter().any(|other| roster.shares_domain(kind, relay.id, other.id)))
            };
            let overlap = [DomainKind::Owner, DomainKind::Provider].map(shares_domain);
            let (is_avoided, distance) = connections.rank_relay(now, relay);
            (!held_ids.contains(&relay.id)).then(|| (is_avoided, light_ids.contains(&relay.id), distance, overlap))
        });
        if let Some(relay) = relay {
            return Ok(Some((relay.id, time)));
        }
    }
    Ok(None)
}
