//! Prometheus metrics. Every series is a total for the relay; none has a label that names a
//! member, phone, channel or peer.

use std::sync::atomic::{AtomicU64, Ordering};

use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge;
use prometheus_client::registry::Registry;
use selkie_protocol::{Directory, Epoch, RejectionCode, RelayId};

use super::RelayStatus;
use crate::Counters;

type Gauge<T = u64> = gauge::Gauge<T, AtomicU64>;

macro_rules! define_metrics {
    ($($name:ident: $type:ty = $help:literal,)*) => {
        pub(super) struct Metrics {
            pub(super) registry: Registry,
            $(pub(super) $name: $type,)*
        }

        impl Metrics {
            pub(super) fn new() -> Self {
                let mut registry = Registry::with_prefix("selkie");
                $(
                    let $name = <$type>::default();
                    registry.register(stringify!($name), $help, $name.clone());
                )*
                Self { registry, $($name,)* }
            }
        }
    };
}

define_metrics! {
    ready: Gauge = "1 if the relay has a checkpoint, votes, stores and can be dialed",
    undialable: Gauge = "1 if three other relays in a row have failed to dial the relay",
    joining: Gauge = "1 if the relay waits for the first epoch after its admission or suspension",
    suspended: Gauge = "1 if the registry has suspended the relay, and not yet published its return",
    departed: Gauge = "1 if the relay has been removed from the roster",
    upgrade_due: Gauge = "1 if the operator has activated a protocol version that the relay lacks",
    registry_leader: Gauge = "1 if the relay is the registry's leader",
    unlinked_replicas: Gauge = "Other registry replicas to which there is no link",
    standby_replicas: Gauge = "Relays that may replace a failed registry replica",
    backup_age_seconds: Gauge = "Time since the registry replica's last backup or its start; 0 on other relays",
    chain_height: Gauge = "Height of the newest checkpoint",
    roster_relays: Gauge = "Relays in the current epoch's roster",
    linked_peers: Gauge = "Relays of the current epoch's roster to which there is a link",
    member_connections: Gauge = "Admitted phone connections",
    unauthenticated_connections: Gauge = "Phone connections that are not admitted",
    repair_backlog_epochs: Gauge = "Epochs for which the store lacks messages, or cannot tell yet",
    lost_epochs: Gauge = "Epochs that the store cannot complete from the reachable relays",
    disk_used_bytes: Gauge = "Size of the data directory",
    disk_budget_bytes: Gauge = "Configured maximum size of the data directory",
    disk_shortfall_bytes: Gauge = "By how much the file system is too small for the disk budget",
    disk_pressure_ratio: Gauge<f64> = "How far writes are ahead of what the disk sustains; refusals start at 0.37",
    shard_bytes: Gauge = "Size of the shards of attachments in the data directory",
    shard_pressure_ratio: Gauge<f64> = "How far shards are ahead of what the spare disk sustains; refusals start at 0.5",
    over_budget: Gauge = "1 if writes keep waiting for the bandwidth budget, or little of the monthly traffic is left",
    marked: Gauge = "1 if the checkpoint marks the relay as slow, so that phones avoid it",
    stall_wait_seconds: Gauge<f64> = "How long a frame waits on average because the machine stalls; other relays avoid it from 0.005",
    clock_offset_seconds: Gauge<f64> = "The wall clock minus the network time",
    sent_bytes: Counter = "Bytes of frames to relays and phones",
    verified_proofs: Counter = "Message and admission proofs verified, valid or not",
    accepted_messages: Counter = "Messages that the relay coordinated to acceptance",
    stored_messages: Counter = "Messages written to the store",
    deliveries: Counter = "Messages sent to subscribers and readers",
    certified_parts: Counter = "Parts of attachments that the relay coordinated to a certificate",
    stored_shards: Counter = "Shards written to the disk",
    served_shards: Counter = "Shards sent to readers",
    forwarded_tokens: Counter = "Push tokens that a gateway has acknowledged",
    dropped_tokens: Counter = "Push tokens dropped because a gateway was unreachable or a store sent too many",
    rejections: Family<[(&'static str, String); 1], Counter> = "Phones' requests refused, by code",
    accepted_connections: Counter = "TCP connections accepted",
    accept_errors: Counter = "Failed accept calls, usually for lack of file descriptors",
    accept_pauses: Counter = "Times that accepting connections used up its CPU budget",
    credited_connections: Counter = "Connections that bypassed the public queue by a pass or their host's recent admission",
    failed_handshakes: Counter = "Inbound TLS handshakes that failed, timed out or showed an unknown relay key",
    shed_connections: Counter = "Unauthenticated connections closed because their share of resources was used up",
    shed_requests: Counter = "Requests refused because a bandwidth budget was used up",
}

impl Metrics {
    pub(super) fn record_status(&self, status: &RelayStatus) {
        self.ready.set(status.is_ready.into());
        self.registry_leader.set(status.is_registry_leader.into());
        self.chain_height.set(status.chain_height);
        set_total(&self.sent_bytes, status.sent_bytes);
    }

    pub(super) fn record_roster(
        &self,
        directory: &Directory,
        epoch: Epoch,
        own_id: RelayId,
        linked_ids: impl Iterator<Item = RelayId>,
    ) {
        let linked_ids = Vec::from_iter(linked_ids);
        let is_unlinked = |relay_id: &RelayId| *relay_id != own_id && !linked_ids.contains(relay_id);
        self.unlinked_replicas.set(directory.replicas().ids().filter(is_unlinked).count() as u64);
        self.standby_replicas.set(directory.standby_ids().len() as u64);
        let linked_relays = linked_ids.iter().filter_map(|&relay_id| directory.get_relay(relay_id));
        self.linked_peers.set(linked_relays.filter(|relay| relay.is_active(epoch)).count() as u64);
        self.roster_relays.set(directory.relays().filter(|relay| relay.is_active(epoch)).count() as u64);
        self.upgrade_due.set(directory.versions().find_unsupported().is_some().into());
        let own_entry = directory.get_relay(own_id);
        self.joining.set(own_entry.is_some_and(|relay| relay.is_staying() && !relay.is_active(epoch)).into());
        self.departed.set(own_entry.is_some_and(|relay| relay.is_removed(epoch)).into());
        let is_suspended = own_entry.is_some_and(|relay| relay.end_epoch.is_none() && !relay.is_staying());
        match (self.suspended.set(is_suspended.into()) == 1, is_suspended) {
            (false, true) => {
                tracing::warn!("the registry has suspended this relay, which returns by itself if it keeps running")
            }
            (true, false) => tracing::info!("this relay's suspension ends with the lease"),
            _ => {}
        }
    }

    pub(super) fn record_counters(&self, counters: &Counters) {
        set_total(&self.verified_proofs, counters.verified_proofs);
        set_total(&self.accepted_messages, counters.accepted_messages);
        set_total(&self.stored_messages, counters.stored_messages);
        set_total(&self.deliveries, counters.deliveries);
        set_total(&self.certified_parts, counters.certified_parts);
        set_total(&self.stored_shards, counters.stored_shards);
        set_total(&self.served_shards, counters.served_shards);
        // An alert takes their rate, which would miss all that a series has counted before its first scrape.
        for code in
            [RejectionCode::Overloaded, RejectionCode::NoQuorum, RejectionCode::DiskFailure, RejectionCode::Timeout]
        {
            drop(self.rejections.get_or_create(&[("code", code.name())]));
        }
        for (code, &count) in &counters.rejections {
            set_total(&self.rejections.get_or_create(&[("code", code.name())]), count);
        }
    }
}

fn set_total(counter: &Counter, total: u64) {
    counter.inner().store(total, Ordering::Relaxed);
}

#[cfg(test)]
mod tests {
    use prost::Message;
    use selkie_protocol::testing::TestNetwork;
    use selkie_protocol::wire;

    use super::*;

    #[test]
    fn relays_outside_the_roster_say_so_and_are_no_linked_peers() {
        let network = TestNetwork::new(8).network;
        let mut relays = Vec::from_iter(network.genesis.relays().map(|relay| relay.to_wire()));
        let ids = Vec::from_iter(network.genesis.relays().map(|relay| relay.id));
        let epoch = Epoch(network.file.first_epoch + 10);
        (relays[0].end_epoch, relays[1].first_epoch) = (Some(epoch.0), epoch.0 + 1);
        let encoded = wire::Directory { relays, ..Default::default() }.encode_to_vec();
        let (directory, metrics) = (Directory::decode(&network, encoded.into()).unwrap(), Metrics::new());
        let values = [ids[0], ids[1], ids[2]].map(|own_id| {
            metrics.record_roster(&directory, epoch, own_id, ids.iter().copied().filter(|&id| id != own_id));
            [&metrics.departed, &metrics.joining, &metrics.linked_peers, &metrics.roster_relays].map(Gauge::get)
        });
        assert_eq!(values, [[1, 0, 6, 6], [0, 1, 6, 6], [0, 0, 5, 6]]);
    }
}
