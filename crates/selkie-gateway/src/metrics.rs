//! Prometheus metrics. Every series is a total; none names a device or a relay.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use axum::Router;
use axum::http::StatusCode;
use axum::http::header::CONTENT_TYPE;
use axum::routing::get;
use prometheus_client::encoding::text::encode;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::gauge;
use prometheus_client::registry::{Metric, Registry};
use tokio::net::TcpListener;

const MAX_CONNECTION_COUNT: usize = 64;

type Gauge = gauge::Gauge<u64, AtomicU64>;

pub(crate) struct Metrics {
    registry: Registry,
    pub listed: Gauge,
    pub stale_directory: Gauge,
    pub linked_relays: Gauge,
    pub devices: Gauge,
    pub waiting_devices: Gauge,
    pub received_tokens: Counter,
    pub opened_tokens: Counter,
    pub stale_tokens: Counter,
    pub wakes: Counter,
    pub delivered_pushes: Counter,
    pub retried_pushes: Counter,
    pub failed_pushes: Counter,
    pub gone_endpoints: Counter,
    pub refused_requests: Counter,
}

fn register_metric<M: Metric + Clone + Default>(registry: &mut Registry, name: &str, help: &str) -> M {
    let metric = M::default();
    registry.register(name, help, metric.clone());
    metric
}

impl Metrics {
    pub fn new() -> Self {
        let mut owned_registry = Registry::with_prefix("selkie_gateway");
        let registry = &mut owned_registry;
        Self {
            listed: register_metric(registry, "listed", "1 if the network's directory lists the gateway"),
            stale_directory: register_metric(registry, "stale_directory", "1 if no relay supplies the directory"),
            linked_relays: register_metric(registry, "linked_relays", "Relays that are connected"),
            devices: register_metric(registry, "devices", "Registered devices"),
            waiting_devices: register_metric(registry, "waiting_devices", "Devices with a recent or pending push"),
            received_tokens: register_metric(registry, "received_tokens", "Tokens, with copies and padding"),
            opened_tokens: register_metric(registry, "opened_tokens", "Tokens for this gateway"),
            stale_tokens: register_metric(registry, "stale_tokens", "Opened tokens of a past or future epoch"),
            wakes: register_metric(registry, "wakes", "New tokens for a registered handle"),
            delivered_pushes: register_metric(registry, "delivered_pushes", "Pushes that a service has accepted"),
            retried_pushes: register_metric(registry, "retried_pushes", "Attempts that have to be repeated"),
            failed_pushes: register_metric(registry, "failed_pushes", "Pushes that a service has refused for good"),
            gone_endpoints: register_metric(registry, "gone_endpoints", "Endpoints that were forgotten"),
            refused_requests: register_metric(registry, "refused_requests", "Phones' requests that were refused"),
            registry: owned_registry,
        }
    }
}

pub(crate) async fn serve_metrics(metrics: Arc<Metrics>, listener: TcpListener) {
    let stale_directory = metrics.stale_directory.clone();
    let get_health = async move || match stale_directory.get() {
        0 => (StatusCode::OK, "ok\n"),
        _ => (StatusCode::SERVICE_UNAVAILABLE, "no relay supplies the directory\n"),
    };
    let get_metrics = async move || {
        let mut text = String::new();
        encode(&mut text, &metrics.registry).expect("writing to a String cannot fail");
        ([(CONTENT_TYPE, "application/openmetrics-text; version=1.0.0; charset=utf-8")], text)
    };
    let router = Router::new().route("/metrics", get(get_metrics)).route("/health", get(get_health));
    selkie_registry::serve_http(listener, router, MAX_CONNECTION_COUNT).await;
}
