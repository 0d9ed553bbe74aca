//! Decides which shards a certificate has paid for, and writes them.

use std::collections::BTreeMap;
use std::sync::Arc;

use selkie_protocol::{
    Epoch, Part, PartName, Rejection, RejectionCode, RelayId, Roster, SignatureChecker, count_shards, require_field,
    wire,
};
use selkie_rln::Nullifier;
use selkie_storage::Storage;

use super::archive::{Archive, reject_disk_error};
use super::quota::Quota;
use crate::chain::Chain;
use crate::common::context::Context;

/// Bounds the memory of an epoch's index. Full shards reach it at 900 Mbit/s.
pub(super) const MAX_EPOCH_SHARDS: usize = 65_536;

/// A shard that has come in time, whose path and certificate are unchecked.
pub(super) struct PendingWrite {
    part: Part,
    shard: wire::Shard,
    nullifier: Nullifier,
    certificate: wire::Certificate,
    roster: Arc<Roster>,
    /// Whether the epoch has frozen, so that its manifest may lack the shard.
    is_late: bool,
}

impl PendingWrite {
    /// Makes the checks that need no cryptography.
    pub fn new(context: &Context, chain: &Chain, write: wire::ShardWrite) -> Result<Self, Rejection> {
        let part = Part::from_wire(write.part.as_ref())?;
        if !context.is_clock_checked {
            return Err(Rejection::new(RejectionCode::NotReady, "the store has no network time yet"));
        }
        let is_late = (part.epoch.freeze_time()..part.get_write_end_time()).contains(&context.now);
        if !is_late {
            part.epoch.check_within(&(context.now.first_unfrozen_epoch()..=context.now.epoch().next()))?;
        }
        let roster = chain.get_roster(part.epoch)?.clone();
        if !roster.contains(context.id) {
            let detail = format!("the relay is not in the roster of epoch {}", part.epoch);
            return Err(Rejection::new(RejectionCode::WrongRelay, detail));
        }
        let (shard_count, expected_count) = (part.layout.shard_count(), count_shards(&roster));
        if shard_count != expected_count {
            return Err(Rejection::malformed(format!("shard_count is {shard_count}, expected {expected_count}")));
        }
        let (shard, certificate) =
            (require_field("shard", write.shard)?, require_field("certificate", write.certificate)?);
        Ok(Self { part, shard, nullifier: Nullifier::from_bytes(&write.nullifier)?, certificate, roster, is_late })
    }
}

/// Returns, for each of `writes`, its part if a shard of that is now durable, and also the number of new shards.
pub(super) fn write_shards(
    storage: &Storage,
    archive: &mut Archive,
    quota: &mut Quota,
    checker: &SignatureChecker,
    own_id: RelayId,
    writes: Vec<PendingWrite>,
) -> (Vec<Result<Part, Rejection>>, u64) {
    let mut batches = BTreeMap::<Epoch, BTreeMap<PartName, wire::Shard>>::new();
    let add_shard = |PendingWrite { part, shard, nullifier, certificate, roster, is_late }| {
        part.verify_shard(own_id, &shard)?;
        certificate.verify(&part.create_ballot(nullifier), &roster, checker)?;
        let index = archive.open_index(storage, part.epoch).map_err(reject_disk_error)?;
        let batch = batches.entry(part.epoch).or_default();
        // A tree can name this store in several leaves.
        if !index.contains(&part.name) && !batch.contains_key(&part.name) {
            if index.count_shards() + batch.len() >= MAX_EPOCH_SHARDS {
                let detail = format!("the store has {MAX_EPOCH_SHARDS} shards of epoch {}", part.epoch);
                return Err(Rejection::new(RejectionCode::StorageFull, detail));
            }
            quota.take_room(part.layout)?;
            batch.insert(part.name, shard);
            // The next check adds the shard to the manifest.
            archive.suspect_epochs.extend(is_late.then_some(part.epoch));
        }
        Ok(part)
    };
    let (mut results, mut stored_count) = (Vec::from_iter(writes.into_iter().map(add_shard)), 0);
    // An empty batch still makes durable what an earlier process has written.
    for (epoch, batch) in batches {
        match archive.append_shards(storage, epoch, &batch).map_err(reject_disk_error) {
            Ok(()) => stored_count += batch.len() as u64,
            Err(rejection) => (results.iter_mut())
                .filter(|result| result.as_ref().is_ok_and(|part| part.epoch == epoch))
                .for_each(|result| *result = Err(rejection.clone())),
        }
    }
    (results, stored_count)
}
