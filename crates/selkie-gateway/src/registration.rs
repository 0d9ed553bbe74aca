//! Answers phones' requests. A test push's code is a MAC, so an unverified device takes nothing on disk.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use prost::Message;
use selkie_protocol::push::{CODE_BYTES, DeviceSecret, Push};
use selkie_protocol::wire::{self, gateway_request, gateway_response};
use selkie_protocol::{
    Hash, Rate, Rejection, RejectionCode, RelayKeys, Timestamp, hash_parts, require_field, take_prefix,
};
use selkie_transport::{Connection, FrameLimits, ServerStream, TransportError};
use subtle::ConstantTimeEq;
use tokio::net::TcpStream;
use tokio::time::{Instant, timeout_at};

use crate::Config;
use crate::devices::{DeviceIndex, NullifierKey, check_settings, derive_nullifier_key};
use crate::gateway::{Gateway, read_clock};
use crate::reservations::{Claim, Reservations};
use crate::services::{Outcome, name_recipient};
use crate::source_limits::{Limiter, Source};

/// A code is valid in its own period and the next.
const CODE_PERIOD: Duration = Duration::from_secs(600);
/// With the push service's timeout, it stays below that of the phone.
const DIRECTORY_TIMEOUT: Duration = Duration::from_secs(8);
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
    reservations: Mutex<Reservations>,
}

impl RegistrationLimits {
    pub fn new(config: &Config) -> Self {
        Self {
            requests: Limiter::new(Rate { per_second: config.requests_per_second.get().into(), burst: REQUEST_BURST }),
            nullifier_tests: Limiter::new(NULLIFIER_RATE),
            endpoint_tests: Limiter::new(ENDPOINT_RATE),
            reservations: Mutex::new(Reservations::new(CODE_PERIOD * 2)),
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

fn reject_used_nullifier() -> Rejection {
    Rejection::new(RejectionCode::AdmissionInUse, "another device of the member has this nullifier")
}

fn compute_code(
    keys: &RelayKeys,
    secret: &DeviceSecret,
    endpoint: &wire::PushEndpoint,
    claim: Claim,
    time: Timestamp,
) -> [u8; CODE_BYTES] {
    let period = (time.0 / CODE_PERIOD.as_millis() as u64).to_le_bytes();
    let parts: [&[u8]; 5] = [keys.expose_seed(), &secret.derive_id(), &endpoint.encode_to_vec(), &claim.key, &period];
    let context = if claim.replaces_device { "selkie test push v1" } else { "selkie test push without replacement v1" };
    take_prefix(&hash_parts(context, &parts))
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
            gateway.limits.reservations.lock().remove_device(&secret.derive_id());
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
    let claim = Claim { key: derive_nullifier_key(&request.nullifier), replaces_device: request.replaces_device };
    let (id, reservations) = (secret.derive_id(), &gateway.limits.reservations);
    verify_membership(gateway, request).await?;
    let is_registered = gateway.readers.run_job(move |table| table.has_other_device(&claim.key, &id)).await;
    if (is_registered && !claim.replaces_device) || !reservations.lock().add_claim(id, claim) {
        return Err(reject_used_nullifier());
    }
    send_code(gateway, secret, endpoint, claim).await.inspect_err(|_| reservations.lock().remove_claim(&id, claim))
}

/// If the request's checkpoint is from replicas that the gateway does not know yet, it waits for a newer directory.
async fn verify_membership(gateway: &Arc<Gateway>, request: wire::TestEndpoint) -> Result<(), Rejection> {
    let deadline = Instant::now() + DIRECTORY_TIMEOUT;
    loop {
        let directory = gateway.roster.get_directory();
        let (job_gateway, job_directory, request) = (gateway.clone(), directory.clone(), request.clone());
        let verify = move |_: &_| Ok(job_gateway.membership.verify_request(&job_directory, read_clock(), &request));
        let result = gateway.verifiers.run_job(verify).await;
        if !matches!(result, Err(Rejection { code: RejectionCode::NotReady, .. }))
            || timeout_at(deadline, gateway.roster.fetch_other_directory(&directory)).await.is_err()
        {
            return result;
        }
    }
}

async fn send_code(
    gateway: &Gateway,
    secret: &DeviceSecret,
    endpoint: &wire::PushEndpoint,
    claim: Claim,
) -> Result<(), Rejection> {
    if !gateway.limits.nullifier_tests.try_take(claim.key) {
        return Err(reject_excess("the nullifier", "test pushes"));
    }
    if !gateway.limits.endpoint_tests.try_take(name_recipient(endpoint)) {
        return Err(reject_excess("the endpoint", "test pushes"));
    }
    let push = Push::Test { code: compute_code(&gateway.keys, secret, endpoint, claim, read_clock()) };
    let sealed = secret.derive_push_key().seal_push(&push, &mut rand::rng());
    let (code, cause) = match gateway.services.send_push(endpoint, &sealed).await {
        Outcome::Delivered => return Ok(()),
        Outcome::Deferred { cause, .. } => {
            gateway.limits.endpoint_tests.refund_token(&name_recipient(endpoint));
            (RejectionCode::Unreachable, cause)
        }
        Outcome::Refused { cause } => (RejectionCode::Malformed, cause),
        Outcome::Gone | Outcome::NotFound => {
            (RejectionCode::Malformed, "the push service does not know the endpoint".into())
        }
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
    let is_code_for = |claim| {
        let matches_code =
            |time| compute_code(&gateway.keys, &secret, &endpoint, claim, time).ct_eq(&request.code).into();
        [now, now - CODE_PERIOD].into_iter().any(matches_code)
    };
    // A device that has repeated its request names its last nullifier, whichever test push reaches it first.
    let find_repeated_claim = || {
        let claims = gateway.limits.reservations.lock().list_claims(&secret.derive_id());
        claims.iter().copied().rfind(|claim| claim.key == key).filter(|_| claims.iter().copied().any(is_code_for))
    };
    let claims = [false, true].map(|replaces_device| Claim { key, replaces_device });
    let Some(claim) = claims.into_iter().find(|&claim| is_code_for(claim)).or_else(find_repeated_claim) else {
        let detail = "code is not that of a recent test push for this device, endpoint and nullifier";
        return Err(Rejection::new(RejectionCode::Unauthorized, detail));
    };
    let (metrics, endpoint_hash) = (gateway.metrics.clone(), endpoint.compute_hash());
    let update = gateway.writer.run_job(move |table| {
        if !claim.replaces_device && table.has_other_device(&key, &secret.derive_id())? {
            return Ok(None);
        }
        metrics.devices.inc_by(table.find_device(&secret.derive_id())?.is_none().into());
        let device_index = table.set_endpoint(&secret, &endpoint)?;
        metrics.devices.dec_by(table.assign_nullifier(&key, device_index)?.into());
        Ok(Some(device_index))
    });
    let device_index = update.await.ok_or_else(reject_used_nullifier)?;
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
