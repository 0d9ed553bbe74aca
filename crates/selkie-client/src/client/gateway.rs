//! This device's requests to its push gateway.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use selkie_protocol::push::{DeviceSecret, GatewayId, GatewayInfo, PushAddress, PushCursor};
use selkie_protocol::wire::{self, gateway_request, gateway_response};
use selkie_protocol::{AdmissionScope, REGISTRATION_LIMIT, Rejection, RejectionCode, split_chunks};
use selkie_transport::{Connection, FrameLimits, TransportError, connect_as_phone};
use tokio::time::{sleep, timeout};

use super::{Client, Role, Shared};
use crate::error::reject_unexpected_reply;
use crate::home::ownership::Request;
use crate::progress::Downloads;
use crate::proof::Claim;
use crate::store::{Member, PushDevice, PushTest};
use crate::timing::compute_backoff;
use crate::tree::BucketVersion;
use crate::{Error, PushEndpoint, PushState, Result, Session, Store};

/// The gateway answers a test only once the push service has.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(20);
const UNREGISTRATION_TIMEOUT: Duration = Duration::from_secs(3);
const RETRY_DELAYS: Range<Duration> = Duration::from_secs(1)..Duration::from_secs(600);

impl Client {
    /// Has the directory's gateway `gateway_name` wake this device at `endpoint`. Call it at each start of the app, and when the
    /// endpoint changes.
    ///
    /// For a new endpoint it proves that the device is a member's, and returns [`PushState::Testing`]. An earlier registration
    /// works until [`Self::handle_push`] gets the gateway's test push. The device then tells its chats while it is online.
    pub async fn enable_push(&self, gateway_name: &str, endpoint: &PushEndpoint) -> Result<PushState> {
        let is_named = |gateway: &GatewayInfo| gateway.name == gateway_name;
        let find =
            async || self.find_gateway(is_named).await?.ok_or_else(|| Error::UnknownGateway(gateway_name.into()));
        let gateway = find().await?;
        let result = self.register_endpoint(&gateway, endpoint).await;
        // The operator can have moved or replaced the gateway.
        if matches!(result, Err(Error::Gateway(_) | Error::Timeout(_))) && self.refresh_membership().await.is_ok() {
            let listed = find().await?;
            if (listed.id, &listed.address) != (gateway.id, &gateway.address) {
                return self.register_endpoint(&listed, endpoint).await;
            }
        }
        result
    }

    async fn register_endpoint(&self, gateway: &GatewayInfo, endpoint: &PushEndpoint) -> Result<PushState> {
        let stored = self.read_store(Store::load_push_device)?.filter(|device| device.gateway_id == gateway.id);
        if let Some(device) = &stored
            && device.state == PushState::Enabled
            && device.endpoint == endpoint.to_wire(&device.secret)
            // A copy of the home, or this one before its restore, can have set another endpoint.
            && self.send_handles().await? == device.endpoint.compute_hash()
        {
            self.update_store(|store| store.delete_push_test().and_then(|()| store.set_admission_preparation(true)))?;
            return Ok(PushState::Enabled);
        }
        // The test push of an earlier call can still arrive.
        let tested = self.read_store(Store::load_push_test)?.filter(|test| test.gateway_id == gateway.id);
        let secret = stored.map(|device| device.secret).or(tested.map(|test| test.secret));
        let secret = secret.unwrap_or_else(|| DeviceSecret::generate(&mut rand::rng()));
        let result = self.request_test_push(gateway, &secret, endpoint.to_wire(&secret)).await;
        if let Err(Error::Refused(_) | Error::Gateway(_)) = result {
            self.update_store(Store::delete_push_test)?;
        }
        result.map(|()| PushState::Testing)
    }

