//! What this home has to ask the registry, and what the answers mean for it.
//!
//! One home at a time sends for a member: the one that got the member's current leaf. An imported or copied home *takes
//! over* by having the member relocated. Every sender fetches its leaf for each epoch, so the others then stop.

use selkie_protocol::Epoch;

use super::{CacheKey, Store};
use crate::shared_ids::get_takeover_epoch;
use crate::{Membership, RegistryAnswer, RegistryTask, Result};

impl Store {
    /// Whether another home may be the one that sends.
    pub(crate) fn needs_takeover(&self) -> Result<bool> {
        self.query_value("SELECT first_usable_epoch IS NULL FROM device", [])
    }

    /// Asks for a takeover if this home needs one, and returns whether the request is new.
    pub(crate) fn request_takeover(&self) -> Result<bool> {
        let sql = "UPDATE device SET is_takeover_requested = TRUE
                   WHERE first_usable_epoch IS NULL AND NOT is_takeover_requested";
        Ok(self.execute(sql, [])? > 0)
    }

    /// Records that an identity code exists, with which another home can take over at any time.
    pub(crate) fn mark_exported(&self) -> Result<()> {
        self.execute("UPDATE device SET first_exclusive_epoch = 0 WHERE first_exclusive_epoch IS NULL", [])?;
        Ok(())
    }

    /// Returns the first epoch in which no earlier home can send, or `None` if the identity was never exported.
    pub(crate) fn load_first_exclusive_epoch(&self) -> Result<Option<Epoch>> {
        Ok(self.query_value::<Option<u64>>("SELECT first_exclusive_epoch FROM device", [])?.map(Epoch))
    }

    /// Records that the tree no longer holds the member at `leaf_index`.
    pub(crate) fn record_absence(&self, leaf_index: u32) -> Result<()> {
        self.execute("UPDATE member SET is_absent = TRUE WHERE leaf_index = ?", [leaf_index])?;
        Ok(())
    }

    pub(crate) fn load_registry_task(&self) -> Result<Option<RegistryTask>> {
        Ok(match self.load_member()?.map(|member| member.membership) {
            Some(Membership::Active) if self.query_value("SELECT is_takeover_requested FROM device", [])? => {
                Some(RegistryTask::TakeOver)
            }
            Some(Membership::Active) if self.query_value("SELECT is_absent FROM member", [])? => {
                Some(RegistryTask::Locate)
            }
            Some(membership @ (Membership::Leaving | Membership::Removed { .. } | Membership::Unlisted)) => {
                Some(RegistryTask::Poll(membership))
            }
            _ => None,
        })
    }

    pub(crate) fn record_registry_answer(&self, answer: RegistryAnswer) -> Result<()> {
        let member = self.load_registered_member()?;
        match answer {
            RegistryAnswer::Inactive(membership) => {
                if member.membership == Membership::Active {
                    // Another home has withdrawn, and may claim the refund for the same successor.
                    self.invalidate_bindings()?;
                }
                self.save_membership(membership)
            }
            RegistryAnswer::Located { height, .. } if Some(height) < member.included_height => Ok(()),
            RegistryAnswer::Located { leaf_index, height } => {
                let is_displaced = leaf_index != member.leaf_index && !self.needs_takeover()?;
                if is_displaced || member.membership == Membership::Moved {
                    self.invalidate_bindings()?;
                    return self.save_location(Membership::Moved, leaf_index, height);
                }
                self.save_location(Membership::Active, leaf_index, height)
            }
            RegistryAnswer::Relocated { leaf_index, height, time, lease_end_epoch } => {
                // SQLite's `max` keeps a NULL.
                self.execute(
                    "UPDATE device SET first_usable_epoch = ?, is_takeover_requested = FALSE,
                                       first_exclusive_epoch = max(first_exclusive_epoch, ?)",
                    [get_takeover_epoch(time).0, lease_end_epoch.0],
                )?;
                self.remove_cached(CacheKey::NewestRootPeriod)?;
                self.save_location(Membership::Active, leaf_index, height)
            }
        }
    }

    fn save_location(&self, membership: Membership, leaf_index: u32, height: u64) -> Result<()> {
        self.execute("UPDATE member SET leaf_index = ?, included_height = ?", (leaf_index, height))?;
        self.save_membership(membership)
    }
}
