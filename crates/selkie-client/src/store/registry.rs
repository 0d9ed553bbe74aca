//! What this home has to ask the registry, and what the answers mean for it.
//!
//! One home at a time sends for a member: the one that got the member's current leaf. An imported or copied home *takes
//! over* by having the member relocated. Every sender fetches its leaf for each epoch, so the others then stop.

use selkie_protocol::{MAX_AVOIDED_LEAVES, Timestamp, get_takeover_epoch, wire};

use super::{CacheKey, Member, Store};
use crate::{Error, Identity, Membership, RegistryAnswer, RegistryTask, Result};

/// A change of the membership that rests on an answer from the network.
pub(crate) enum Transition {
    /// The answer to a query or a relocation.
    Answer(RegistryAnswer),
    /// The answer to this home's withdrawal.
    Withdrawal(Membership),
    /// The registry knows `member`, which is the stored one or its successor.
    Registration {
        member: Box<Member>,
        /// Of the chain in which the member's `included_height` counts.
        restore_time: Timestamp,
        voucher_signature: Vec<u8>,
        tree: Option<Box<wire::Tree>>,
        /// Whether no other home can have been given the member's leaf.
        is_exclusive: bool,
    },
    /// The user wants this home to send.
    Takeover,
}

impl Store {
    /// Whether another home may be the one that sends.
    pub(crate) fn needs_takeover(&self) -> Result<bool> {
        self.query_value("SELECT first_usable_epoch IS NULL FROM device", [])
    }

    /// Whether this home has had the stored leaf, perhaps with another home, so that any other leaf shows its displacement.
    pub(crate) fn owns_leaf(&self) -> Result<bool> {
        self.query_value("SELECT first_usable_epoch IS NOT NULL OR may_share_leaf FROM device", [])
    }

    /// Asks for a takeover if this home needs one, and returns whether the request is new.
    pub(crate) fn request_takeover(&self) -> Result<bool> {
        let sql = "UPDATE device SET is_takeover_requested = TRUE
                   WHERE first_usable_epoch IS NULL AND NOT is_takeover_requested";
        Ok(self.execute(sql, [])? > 0)
    }

    /// Returns the leaves that other homes may take for their own, oldest first.
    pub(crate) fn list_foreign_leaves(&self) -> Result<Vec<u32>> {
        self.query_rows("SELECT leaf_index FROM foreign_leaves ORDER BY sequence", [], |row| row.get(0))
    }

    pub(crate) fn add_foreign_leaf(&self, leaf_index: u32) -> Result<()> {
        self.execute("REPLACE INTO foreign_leaves (leaf_index) VALUES (?)", [leaf_index])?;
        let sql = "DELETE FROM foreign_leaves
                   WHERE sequence NOT IN (SELECT sequence FROM foreign_leaves ORDER BY sequence DESC LIMIT ?)";
        self.execute(sql, [MAX_AVOIDED_LEAVES]).map(drop)
    }

    /// Records that a withdrawal of `identity` may be committed until `deadline`.
    pub(crate) fn extend_withdrawal_deadline(&self, identity: &Identity, deadline: Timestamp) -> Result<()> {
        let sql = "UPDATE member SET withdrawal_deadline_ms = max(withdrawal_deadline_ms, ?) WHERE secret = ?";
        self.execute(sql, (deadline.0, identity.secret.expose_bytes())).map(drop)
    }

