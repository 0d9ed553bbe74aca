//! The state that exists while the phone uses the network, and the order in which its parts run.

use std::sync::Arc;
use std::time::Duration;

use selkie_protocol::{Directory, Rate, RequestKind, TokenBucket};
use selkie_rln::IdentitySecret;

use super::catch_up::{CatchUp, RequestProgress};
use super::channel_wait::ChannelWait;
use super::connections::Connections;
use super::context::Context;
use super::preparation::Preparation;
use super::push_sharing::PushSharing;
use super::receive_state::ReceiveState;
use super::requests::Requests;
use super::roots::Roots;
use super::sender::Sender;
use super::subscriber::Subscriber;
use super::transfers::{Links, Transfers};
use super::view::ViewTracker;
use super::{Connectivity, Event};
use crate::Result;

/// Changes of the channels beyond this rate take effect together, which keeps the phone within its proxy's quota of
/// subscriptions.
const CHANNEL_CHANGE_RATE: Rate = Rate { per_second: 0.2, burst: 12.0 };

pub struct Online {
    pub requests: Requests,
    pub sender: Sender,
    pub transfers: Transfers,
    pub subscriber: Subscriber,
    pub catch_up: CatchUp,
    pub preparation: Preparation,
    pub push_sharing: PushSharing,
    channel_wait: ChannelWait,
    channel_change_quota: TokenBucket,
    /// Whether the application's catch-up request has to cover the next change of the channels. Its own messages can cause that.
    has_open_request: bool,
    has_advanced: bool,
    has_checked_backup: bool,
    secret: IdentitySecret,
}

impl Online {
    pub fn new(context: &Context, secret: &IdentitySecret, directory: Arc<Directory>) -> Result<Self> {
        Ok(Self {
            requests: Requests::new(Connections::new(context.now, ViewTracker::open(context, directory)?)),
            sender: Sender::new(secret.clone()),
            transfers: Transfers::new(Links::new(secret.clone())),
            subscriber: Subscriber::default(),
            catch_up: CatchUp::default(),
            preparation: Preparation::default(),
            push_sharing: PushSharing::default(),
            channel_wait: ChannelWait::default(),
            channel_change_quota: TokenBucket::new(CHANNEL_CHANGE_RATE),
            has_open_request: false,
            has_advanced: false,
            has_checked_backup: false,
            secret: secret.clone(),
        })
    }

    pub fn get_connectivity(&self, context: &Context, receive_state: &ReceiveState) -> Connectivity {
        let is_connected = self.requests.connections.is_admitted();
        let is_subscribed =
            is_connected && !receive_state.is_stale && self.subscriber.is_subscribed(context.get_network_time());
        let is_caught_up = is_subscribed
            && self.has_read_frozen_epochs(context)
            && !context.is_catch_up_requested
            && !receive_state.device_wait.is_active();
        Connectivity { is_connected, is_subscribed, is_caught_up }
    }

    /// Whether each frozen epoch has been delivered, or the stores were asked for it.
    fn has_read_frozen_epochs(&self, context: &Context) -> bool {
        self.catch_up.has_finished_round
            && !self.catch_up.has_missed_epochs
            && !self.subscriber.has_overdue_epoch(context, &self.requests)
    }

    pub fn close_connections(&mut self, context: &mut Context) {
        self.transfers.links.close_all(context);
        self.requests.close_all(context);
    }

