use std::time::SystemTime;

use axum::http::StatusCode;
use data_encoding::BASE64URL_NOPAD;
use selkie_protocol::RejectionCode::{
    AdmissionInUse, BadCertificate, BadProof, Malformed, QuotaExceeded, StaleRoot, Unauthorized, Unreachable,
};
use selkie_protocol::push::Handle;
use selkie_protocol::wire::{self, gateway_request, push_endpoint::Service};
use selkie_protocol::{ADMISSION_ROOT_AGE, Timestamp};

use crate::fixture::*;

#[tokio::test]
async fn request_has_the_headers_of_rfc_8030_and_a_valid_vapid_token() {
    let (fixture, mut service, secret) = (Fixture::start().await, MockService::start().await, create_secret(1));
    fixture.test_endpoint(&secret, &secret.build_web_push_endpoint(format!("{}/a?b=c", service.url))).await.unwrap();
    let (parts, _) = service.receive_request().await;
    assert_eq!((parts.method.as_str(), parts.uri.to_string().as_str()), ("POST", "/a?b=c"));
    for (name, expected) in [("content-encoding", "aes128gcm"), ("ttl", "604800"), ("urgency", "high")] {
        assert_eq!(parts.headers[name], expected);
    }
    let authorization = parts.headers["authorization"].to_str().unwrap();
    let (token, key) = authorization.strip_prefix("vapid t=").unwrap().split_once(", k=").unwrap();
    assert_eq!(key, selkie_gateway::derive_vapid_public_key(&fixture.keys));
    let [header, claims] = verify_jwt(token, &BASE64URL_NOPAD.decode(key.as_bytes()).unwrap());
    assert!(
        header["alg"] == "ES256" && claims["aud"] == service.url.as_str() && claims["sub"] == "mailto:push@example.org"
    );
    assert!((60..24 * 60).contains(&(claims["exp"].as_u64().unwrap() / 60 - get_epoch().0)));
}

#[tokio::test]
async fn code_is_valid_only_for_its_device_and_endpoint() {
    let (fixture, mut service) = (Fixture::start().await, MockService::start().await);
    let (secret, stranger) = (create_secret(1), create_secret(2));
    let [endpoint, other_endpoint] =
        ["a", "b"].map(|path| secret.build_web_push_endpoint(format!("{}/{path}", service.url)));
    fixture.test_endpoint(&secret, &endpoint).await.unwrap();
    let code = open_code(&secret, &service.receive_request().await.1);
    for (secret, endpoint, code) in
        [(&secret, &endpoint, [0; 16]), (&secret, &other_endpoint, code), (&stranger, &endpoint, code)]
    {
        expect_refusal(fixture.set_endpoint(secret, endpoint, code).await, Unauthorized, "code");
        expect_refusal(fixture.set_handles(secret, &[[0; 3]]).await, Unauthorized, "not registered");
    }
    for _ in 0..2 {
        assert_eq!(
            fixture.set_endpoint(&secret, &endpoint, code).await.unwrap().endpoint_hash,
            endpoint.compute_hash()
        );
    }
    fixture.wait_for_metric("devices 1").await;
}

#[tokio::test]
async fn device_replaces_throttles_and_deletes_handles_and_moves_without_new_ones() {
    let (fixture, mut service, secret) = (Fixture::start().await, MockService::start().await, create_secret(1));
    let first = fixture.register_device(&secret, &mut service).await;
    let (old, _) = fixture.set_handles(&secret, &[[0, 0, 0], [1, 0, 0], [2, 0, 0], [3, 0, 0]]).await.unwrap();
    let (new, _) = fixture.set_handles(&secret, &[[0, 0, 0], [1, 1, 0], [2, 0, 3600]]).await.unwrap();
    assert!([old[0], new[0]] == [first; 2] && old[1] != new[1] && old[2] == new[2]);
    for (handle, id) in [(old[1], 1), (old[3], 2), (new[2], 3)] {
        fixture.wake_handle(handle, id).await;
    }
    assert_eq!(summarize_wakes(&service.receive_wakes(&secret).await), (1, vec![3]));
    fixture.wake_handle(new[2], 4).await;
    fixture.wake_handle(new[1], 5).await;
    let list = service.receive_wakes(&secret).await;
    assert_eq!((summarize_wakes(&list), list.wakes[0].slot), ((2, vec![5]), 1));

    let mut next_service = MockService::start().await;
    assert!(fixture.register_device(&secret, &mut next_service).await == first);
    fixture.wake_handle(first, 6).await;
    assert_eq!(summarize_wakes(&next_service.receive_wakes(&secret).await), (3, vec![6]));
    fixture.call(&secret, gateway_request::Body::Unregister(wire::Unregister {})).await.unwrap();
    fixture.wake_handle(first, 7).await;
    fixture.wait_for_metric("wakes_total 4").await;
    fixture.wait_for_metric("devices 0").await;
}

