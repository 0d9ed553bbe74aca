//! The answers of push services after which a push can still succeed.

use std::num::NonZeroU32;
use std::sync::Arc;

use aws_lc_rs::encoding::AsDer;
use aws_lc_rs::rsa;
use aws_lc_rs::signature::{ECDSA_P256_SHA256_FIXED_SIGNING, EcdsaKeyPair};
use axum::http::StatusCode;
use selkie_gateway::{ApnsConfig, FcmConfig, derive_handle, import_devices};
use selkie_protocol::push::Handle;
use selkie_protocol::wire::{PushEndpoint, push_endpoint::Service};
use serde_json::json;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Notify;

use crate::fixture::*;
use crate::mock_services::encode_pem;

/// Starts the gateway with one device at `endpoint`, and returns its handle.
async fn start_with_device(fixture: &mut Fixture, endpoint: PushEndpoint) -> Handle {
    import_devices(&fixture.config.data_directory, &fixture.keys, [(create_secret(1), endpoint)]).unwrap();
    fixture.config.handle_burst = NonZeroU32::new(100).unwrap();
    fixture.restart_gateway().await;
    derive_handle(&fixture.keys, &create_secret(1).derive_id(), 0, 0)
}

async fn start_with_apns(fixture: &mut Fixture, url: String) -> Handle {
    let (key, key_file) =
        (EcdsaKeyPair::generate(&ECDSA_P256_SHA256_FIXED_SIGNING).unwrap(), fixture.directory.path().join("key.p8"));
    std::fs::write(&key_file, encode_pem(key.to_pkcs8v1().unwrap().as_ref())).unwrap();
    let [key_id, team_id, topic, alert] = ["KEY", "TEAM", "org.example.app", "New message"].map(String::from);
    fixture.config.apns = Some(ApnsConfig { url, key_file, key_id, team_id, topic, alert });
    start_with_device(fixture, PushEndpoint { service: Some(Service::ApnsToken("ab".into())) }).await
}

/// Answers the push of wake-up `id` with `status` and `body`. Returns the `Authorization` of that attempt and of the next.
async fn fail_push_once(
    (fixture, service, handle): (&Fixture, &mut MockService, Handle),
    id: u8,
    status: u16,
    body: serde_json::Value,
) -> [String; 2] {
    service.queue_response((StatusCode::from_u16(status).unwrap(), body.to_string()));
    fixture.wake_handle(handle, id).await;
    let requests = [service.receive_request().await, service.receive_request().await];
    fixture.wait_for_metric(&format!("delivered_pushes_total {id}")).await;
    requests.map(|(parts, _)| parts.headers["authorization"].to_str().unwrap().into())
}

#[tokio::test]
async fn web_push_is_repeated_after_404_and_after_refused_credentials() {
    let (mut fixture, mut service) = (Fixture::create(), MockService::start().await);
    let handle = start_with_device(&mut fixture, create_secret(1).build_web_push_endpoint(service.url.clone())).await;
    for (id, status) in (1..).zip([404, 401, 403]) {
        fail_push_once((&fixture, &mut service, handle), id, status, json!({})).await;
    }
}

#[tokio::test]
async fn apns_push_is_repeated_after_errors_of_the_connection_and_of_the_provider() {
    let (mut fixture, mut service) = (Fixture::create(), MockService::start().await);
    let handle = start_with_apns(&mut fixture, service.url.clone()).await;
    for (id, (status, reason, is_renewed)) in (1..).zip([
        (400, "IdleTimeout", false),
        (400, "BadTopic", false),
        (403, "ExpiredProviderToken", true),
        // APNs allows one new token in 20 minutes.
        (403, "ExpiredProviderToken", false),
    ]) {
        let [first, second] =
            fail_push_once((&fixture, &mut service, handle), id, status, json!({ "reason": reason })).await;
        assert_eq!(first != second, is_renewed, "push {id}");
    }
}

#[tokio::test]
async fn fcm_push_is_repeated_with_a_new_login_after_401_and_with_the_same_after_403() {
    let (mut fixture, mut service, login) = (Fixture::create(), MockService::start().await, MockService::start().await);
    let service_account_file = fixture.directory.path().join("account.json");
    let private_key = encode_pem(rsa::KeyPair::generate(rsa::KeySize::Rsa2048).unwrap().as_der().unwrap().as_ref());
    let account = json!({ "project_id": "app", "client_email": "a@example.org", "token_uri": login.url, "private_key": private_key });
    std::fs::write(&service_account_file, account.to_string()).unwrap();
    for token in ["revoked", "valid"] {
        login.queue_response(json!({ "access_token": token, "expires_in": 3600, "token_type": "Bearer" }).to_string());
    }
    fixture.config.fcm = Some(FcmConfig { url: service.url.clone(), service_account_file });
    let handle = start_with_device(&mut fixture, PushEndpoint { service: Some(Service::FcmToken("a".into())) }).await;
    for (id, status, expected) in [(1, 401, ["Bearer revoked", "Bearer valid"]), (2, 403, ["Bearer valid"; 2])] {
        assert_eq!(fail_push_once((&fixture, &mut service, handle), id, status, json!({})).await, expected);
    }
    let details = json!([{ "@type": "type.googleapis.com/google.rpc.ErrorInfo" }, { "errorCode": "UNREGISTERED" }]);
    service.queue_response((StatusCode::NOT_FOUND, json!({ "error": { "details": details } }).to_string()));
    fixture.wake_handle(handle, 3).await;
    fixture.wait_for_metric("gone_endpoints_total 1").await;
}

/// Returns the URL of a proxy to `service`. After `stall`, its open connections stay open and carry nothing.
async fn start_stalling_proxy(service: &MockService, stall: Arc<Notify>) -> String {
    let (listener, target) = (TcpListener::bind("127.0.0.1:0").await.unwrap(), service.url.replace("http://", ""));
    let url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(async move {
        loop {
            let mut near = listener.accept().await.unwrap().0;
            let (mut far, stall) = (TcpStream::connect(&target).await.unwrap(), stall.clone());
            tokio::spawn(async move {
                tokio::select! {
                    biased;
                    () = stall.notified() => std::future::pending().await,
                    _ = tokio::io::copy_bidirectional(&mut near, &mut far) => {}
                }
            });
        }
    });
    url
}

#[tokio::test]
async fn unanswered_push_is_repeated_on_a_new_connection() {
    let (mut fixture, service, stall) = (Fixture::create(), MockService::start().await, Arc::new(Notify::new()));
    let handle = start_with_apns(&mut fixture, start_stalling_proxy(&service, stall.clone()).await).await;
    // The first 32 pushes open all connections.
    for id in 1..=33 {
        if id == 33 {
            stall.notify_waiters();
        }
        fixture.wake_handle(handle, id).await;
        fixture.wait_for_metric(&format!("delivered_pushes_total {id}")).await;
    }
}