    pub fn handle_event(&mut self, context: &mut Context, roots: &mut Roots, event: Event) -> Result<()> {
        let Some(event) = self.transfers.links.claim_event(context, roots, event)? else { return Ok(()) };
        match event {
            Event::Connected(connection_id, exporter) => {
                self.requests.connections.handle_connected(context, connection_id, exporter)?
            }
            Event::Frame(connection_id, frame) => {
                self.requests.handle_frame(context, Some(roots), connection_id, frame)?
            }
            Event::Disconnected(connection_id) => self.requests.connections.fail_proxy(context, connection_id),
            Event::ProofPrepared(proof_id, result) => {
                let jobs = self.sender.list_proof_jobs().chain(self.requests.connections.list_proof_jobs());
                let jobs = jobs.chain(self.transfers.links.list_proof_jobs());
                if let Some(job) = jobs.chain(self.preparation.get_proof_job()).find(|job| job.id == proof_id) {
                    job.prepared = Some(result?);
                }
            }
            Event::Progress(connection_id) => self.requests.connections.handle_progress(context.now, connection_id),
            Event::Resolving(connection_id) => self.requests.connections.handle_resolving(context.now, connection_id),
            Event::Woken => {
                self.transfers.links.close_all(context);
                self.requests.connections.handle_wake(context)
            }
            Event::Timeout => {}
        }
        self.requests.fail_orphaned_requests();
        Ok(())
    }

    /// Runs each part once. A part looks at the whole state, does what is due, and notes its next deadline.
    pub fn advance(
        &mut self,
        context: &mut Context,
        roots: &mut Roots,
        receive_state: &mut ReceiveState,
    ) -> Result<()> {
        // Another process can have moved the cursors while this one was offline.
        if !std::mem::replace(&mut self.has_advanced, true) {
            if receive_state.has_unsaved_reads() {
                *receive_state = ReceiveState::default();
                receive_state.is_stale = true;
            }
            receive_state.device_wait.require_live_read();
            // An earlier process can have left texts held, whose timeouts need no connection.
            let holds = receive_state.holds.get_or_insert_default();
            context.store.run_transaction(|| holds.update(context))?;
        }
        if let Some(view) = self.requests.connections.get_view() {
            receive_state.record_verified_time(view.checkpoint.time);
        }
        roots.follow_restore(context, &mut self.requests)?;
        self.reload_channels(context, receive_state)?;
        self.sender.is_outbox_changed |= std::mem::take(&mut receive_state.has_corrected_times);
        self.has_open_request = context.is_catch_up_requested || (self.has_open_request && receive_state.is_stale);
        if self.requests.connections.is_network_full() {
            context.revision += context.store.defer_pending()?;
        }
        loop {
            self.transfers.start_pass(context, &self.requests.connections)?;
            self.requests.start_pass(context);
            self.dispatch_replies(context, roots, receive_state)?;
            self.requests.connections.advance_admissions(context, roots, &self.secret)?;
            self.sender.awaits_other_devices |= self.update_device_wait(context, receive_state);
            let (is_admitted, has_message) =
                (self.requests.connections.is_admitted(), self.sender.has_channel_message());
            self.channel_wait.start(context, receive_state, &mut self.catch_up, is_admitted, has_message);
            self.sender.awaits_channels = self.channel_wait.is_active(context);
            self.sender.loaded_secrets = (is_admitted && receive_state.is_stale).then(|| {
                receive_state.channels.values().map(|channel| *channel.get_latest_invite().expose_secret()).collect()
            });
            if self.requests.connections.get_view().is_some() {
                self.sender.is_outbox_changed |=
                    self.channel_wait.update_holds(context, receive_state.verified_time())?;
                let is_caught_up = self.has_read_frozen_epochs(context);
                self.sender.is_outbox_changed |= self.push_sharing.advance(context, is_caught_up)?;
            }
            if self.transfers.is_active() {
                let has_unsent_text = self.sender.has_unsent_text(context);
                self.sender.is_outbox_changed |=
                    self.transfers.advance(context, &self.requests.connections, roots, has_unsent_text)?;
            }
            self.sender.advance(context, &mut self.requests, roots, &mut self.transfers.uploads)?;
            self.preparation.advance(context, &mut self.requests, roots, &self.secret)?;
            roots.advance(context, &mut self.requests);
            self.subscriber.advance(context, &mut self.requests, receive_state);
            self.catch_up.has_missed_epochs |= std::mem::take(&mut self.subscriber.has_missed_epochs);
            self.catch_up.advance(context, &mut self.requests, receive_state, &self.subscriber)?;
            self.requests.connections.advance(context)?;
            self.requests.fail_orphaned_requests();
            if !self.requests.has_replies() {
                let is_waiting = self.update_device_wait(context, receive_state);
                let mut has_changed = receive_state.save(context)?;
                // The catch-up of a week's inbox takes far longer than that of the devices' channel.
                if receive_state.device_wait.is_answered && !std::mem::replace(&mut self.has_checked_backup, true) {
                    has_changed |= context.store.repair_old_backup(&context.environment.network, context.now)?;
                }
                self.channel_wait.advance(
                    context,
                    &mut self.requests,
                    receive_state,
                    &mut self.subscriber,
                    &mut self.catch_up,
                    self.sender.has_channel_message(),
                );
                // The held shares leave in the next pass, after the sender has followed the saved changes.
                if std::mem::replace(&mut self.sender.awaits_other_devices, is_waiting) && !is_waiting {
                    context.wake_at(context.now);
                }
                if self.has_open_request && !context.is_catch_up_requested {
                    receive_state.release_holds(context)?;
                }
                if receive_state.maintain_contacts(context, self.has_read_frozen_epochs(context))? || has_changed {
                    (receive_state.is_stale, self.transfers.is_stale) = (true, true);
                    self.push_sharing.handle_store_change();
                    self.sender.reload_messages(context, &mut self.requests)?;
                    context.wake_at(context.now);
                }
                return Ok(());
            }
        }
    }