/// Every address here is that of the test's own server.
#[tokio::test]
async fn private_endpoint_is_refused_by_address_by_name_and_behind_a_redirect() {
    let (mut fixture, mut service, secret) = (Fixture::start().await, MockService::start().await, create_secret(1));
    let mut target = MockService::start().await;
    service.queue_response((StatusCode::TEMPORARY_REDIRECT, [("location", target.url.clone())]));
    let by_name = secret.build_web_push_endpoint(service.url.replace("127.0.0.1", "localhost"));
    expect_refusal(fixture.test_endpoint(&secret, &by_name).await, Malformed, "307");
    service.receive_request().await;
    let handle = fixture.register_device(&secret, &mut service).await;

    fixture.config.allowed_networks = vec!["127.9.0.0/16".parse().unwrap()];
    fixture.restart_gateway().await;
    for endpoint in [secret.build_web_push_endpoint(service.url.clone()), by_name] {
        expect_refusal(fixture.test_endpoint(&secret, &endpoint).await, Malformed, "private address");
    }
    fixture.wake_handle(handle, 1).await;
    fixture.wait_for_metric("failed_pushes_total 1").await;
    assert!(service.requests.try_recv().is_err() && target.requests.try_recv().is_err());
}

#[tokio::test]
async fn bad_requests_are_refused_with_their_cause() {
    let (fixture, mut service, secret) = (Fixture::start().await, MockService::start().await, create_secret(1));
    let build_web_push = |url: String| secret.build_web_push_endpoint(url).service;
    let bad_key = wire::WebPushEndpoint {
        url: service.url.clone(),
        public_key: vec![4; 65].into(),
        auth_secret: vec![0; 16].into(),
    };
    for (service, expected) in [
        (None, "service"),
        (build_web_push("no URL".into()), "url"),
        (build_web_push(format!("{}/{}", service.url, "a".repeat(1024))), "above 1024"),
        (Some(Service::WebPush(bad_key)), "P-256"),
        (Some(Service::ApnsToken("ab".into())), "not configured for APNs"),
        (Some(Service::FcmToken("ab".into())), "not configured for FCM"),
    ] {
        expect_refusal(fixture.test_endpoint(&secret, &wire::PushEndpoint { service }).await, Malformed, expected);
    }
    let (_socket, closed_address) = reserve_port();
    let closed = secret.build_web_push_endpoint(format!("http://{closed_address}/"));
    expect_refusal(fixture.test_endpoint(&secret, &closed).await, Unreachable, "test push");
    fixture.register_device(&secret, &mut service).await;
    let too_many = Vec::from_iter((0..65).map(|slot| [slot, 0, 0]));
    for settings in [&too_many[..], &[[256, 0, 0]], &[[1, 0, 0], [1, 1, 0]], &[[0, 0, 86_401]]] {
        expect_refusal(fixture.set_handles(&secret, settings).await, Malformed, "");
    }
    for secret_bytes in [31, 5000] {
        let mut link = fixture.connect_phone().await;
        link.sender()
            .send_frame(&wire::GatewayRequest { device_secret: vec![0; secret_bytes].into(), body: None })
            .unwrap();
        expect_refusal(read_response(&mut link).await, Malformed, "bytes");
    }
}

#[tokio::test]
async fn test_pushes_are_limited_by_endpoint_and_by_nullifier() {
    let (fixture, service) = (Fixture::start().await, MockService::start().await);
    for index in 0..15 {
        let (secret, path) =
            (create_secret(if index < 14 { 16 * index } else { 1 }), if index <= 10 { "victim" } else { "other" });
        let endpoint = secret.build_web_push_endpoint(format!("{}/{path}#{index}", service.url));
        let request = wire::TestEndpoint { replaces_device: true, ..fixture.prove_membership(&secret) };
        match (index, fixture.request_test(&secret, &endpoint, request).await) {
            (10, result) => expect_refusal(result, QuotaExceeded, "the endpoint"),
            (12 | 13, result) => expect_refusal(result, QuotaExceeded, "the nullifier"),
            (_, result) => result.unwrap(),
        }
    }
}

