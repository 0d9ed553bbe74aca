//! What arrives on a connection.

use std::collections::BTreeSet;
use std::time::Duration;

use selkie_protocol::wire::{self, proxy_frame, reply};
use selkie_protocol::{MAX_CHECKPOINT_LAG, RejectionCode, RelayId, RequestKind, Timestamp};

use super::proxy::Probe;
use super::{Proxies, Proxy, Reply};
use crate::core::context::Context;
use crate::core::roots::Roots;
use crate::core::{ConnectionId, RequestId};
use crate::error::{make_retryable, reject_unexpected_reply};
use crate::rollback_counts::RollbackCounts;
use crate::shared_ids::is_outdated;
use crate::store::CacheKey;
use crate::timing::DelayEstimator;
use crate::{NetworkView, Result};

/// During an outage, a relay that is not ready is asked this many times before its connection is given up.
const MAX_UNREADY_COUNT: u32 = 25;
/// How late the next checkpoint is at least, and how often the quota then needs a new view.
const CHECKPOINT_POLL_INTERVALS: [(Duration, Duration); 2] =
    [(MAX_CHECKPOINT_LAG, Duration::from_secs(8)), (Duration::ZERO, Duration::from_secs(2))];

impl Proxies {
    pub fn handle_connected(&mut self, context: &mut Context, connection_id: ConnectionId) -> Result<()> {
        self.adopt_majority_dial(context, connection_id);
        let directory = self.directory.clone();
        let Some(proxy) = self.find_proxy_mut(connection_id) else { return Ok(()) };
        proxy.handle_connected(context.now);
        proxy.send_probe(context, Some(directory));
        proxy.send_stored_admission(context).map(drop)
    }

    pub fn handle_frame(
        &mut self,
        context: &mut Context,
        roots: &mut Roots,
        connection_id: ConnectionId,
        frame: wire::ProxyFrame,
    ) -> Result<()> {
        let request_id = RequestId(frame.request_id);
        let Some((proxy, body)) = self.find_proxy_mut(connection_id).zip(frame.body) else { return Ok(()) };
        (proxy.last_frame_time, proxy.unanswered_bytes) = (context.now, 0);
        proxy.finish_transfers(context.now, request_id);
        if let Some(probe) = proxy.probe.take_if(|probe| probe.request_id == request_id) {
            let sample = context.now.duration_since(probe.sent_time);
            // A probe that has waited behind a transfer says nothing about the path.
            match (context.now < context.busy_period.0, &proxy.view) {
                (true, _) => {}
                (false, None) => proxy.round_trip = DelayEstimator::new(sample),
                (false, Some(_)) => proxy.round_trip.record_sample(sample),
            }
            proxy.flush_time = probe.sent_time;
            return self.handle_probe_answer(context, connection_id, probe, body);
        }
        match body {
            proxy_frame::Body::Admitted(_) if proxy.admission.is_awaiting(request_id) => {
                proxy.handle_admitted();
                if proxy.is_admitted() {
                    (self.failed_dial_count, self.redial_time) = (0, context.now);
                }
                self.is_spread_stale = true;
            }
            proxy_frame::Body::Delayed(_) => self.handle_delay(context, connection_id, request_id),
            proxy_frame::Body::Alert(_) => {
                proxy.has_alerted = true;
                self.invalidate_view();
            }
            proxy_frame::Body::Refusal(refusal) if proxy.admission.is_awaiting(request_id) => {
                return proxy.handle_admission_refusal(context, roots, &refusal.into());
            }
            proxy_frame::Body::Refusal(refusal) if refusal.code() == RejectionCode::NotAdmitted => {
                self.fail_proxy(context, connection_id)
            }
            body => self.handle_reply(context, connection_id, request_id, body),
        }
        Ok(())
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
        let known_time = self.view.as_ref().map_or(Timestamp(0), |view| view.checkpoint.time);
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
        proxy.transfers.has_reports = answer.reports_uploads;
        if proxy.view.as_ref().is_some_and(|last| 2 * last.unreachable_member_count < view.unreachable_member_count) {
            proxy.peer_loss_time = context.now;
        }
        proxy.record_time(context.now, offset, &view.checkpoint, known_time);
        let (is_new_proxy, region, now) =
            (proxy.view.replace(view.clone()).is_none(), proxy.relay.region.clone(), context.now);
        if *self.home_region.get_or_insert_with(|| region.clone()) == region {
            let regions = BTreeSet::from_iter(view.directory.relays().map(|relay| &relay.region));
            self.home_round_trips.extend(view.round_trips.iter().filter(|(name, _)| regions.contains(name)).cloned());
        }
        if is_new_proxy {
            let has_lost = |proxy: &&Proxy| proxy.view.is_none() && (is_first_view || proxy.is_overdue(now));
            while let Some(slower) = self.proxies.iter().find(has_lost) {
                self.close_proxy(context, slower.connection_id);
            }
        }
        for lost in self.proxies.iter_mut().filter(|proxy| proxy.view.is_some() && !view.is_reachable(proxy.relay.id)) {
            lost.send_probe(context, None);
        }
        self.adopt_time(context, connection_id, offset, probe.sent_time)?;
        self.adopt_view(context, view, answer)
    }

