//! One epoch's 20 message ids: which are bound, which have a proof, and which suits a message best.

use std::ops::Range;

use rand::seq::SliceRandom;
use selkie_protocol::{Epoch, MESSAGE_LIMIT};
use selkie_rln::{ExternalNullifier, IdentitySecret, Nullifier, Signal};

use crate::Result;
use crate::core::context::{Context, ProofJob};
use crate::core::roots::Roots;
use crate::proof::Claim;

/// A copy of the store's bindings for one epoch. The store stays the authority: see `Store::bind_message_id`.
pub struct SlotTable {
    pub epoch: Epoch,
    external_nullifier: ExternalNullifier,
    /// In random order, which breaks every tie. Empty if the epoch is skipped after an import or restore.
    pub slots: Vec<Slot>,
    /// The ids that no other home of the member can use.
    pub own_ids: Range<u16>,
}

pub struct Slot {
    pub message_id: u16,
    pub nullifier: Nullifier,
    /// The encoded signal.
    pub binding: Option<[u8; 32]>,
    pub job: Option<ProofJob>,
    /// Whether a message or a call to `prepare` has claimed it in this pass.
    pub is_reserved: bool,
}

impl Slot {
    /// Whether a share of `x` under this id is harmless.
    pub fn can_carry(&self, x: &Signal) -> bool {
        self.binding.is_none_or(|binding| binding == *x.as_bytes())
    }

    /// Orders slots by how soon their proof is ready.
    pub fn rank_proof(&self) -> u8 {
        self.job.as_ref().map_or(2, |job| u8::from(job.prepared.is_none()))
    }
}

impl SlotTable {
    pub fn load(context: &mut Context, secret: &IdentitySecret, epoch: Epoch) -> Result<Self> {
        let external_nullifier = context.environment.network.id.derive_external_nullifier(epoch);
        let bindings = context.store.load_bindings(epoch)?;
        let first_usable_epoch = context.store.get_first_usable_epoch(context.get_network_time())?;
        let slot_count =
            if first_usable_epoch.is_some_and(|first_epoch| first_epoch <= epoch) { MESSAGE_LIMIT } else { 0 };
        let create_slot = |message_id| Slot {
            message_id,
            nullifier: secret.compute_nullifier(&external_nullifier, message_id),
            binding: bindings.iter().find(|(bound_id, _)| *bound_id == message_id).map(|&(_, x)| x),
            job: None,
            is_reserved: false,
        };
        let mut slots: Vec<_> = (0..slot_count).map(create_slot).collect();
        slots.shuffle(&mut context.rng);
        Ok(Self { epoch, external_nullifier, slots, own_ids: 0..0 })
    }

    /// Returns the slots that this home can still bind.
    pub fn list_unbound(&self) -> impl Iterator<Item = &Slot> + Clone {
        self.slots.iter().filter(|slot| slot.binding.is_none() && self.own_ids.contains(&slot.message_id))
    }

    /// Returns the index of the unreserved slot that `rank` allows and puts first.
    pub fn choose_slot<K: Ord>(&self, rank: impl Fn(&Slot) -> Option<K>) -> Option<usize> {
        let is_own = |slot: &Slot| slot.binding.is_some() || self.own_ids.contains(&slot.message_id);
        let candidates = self.slots.iter().enumerate().filter(|(_, slot)| is_own(slot) && !slot.is_reserved);
        candidates.filter_map(|(index, slot)| Some((rank(slot)?, index))).min().map(|(_, index)| index)
    }

    /// Claims the slot at `index` for this pass, and starts its proof once the root is at hand.
    pub fn reserve_slot(
        &mut self,
        context: &mut Context,
        roots: &mut Roots,
        secret: &IdentitySecret,
        index: usize,
    ) -> Result<()> {
        let slot = &mut self.slots[index];
        slot.is_reserved = true;
        if slot.job.is_none()
            && let Some(path) = roots.require_message_path(context, self.epoch)
        {
            let (external_nullifier, message_id) = (self.external_nullifier, slot.message_id);
            let claim = Claim { root: path.root, external_nullifier, message_id, limit: MESSAGE_LIMIT };
            roots.record_use(context, self.epoch, &path.checkpoint)?;
            slot.job = context.start_proof(claim, secret, &path)?;
        }
        Ok(())
    }

    /// Ends a pass. A proof that nothing waits for is dropped, because its root would age.
    pub fn release_slots(&mut self) {
        for slot in &mut self.slots {
            if !std::mem::take(&mut slot.is_reserved) {
                slot.job = None;
            }
        }
    }
}