    pub(crate) fn load_withdrawal_deadline(&self) -> Result<Timestamp> {
        self.query_value("SELECT withdrawal_deadline_ms FROM member", []).map(Timestamp)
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

    /// Applies `transition`, unless the member has changed since the caller read `basis` and made its request. Returns
    /// whether it has applied it.
    pub(crate) fn apply_transition(&self, basis: &Member, transition: Transition) -> Result<bool> {
        self.run_transaction(|| {
            let is_basis = |stored: &Member| {
                (&stored.identity.secret, stored.revision) == (&basis.identity.secret, basis.revision)
            };
            let Some(stored) = self.load_member()?.filter(is_basis) else { return Ok(false) };
            match transition {
                Transition::Answer(answer) => self.record_registry_answer(answer)?,
                Transition::Withdrawal(membership) => {
                    // The cached root still holds the member, and the next start must not take it for the newest.
                    self.remove_cached(CacheKey::NewestRootPeriod)?;
                    // The replicas have certified any other state, so no request can still change the outcome.
                    if membership != Membership::Leaving {
                        self.execute("UPDATE member SET withdrawal_deadline_ms = 0", [])?;
                    }
                    self.save_membership(membership)?;
                }
                Transition::Registration { member, restore_time, voucher_signature, tree, is_exclusive } => {
                    if !is_exclusive {
                        self.invalidate_bindings()?;
                    }
                    self.save_member(&member)?;
                    self.save_restore_time(restore_time)?;
                    self.save_voucher(&member.identity, CacheKey::VoucherSignature, &voucher_signature)?;
                    tree.map_or(Ok(()), |tree| self.save_cached(CacheKey::Tree, &*tree))?;
                }
                Transition::Takeover if matches!(stored.membership, Membership::Active | Membership::Moved) => {
                    if self.query_value("SELECT may_share_leaf FROM device", [])? {
                        self.invalidate_bindings()?;
                    }
                    self.save_membership(Membership::Active)?;
                    self.request_takeover()?;
                }
                Transition::Takeover => return Err(Error::Membership(stored.membership)),
            }
            Ok(true)
        })
    }

    pub(crate) fn record_registry_answer(&self, answer: RegistryAnswer) -> Result<()> {
        let member = self.load_registered_member()?;
        match answer {
            RegistryAnswer::Inactive(membership) => {
                if member.membership == Membership::Active || membership == Membership::Unlisted {
                    // Another home has acted for the member, or may register it again.
                    self.invalidate_bindings()?;
                }
                self.save_membership(membership)
            }
            RegistryAnswer::Located { height, .. } if Some(height) < member.included_height => Ok(()),
            RegistryAnswer::Located { leaf_index, height } => {
                let is_displaced = leaf_index != member.leaf_index && self.owns_leaf()?;
                if is_displaced {
                    self.execute("UPDATE device SET is_takeover_requested = FALSE", [])?;
                }
                if is_displaced || member.membership == Membership::Moved {
                    self.invalidate_bindings()?;
                    self.add_foreign_leaf(leaf_index)?;
                    return self.save_location(Membership::Moved, leaf_index, height);
                }
                if self.needs_takeover()? {
                    self.add_foreign_leaf(leaf_index)?;
                }
                self.save_location(Membership::Active, leaf_index, height)
            }
            // A relay has dropped `avoided_leaves`. The home that had this one would not notice the takeover, so it is repeated.
            RegistryAnswer::Relocated { leaf_index, height, .. }
                if self.list_foreign_leaves()?.contains(&leaf_index) =>
            {
                self.save_location(Membership::Active, leaf_index, height)
            }
            RegistryAnswer::Relocated { leaf_index, height, time, lease_end_epoch } => {
                self.add_foreign_leaf(member.leaf_index)?;
                self.execute(
                    "UPDATE device SET first_usable_epoch = ?, is_takeover_requested = FALSE,
                                       first_exclusive_epoch = max(ifnull(first_exclusive_epoch, 0), ?)",
                    [get_takeover_epoch(time).0, lease_end_epoch.0],
                )?;
                self.remove_cached(CacheKey::NewestRootPeriod)?;
                self.save_location(Membership::Active, leaf_index, height)
            }
        }
    }

    fn save_location(&self, membership: Membership, leaf_index: u32, height: u64) -> Result<()> {
        let sql = "UPDATE member SET leaf_index = ?1, included_height = ?2, revision = revision + (leaf_index != ?1)";
        self.execute(sql, (leaf_index, height))?;
        self.save_membership(membership)
    }
}
