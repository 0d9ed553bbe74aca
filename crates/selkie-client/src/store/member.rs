//! The identity and its registration.

use rusqlite::Row;
use rusqlite::types::FromSqlError;
use selkie_protocol::{NetworkId, Timestamp};
use selkie_rln::IdentitySecret;
use selkie_voucher::OwnerKey;

use super::{CacheKey, Store};
use crate::{Error, Identity, Membership, Result};

#[derive(Clone)]
pub(crate) struct Member {
    pub identity: Identity,
    pub membership: Membership,
    /// Meaningless while the member is unregistered.
    pub leaf_index: u32,
    /// The height of a checkpoint whose root contains the member. A later root without it shows a removal.
    pub included_height: Option<u64>,
    /// Grows with each change of the state or leaf. See [`Store::apply_transition`].
    pub revision: u64,
}

impl Member {
    pub fn new(identity: Identity, membership: Membership, leaf_index: u32) -> Self {
        Self { identity, membership, leaf_index, included_height: None, revision: 0 }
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
        let member = self.load_member()?.filter(|member| member.membership != Membership::Unregistered);
        member.ok_or(Error::Membership(Membership::Unregistered))
    }

    /// Stores `member`. It can replace the same identity, its refunded predecessor, or one that has cost no stake.
    /// If it has an `included_height`, [`Self::save_restore_time`] must follow in the same transaction.
    pub(crate) fn save_member(&self, member: &Member) -> Result<()> {
        self.run_transaction(|| {
            let Identity { secret, owner_key } = &member.identity;
            if let Some(stored) = self.load_member()?.filter(|stored| stored.identity.secret != *secret) {
                match stored.membership {
                    Membership::Unregistered if self.may_hold_voucher()? || self.load_credential()?.is_some() => return Err(Error::RegistrationUnfinished),
                    Membership::Unregistered => {}
                    _ if stored.identity.derive_successor().secret == *secret => {}
                    _ => return Err(Error::IdentityExists),
                }
                self.remove_member()?;
            }
            let sql = "INSERT INTO member (secret, owner_seed, state) SELECT ?, ?, '' WHERE NOT EXISTS (SELECT 1 FROM member)";
            self.execute(sql, (secret.expose_bytes(), owner_key.expose_seed()))?;
            let sql = "UPDATE member SET leaf_index = ?, included_height = ?, revision = revision + 1";
            self.execute(sql, (member.leaf_index, member.included_height))?;
            self.remove_cached(CacheKey::RestoreTime)?;
            self.save_membership(member.membership)
        })
    }

    /// Messages that were held for this home are pending again once it is active, and never after a withdrawal.
    pub(super) fn save_membership(&self, membership: Membership) -> Result<()> {
        let refund_time_ms = match membership {
            Membership::Removed { refund_time } => Some(refund_time.0),
            _ => None,
        };
        self.execute(
            "UPDATE member SET state = ?1, refund_time_ms = ?2, is_absent = FALSE, revision = revision + (state != ?1)",
            (membership.name(), refund_time_ms),
        )?;
        match membership {
            Membership::Active if self.requeue_held_messages()? > 0 => self.request_takeover().map(drop),
            Membership::Removed { .. } | Membership::Refunded | Membership::Slashed => self.drop_held_messages(),
            _ => Ok(()),
        }
    }

    pub(crate) fn save_included_height(&self, height: u64) -> Result<()> {
        self.execute("UPDATE member SET included_height = ?", [height])?;
        Ok(())
    }

    /// Returns the restore time of the chain in which `included_height` counts.
    pub(crate) fn load_restore_time(&self) -> Result<Timestamp> {
        Ok(Timestamp(self.load_cached(CacheKey::RestoreTime)?.unwrap_or(0)))
    }

