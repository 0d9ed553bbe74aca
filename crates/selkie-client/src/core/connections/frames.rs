//! What arrives on a connection.

use std::time::Duration;

use selkie_protocol::wire::{self, proxy_frame};
use selkie_protocol::{RejectionCode, Timestamp};

use super::admission::Admission;
use super::proxy::Probe;
use super::views::list_recent_views;
use super::{Connections, Proxy, Purpose};
use crate::core::context::Context;
use crate::core::roots::Roots;
use crate::core::{ConnectionId, RequestId, TlsExporter};
use crate::timing::DelayEstimator;
use crate::{NetworkView, Result};

/// During an outage, a relay that is not ready is asked this many times before its connection is given up.
const MAX_UNREADY_COUNT: u32 = 25;
/// How long the phone does without a standby once other devices are found to hold every slot. Each attempt costs a proof.
const FULL_SLOTS_PAUSE: Duration = Duration::from_secs(60);

impl Connections {
    pub fn handle_resolving(&mut self, now: Timestamp, connection_id: ConnectionId) {
        if let Some(proxy) = self.find_proxy_mut(connection_id) {
            proxy.lookup_time = now;
        }
    }

    pub fn handle_connected(
        &mut self,
        context: &mut Context,
        connection_id: ConnectionId,
        exporter: TlsExporter,
    ) -> Result<()> {
        self.adopt_majority_dial(context, connection_id);
        let (directory, purpose) = (self.view.directory().clone(), self.purpose);
        let Some(proxy) = self.find_proxy_mut(connection_id) else { return Ok(()) };
        proxy.handle_connected(context.now, exporter);
        let hour = context.get_network_time().hour();
        if context.store.load_pass(proxy.relay.id, hour)?.is_some() {
            // A second use would show an observer that two connections are one phone's.
            context.store.save_pass(proxy.relay.id, hour, None)?;
        }
        if purpose == Purpose::Wakeup {
            // Behind the admission, the view does not compete with bots for the unauthenticated share of bandwidth.
            proxy.admission.is_wakeup = true;
            if !proxy.send_stored_admission(context)? {
                // The hour has ended during the dial.
                self.close_proxy(context, connection_id);
                return Ok(());
            }
        }
        proxy.send_probe(context, Some(directory));
        match purpose {
            Purpose::Member | Purpose::Transfer => _ = proxy.send_stored_admission(context)?,
            Purpose::Wakeup => {}
            Purpose::Registry => proxy.admission = Admission::waive(),
        }
        Ok(())
    }

    /// Returns the body of `frame` if it belongs to a forwarded request. Only admissions need `roots`.
    pub fn handle_frame(
        &mut self,
        context: &mut Context,
        roots: Option<&mut Roots>,
        connection_id: ConnectionId,
        frame: wire::ProxyFrame,
    ) -> Result<Option<proxy_frame::Body>> {
        let request_id = RequestId(frame.request_id);
        let Some((proxy, body)) = self.find_proxy_mut(connection_id).zip(frame.body) else { return Ok(None) };
        (proxy.last_frame_time, proxy.unanswered_bytes) = (context.now, 0);
        proxy.reporter_ids.clear();
        proxy.finish_transfers(context.now, request_id);
        if let Some(probe) = proxy.probe.take_if(|probe| probe.request_id == request_id) {
            if proxy.has_skipped_echo(request_id) {
                self.fail_proxy(context, connection_id);
                return Ok(None);
            }
            let sample = context.now.duration_since(probe.sent_time);
            // A probe that has waited behind a transfer says nothing about the path.
            match (context.now < context.busy_period.0, &proxy.view) {
                (true, _) => {}
                (false, None) => proxy.round_trip = DelayEstimator::new(sample),
                (false, Some(_)) => proxy.round_trip.record_sample(sample),
            }
            (proxy.flush_time, proxy.last_probe_duration) = (probe.sent_time, sample);
            return self.handle_probe_answer(context, connection_id, probe, body).map(|()| None);
        }
        match body {
            proxy_frame::Body::Admitted(admitted) if proxy.admission.is_awaiting(request_id) => {
                proxy.handle_admitted(admitted);
                if proxy.is_admitted() {
                    (self.failed_dial_count, self.redial_time) = (0, context.now);
                }
                self.refusals.clear_cause();
                self.is_spread_stale = true;
            }
            proxy_frame::Body::UploadRate(rate) => proxy.pacer.set_rate(rate),
            proxy_frame::Body::Stopping(_) => proxy.is_stopping = true,
            proxy_frame::Body::Echo(echo) => proxy.handle_echo(&echo),
            proxy_frame::Body::Alert(wire::Alert { mark_height: height @ 1.. }) => proxy.mark_height = height,
            proxy_frame::Body::Alert(_) => {
                proxy.has_alerted = true;
                self.handle_alert(context.now);
            }
            proxy_frame::Body::Refusal(refusal) if proxy.admission.is_awaiting(request_id) => {
                let rejection = refusal.into();
                proxy.handle_admission_refusal(context, roots, &rejection)?;
                let (is_refused, relay_id) = (proxy.admission.is_refused(), proxy.relay.id);
                if is_refused && rejection.code == RejectionCode::AdmissionInUse && self.refusals.has_refused(relay_id)
                {
                    self.standby_time = context.now + FULL_SLOTS_PAUSE;
                }
                if is_refused && !self.is_admitted() {
                    self.refusals.record_cause(rejection);
                    context.revision += 1;
                }
            }
            // A copy of this home has the same stored proof. With one of its own, this device is not replaced again.
            proxy_frame::Body::Refusal(refusal) if refusal.code() == RejectionCode::AdmissionInUse => {
                context.store.remove_admission(proxy.relay.id, proxy.admission.hour)?;
                self.fail_proxy(context, connection_id)
            }
            proxy_frame::Body::Refusal(refusal) if refusal.code() == RejectionCode::NotAdmitted => {
                self.fail_proxy(context, connection_id)
            }
            body => {
                proxy.has_alerted |= matches!(&body, proxy_frame::Body::Refusal(refusal) if refusal.code() == RejectionCode::Unreachable);
                return Ok(Some(body));
            }
        }
        Ok(None)
    }

