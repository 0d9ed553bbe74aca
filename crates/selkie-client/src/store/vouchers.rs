//! The stake on its way from the issuer to the registry: credentials and vouchers.

use super::Store;
use crate::{Error, Identity, Result};

impl Store {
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

    pub(super) fn load_credential(&self) -> Result<Option<String>> {
        let sql = "SELECT credential FROM credentials WHERE network_id = ?";
        self.query_optional(sql, [self.network_id.0], |row| row.get(0))
    }

    /// Forgets `credential`, which the issuer has not spent on this identity.
    pub(crate) fn release_credential(&self, credential: &str) -> Result<()> {
        let sql = "DELETE FROM credentials WHERE network_id = ? AND credential = ?";
        self.execute(sql, (self.network_id.0, credential)).map(drop)
    }

    /// Stores the signature of the voucher of `identity`, if the home still holds that. With it, the member registers
    /// again after a restore of the registry.
    pub(crate) fn save_voucher(&self, identity: &Identity, signature: &[u8]) -> Result<()> {
        self.run_transaction(|| {
            let sql = "UPDATE member SET voucher_signature = ? WHERE secret = ?";
            if self.execute(sql, (signature, identity.secret.expose_bytes()))? > 0 {
                self.execute("DELETE FROM credentials WHERE network_id = ?", [self.network_id.0])?;
            }
            Ok(())
        })
    }

    pub(crate) fn load_voucher(&self, identity: &Identity) -> Result<Option<Vec<u8>>> {
        self.load_signature("SELECT voucher_signature FROM member WHERE secret = ?", identity)
    }

    /// Stores the signature of the voucher that the refund of `identity` has bought, until its successor is registered.
    pub(crate) fn save_refund_voucher(&self, identity: &Identity, signature: &[u8]) -> Result<()> {
        let sql = "UPDATE member SET refund_voucher_signature = ? WHERE secret = ?";
        self.execute(sql, (signature, identity.secret.expose_bytes())).map(drop)
    }

    pub(crate) fn load_refund_voucher(&self, identity: &Identity) -> Result<Option<Vec<u8>>> {
        self.load_signature("SELECT refund_voucher_signature FROM member WHERE secret = ?", identity)
    }

    /// Whether the home has a voucher, or has made a request for one that it cannot repeat.
    pub(super) fn may_hold_voucher(&self) -> Result<bool> {
        self.query_value("SELECT voucher_signature IS NOT NULL OR has_unknown_credential FROM member", [])
    }

    fn load_signature(&self, sql: &str, identity: &Identity) -> Result<Option<Vec<u8>>> {
        Ok(self.query_optional(sql, [identity.secret.expose_bytes()], |row| row.get(0))?.flatten())
    }
}
