//! The identity, and what this device knows of its membership.

use rusqlite::Row;
use rusqlite::types::FromSqlError;
use selkie_protocol::{NetworkId, Timestamp};
use selkie_rln::IdentitySecret;
use selkie_voucher::OwnerKey;
use zeroize::Zeroizing;

use super::{CacheKey, DeviceNumber, Store};
use crate::device_state::{DeviceState, Finding};
use crate::identity::derive_uid_key;
use crate::{Error, Identity, Membership, Result};

#[derive(Clone)]
pub(crate) struct Member {
    pub identity: Identity,
    pub state: DeviceState,
    /// Meaningless while the member is unregistered.
    pub leaf_index: u32,
    /// The height of a checkpoint whose root contains the member. A later root without it shows a removal.
    pub included_height: Option<u64>,
    /// Grows with each change of the membership or leaf. An answer is stored only for the revision that it was asked for.
    pub revision: u64,
}

impl Member {
    pub fn new(identity: Identity, state: DeviceState, leaf_index: u32) -> Self {
        Self { identity, state, leaf_index, included_height: None, revision: 0 }
    }

    pub fn get_membership(&self) -> Membership {
        self.state.to_membership()
    }
}

impl Store {
    pub(crate) fn load_member(&self) -> Result<Option<Member>> {
        let sql = "SELECT secret, owner_seed, state, refund_time_ms, leaf_index, included_height, revision FROM member";
        let member = self.query_optional(sql, [], read_member)?;
        // Another process may have called `change_network`.
        self.check_network().map(|()| member)
    }

    /// Returns the member, unless no registration has completed.
    pub(crate) fn load_registered_member(&self) -> Result<Member> {
        let member = self.load_member()?.filter(|member| member.state != DeviceState::Unregistered);
        member.ok_or(Error::Membership(Membership::Unregistered))
    }

    pub(crate) fn holds_identity(&self, identity: &Identity) -> Result<bool> {
        Ok(self.load_member()?.is_some_and(|member| member.identity.secret == identity.secret))
    }

    /// Stores `member`. It can replace the same identity, its refunded predecessor, or one that has cost no stake.
    /// If it has an `included_height`, [`Self::save_restore_time`] must follow in the same transaction.
    pub(crate) fn save_member(&self, member: &Member) -> Result<()> {
        self.run_transaction(|| {
            let Identity { secret, owner_key } = &member.identity;
            let mut former_uid_keys = Zeroizing::default();
            if let Some(stored) = self.load_member()?.filter(|stored| stored.identity.secret != *secret) {
                match stored.state {
                    DeviceState::Unregistered if self.may_hold_stake()? => {
                        return Err(Error::RegistrationUnfinished);
                    }
                    DeviceState::Unregistered => {}
                    _ if stored.identity.derive_successor().secret == *secret => {
                        former_uid_keys = self.load_former_uid_keys()?;
                        former_uid_keys.extend(*derive_uid_key(stored.identity.owner_key.expose_seed()));
                        // The withdrawal has ended the updates that were queued for the other devices.
                        self.execute("UPDATE device SET needs_linking = TRUE WHERE has_other_devices", [])?;
                    }
                    _ => return Err(Error::IdentityExists),
                }
                self.remove_member()?;
            }
            let sql = "INSERT INTO member (secret, owner_seed, state) SELECT ?, ?, '' WHERE NOT EXISTS (SELECT 1 FROM member)";
            self.execute(sql, (secret.expose_bytes(), owner_key.expose_seed()))?;
            let sql = "UPDATE member SET leaf_index = ?, included_height = ?, restore_time_ms = 0, revision = revision + 1";
            self.execute(sql, (member.leaf_index, member.included_height))?;
            self.add_former_uid_keys(&former_uid_keys)?;
            self.save_state(member.state)
        })
    }

    /// Returns the keys that recognize the messages of the identities whose refunds have paid for this one, 32 bytes each.
    pub(crate) fn load_former_uid_keys(&self) -> Result<Zeroizing<Vec<u8>>> {
        self.query_value("SELECT former_uid_keys FROM member", []).map(Zeroizing::new)
    }

    /// Each list of keys continues its predecessor's, so the longest has all.
    pub(crate) fn add_former_uid_keys(&self, keys: &[u8]) -> Result<()> {
        self.execute("UPDATE member SET former_uid_keys = ?1 WHERE length(former_uid_keys) < length(?1)", [keys])
            .map(drop)
    }

    /// Takes the member to the state that [`DeviceState::apply_finding`] gives.
    pub(crate) fn apply_finding(&self, finding: Finding) -> Result<()> {
        self.run_transaction(|| {
            let Some(member) = self.load_member()? else { return Ok(()) };
            let state = member.state.apply_finding(finding);
            if state.to_membership().name() != member.get_membership().name() {
                self.execute("UPDATE member SET revision = revision + 1", [])?;
            }
            self.save_state(state)
        })
    }

    /// Messages that were held for this home are pending again once it is active, and never after a withdrawal.
    fn save_state(&self, state: DeviceState) -> Result<()> {
        self.execute("UPDATE member SET state = ?, refund_time_ms = ?", state.to_parts())?;
        match state {
            DeviceState::Active => self.requeue_held_messages().map(drop),
            DeviceState::Removed { .. } | DeviceState::Refunded | DeviceState::Slashed => self.drop_held_messages(),
            _ => Ok(()),
        }
    }