    fn handle_probe_answer(
        &mut self,
        context: &mut Context,
        connection_id: ConnectionId,
        probe: Probe,
        body: proxy_frame::Body,
    ) -> Result<()> {
        let Some(held_directory) = probe.held_directory else { return Ok(()) };
        let (is_first_view, has_outage) = (self.get_view().is_none(), self.outage.is_some());
        let known_time = self.view.merged().map_or(Timestamp(0), |view| view.checkpoint.time);
        let Some(proxy) = self.find_proxy_mut(connection_id) else { return Ok(()) };
        let answer = match body {
            proxy_frame::Body::View(answer) => answer,
            // A proxy that limits the rate of views still works.
            _ if proxy.view.is_some() => return Ok(()),
            proxy_frame::Body::Refusal(refusal)
                if refusal.code() == RejectionCode::NotReady
                    && has_outage
                    && proxy.unready_count < MAX_UNREADY_COUNT =>
            {
                proxy.unready_count += 1;
                return Ok(());
            }
            _ => wire::View::default(),
        };
        let view = NetworkView::verify(&context.environment, &answer, &held_directory);
        let Some(view) = view.ok().filter(|view| !view.is_isolated()) else {
            self.fail_proxy(context, connection_id);
            return Ok(());
        };
        let offset = proxy.measure_offset(&answer, probe.sent_time, context.now);
        proxy.view_time = context.now;
        let reporter_id = proxy.relay.id;
        if proxy.view.as_ref().is_some_and(|last| 2 * last.unreachable_member_count < view.unreachable_member_count) {
            proxy.peer_loss_time = context.now;
        }
        proxy.record_time(context.now, offset, &view.checkpoint, known_time);
        let (is_new_proxy, region, now) =
            (proxy.view.replace(view.clone()).is_none(), proxy.relay.region.clone(), context.now);
        self.view.record_round_trips(&region, &view);
        if is_new_proxy {
            let has_lost = |proxy: &&Proxy| proxy.view.is_none() && (is_first_view || proxy.is_overdue(now));
            while let Some(slower) = self.proxies.iter().find(has_lost) {
                self.close_proxy(context, slower.connection_id);
            }
        }
        for lost in self.proxies.iter_mut().filter(|proxy| proxy.view.is_some() && !view.is_reachable(proxy.relay.id)) {
            lost.reporter_ids.insert(reporter_id);
            lost.send_probe(context, None);
        }
        let best_id = self.choose_proxy(now, |_| Some(())).map(|best| best.connection_id);
        let source = (best_id == Some(connection_id)).then_some((connection_id, offset));
        if matches!(self.purpose, Purpose::Member | Purpose::Wakeup) {
            self.view.adopt_time(context, &self.list_offsets(), source, probe.sent_time)?;
        }
        self.view.adopt_view(context, reporter_id, view, answer, list_recent_views(&self.proxies))
    }
}