#[tokio::test]
async fn requests_without_a_membership_cause_no_push_and_use_up_no_limit() {
    let (fixture, mut service, secret) = (Fixture::start().await, MockService::start().await, create_secret(1));
    let (endpoint, valid) =
        (secret.build_web_push_endpoint(format!("{}/device", service.url)), fixture.prove_membership(&secret));
    let (now, root) = (Timestamp::from(SystemTime::now()), valid.proof.clone().unwrap().root);
    let mut unsigned = valid.checkpoint.clone().unwrap();
    unsigned.signatures.truncate(1);
    let other_root = fixture.sign_root(&[0; 32], now);
    let old_root = fixture.sign_root(&root, now - ADMISSION_ROOT_AGE * 2);
    for _ in 0..4 {
        for (request, code, expected) in [
            (wire::TestEndpoint::default(), Malformed, "proof"),
            (wire::TestEndpoint { checkpoint: Some(unsigned.clone()), ..valid.clone() }, BadCertificate, "signatures"),
            (wire::TestEndpoint { checkpoint: Some(other_root.clone()), ..valid.clone() }, StaleRoot, "root"),
            (wire::TestEndpoint { checkpoint: Some(old_root.clone()), ..valid.clone() }, StaleRoot, "root"),
            (wire::TestEndpoint { nullifier: vec![1; 32].into(), ..valid.clone() }, BadProof, "proof"),
        ] {
            expect_refusal(fixture.request_test(&secret, &endpoint, request).await, code, expected);
        }
    }
    assert!(service.requests.try_recv().is_err());
    fixture.test_endpoint(&secret, &endpoint).await.unwrap();
    let code = open_code(&secret, &service.receive_request().await.1).to_vec().into();
    let request = wire::SetEndpoint { endpoint: Some(endpoint), code, nullifier: vec![1; 32].into() };
    expect_refusal(fixture.call(&secret, gateway_request::Body::SetEndpoint(request)).await, Unauthorized, "code");
}

#[tokio::test]
async fn one_nullifier_registers_one_device() {
    let (mut fixture, mut service) = (Fixture::start().await, MockService::start().await);
    let (first, second) = (create_secret(1), create_secret(17));
    fixture.register_device(&first, &mut service).await;
    fixture.restart_gateway().await;
    let endpoint = second.build_web_push_endpoint(service.url.clone());
    expect_refusal(fixture.test_endpoint(&second, &endpoint).await, AdmissionInUse, "another device");
    let request = wire::TestEndpoint { replaces_device: true, ..fixture.prove_membership(&second) };
    fixture.request_test(&second, &endpoint, request).await.unwrap();
    fixture.finish_registration(&second, &endpoint, &service.receive_request().await.1).await;
    expect_refusal(fixture.set_handles(&first, &[[0; 3]]).await, Unauthorized, "not registered");
    fixture.wait_for_metric("devices 1").await;
}

#[tokio::test]
async fn shared_handle_wakes_each_device_that_still_has_it() {
    let (fixture, seed) = (Fixture::start().await, [7; 32]);
    let mut devices = [(create_secret(1), MockService::start().await), (create_secret(2), MockService::start().await)];
    for (secret, service) in &mut devices {
        fixture.register_device(secret, service).await;
        let settings = vec![wire::HandleSetting { shared_seed: seed.to_vec().into(), ..Default::default() }];
        let status = fixture.call(secret, gateway_request::Body::SetHandles(wire::SetHandles { settings })).await;
        assert_eq!(status.unwrap().handles, Handle::from_shared_seed(&seed).0[..]);
    }
    fixture.wake_handle(Handle::from_shared_seed(&seed), 1).await;
    for (secret, service) in &mut devices {
        assert_eq!(summarize_wakes(&service.receive_wakes(secret).await), (1, vec![1]));
    }
    let [(first, _), (second, service)] = &mut devices;
    fixture.set_handles(first, &[]).await.unwrap();
    fixture.wake_handle(Handle::from_shared_seed(&seed), 2).await;
    assert_eq!(summarize_wakes(&service.receive_wakes(second).await), (2, vec![2]));
    fixture.wait_for_metric("wakes_total 3").await;
}
