//! Serves the metrics and the health endpoints over HTTP.

use std::sync::Arc;

use axum::Router;
use axum::extract::State;
use axum::http::{StatusCode, header};
use axum::response::IntoResponse;
use axum::routing::get;
use prometheus_client::encoding::text::encode;
use tokio::net::TcpListener;

use super::Shared;
use super::dial_back::{Dialability, describe_failure};

const CONTENT_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";
const MAX_CONNECTION_COUNT: usize = 64;

/// Serves on the core's thread, so `/health` stops answering if the core hangs.
pub(super) async fn serve_metrics(shared: Arc<Shared>, listener: TcpListener) {
    let router = Router::new()
        .route("/metrics", get(get_metrics))
        .route("/health", get(async || "ok\n"))
        .route("/ready", get(get_readiness))
        .with_state(shared);
    selkie_registry::serve_http(listener, router, MAX_CONNECTION_COUNT).await;
}

async fn get_metrics(State(shared): State<Arc<Shared>>) -> impl IntoResponse {
    let mut text = String::new();
    encode(&mut text, &shared.metrics.registry).expect("writing to a String cannot fail");
    ([(header::CONTENT_TYPE, CONTENT_TYPE)], text)
}

async fn get_readiness(State(shared): State<Arc<Shared>>) -> impl IntoResponse {
    match (&*shared.dialability.lock(), shared.metrics.ready.get()) {
        (Dialability::Undialable(error), _) => {
            (StatusCode::SERVICE_UNAVAILABLE, format!("not ready: {}\n", describe_failure(error)))
        }
        (_, 0) => (StatusCode::SERVICE_UNAVAILABLE, "not ready\n".into()),
        _ => (StatusCode::OK, "ready\n".into()),
    }
}