    /// Combines the newest checkpoint with the recent view that reaches the most relays, so that one proxy's false
    /// report of failures blocks no message.
    fn adopt_view(&mut self, context: &mut Context, view: NetworkView, answer: wire::View) -> Result<()> {
        let head = self.view.take().filter(|held| held.is_ahead_of(&view)).unwrap_or(view);
        if head.directory.hash() != self.directory.hash() && context.store.is_persistent() {
            let directory = head.directory.encoded().clone();
            context.store.save_cached(CacheKey::View, &wire::View { directory, ..answer })?;
        }
        context.revision += u64::from(context.store.record_head(&head.checkpoint, context.get_network_time())?);
        self.checkpoint_poll_interval = (CHECKPOINT_POLL_INTERVALS.into_iter()).find_map(|(lag, interval)| {
            is_outdated(&head.checkpoint, context.get_network_time(), lag).then_some(interval)
        });
        self.directory = head.directory.clone();
        let views = self.list_recent_views().map(|(proxy, view)| (view, self.get_distance(&proxy.relay)));
        let best = views.min_by_key(|&(view, distance)| (view.unreachable_member_count, distance));
        let mut merged = best.map_or(&head, |(view, _)| view).clone();
        (merged.checkpoint, merged.directory) = (head.checkpoint, head.directory);
        self.view = Some(merged);
        Ok(())
    }

    /// Lists the counts that two proxies report. One liar could make the phone download and name all epochs repeatedly.
    pub fn list_rollback_ranges(&self) -> impl Iterator<Item = wire::RollbackRange> {
        self.list_rollback_reports().flat_map(|(relay_id, counts)| {
            let others = self.list_rollback_reports().filter(move |&(other_id, _)| other_id < relay_id);
            others.flat_map(|(_, other_counts)| counts.list_common_ranges(other_counts))
        })
    }

    /// Whether a proxy reports rollbacks, and no other has sent a view yet.
    pub fn lacks_second_rollback_report(&self) -> bool {
        self.list_rollback_reports().count() == 1 && self.list_rollback_reports().any(|(_, counts)| !counts.is_empty())
    }

    fn list_rollback_reports(&self) -> impl Iterator<Item = (RelayId, &RollbackCounts)> {
        self.proxies.iter().filter_map(|proxy| Some((proxy.relay.id, &proxy.view.as_ref()?.rollback_counts)))
    }

    fn handle_reply(
        &mut self,
        context: &mut Context,
        connection_id: ConnectionId,
        request_id: RequestId,
        body: proxy_frame::Body,
    ) {
        let Some(request) = self.requests.get_mut(&request_id).filter(|request| request.connection_id == connection_id)
        else {
            return;
        };
        let (kind, target, second_hop) = (request.kind, request.target, request.second_hop);
        let is_delayed_upload = kind == RequestKind::Publish && request.first_delay_time.is_some();
        let is_sealed = matches!(body, proxy_frame::Body::Reply(_));
        let (opened, has_ended) = match body {
            proxy_frame::Body::Reply(sealed) => {
                (request.opener.open_reply(&sealed.ciphertext).map_err(make_retryable), sealed.is_last)
            }
            proxy_frame::Body::Refusal(refusal) => (Err(refusal.into()), true),
            _ => (Err(make_retryable(reject_unexpected_reply())), false),
        };
        if let Some(proxy) = self.find_proxy_mut(connection_id) {
            // `is_last` is not sealed, and no honest fanout sets it on a delivery.
            if has_ended && kind == RequestKind::Subscribe && matches!(opened, Ok(reply::Body::Delivery(_))) {
                proxy.request_failure_time = Some(context.now);
            }
            proxy.unsealed_refusal_count =
                if opened.is_ok() { 0 } else { proxy.unsealed_refusal_count + u32::from(kind != RequestKind::Read) };
        }
        let forwarder = self.find_proxy_mut(connection_id).filter(|_| opened.is_err()).map(|proxy| {
            proxy.request_failure_time = Some(context.now);
            proxy.relay.id
        });
        let body = opened.and_then(|body| match body {
            reply::Body::Refusal(refusal) => Err(refusal.into()),
            body => Ok(body),
        });
        if has_ended {
            self.requests.remove(&request_id);
        } else if body.is_err() {
            self.cancel_request(context, request_id);
        }
        let result = body.as_ref().map_err(|rejection| rejection.code);
        if is_delayed_upload {
            self.upload_backoff.record_result(context, matches!(result, Err(RejectionCode::Overloaded)));
        }
        match result {
            Err(RejectionCode::Unreachable) => {
                second_hop.into_iter().chain([target]).for_each(|relay_id| self.avoid_relay(context.now, relay_id));
                self.invalidate_view();
            }
            Err(RejectionCode::BadEpoch) => self.distrust_time_source(context),
            _ => {}
        }
        self.replies.push_back(Reply {
            request_id,
            kind,
            target,
            forwarder,
            is_last: has_ended || body.is_err(),
            is_corrupt: is_sealed && forwarder.is_some(),
            body,
        });
    }
}
