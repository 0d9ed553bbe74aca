use std::time::Duration;

use axum::http::StatusCode;
use selkie_protocol::push::{Handle, MAX_BATCH_TOKENS, PushCursor, TOKEN_BYTES};
use selkie_protocol::{Epoch, RelayKeys, wire};

use crate::fixture::*;

#[tokio::test]
async fn forged_stale_and_replayed_tokens_wake_nobody_and_displace_nothing() {
    let (mut fixture, mut service, secret) = (Fixture::start().await, MockService::start().await, create_secret(1));
    let (handle, epoch) = (fixture.register_device(&secret, &mut service).await, get_epoch());
    let token = fixture.seal_token(handle, epoch, 1);
    let mut forged = token;
    forged[TOKEN_BYTES - 1] ^= 1;
    let [stale, premature] = [epoch.0 - 6, epoch.0 + 5].map(|epoch| fixture.seal_token(handle, Epoch(epoch), 2));
    fixture.forward_tokens(&[forged, [0; _], stale, premature, fixture.seal_token(Handle([0; 16]), epoch, 3)]).await;
    fixture.forward_tokens(&[token, token, fixture.seal_token(handle, epoch, 1)]).await;
    assert_eq!(summarize_wakes(&service.receive_wakes(&secret).await), (1, vec![1]));
    fixture.wait_for_metric("delivered_pushes_total 1").await;
    // Its answer follows the commit of the delivery.
    assert_eq!(fixture.set_handles(&secret, &[[0; 3]]).await.unwrap().1.last_number, 1);
    fixture.restart_gateway().await;
    fixture.forward_tokens(&[token]).await;
    fixture.wake_handle(handle, 4).await;
    assert_eq!(summarize_wakes(&service.receive_wakes(&secret).await), (2, vec![4]));
}

#[tokio::test]
async fn only_a_relay_of_the_directory_gets_a_link_and_only_one_and_only_for_valid_batches() {
    let fixture = Fixture::start().await;
    let relay_keys = &fixture.network.relay_keys[1];
    assert!(!exchange_batch(&mut fixture.connect_relay(&RelayKeys::from_seed(&[200; 32])).await, Vec::new()).await);
    for (byte_count, is_valid) in
        [(MAX_BATCH_TOKENS * TOKEN_BYTES, true), ((MAX_BATCH_TOKENS + 1) * TOKEN_BYTES, false), (79, false)]
    {
        assert_eq!(exchange_batch(&mut fixture.connect_relay(relay_keys).await, vec![7; byte_count]).await, is_valid);
    }
    let mut first_link = fixture.connect_relay(relay_keys).await;
    assert!(exchange_batch(&mut first_link, Vec::new()).await);
    let mut second_link = fixture.connect_relay(relay_keys).await;
    assert!(exchange_batch(&mut second_link, Vec::new()).await);
    fixture.wait_for_metric("linked_relays 1").await;
    assert!(!exchange_batch(&mut first_link, Vec::new()).await);
}

#[tokio::test]
async fn push_is_repeated_after_429_and_503_and_after_a_restart() {
    let (mut fixture, mut service, secret) = (Fixture::start().await, MockService::start().await, create_secret(1));
    let handle = fixture.register_device(&secret, &mut service).await;
    service.queue_response(StatusCode::SERVICE_UNAVAILABLE);
    service.queue_response((StatusCode::TOO_MANY_REQUESTS, [("retry-after", "3000")]));
    fixture.wake_handle(handle, 1).await;
    for _ in 0..2 {
        assert_eq!(summarize_wakes(&service.receive_wakes(&secret).await), (1, vec![1]));
    }
    fixture.wait_for_metric("retried_pushes_total 2").await;
    fixture.wake_handle(handle, 2).await;
    fixture.restart_gateway().await;
    assert_eq!(summarize_wakes(&service.receive_wakes(&secret).await), (2, vec![1, 2]));
}

