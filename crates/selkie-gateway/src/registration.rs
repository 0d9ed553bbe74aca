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
use crate::devices::{DeviceIndex, check_settings};
use crate::gateway::{Gateway, read_clock};
use crate::services::{Outcome, name_recipient};
use crate::source_limits::{Limiter, Source};

/// A code is valid in its own period and the next.
const CODE_PERIOD: Duration = Duration::from_secs(600);
/// Connections and requests of one source, unless its registrations need more. The burst covers a test network's relays.
const REQUEST_RATE: Rate = Rate { per_second: 20.0, burst: 2000.0 };
/// The connections and requests of one registration.
const REQUESTS_PER_REGISTRATION: f64 = 8.0;
/// Test pushes to one endpoint, whoever asks for them.
const ENDPOINT_RATE: Rate = Rate { per_second: 1.0 / 600.0, burst: 10.0 };

pub(crate) struct RegistrationLimits {
    pub requests: Limiter<Source>,
    source_tests: Limiter<Source>,
    endpoint_tests: Limiter<Hash>,
}

impl RegistrationLimits {
    pub fn new(config: &Config) -> Self {
        let burst = f64::from(config.registrations_per_hour.get());
        let test_rate = Rate { per_second: burst / 3600.0, burst };
        let per_second = REQUEST_RATE.per_second.max(REQUESTS_PER_REGISTRATION * test_rate.per_second);
        Self {
            requests: Limiter::new(Rate { per_second, ..REQUEST_RATE }),
            source_tests: Limiter::new(test_rate),
            endpoint_tests: Limiter::new(ENDPOINT_RATE),
        }
    }
}

pub(crate) async fn serve_phone(
    gateway: &Arc<Gateway>,
    stream: ServerStream<TcpStream>,
    source: Source,
) -> Result<(), TransportError> {
    let mut connection = Connection::new(stream, FrameLimits::UNAUTHENTICATED);
    loop {
        let (result, is_last) = match connection.receive_frame().await {
            Ok(None) => return Ok(()),
            Ok(Some(_)) if !gateway.limits.requests.try_take(source) => (Err(reject_excess("requests")), true),
            Ok(Some(request)) => (answer_request(gateway, request, source).await, false),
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

fn reject_excess(subject: &str) -> Rejection {
    Rejection::new(RejectionCode::QuotaExceeded, format!("the gateway has had too many {subject} from this address"))
}

fn compute_code(
    keys: &RelayKeys,
    secret: &DeviceSecret,
    endpoint: &wire::PushEndpoint,
    time: Timestamp,
) -> [u8; CODE_BYTES] {
    let period = (time.0 / CODE_PERIOD.as_millis() as u64).to_le_bytes();
    let parts: [&[u8]; 4] = [keys.expose_seed(), &secret.derive_id(), &endpoint.encode_to_vec(), &period];
    take_prefix(&hash_parts("selkie test push v1", &parts))
}

async fn answer_request(
    gateway: &Arc<Gateway>,
    request: wire::GatewayRequest,
    source: Source,
) -> Result<gateway_response::Body, Rejection> {
    let secret = DeviceSecret::from_bytes(&request.device_secret)?;
    let done = gateway_response::Body::Done(wire::GatewayDone {});
    match require_field("request body", request.body)? {
        gateway_request::Body::TestEndpoint(endpoint) => {
            send_test_push(gateway, &secret, &endpoint, source).await.map(|()| done)
        }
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
    gateway: &Gateway,
    secret: &DeviceSecret,
    endpoint: &wire::PushEndpoint,
    source: Source,
) -> Result<(), Rejection> {
    gateway.services.check_endpoint(endpoint)?;
    if !gateway.limits.source_tests.try_take(source) {
        return Err(reject_excess("registrations"));
    }
    if !gateway.limits.endpoint_tests.try_take(name_recipient(endpoint)) {
        return Err(Rejection::new(RejectionCode::QuotaExceeded, "the endpoint has had too many test pushes"));
    }
    let push = Push::Test { code: compute_code(&gateway.keys, secret, endpoint, read_clock()) };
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
    let matches_code = |time| compute_code(&gateway.keys, &secret, &endpoint, time).ct_eq(&request.code).into();
    if ![now, now - CODE_PERIOD].into_iter().any(matches_code) {
        let detail = "code is not that of a recent test push to this device and endpoint";
        return Err(Rejection::new(RejectionCode::Unauthorized, detail));
    }
    let (metrics, endpoint_hash) = (gateway.metrics.clone(), endpoint.compute_hash());
    let update = gateway.writer.run_job(move |table| {
        metrics.devices.inc_by(table.find_device(&secret.derive_id())?.is_none().into());
        table.set_endpoint(&secret, &endpoint)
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