    /// Returns whether the [`DeviceWait`](super::catch_up::DeviceWait) is active.
    fn update_device_wait(&self, context: &mut Context, receive_state: &mut ReceiveState) -> bool {
        let ReceiveState { device_wait, channels, is_stale, .. } = receive_state;
        device_wait.check_deliveries(context, &self.requests, channels, &self.subscriber);
        if !*is_stale && self.requests.connections.is_admitted() {
            device_wait.schedule_live_read();
        }
        device_wait.update(context, channels, &self.subscriber, self.requests.connections.is_admitted());
        device_wait.is_active()
    }

    fn reload_channels(&mut self, context: &mut Context, receive_state: &mut ReceiveState) -> Result<()> {
        let now = Duration::from_millis(context.now.0);
        let quota_time = context.now + self.channel_change_quota.get_refill_delay(now).unwrap_or_default();
        if receive_state.is_stale
            && !receive_state.has_unsaved_reads()
            && self.requests.connections.is_admitted()
            && context.is_due(quota_time)
            && receive_state.reload(context)?
        {
            self.channel_change_quota.charge(now, 1.0);
            self.subscriber.handle_channel_change(context, &mut self.requests, receive_state);
            self.channel_wait.handle_channel_change();
            self.catch_up.has_finished_round = false;
            if self.has_open_request {
                (context.is_catch_up_requested, self.catch_up.request_progress) = (true, RequestProgress::NotStarted);
            }
            context.last_activity_time = context.now;
        }
        Ok(())
    }

    fn dispatch_replies(
        &mut self,
        context: &mut Context,
        roots: &mut Roots,
        receive_state: &mut ReceiveState,
    ) -> Result<()> {
        let requests = &mut self.requests;
        while let Some(reply) = requests.poll_reply() {
            match reply.kind {
                RequestKind::Publish => {
                    self.sender.handle_reply(context, requests, roots, &mut self.transfers.uploads, reply)?
                }
                RequestKind::Tree => roots.handle_reply(context, requests, reply)?,
                RequestKind::Subscribe => self.subscriber.handle_reply(context, requests, receive_state, reply),
                RequestKind::Read => self.catch_up.handle_reply(context, requests, receive_state, reply),
                RequestKind::Pass => {}
                RequestKind::Registry | RequestKind::ShardWrite | RequestKind::ShardRead | RequestKind::Unspecified => {
                    unreachable!("a member connection carries no such request")
                }
            }
        }
        Ok(())
    }
}
