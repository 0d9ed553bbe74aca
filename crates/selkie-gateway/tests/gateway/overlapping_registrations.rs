//! Registrations between their test pushes and their confirmations. Secrets 1 and 17 select the same nullifier.

use axum::http::StatusCode;
use selkie_protocol::REGISTRATION_LIMIT;
use selkie_protocol::RejectionCode::{AdmissionInUse, Unreachable};
use selkie_protocol::push::Handle;
use selkie_protocol::wire::{self, gateway_request};

use crate::fixture::*;

#[tokio::test]
async fn test_push_reserves_its_nullifier_unless_it_fails() {
    let (fixture, mut service) = (Fixture::start().await, MockService::start().await);
    let [first, second] = [1, 17].map(create_secret);
    let endpoint = first.build_web_push_endpoint(service.url.clone());
    service.queue_response(StatusCode::SERVICE_UNAVAILABLE);
    expect_refusal(fixture.test_endpoint(&second, &endpoint).await, Unreachable, "503");
    service.receive_request().await;
    fixture.test_endpoint(&first, &endpoint).await.unwrap();
    expect_refusal(fixture.test_endpoint(&second, &endpoint).await, AdmissionInUse, "another device");
    fixture.finish_registration(&first, &endpoint, &service.receive_request().await.1).await;
    fixture.call(&first, gateway_request::Body::Unregister(wire::Unregister {})).await.unwrap();
    fixture.register_device(&second, &mut service).await;
}

#[tokio::test]
async fn late_confirmation_evicts_no_device_after_a_restart() {
    let (mut fixture, mut service) = (Fixture::start().await, MockService::start().await);
    let [first, second] = [1, 17].map(create_secret);
    let endpoint = first.build_web_push_endpoint(service.url.clone());
    fixture.test_endpoint(&first, &endpoint).await.unwrap();
    let code = open_code(&first, &service.receive_request().await.1);
    fixture.restart_gateway().await;
    fixture.register_device(&second, &mut service).await;
    expect_refusal(fixture.set_endpoint(&first, &endpoint, code).await, AdmissionInUse, "another device");
    fixture.set_handles(&second, &[[0; 3]]).await.unwrap();
    fixture.wait_for_metric("devices 1").await;
}

#[tokio::test]
async fn first_test_push_confirms_a_repeated_registration_with_another_nullifier() {
    let (fixture, mut service, secret) = (Fixture::start().await, MockService::start().await, create_secret(1));
    let endpoint = secret.build_web_push_endpoint(service.url.clone());
    fixture.request_test(&secret, &endpoint, fixture.prove_membership(&create_secret(2))).await.unwrap();
    fixture.test_endpoint(&secret, &endpoint).await.unwrap();
    for _ in 0..2 {
        fixture.finish_registration(&secret, &endpoint, &service.receive_request().await.1).await;
    }
    fixture.register_device(&create_secret(2), &mut service).await;
    fixture.wait_for_metric("devices 2").await;
}

#[tokio::test]
async fn undelivered_test_pushes_do_not_lock_the_endpoint() {
    let (fixture, mut service, secret) = (Fixture::start().await, MockService::start().await, create_secret(1));
    let endpoint = secret.build_web_push_endpoint(format!("{}/device", service.url));
    for _ in 0..10 {
        service.queue_response(StatusCode::INSUFFICIENT_STORAGE);
        expect_refusal(fixture.test_endpoint(&secret, &endpoint).await, Unreachable, "507");
        service.receive_request().await;
    }
    fixture.register_device(&secret, &mut service).await;
}

#[tokio::test]
async fn shared_handle_wakes_all_devices_of_a_member() {
    let (mut fixture, service, seed) = (Fixture::create(), MockService::start().await, [7; 32]);
    let secrets = Vec::from_iter((0..REGISTRATION_LIMIT as u8).map(create_secret));
    let devices = secrets.iter().map(|secret| (secret.clone(), secret.build_web_push_endpoint(service.url.clone())));
    selkie_gateway::import_devices(&fixture.config.data_directory, &fixture.keys, devices).unwrap();
    fixture.restart_gateway().await;
    for secret in &secrets {
        let settings = vec![wire::HandleSetting { shared_seed: seed.to_vec().into(), ..Default::default() }];
        fixture.call(secret, gateway_request::Body::SetHandles(wire::SetHandles { settings })).await.unwrap();
    }
    fixture.wake_handle(Handle::from_shared_seed(&seed), 1).await;
    fixture.wait_for_metric(&format!("delivered_pushes_total {REGISTRATION_LIMIT}")).await;
}