    /// Tries the member's nullifiers at the gateway from a random one on, and replaces the last one's device if all are in use.
    async fn request_test_push(
        &self,
        gateway: &GatewayInfo,
        secret: &DeviceSecret,
        endpoint: wire::PushEndpoint,
    ) -> Result<()> {
        let Member { identity, leaf_index, state, .. } = self.read_store(Store::load_registered_member)?;
        if !state.to_membership().can_send() {
            return Err(Error::Membership(state.to_membership()));
        }
        let directory = self.shared.lock_state().core.directory().clone();
        let session =
            Session::connect_among(&self.reload_environment(), &directory, &Downloads::default(), &[]).await?;
        let (BucketVersion { path, .. }, tree) = session.fetch_version(leaf_index, None).await?;
        if path.leaf != identity.secret.compute_commitment().into() {
            return Err(Rejection::new(RejectionCode::UnknownRoot, "the relay's newest root lacks this member").into());
        }
        let AdmissionScope { external_nullifier, x } =
            self.environment().network.id.derive_registration_scope(gateway.id);
        let first_slot = rand::random_range(0..REGISTRATION_LIMIT);
        for attempt_count in 1.. {
            let message_id = (first_slot + attempt_count) % REGISTRATION_LIMIT;
            let claim = Claim { root: path.root, external_nullifier, message_id, limit: REGISTRATION_LIMIT };
            let (nullifier, proof) = session.prove(&identity.secret, &path, claim, x).await?;
            let (endpoint, nullifier) = (endpoint.clone(), nullifier.as_bytes().to_vec());
            let test = PushTest { gateway_id: gateway.id, secret: secret.clone(), endpoint, nullifier };
            // The test push can overtake the answer, and reach another process.
            self.update_store(|store| store.save_push_test(&test))?;
            let request = wire::TestEndpoint {
                endpoint: Some(test.endpoint),
                nullifier: test.nullifier.into(),
                proof: Some(proof),
                checkpoint: tree.checkpoint.clone(),
                replaces_device: attempt_count == REGISTRATION_LIMIT,
            };
            match self.call_gateway(gateway, secret, gateway_request::Body::TestEndpoint(request)).await {
                Err(Error::Refused(Rejection { code: RejectionCode::AdmissionInUse, .. }))
                    if attempt_count < REGISTRATION_LIMIT => {}
                result => return result.map(drop),
            }
        }
        unreachable!("the last attempt returns")
    }

    /// Has the gateway forget this device, and then tells the chats while the device is online. The next
    /// [`Self::enable_push`] at that gateway gets the same handles, so invites and the published address wake the device again.
    pub async fn disable_push(&self) -> Result<()> {
        self.update_store(Store::delete_push_test)?;
        let Some(device) = self.read_store(Store::load_push_device)? else { return Ok(()) };
        self.unregister_device(&device).await?;
        self.update_store(|store| {
            store.save_push_state(PushState::Disabled, &wire::PushEndpoint::default())?;
            store.set_admission_preparation(false)
        })
    }

    /// Stores a registration that a bulk load has put at the gateway, with `address` in slot 0 and generation 0. The chats that
    /// the device has by now count as told.
    pub fn adopt_push_registration(&self, secret: &DeviceSecret, address: PushAddress) -> Result<()> {
        self.update_core(Request::Reload, |core, now| core.adopt_push_registration(now, secret, address))
    }

    async fn unregister_device(&self, device: &PushDevice) -> Result<()> {
        let Some(gateway) = self.find_gateway(|gateway| gateway.id == device.gateway_id).await? else { return Ok(()) };
        self.call_gateway(&gateway, &device.secret, gateway_request::Body::Unregister(wire::Unregister {}))
            .await
            .map(drop)
    }

    /// Answers the test push that has brought `code`, and ends a registration at another gateway.
    pub(super) async fn confirm_endpoint(&self, test: &PushTest, code: &[u8]) -> Result<()> {
        let (endpoint, nullifier) = (Some(test.endpoint.clone()), test.nullifier.clone().into());
        let request = wire::SetEndpoint { endpoint, nullifier, code: Bytes::copy_from_slice(code) };
        let status =
            self.request_status(test.gateway_id, &test.secret, gateway_request::Body::SetEndpoint(request)).await?;
        let now = self.shared.get_time();
        let replaced = self.update_store(|store| {
            let (time, mut stored) = (store.estimate_network_time(now)?, store.load_push_device()?);
            let replaced = stored.take_if(|device| device.secret.expose_bytes() != test.secret.expose_bytes());
            if stored.is_none() {
                store.reset_push_device(test.gateway_id, &test.secret, &rand::random())?;
            }
            let cursor = stored.as_ref().map(|device| device.cursor).unwrap_or_default();
            // A gateway that has forgotten the device counts from 0 again. The time sets its earlier pushes apart.
            if cursor == PushCursor::default() || status.last_number <= cursor.last_number {
                store.save_push_cursor(PushCursor { time, last_number: status.last_number })?;
            }
            store.delete_push_test()?;
            store.save_push_state(PushState::Enabled, &test.endpoint)?;
            store.add_push_handles(time)?;
            if stored.is_none() {
                store.mark_unadvertised_handles(
                    replaced.as_ref().is_some_and(|device| device.gateway_id != test.gateway_id),
                )?;
            }
            store.set_admission_preparation(true).map(|()| replaced)
        })?;
        let result = self.send_handles().await.map(drop);
        if let Some(device) = replaced {
            // If this fails, that gateway's pushes end once the chats have the new handle.
            _ = timeout(UNREGISTRATION_TIMEOUT, self.unregister_device(&device)).await;
        }
        result
    }