    pub(crate) fn save_restore_time(&self, restore_time: Timestamp) -> Result<()> {
        self.save_cached(CacheKey::RestoreTime, &restore_time.0)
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

    /// Returns the credential to send for the voucher of `identity`: one whose earlier request to this network's issuer
    /// got no answer, or else `offered`, which is stored first.
    pub(crate) fn reserve_credential(&self, identity: &Identity, offered: Option<&str>) -> Result<Option<String>> {
        self.run_transaction(|| {
            if !self.holds_identity(identity)? {
                return Err(Error::IdentityExists);
            }
            if let Some(offered) = offered {
                self.execute("INSERT OR IGNORE INTO credentials VALUES (?, ?)", (self.network_id.0, offered))?;
            }
            self.load_credential()
        })
    }

    fn load_credential(&self) -> Result<Option<String>> {
        let sql = "SELECT credential FROM credentials WHERE network_id = ?";
        self.query_optional(sql, [self.network_id.0], |row| row.get(0))
    }

    fn holds_identity(&self, identity: &Identity) -> Result<bool> {
        Ok(self.load_member()?.is_some_and(|member| member.identity.secret == identity.secret))
    }

    /// Forgets `credential`, which the issuer has not spent on this identity.
    pub(crate) fn release_credential(&self, credential: &str) -> Result<()> {
        let sql = "DELETE FROM credentials WHERE network_id = ? AND credential = ?";
        self.execute(sql, (self.network_id.0, credential)).map(drop)
    }

    /// Stores the signature of a voucher under `key`, if the home still holds `identity`.
    pub(crate) fn save_voucher(&self, identity: &Identity, key: CacheKey, signature: &Vec<u8>) -> Result<()> {
        if self.holds_identity(identity)? {
            self.execute("DELETE FROM credentials WHERE network_id = ?", [self.network_id.0])?;
            self.save_cached(key, signature)?;
        }
        Ok(())
    }

    /// Returns the signature under `key`, if the home still holds `identity`.
    pub(crate) fn load_voucher(&self, identity: &Identity, key: CacheKey) -> Result<Option<Vec<u8>>> {
        self.run_transaction(|| if self.holds_identity(identity)? { self.load_cached(key) } else { Ok(None) })
    }

    /// Moves the database to `network_id`, with its keys, channels and credentials. Fails if it has used its network, or
    /// may hold a voucher of it. Other open stores of the file can then neither write nor load the member.
    pub(crate) fn change_network(self, network_id: &NetworkId) -> Result<()> {
        self.run_transaction(|| {
            let has_stake = match self.load_member()? {
                Some(member) => member.membership != Membership::Unregistered || self.may_hold_voucher()?,
                None => false,
            };
            // A predecessor of an unregistered member can have left these.
            let sql = "SELECT EXISTS (SELECT 1 FROM inbox UNION ALL SELECT 1 FROM outbox
                                      UNION ALL SELECT 1 FROM channels WHERE complete_epochs != x'')";
            if has_stake || self.query_value(sql, [])? {
                return Err(Error::WrongNetwork);
            }
            self.connection.execute_batch("DELETE FROM cache; DELETE FROM admissions")?;
            let sql = "UPDATE device SET network_id = ?, clock_offset_ms = 0, verified_time_ms = NULL";
            self.execute(sql, [network_id.0]).map(drop)
        })
    }

    /// Whether the home has a voucher, or has made a request for one that it cannot repeat.
    fn may_hold_voucher(&self) -> Result<bool> {
        Ok(self.query_value("SELECT has_unknown_credential FROM member", [])?
            || self.load_cached::<Vec<u8>>(CacheKey::VoucherSignature)?.is_some())
    }

    /// Deletes the identity and what was derived from it. Channels and messages stay.
    fn remove_member(&self) -> Result<()> {
        self.connection.execute_batch("DELETE FROM member; DELETE FROM admissions; DELETE FROM foreign_leaves")?;
        self.drop_held_messages()?;
        [CacheKey::Tree, CacheKey::NewestRootPeriod, CacheKey::VoucherSignature, CacheKey::RefundVoucherSignature]
            .into_iter()
            .try_for_each(|key| self.remove_cached(key))
    }
}

fn read_member(row: &Row) -> rusqlite::Result<Member> {
    let secret = IdentitySecret::from_bytes(row.get_ref(0)?.as_blob()?).map_err(FromSqlError::other)?;
    let membership = match row.get_ref(2)?.as_str()? {
        "unregistered" => Membership::Unregistered,
        "active" => Membership::Active,
        "leaving" => Membership::Leaving,
        "removed" => Membership::Removed { refund_time: Timestamp(row.get(3)?) },
        "refunded" => Membership::Refunded,
        "slashed" => Membership::Slashed,
        "moved" => Membership::Moved,
        "unlisted" => Membership::Unlisted,
        _ => return Err(FromSqlError::InvalidType.into()),
    };
    let identity = Identity { secret, owner_key: OwnerKey::from_seed(&row.get(1)?) };
    Ok(Member { identity, membership, leaf_index: row.get(4)?, included_height: row.get(5)?, revision: row.get(6)? })
}
