//! The metrics of one poll. Each poll builds them anew, so no series outlives its relay or its label.

use std::sync::atomic::AtomicU64;

use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::registry::Registry;

pub(super) type Labels = Vec<(&'static str, String)>;

pub(super) struct Snapshot {
    pub registry: Registry,
}

impl Snapshot {
    pub fn new() -> Self {
        Self { registry: Registry::with_prefix("selkie_network") }
    }

    pub fn add_gauge(&mut self, name: &str, help: &str, value: impl Into<f64>) {
        self.registry.register(name, help, ConstGauge::new(value.into()));
    }

    pub fn add_gauges<V: Into<f64>>(&mut self, name: &str, help: &str, samples: impl IntoIterator<Item = (Labels, V)>) {
        let family = Family::<Labels, Gauge<f64, AtomicU64>>::default();
        for (labels, value) in samples {
            family.get_or_create(&labels).set(value.into());
        }
        self.registry.register(name, help, family);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A relay chooses the text of its version.
    #[test]
    fn label_value_cannot_end_its_quotes() {
        let (mut snapshot, mut text) = (Snapshot::new(), String::new());
        snapshot.add_gauges("relay_info", "Help", [(vec![("version", "\\\"} 1\nup 1".into())], true)]);
        prometheus_client::encoding::text::encode_registry(&mut text, &snapshot.registry).unwrap();
        assert_eq!(text.lines().last(), Some(r#"selkie_network_relay_info{version="\\\"} 1\nup 1"} 1.0"#));
    }
}