    /// Brings the gateway's handles up to date, and returns the hash of the endpoint that it has, or no bytes.
    pub(super) async fn send_handles(&self) -> Result<Bytes> {
        let Some(device) = self.read_store(Store::load_push_device)? else { return Ok(Bytes::new()) };
        let settings = self.read_store(Store::list_handle_settings)?;
        let request = gateway_request::Body::SetHandles(wire::SetHandles { settings: settings.clone() });
        let status = match self.request_status(device.gateway_id, &device.secret, request).await {
            Err(Error::Refused(Rejection { code: RejectionCode::Unauthorized, .. })) => wire::DeviceStatus::default(),
            result => result?,
        };
        let handles = split_chunks("handles", &status.handles)?;
        let has_endpoint = !status.endpoint_hash.is_empty();
        if has_endpoint && handles.len() != settings.len() {
            return Err(reject_unexpected_reply().into());
        }
        self.update_store(|store| {
            // Another call may have changed the registration meanwhile.
            let is_same = |stored: &PushDevice| stored.secret.expose_bytes() == device.secret.expose_bytes();
            match store.load_push_device()?.filter(is_same) {
                Some(PushDevice { state: PushState::Enabled, endpoint, .. }) if !has_endpoint => {
                    store.save_push_state(PushState::Disabled, &endpoint)
                }
                Some(_) if has_endpoint => store.save_handles(&settings, handles),
                _ => Ok(()),
            }
        })?;
        Ok(status.endpoint_hash)
    }

    /// Sends each change of the handles while this process does the home's network work. It never returns.
    pub(super) async fn keep_handles_sent(shared: Arc<Shared>) {
        let (client, mut failure_count) = (Self { shared, _driver: None }, 0);
        let mut changes = client.watch_changes();
        while changes.changed().await.is_ok() {
            let is_due = || {
                let mut state = client.shared.lock_state();
                state.role == Role::Owner && state.core.take_unsent_handles()
            };
            if !is_due() {
                continue;
            }
            match Box::pin(client.send_handles()).await {
                Ok(_) => failure_count = 0,
                Err(error) => {
                    tracing::debug!(%error, "cannot send the handles to the gateway");
                    sleep(compute_backoff(failure_count, RETRY_DELAYS)).await;
                    failure_count += 1;
                    client.update_state(|state, now| state.core.reload(now));
                }
            }
        }
    }

    /// Looks in the network's current directory if the phone's has no such gateway.
    async fn find_gateway(&self, is_expected: impl Fn(&GatewayInfo) -> bool) -> Result<Option<GatewayInfo>> {
        let find = || {
            self.shared.lock_state().core.directory().gateways().iter().find(|gateway| is_expected(gateway)).cloned()
        };
        if find().is_none() {
            self.refresh_membership().await?;
        }
        Ok(find())
    }

    async fn request_status(
        &self,
        gateway_id: GatewayId,
        secret: &DeviceSecret,
        request: gateway_request::Body,
    ) -> Result<wire::DeviceStatus> {
        let gateway = self.find_gateway(|gateway| gateway.id == gateway_id).await?;
        let gateway = gateway.ok_or_else(|| Error::UnknownGateway(gateway_id.to_string()))?;
        match self.call_gateway(&gateway, secret, request).await? {
            gateway_response::Body::Status(status) => Ok(status),
            _ => Err(reject_unexpected_reply().into()),
        }
    }

    async fn call_gateway(
        &self,
        gateway: &GatewayInfo,
        secret: &DeviceSecret,
        request: gateway_request::Body,
    ) -> Result<gateway_response::Body> {
        let dialer = self.reload_environment().dialer;
        let duration = REQUEST_TIMEOUT + dialer.get_max_delay();
        let exchange = async {
            let stream = dialer.dial_gateway(&gateway.address).await?;
            let mut connection =
                Connection::new(connect_as_phone(stream, gateway.public_key.as_bytes()).await?, FrameLimits::PHONE);
            connection.sender().send_frame(&secret.build_request(request))?;
            connection.receive_frame::<wire::GatewayResponse>().await?.ok_or(TransportError::Closed)
        };
        let response = timeout(duration, exchange).await.map_err(|_| Error::Timeout(duration))?;
        match response.map_err(|cause| Error::Gateway(Arc::new(cause)))?.body.ok_or_else(reject_unexpected_reply)? {
            gateway_response::Body::Refusal(refusal) => Err(Rejection::from(refusal).into()),
            body => Ok(body),
        }
    }
}
