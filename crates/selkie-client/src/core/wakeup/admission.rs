//! The admission proof of a wake-up that no prepared proof covers.

use std::sync::Arc;
use std::time::Duration;

use selkie_protocol::{Directory, Timestamp};
use selkie_rln::IdentitySecret;

use crate::core::Event;
use crate::core::connections::{AdmissionJob, Connections};
use crate::core::context::Context;
use crate::core::requests::Requests;
use crate::core::roots::Roots;
use crate::core::view::ViewTracker;
use crate::{Error, Membership, Result};

/// Fetches the member's path through a relay that answers, and stores a proof for that relay.
pub struct LateAdmission {
    pub requests: Requests,
    roots: Roots,
    secret: IdentitySecret,
    job: Option<AdmissionJob>,
}

impl LateAdmission {
    pub fn new(context: &Context, directory: &Arc<Directory>) -> Result<Self> {
        let (member, view) = (context.store.load_registered_member()?, ViewTracker::open(context, directory.clone())?);
        let (requests, roots) = (
            Requests::new(Connections::without_admission(context.now, view)),
            Roots::new(context, &member, directory)?,
        );
        Ok(Self { requests, roots, secret: member.identity.secret, job: None })
    }

    /// See [`Requests::claim_event`].
    pub fn claim_event(&mut self, context: &mut Context, event: Event) -> Result<Option<Event>> {
        match (event, self.job.as_mut().and_then(|job| job.proof.as_mut())) {
            (Event::ProofPrepared(proof_id, result), Some(proof)) if proof.id == proof_id => {
                proof.prepared = Some(result?);
                Ok(None)
            }
            (event, _) => self.requests.claim_event(context, event),
        }
    }

    /// Returns whether the proof is stored. `directory` is the newest known, before and after.
    pub fn advance(&mut self, context: &mut Context, directory: &mut Arc<Directory>) -> Result<bool> {
        loop {
            self.requests.fail_orphaned_requests();
            self.requests.start_pass(context);
            while let Some(reply) = self.requests.poll_reply() {
                self.roots.handle_reply(context, &mut self.requests, reply)?;
            }
            if self.roots.is_removed {
                return Err(Error::Membership(Membership::Unlisted));
            }
            *directory = self.requests.view().directory().clone();
            self.roots.follow_restore(context, &mut self.requests)?;
            self.start_proof(context)?;
            if AdmissionJob::finish(&mut self.job, context, &self.secret)?.is_some() {
                return Ok(true);
            }
            self.roots.advance(context, &mut self.requests);
            self.requests.connections.advance(context)?;
            self.requests.fail_orphaned_requests();
            if !self.requests.has_replies() {
                return Ok(false);
            }
        }
    }

    fn start_proof(&mut self, context: &mut Context) -> Result<()> {
        let proxy = self.requests.connections.choose_proxy(context.now, |proxy| proxy.clock_offset.map(drop));
        let Some(proxy) = proxy.filter(|_| self.job.is_none()) else { return Ok(()) };
        // These connections do not set the network time, and the phone's clock may have changed during its sleep.
        context.clock_offset = proxy.clock_offset.unwrap_or(context.clock_offset);
        let last_time = Timestamp::from_hour(context.get_network_time().hour() + 1) - Duration::from_millis(1);
        self.job = AdmissionJob::start(context, &mut self.roots, &self.secret, (proxy.relay.id, last_time), &[])?;
        Ok(())
    }
}
