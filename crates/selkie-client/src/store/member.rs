//! The identity and its registration.

use rusqlite::Row;
use rusqlite::types::FromSqlError;
use selkie_protocol::Timestamp;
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
}

impl Store {
    pub(crate) fn load_member(&self) -> Result<Option<Member>> {
        let sql = "SELECT secret, owner_seed, state, refund_time_ms, leaf_index, included_height FROM member";
        self.query_optional(sql, [], read_member)
    }

    /// Returns the member, unless no registration has completed.
    pub(crate) fn load_registered_member(&self) -> Result<Member> {
        let member = self.load_member()?.filter(|member| member.membership != Membership::Unregistered);
        member.ok_or(Error::Membership(Membership::Unregistered))
    }

    /// Stores `member`. It can replace the same identity, or one whose registration never completed.
    pub(crate) fn save_member(&self, member: &Member) -> Result<()> {
        self.run_transaction(|| {
            let is_replaceable = |stored: Member| {
                stored.membership == Membership::Unregistered || stored.identity.secret == member.identity.secret
            };
            if !self.load_member()?.is_none_or(is_replaceable) {
                return Err(Error::IdentityExists);
            }
            self.execute("DELETE FROM member", [])?;
            let Identity { secret, owner_key } = &member.identity;
            self.execute(
                "INSERT INTO member (secret, owner_seed, state, leaf_index, included_height) VALUES (?, ?, '', ?, ?)",
                (secret.expose_bytes(), owner_key.expose_seed(), member.leaf_index, member.included_height),
            )?;
            self.save_membership(member.membership)
        })
    }

    pub(crate) fn save_membership(&self, membership: Membership) -> Result<()> {
        let refund_time_ms = match membership {
            Membership::Removed { refund_time } => Some(refund_time.0),
            _ => None,
        };
        self.execute(
            "UPDATE member SET state = ?, refund_time_ms = ?, is_absent = FALSE",
            (membership.name(), refund_time_ms),
        )?;
        Ok(())
    }

    pub(crate) fn save_included_height(&self, height: u64) -> Result<()> {
        self.execute("UPDATE member SET included_height = ?", [height])?;
        Ok(())
    }

    /// Deletes the identity and what was derived from it. Channels and messages stay.
    pub(crate) fn remove_member(&self) -> Result<()> {
        self.run_transaction(|| {
            self.connection.execute_batch("DELETE FROM member; DELETE FROM admissions")?;
            self.remove_cached(CacheKey::Tree)
        })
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
    Ok(Member { identity, membership, leaf_index: row.get(4)?, included_height: row.get(5)? })
}
