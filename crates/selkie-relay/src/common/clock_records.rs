//! What a relay stores, besides its epochs, so that a restart with slow clocks resumes at the right time.
//!
//! - Another relay's signature on the newest opened epoch. With it, one disk is the claim of two relays.
//! - The network time, while that is ahead of the wall clock. A restart then needs no margin, which would add up.
//!   Otherwise the start of the newest epoch, because a catch-up omits the messages of an epoch that has only opened.

use std::collections::BTreeMap;
use std::time::Duration;

use prost::Message;
use selkie_protocol::{Directory, Epoch, Hash, RelayId, Timestamp, hash_parts, wire};
use selkie_storage::{SegmentId, Storage};

use crate::Lane;
use crate::common::context::Context;
use crate::network::clock::MAX_DISAGREEMENT;

/// Has one [`Record`].
const SEGMENT: SegmentId = SegmentId { kind: "clock-v1", number: 0 };
const WRITE_INTERVAL: Duration = Duration::from_secs(2);
/// How long heartbeats carry a new signature. Each relay exchanges two a second with several others.
const ANNOUNCEMENT_DURATION: Duration = Duration::from_secs(2);

#[derive(Clone, PartialEq, Message)]
struct Record {
    #[prost(message, tag = "1")]
    opening: Option<wire::EpochOpening>,
    #[prost(uint64, tag = "2")]
    time_ms: u64,
}

/// The end of a write.
pub(crate) struct Completion;

#[derive(Default)]
pub(crate) struct ClockRecords {
    record: Record,
    is_dirty: bool,
    /// The earliest uptime of the next write; [`Duration::MAX`] while one runs.
    write_time: Duration,
    own_opening: wire::EpochOpening,
    /// The uptime until which heartbeats carry `own_opening`.
    announcement_end_time: Duration,
    /// For each relay, the newest epoch for which it has shown another relay's signature.
    cosigned_epochs: BTreeMap<RelayId, Epoch>,
}

fn hash_opening(context: &Context, epoch: u64) -> Hash {
    hash_parts("selkie epoch opening v1", &[&context.network.id.0, &epoch.to_le_bytes()])
}

fn sign_opening(context: &Context, Epoch(epoch): Epoch) -> wire::EpochOpening {
    let signature = context.select_keys(Epoch(epoch)).sign_digest(&hash_opening(context, epoch));
    wire::EpochOpening { epoch, signer_id: context.id.0, signature }
}

impl ClockRecords {
    /// A record that cannot be read counts as none.
    pub fn load(own_id: RelayId, storage: &Storage) -> Self {
        let mut record = Record::default();
        _ = storage.inspect_segment(SEGMENT, |_, bytes| record = Record::decode(bytes).unwrap_or_default());
        let cosigned_epochs = record.opening.iter().map(|opening| (own_id, Epoch(opening.epoch))).collect();
        Self { record, cosigned_epochs, ..Self::default() }
    }

    pub fn get_recorded_time(&self) -> Timestamp {
        Timestamp(self.record.time_ms)
    }

    pub fn get_cosigned_epoch(&self, relay_id: RelayId) -> Epoch {
        self.cosigned_epochs.get(&relay_id).copied().unwrap_or_default()
    }

    /// Stores the own signature of `peer`, or notes that `peer` holds that of a third relay.
    pub fn handle_opening(
        &mut self,
        context: &Context,
        directory: &Directory,
        peer: RelayId,
        opening: wire::EpochOpening,
    ) {
        let (epoch, signer_id) = (Epoch(opening.epoch), RelayId(opening.signer_id));
        let holder_id = if signer_id == peer { context.id } else { peer };
        // A signature on a far epoch would displace all later ones.
        let is_timely = holder_id == peer || context.is_clock_checked && epoch <= context.now.epoch().next();
        if is_timely
            && epoch > self.get_cosigned_epoch(holder_id)
            && let Some(signer) = directory.get_relay(signer_id).filter(|signer| signer.is_active(epoch))
            && signer.has_signed_since(epoch, &hash_opening(context, opening.epoch), &opening.signature)
        {
            self.cosigned_epochs.retain(|&relay_id, _| directory.get_relay(relay_id).is_some());
            self.cosigned_epochs.insert(holder_id, epoch);
            if holder_id == context.id {
                (self.record.opening, self.is_dirty) = (Some(opening), true);
            }
        }
    }

    pub fn handle_timeout(&mut self, context: &mut Context, opened_epoch: Epoch, wall_time: Timestamp) {
        let is_leased = context.is_clock_checked && context.now.open_epochs().contains(&opened_epoch);
        if is_leased && self.own_opening.epoch < opened_epoch.0 {
            self.own_opening = sign_opening(context, opened_epoch);
            self.announcement_end_time = context.uptime + ANNOUNCEMENT_DURATION;
        }
        // Like `opened_epoch`, the record ends with the lease, because peers ignore a later floor.
        if is_leased && context.now > wall_time + MAX_DISAGREEMENT {
            (self.record.time_ms, self.is_dirty) = (context.now.0, true);
        } else if is_leased && self.get_recorded_time() < context.now.epoch().start_time() {
            (self.record.time_ms, self.is_dirty) = (context.now.epoch().start_time().0, true);
        }
        if context.uptime >= self.write_time && std::mem::take(&mut self.is_dirty) {
            self.write_time = Duration::MAX;
            let encoded = self.record.encode_to_vec();
            context.spawn(Lane::Archive, move |services| {
                if let Err(error) = services.storage.replace(SEGMENT, [encoded]) {
                    tracing::debug!(%error, "cannot record the network time");
                }
                Completion
            });
        }
    }

    pub fn finish_write(&mut self, context: &Context) {
        self.write_time = context.uptime + WRITE_INTERVAL;
    }

    /// Returns the signature for a heartbeat: this relay's new one, or else the stored one if `is_floor_reported`.
    pub fn get_reported_opening(&self, uptime: Duration, is_floor_reported: bool) -> Option<wire::EpochOpening> {
        let own = Some(&self.own_opening).filter(|_| uptime < self.announcement_end_time);
        own.or(self.record.opening.as_ref().filter(|_| is_floor_reported)).cloned()
    }
}

#[cfg(test)]
mod tests {
    use selkie_protocol::testing::TestNetwork;

    use super::*;
    use crate::Now;

    #[test]
    fn only_the_valid_signature_of_a_second_relay_cosigns_an_epoch() {
        let (test, now) = (TestNetwork::new(5), Now { uptime: Duration::ZERO, wall_time: Timestamp(0) });
        let [own, peer, third] = [0, 1, 2]
            .map(|index| Context::new(test.network.clone(), test.relay_keys[index].clone().into(), [0; 32], now));
        let epoch = Epoch(test.network.file.first_epoch + 5);
        for (opening, expected) in [
            (sign_opening(&peer, epoch), Epoch(0)),
            (wire::EpochOpening { signer_id: third.id.0, ..sign_opening(&peer, epoch) }, Epoch(0)),
            (wire::EpochOpening { epoch: epoch.0 + 1, ..sign_opening(&third, epoch) }, Epoch(0)),
            (sign_opening(&third, epoch), epoch),
        ] {
            let mut records = ClockRecords::default();
            records.handle_opening(&own, &test.network.genesis, peer.id, opening);
            assert_eq!(records.get_cosigned_epoch(peer.id), expected);
        }
    }
}
