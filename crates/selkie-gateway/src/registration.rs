//! Answers phones' requests. A test push's code is a MAC, so an unverified device takes no storage.

use std::sync::Arc;
use std::time::Duration;

use prost::Message;
use selkie_protocol::push::{CODE_BYTES, DeviceSecret, Push};
use selkie_protocol::wire::{self, gateway_request, gateway_response};
use selkie_protocol::{
    Hash, Rate, Rejection, RejectionCode, RelayKeys, Timestamp, hash_parts, require_field, take_prefix,
};
use selkie_transport::{Connection, FrameLimits, ServerStream, TransportError};
use subtle::ConstantTimeEq;
use tokio::net::TcpStream;

use crate::Config;
use crate::devices::{DeviceIndex, NullifierKey, check_settings, derive_nullifier_key};
use crate::gateway::{Gateway, read_clock};
use crate::services::{Outcome, name_recipient};
use crate::source_limits::{Limiter, Source};

/// A code is valid in its own period and the next.
const CODE_PERIOD: Duration = Duration::from_secs(600);
/// Connections and requests of one source. It covers a test network's relays.
const REQUEST_BURST: f64 = 2000.0;
/// A checkpoint with 400 slashings or 1,000 marks fits.
const FRAME_LIMITS: FrameLimits = FrameLimits { max_inbound_frame_bytes: 16 << 10, ..FrameLimits::UNAUTHENTICATED };
/// Test pushes for one nullifier.
const NULLIFIER_RATE: Rate = Rate { per_second: 1.0 / 3600.0, burst: 12.0 };
/// Test pushes to one endpoint, whoever asks for them.
const ENDPOINT_RATE: Rate = Rate { per_second: 1.0 / 600.0, burst: 10.0 };

pub(crate) struct RegistrationLimits {
    pub requests: Limiter<Source>,
    nullifier_tests: Limiter<NullifierKey>,
    endpoint_tests: Limiter<Hash>,
}

impl RegistrationLimits {
    pub fn new(config: &Config) -> Self {
        Self {
            requests: Limiter::new(Rate { per_second: config.requests_per_second.get().into(), burst: REQUEST_BURST }),
            nullifier_tests: Limiter::new(NULLIFIER_RATE),
            endpoint_tests: Limiter::new(ENDPOINT_RATE),
        }
    }
}

pub(crate) async fn serve_phone(
    gateway: &Arc<Gateway>,
    stream: ServerStream<TcpStream>,
    source: Source,
) -> Result<(), TransportError> {
    let mut connection = Connection::new(stream, FRAME_LIMITS);
    loop {
        let (result, is_last) = match connection.receive_frame().await {
            Ok(None) => return Ok(()),
            Ok(Some(_)) if !gateway.limits.requests.try_take(source) => {
                (Err(reject_excess("this address", "requests")), true)
            }
            Ok(Some(request)) => (answer_request(gateway, request).await, false),
            Err(error) => (Err(Rejection::malformed(error.to_string())), true),
        };
        let body = result.unwrap_or_else(|rejection| {
            gateway.metrics.refused_requests.inc();
            gateway_response::Body::Refusal(rejection.into())
        });
        connection.sender().send_frame(&wire::GatewayResponse { body: Some(body) })?;
        connection.flush().await?;
        if is_last {
            return Ok(());
        }
    }
}

fn reject_excess(subject: &str, cause: &str) -> Rejection {
    Rejection::new(RejectionCode::QuotaExceeded, format!("{subject} has had too many {cause}"))
}

fn compute_code(
    keys: &RelayKeys,
    secret: &DeviceSecret,
    endpoint: &wire::PushEndpoint,
    nullifier_key: &NullifierKey,
    time: Timestamp,
) -> [u8; CODE_BYTES] {
    let period = (time.0 / CODE_PERIOD.as_millis() as u64).to_le_bytes();
    let parts: [&[u8]; 5] =
        [keys.expose_seed(), &secret.derive_id(), &endpoint.encode_to_vec(), nullifier_key, &period];
    take_prefix(&hash_parts("selkie test push v1", &parts))
}

async fn answer_request(
    gateway: &Arc<Gateway>,
    request: wire::GatewayRequest,
) -> Result<gateway_response::Body, Rejection> {
    let secret = DeviceSecret::from_bytes(&request.device_secret)?;
    let done = gateway_response::Body::Done(wire::GatewayDone {});
    match require_field("request body", request.body)? {
        gateway_request::Body::TestEndpoint(request) => send_test_push(gateway, &secret, request).await.map(|()| done),
        gateway_request::Body::SetEndpoint(request) => set_endpoint(gateway, secret, request).await,
        gateway_request::Body::SetHandles(request) => set_handles(gateway, &secret, request.settings).await,
        gateway_request::Body::Unregister(_) => {
            let metrics = gateway.metrics.clone();
            let deletion = gateway.writer.run_job(move |table| {
                let Some(device_index) = table.find_device(&secret.derive_id())? else { return Ok(()) };
                metrics.devices.dec();
                table.delete_device(device_index)
            });
            deletion.await;
            Ok(done)
        }
    }
}

