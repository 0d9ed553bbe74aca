//! The totals that a relay shows to anyone. They change once per epoch, so polling reveals no message's time.

use selkie_protocol::{Checkpoint, Epoch, wire};

use crate::Counters;
use crate::chain::Chain;
use crate::common::context::Context;
use crate::network::disk_pressure::find_limited_class;
use crate::roles::shared::status::Status;

#[derive(Default)]
pub(super) struct EpochTotals {
    epoch: Epoch,
    /// The counters at the start of the previous epoch, and at the start of `epoch`.
    previous: Counters,
    current: Counters,
    /// The relay's heartbeat at the start of `epoch`.
    heartbeat: wire::Heartbeat,
}

impl EpochTotals {
    pub(super) fn advance_epoch(&mut self, epoch: Epoch, counters: &Counters, heartbeat: &wire::Heartbeat) {
        if epoch != self.epoch {
            (self.epoch, self.heartbeat) = (epoch, heartbeat.clone());
            self.previous = std::mem::replace(&mut self.current, counters.clone());
        } else if !self.heartbeat.is_clock_checked {
            // A relay starts with an empty heartbeat.
            self.heartbeat = heartbeat.clone();
        }
    }

    pub(super) fn build_statistics(&self, context: &Context, chain: &Chain, status: &Status) -> wire::Statistics {
        let head = chain.get_signed_head().and_then(|signed| Checkpoint::decode(&signed.checkpoint).ok());
        let (heartbeat, Self { previous, current, .. }) = (&context.peers.own_heartbeat, self);
        let rejections = current.rejections.iter().map(|(&code, total)| wire::RejectionCount {
            code: code.into(),
            count: total - previous.rejections.get(&code).unwrap_or(&0),
        });
        let is_undialable = |&relay_id: &_| context.peers.get_heartbeat(relay_id).is_some_and(|it| it.is_undialable);
        wire::Statistics {
            undialable_relay_ids: context.peers.list_reachable().filter(is_undialable).map(|id| id.0).collect(),
            version: env!("CARGO_PKG_VERSION").into(),
            max_protocol_version: *selkie_protocol::get_supported_versions().end(),
            is_ready: context.peers.is_ready() && !status.has_replica_failed,
            chain_height: heartbeat.chain_height,
            chain_time_ms: head.as_ref().map(|head| head.time.0),
            is_at_conditional_restore: head.is_some_and(|head| head.restore_kind == wire::RestoreKind::Conditional),
            repair_backlog_epochs: status.store.repair_backlog_epochs.saturating_sub(status.store.blocked_epochs),
            may_lack_chain_head: chain.may_lack_head(),
            custody: Some(status.store.custody.clone()),
            conflict_height: chain.get_conflict_height(),
            blocking_relay_id: chain.get_blocking_relay_id().map(|id| id.0),
            accepted_messages: current.accepted_messages - previous.accepted_messages,
            deliveries: current.deliveries - previous.deliveries,
            rejections: rejections.filter(|rejection| rejection.count > 0).collect(),
            limited_size_class: find_limited_class(self.heartbeat.disk_pressure).map(|class| class as u32),
            first_shard_epoch: status.shards.first_epoch.map(|epoch| epoch.0),
            lost_end_epoch: status.store.lost_end_epoch.0,
            degraded_shard_epochs: status.shards.degraded_epochs,
            unconfirmed_holder_ids: status.shards.unconfirmed_holder_ids.iter().map(|id| id.0).collect(),
            has_verified_shards: false,
            disk_shortfall_mb: self.heartbeat.disk_shortfall_mb,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn disk_shortfall_is_published_in_the_epoch_of_the_start() {
        let mut totals = EpochTotals::default();
        let published = [(false, 0), (true, 7), (true, 8)].map(|(is_clock_checked, disk_shortfall_mb)| {
            let heartbeat = wire::Heartbeat { is_clock_checked, disk_shortfall_mb, ..wire::Heartbeat::default() };
            totals.advance_epoch(Epoch(1), &Counters::default(), &heartbeat);
            totals.heartbeat.disk_shortfall_mb
        });
        assert_eq!(published, [0, 7, 7]);
    }

    #[test]
    fn totals_change_only_when_an_epoch_ends() {
        let mut totals = EpochTotals::default();
        let published = [(1, 0), (1, 5), (2, 7), (2, 8), (3, 9)].map(|(epoch, accepted_messages)| {
            totals.advance_epoch(
                Epoch(epoch),
                &Counters { accepted_messages, ..Counters::default() },
                &wire::Heartbeat::default(),
            );
            totals.current.accepted_messages - totals.previous.accepted_messages
        });
        assert_eq!(published, [0, 0, 7, 7, 2]);
    }
}