    /// Records that the checkpoint at `height` has the member at `leaf_index`.
    pub(crate) fn save_location(&self, leaf_index: u32, height: u64) -> Result<()> {
        let sql = "UPDATE member SET leaf_index = ?1, included_height = ?2, revision = revision + (leaf_index != ?1)";
        self.execute(sql, (leaf_index, height)).map(drop)
    }

    pub(crate) fn save_included_height(&self, height: u64) -> Result<()> {
        self.execute("UPDATE member SET included_height = ?", [height]).map(drop)
    }

    /// Returns the restore time of the chain in which `included_height` counts.
    pub(crate) fn load_restore_time(&self) -> Result<Timestamp> {
        self.query_value("SELECT restore_time_ms FROM member", []).map(Timestamp)
    }

    pub(crate) fn save_restore_time(&self, restore_time: Timestamp) -> Result<()> {
        self.execute("UPDATE member SET restore_time_ms = ?", [restore_time.0]).map(drop)
    }

    /// Makes `included_height` comparable with the heights of the chain that was restored at `restore_time`, which can
    /// continue from any height. Returns false if the home knows of a later restore.
    pub(crate) fn record_restore_time(&self, restore_time: Timestamp) -> Result<bool> {
        self.run_transaction(|| {
            let stored_time = self.load_restore_time()?;
            if stored_time < restore_time {
                self.execute("UPDATE member SET included_height = 0 WHERE included_height IS NOT NULL", [])?;
                self.save_restore_time(restore_time)?;
            }
            Ok(stored_time <= restore_time)
        })
    }

    /// Forgets the restore times of a chain that a thief of the root key has signed, which can exceed every valid one.
    pub(crate) fn forget_restore_times(&self) -> Result<()> {
        let sql =
            "UPDATE member SET included_height = included_height * 0, restore_time_ms = 0, refund_restore_time_ms = 0";
        self.execute(sql, []).map(drop)
    }

    /// Returns the restore time of the last chain that has reported the member as refunded.
    pub(crate) fn load_refund_restore_time(&self) -> Result<Timestamp> {
        self.query_value("SELECT refund_restore_time_ms FROM member", []).map(Timestamp)
    }

    pub(crate) fn save_refund_restore_time(&self, restore_time: Timestamp) -> Result<()> {
        self.execute("UPDATE member SET refund_restore_time_ms = ?", [restore_time.0]).map(drop)
    }

    /// Records that a withdrawal of `identity` may be committed until `deadline`.
    pub(crate) fn extend_withdrawal_deadline(&self, identity: &Identity, deadline: Timestamp) -> Result<()> {
        let sql = "UPDATE member SET withdrawal_deadline_ms = max(withdrawal_deadline_ms, ?) WHERE secret = ?";
        self.execute(sql, (deadline.0, identity.secret.expose_bytes())).map(drop)
    }

    pub(crate) fn load_withdrawal_deadline(&self) -> Result<Timestamp> {
        self.query_value("SELECT withdrawal_deadline_ms FROM member", []).map(Timestamp)
    }

    pub(crate) fn clear_withdrawal_deadline(&self) -> Result<()> {
        self.execute("UPDATE member SET withdrawal_deadline_ms = 0", []).map(drop)
    }

    /// Moves the database to `network_id`, with its keys, channels and credentials. Fails if it has used its network, or
    /// may hold a stake in it. Other open stores of the file can then neither write nor load the member.
    pub(crate) fn change_network(self, network_id: &NetworkId) -> Result<()> {
        self.run_transaction(|| {
            // A predecessor of an unregistered member can have left these.
            let sql = "SELECT EXISTS (SELECT 1 FROM received UNION ALL SELECT 1 FROM outbox
                                      UNION ALL SELECT 1 FROM channels WHERE complete_epochs != x'')";
            if self.may_hold_stake()? || self.query_value(sql, [])? {
                return Err(Error::WrongNetwork);
            }
            self.execute_batch("DELETE FROM cache; DELETE FROM admissions")?;
            let sql = "UPDATE device SET network_id = ?, clock_offset_ms = 0, verified_time_ms = NULL, first_verified_time_ms = NULL,
                       newest_root_period = 0,
                       late_root_time_ms = 0, skipped_end_epoch = 0, rollback_counts = NULL";
            self.execute(sql, [network_id.0]).map(drop)
        })
    }

    /// Whether the identity is registered, or a voucher or an unanswered credential may have paid for it.
    pub(super) fn may_hold_stake(&self) -> Result<bool> {
        let Some(member) = self.load_member()? else { return Ok(false) };
        Ok(member.state != DeviceState::Unregistered || self.may_hold_voucher()? || self.load_credential()?.is_some())
    }

    /// Deletes the identity and what was derived from it. Channels and messages stay.
    pub(super) fn remove_member(&self) -> Result<()> {
        self.execute("DELETE FROM member", [])?;
        self.execute("DELETE FROM admissions", [])?;
        self.drop_held_messages()?;
        self.save_number(DeviceNumber::NewestRootPeriod, 0)?;
        self.remove_cached(CacheKey::Tree)
    }
}

fn read_member(row: &Row) -> rusqlite::Result<Member> {
    let secret = IdentitySecret::from_bytes(row.get_ref(0)?.as_blob()?).map_err(FromSqlError::other)?;
    let state = DeviceState::from_parts(row.get_ref(2)?.as_str()?, row.get(3)?).ok_or(FromSqlError::InvalidType)?;
    let identity = Identity { secret, owner_key: OwnerKey::from_seed(&row.get(1)?) };
    Ok(Member { identity, state, leaf_index: row.get(4)?, included_height: row.get(5)?, revision: row.get(6)? })
}