async fn send_test_push(
    gateway: &Arc<Gateway>,
    secret: &DeviceSecret,
    request: wire::TestEndpoint,
) -> Result<(), Rejection> {
    let endpoint = &require_field("endpoint", request.endpoint.clone())?;
    gateway.services.check_endpoint(endpoint)?;
    let (key, id, job_gateway) = (derive_nullifier_key(&request.nullifier), secret.derive_id(), gateway.clone());
    let check = gateway.verifiers.run_job(move |table| {
        let result = job_gateway.membership.verify_request(&job_gateway.roster.get_directory(), read_clock(), &request);
        Ok((result, !request.replaces_device && table.has_other_device(&key, &id)?))
    });
    let (result, is_in_use) = check.await;
    result?;
    if is_in_use {
        return Err(Rejection::new(RejectionCode::AdmissionInUse, "another device of the member has this nullifier"));
    }
    if !gateway.limits.nullifier_tests.try_take(key) {
        return Err(reject_excess("the nullifier", "test pushes"));
    }
    if !gateway.limits.endpoint_tests.try_take(name_recipient(endpoint)) {
        return Err(reject_excess("the endpoint", "test pushes"));
    }
    let push = Push::Test { code: compute_code(&gateway.keys, secret, endpoint, &key, read_clock()) };
    let sealed = secret.derive_push_key().seal_push(&push, &mut rand::rng());
    let (code, cause) = match gateway.services.send_push(endpoint, &sealed).await {
        Outcome::Delivered => return Ok(()),
        Outcome::Deferred { cause, .. } => (RejectionCode::Unreachable, cause),
        Outcome::Refused { cause } => (RejectionCode::Malformed, cause),
        Outcome::Gone => (RejectionCode::Malformed, "the push service does not know the endpoint".into()),
    };
    Err(Rejection::new(code, format!("the test push has failed: {cause}")))
}

async fn set_endpoint(
    gateway: &Gateway,
    secret: DeviceSecret,
    request: wire::SetEndpoint,
) -> Result<gateway_response::Body, Rejection> {
    let (endpoint, now) = (require_field("endpoint", request.endpoint)?, read_clock());
    let key = derive_nullifier_key(&request.nullifier);
    let matches_code = |time| compute_code(&gateway.keys, &secret, &endpoint, &key, time).ct_eq(&request.code).into();
    if ![now, now - CODE_PERIOD].into_iter().any(matches_code) {
        let detail = "code is not that of a recent test push for this device, endpoint and nullifier";
        return Err(Rejection::new(RejectionCode::Unauthorized, detail));
    }
    let (metrics, endpoint_hash) = (gateway.metrics.clone(), endpoint.compute_hash());
    let update = gateway.writer.run_job(move |table| {
        metrics.devices.inc_by(table.find_device(&secret.derive_id())?.is_none().into());
        let device_index = table.set_endpoint(&secret, &endpoint)?;
        metrics.devices.dec_by(table.assign_nullifier(&key, device_index)?.into());
        Ok(device_index)
    });
    let device_index = update.await;
    gateway.wakes.retry_device(device_index);
    Ok(build_status(gateway, device_index, Vec::new(), endpoint_hash).await)
}

async fn set_handles(
    gateway: &Gateway,
    secret: &DeviceSecret,
    settings: Vec<wire::HandleSetting>,
) -> Result<gateway_response::Body, Rejection> {
    check_settings(&settings)?;
    let (keys, id) = (gateway.keys.clone(), secret.derive_id());
    let update = gateway.writer.run_job(move |table| {
        let Some(device_index) = table.find_device(&id)? else { return Ok(None) };
        let endpoint_hash = table.find_endpoint(device_index)?.map(|(_, endpoint)| endpoint.compute_hash());
        Ok(Some((
            device_index,
            table.set_handles(&keys, &id, device_index, &settings)?,
            endpoint_hash.unwrap_or_default(),
        )))
    });
    let (device_index, handles, endpoint_hash) =
        update.await.ok_or_else(|| Rejection::new(RejectionCode::Unauthorized, "the device is not registered"))?;
    Ok(build_status(gateway, device_index, handles, endpoint_hash).await)
}

async fn build_status(
    gateway: &Gateway,
    device_index: DeviceIndex,
    handles: Vec<u8>,
    endpoint_hash: prost::bytes::Bytes,
) -> gateway_response::Body {
    let last_number = gateway.wakes.fetch_last_number(device_index).await;
    gateway_response::Body::Status(wire::DeviceStatus { handles: handles.into(), last_number, endpoint_hash })
}
