//! The registrations that wait for their test pushes. Each reserves its nullifier, so that the member's other devices take
//! other ones. They are in memory only: after a restart, the later of two confirmations for one nullifier is refused.

use std::time::{Duration, Instant};

use lru::LruCache;
use selkie_protocol::REGISTRATION_LIMIT;
use selkie_protocol::push::DeviceId;

use crate::devices::NullifierKey;
use crate::source_limits::create_cache;

/// What a test push's code permits.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Claim {
    pub key: NullifierKey,
    pub replaces_device: bool,
}

pub(crate) struct Reservations {
    lifetime: Duration,
    /// Each device's recent claims with their times, oldest first. Only the last one reserves its nullifier.
    claims: LruCache<DeviceId, Vec<(Claim, Instant)>>,
    /// The device that has last claimed each nullifier.
    claimants: LruCache<NullifierKey, DeviceId>,
}

impl Reservations {
    pub fn new(lifetime: Duration) -> Self {
        Self { lifetime, claims: create_cache(), claimants: create_cache() }
    }

    /// Returns the claims of `id` that have not expired, oldest first.
    pub fn list_claims(&self, id: &DeviceId) -> Vec<Claim> {
        let entries = self.claims.peek(id).into_iter().flatten();
        entries.filter(|(_, time)| time.elapsed() < self.lifetime).map(|&(claim, _)| claim).collect()
    }

    /// Returns false if another device has reserved the nullifier, and `claim` replaces no device.
    pub fn add_claim(&mut self, id: DeviceId, claim: Claim) -> bool {
        let is_reserving = |other| self.list_claims(other).last().is_some_and(|last| last.key == claim.key);
        if !claim.replaces_device
            && self.claimants.peek(&claim.key).is_some_and(|other| *other != id && is_reserving(other))
        {
            return false;
        }
        self.claimants.put(claim.key, id);
        let claims = self.claims.get_or_insert_mut(id, || Vec::with_capacity(1));
        if claims.len() >= REGISTRATION_LIMIT.into() {
            claims.remove(0);
        }
        claims.push((claim, Instant::now()));
        true
    }

    /// Reverts an [`Self::add_claim`] whose test push has failed.
    pub fn remove_claim(&mut self, id: &DeviceId, claim: Claim) {
        if let Some(claims) = self.claims.peek_mut(id)
            && let Some(index) = claims.iter().rposition(|entry| entry.0 == claim)
        {
            claims.remove(index);
        }
    }

    pub fn remove_device(&mut self, id: &DeviceId) {
        self.claims.pop(id);
    }
}
