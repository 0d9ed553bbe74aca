//! APNs and FCM, against mocks of their documented APIs. No test has reached the real services.

use aws_lc_rs::encoding::AsDer;
use aws_lc_rs::rsa;
use aws_lc_rs::signature::{ECDSA_P256_SHA256_FIXED_SIGNING, EcdsaKeyPair, KeyPair};
use axum::http::{StatusCode, Version};
use data_encoding::BASE64;
use selkie_gateway::{ApnsConfig, FcmConfig};
use selkie_protocol::RejectionCode::Malformed;
use selkie_protocol::wire::{PushEndpoint, push_endpoint::Service};
use serde_json::{Value, json};

use crate::fixture::*;

pub fn encode_pem(der: &[u8]) -> String {
    format!("-----BEGIN PRIVATE KEY-----\n{}\n-----END PRIVATE KEY-----\n", BASE64.encode(der))
}

/// Returns the JSON of `body`, and the sealed push at `pointer`.
fn decode_body(body: &[u8], pointer: &str) -> (Value, Vec<u8>) {
    let json: Value = serde_json::from_slice(body).unwrap();
    let sealed = BASE64.decode(json.pointer(pointer).unwrap().as_str().unwrap().as_bytes()).unwrap();
    (json, sealed)
}

#[tokio::test]
async fn apns_mock_gets_signed_alerts_and_only_its_410_deletes_a_token() {
    let (mut fixture, mut service, secret) = (Fixture::create(), MockService::start().await, create_secret(1));
    let (key, key_file) =
        (EcdsaKeyPair::generate(&ECDSA_P256_SHA256_FIXED_SIGNING).unwrap(), fixture.directory.path().join("key.p8"));
    std::fs::write(&key_file, encode_pem(key.to_pkcs8v1().unwrap().as_ref())).unwrap();
    let [key_id, team_id, topic, alert] = ["KEY", "TEAM", "org.example.app", "New message"].map(String::from);
    fixture.config.apns = Some(ApnsConfig { url: service.url.clone(), key_file, key_id, team_id, topic, alert });
    fixture.restart_gateway().await;
    let [endpoint, traversal] =
        ["0a1B", "../x"].map(|token| PushEndpoint { service: Some(Service::ApnsToken(token.into())) });
    expect_refusal(fixture.test_endpoint(&secret, &traversal).await, Malformed, "hexadecimal");
    fixture.test_endpoint(&secret, &endpoint).await.unwrap();

    let (parts, body) = service.receive_request().await;
    assert_eq!((parts.version, parts.method.as_str(), parts.uri.path()), (Version::HTTP_2, "POST", "/3/device/0a1B"));
    for (name, expected) in [("apns-topic", "org.example.app"), ("apns-push-type", "alert"), ("apns-priority", "10")] {
        assert_eq!(parts.headers[name], expected);
    }
    let authorization = parts.headers["authorization"].to_str().unwrap();
    let [header, claims] = verify_jwt(authorization.strip_prefix("bearer ").unwrap(), key.public_key().as_ref());
    assert!(header == json!({ "alg": "ES256", "kid": "KEY" }) && claims["iss"] == "TEAM");
    assert!(get_epoch().0 - claims["iat"].as_u64().unwrap() / 60 < 5);
    let (json, sealed) = decode_body(&body, "/selkie");
    assert!(json["aps"] == json!({ "alert": "New message", "mutable-content": 1 }) && body.len() <= 4096);
    let handle = fixture.finish_registration(&secret, &endpoint, &sealed).await;

    for (status, reason) in [(400, "BadDeviceToken"), (429, "TooManyRequests"), (410, "Unregistered")] {
        service.queue_response((StatusCode::from_u16(status).unwrap(), json!({ "reason": reason }).to_string()));
    }
    for (id, attempt_count) in [(1, 1), (2, 2)] {
        fixture.wake_handle(handle, id).await;
        for _ in 0..attempt_count {
            let (parts, body) = service.receive_request().await;
            assert_eq!(parts.headers["authorization"], authorization);
            assert_eq!(summarize_wakes(&open_wakes(&secret, &decode_body(&body, "/selkie").1)), (id.into(), vec![id]));
        }
    }
    fixture.wait_for_metric("gone_endpoints_total 1").await;
}

#[tokio::test]
async fn fcm_mock_gets_data_messages_after_one_login_and_only_unregistered_deletes_a_token() {
    let (mut fixture, mut service, secret) = (Fixture::create(), MockService::start().await, create_secret(1));
    let (mut login, service_account_file) = (MockService::start().await, fixture.directory.path().join("account.json"));
    let private_key = encode_pem(rsa::KeyPair::generate(rsa::KeySize::Rsa2048).unwrap().as_der().unwrap().as_ref());
    let account = json!({ "project_id": "app", "client_email": "a@example.org", "token_uri": login.url, "private_key": private_key });
    std::fs::write(&service_account_file, account.to_string()).unwrap();
    login.queue_response(json!({ "access_token": "granted", "expires_in": 3600, "token_type": "Bearer" }).to_string());
    fixture.config.fcm = Some(FcmConfig { url: service.url.clone(), service_account_file });
    fixture.restart_gateway().await;
    let endpoint = PushEndpoint { service: Some(Service::FcmToken("a:b".into())) };
    fixture.test_endpoint(&secret, &endpoint).await.unwrap();
    assert!(
        login
            .receive_request()
            .await
            .1
            .starts_with(b"grant_type=urn%3Aietf%3Aparams%3Aoauth%3Agrant-type%3Ajwt-bearer")
    );

    let (parts, body) = service.receive_request().await;
    assert!(parts.uri.path() == "/v1/projects/app/messages:send" && parts.headers["authorization"] == "Bearer granted");
    let (json, sealed) = decode_body(&body, "/message/data/selkie");
    assert!(
        json["message"]["token"] == "a:b"
            && json["message"]["android"] == json!({ "priority": "HIGH", "ttl": "604800s" })
    );
    let handle = fixture.finish_registration(&secret, &endpoint, &sealed).await;

    for (status, code) in [(404, None), (503, Some("UNAVAILABLE")), (404, Some("UNREGISTERED"))] {
        let detail = code
            .map(|code| json!({ "@type": "type.googleapis.com/google.firebase.fcm.v1.FcmError", "errorCode": code }));
        let error = json!({ "error": { "code": status, "details": Vec::from_iter(detail) } });
        service.queue_response((StatusCode::from_u16(status).unwrap(), error.to_string()));
    }
    for (id, attempt_count) in [(1, 1), (2, 2)] {
        fixture.wake_handle(handle, id).await;
        for _ in 0..attempt_count {
            let sealed = decode_body(&service.receive_request().await.1, "/message/data/selkie").1;
            assert_eq!(summarize_wakes(&open_wakes(&secret, &sealed)), (id.into(), vec![id]));
        }
    }
    fixture.wait_for_metric("gone_endpoints_total 1").await;
    assert!(login.requests.try_recv().is_err());
}