#[tokio::test]
async fn gone_endpoint_is_forgotten_and_a_new_one_keeps_the_handles() {
    let (fixture, mut service, secret) = (Fixture::start().await, MockService::start().await, create_secret(1));
    let handle = fixture.register_device(&secret, &mut service).await;
    service.queue_response(StatusCode::GONE);
    fixture.wake_handle(handle, 1).await;
    service.receive_request().await;
    fixture.wait_for_metric("gone_endpoints_total 1").await;
    assert!(fixture.set_handles(&secret, &[[0; 3]]).await.unwrap().1.endpoint_hash.is_empty());
    assert!(fixture.register_device(&secret, &mut service).await == handle);
    fixture.wake_handle(handle, 2).await;
    assert_eq!(summarize_wakes(&service.receive_wakes(&secret).await), (2, vec![2]));
}

#[tokio::test]
async fn lost_journal_shows_as_a_gap_although_the_number_repeats_and_a_restart_does_not() {
    let (mut fixture, mut service, secret) = (Fixture::start().await, MockService::start().await, create_secret(1));
    let (handle, mut cursor) = (fixture.register_device(&secret, &mut service).await, PushCursor::default());
    for (id, loses_journal) in [(1, false), (2, true), (3, false)] {
        if loses_journal {
            for name in ["wakes.sqlite", "wakes.sqlite-wal", "wakes.sqlite-shm"] {
                std::fs::remove_file(fixture.config.data_directory.join(name)).unwrap();
            }
        }
        fixture.restart_gateway().await;
        fixture.wake_handle(handle, id).await;
        let list = service.receive_wakes(&secret).await;
        let (wakes, has_gap) = cursor.advance(&list);
        assert_eq!((wakes.len(), has_gap), (1, loses_journal), "push {id}");
        fixture.wait_for_metric("delivered_pushes_total 1").await;
        // Its answer follows the commit of the delivery.
        fixture.set_handles(&secret, &[[0; 3]]).await.unwrap();
    }
}

#[tokio::test]
async fn second_gateway_on_one_data_directory_is_refused() {
    let fixture = Fixture::start().await;
    let error =
        selkie_gateway::run(fixture.config.clone(), fixture.keys.clone(), std::future::pending()).await.unwrap_err();
    assert!(error.to_string().contains("another gateway uses"), "{error}");
}

#[tokio::test]
async fn outage_shows_as_one_gap_also_in_a_repeated_push() {
    let (mut fixture, mut service, secret) = (Fixture::start().await, MockService::start().await, create_secret(1));
    let (handle, mut cursor) = (fixture.register_device(&secret, &mut service).await, PushCursor::default());
    // The phone gets this push, although the gateway has to repeat it.
    service.queue_response((StatusCode::TOO_MANY_REQUESTS, [("retry-after", "3000")]));
    fixture.wake_handle(handle, 1).await;
    assert!(!cursor.advance(&service.receive_wakes(&secret).await).1);
    fixture.config.min_outage_duration = Duration::ZERO;
    fixture.restart_gateway().await;
    assert!(cursor.advance(&service.receive_wakes(&secret).await).1, "the push after the outage has no gap");
    fixture.wait_for_metric("delivered_pushes_total 1").await;
    // Its answer follows the commit of the delivery.
    assert_eq!(fixture.set_handles(&secret, &[[0; 3]]).await.unwrap().1.last_number, cursor.last_number);
    fixture.config.min_outage_duration = Duration::MAX;
    fixture.restart_gateway().await;
    fixture.wake_handle(handle, 2).await;
    let list = service.receive_wakes(&secret).await;
    assert!(cursor.advance(&list) == (&list.wakes[..], false));
}

#[tokio::test]
async fn losses_of_two_forwarders_show_as_a_gap_and_those_of_one_do_not() {
    let (fixture, mut service, secret) = (Fixture::start().await, MockService::start().await, create_secret(1));
    let (handle, mut cursor) = (fixture.register_device(&secret, &mut service).await, PushCursor::default());
    for (id, (relay_index, expects_gap)) in (1..).zip([(1, false), (1, false), (2, true), (2, false)]) {
        let mut link = fixture.connect_relay(&fixture.network.relay_keys[relay_index]).await;
        link.sender().send_frame(&wire::TokenBatch { has_lost_tokens: true, ..Default::default() }).unwrap();
        apply_timeout(link.receive_frame::<wire::TokenAcknowledgement>()).await.unwrap().unwrap();
        fixture.wake_handle(handle, id).await;
        assert_eq!(cursor.advance(&service.receive_wakes(&secret).await).1, expects_gap, "push {id}");
    }
}
