//! A key pair for each of the member's devices. It is the only secret that they do not share, so a device can keep the copy of a
//! deleted text for the others without being able to read it.
//!
//! An identity code has the importer's secret, so that the exporter need not wait to hear from it.

use selkie_protocol::hash_parts;
use zeroize::Zeroizing;

use super::devices::DeviceUpdate;
use crate::Result;
use crate::contact::device_cipher::{self, MAX_RECIPIENTS, compute_public_key};
use crate::store::Store;

/// How many recipients can be keys of identity codes that no device is known to have imported.
const MAX_UNANNOUNCED_KEYS: usize = 2;

impl Store {
    /// Returns this device's public key, and creates it if there is none. A new one `is_announced` if no other device needs it.
    fn load_own_device_key(&self, is_announced: bool) -> Result<[u8; 32]> {
        self.adopt_device_secret(&*self.generate_device_secret()?, is_announced)?;
        self.query_value("SELECT public_key FROM device_keys WHERE secret IS NOT NULL", [])
    }

    fn generate_device_secret(&self) -> Result<Zeroizing<[u8; 32]>> {
        let sequence: i64 = self.query_value("SELECT ifnull(max(sequence), 0) FROM device_keys", [])?;
        Ok(hash_parts("selkie device secret v1", &[&self.get_item_salt(), &sequence.to_le_bytes()]).into())
    }

    /// Does nothing if the device has a secret, or knows the key as another's.
    pub(super) fn adopt_device_secret(&self, secret: &[u8; 32], is_announced: bool) -> Result<()> {
        let sql = "INSERT OR IGNORE INTO device_keys (public_key, secret, is_announced)
                   SELECT ?, ?, ? WHERE NOT EXISTS (SELECT 1 FROM device_keys WHERE secret IS NOT NULL)";
        self.execute(sql, (compute_public_key(secret), secret, is_announced)).map(drop)
    }

    /// Returns the public keys and the importer's secret for an identity code. Call it before the export links the devices.
    pub(super) fn export_device_keys(&self) -> Result<(Vec<Vec<u8>>, Vec<u8>)> {
        self.load_own_device_key(!self.has_other_devices()?)?;
        let sql = "SELECT public_key FROM device_keys WHERE is_announced OR secret IS NOT NULL ORDER BY sequence";
        let (public_keys, secret) = (self.query_rows(sql, [], |row| row.get(0))?, self.generate_device_secret()?);
        self.insert_device_key(&compute_public_key(&secret), false)?;
        Ok((public_keys, secret.to_vec()))
    }

    /// Adds another device's key, and forgets the oldest beyond [`MAX_RECIPIENTS`]. It skips one that has another length than 32 bytes.
    pub(super) fn insert_device_key(&self, public_key: &[u8], is_announced: bool) -> Result<()> {
        let sql = "INSERT INTO device_keys (public_key, is_announced) SELECT ?1, ?2 WHERE length(?1) = 32
                   ON CONFLICT DO UPDATE SET is_announced = TRUE WHERE ?2 AND secret IS NULL";
        self.execute(sql, (public_key, is_announced))?;
        let sql = "DELETE FROM device_keys WHERE sequence IN (SELECT sequence FROM device_keys
                   WHERE secret IS NULL AND is_announced = ? ORDER BY sequence DESC LIMIT -1 OFFSET ?)";
        let max_count = if is_announced { MAX_RECIPIENTS - MAX_UNANNOUNCED_KEYS } else { MAX_UNANNOUNCED_KEYS };
        self.execute(sql, (is_announced, max_count)).map(drop)
    }

    /// Sends the other devices this one's key, if they lack it and the member has an inbox. Returns whether it did.
    pub(super) fn announce_device_key(&self) -> Result<bool> {
        let sql = "SELECT has_other_devices AND EXISTS (SELECT 1 FROM inboxes)
                   AND NOT EXISTS (SELECT 1 FROM device_keys WHERE secret IS NOT NULL AND is_announced) FROM device";
        if !self.query_value::<bool>(sql, [])? {
            return Ok(false);
        }
        let device_keys = vec![self.load_own_device_key(true)?.into()];
        self.execute("UPDATE device_keys SET is_announced = TRUE WHERE secret IS NOT NULL", [])?;
        self.share_update(&DeviceUpdate { device_keys, ..Default::default() }, Some(b"key")).map(|()| true)
    }

    /// Repeats the announcement for a device that has missed it.
    pub(super) fn repeat_device_key(&self) -> Result<()> {
        self.execute("UPDATE device_keys SET is_announced = FALSE WHERE secret IS NOT NULL", [])?;
        self.announce_device_key().map(drop)
    }

    /// Returns `None` if no other device's key is known.
    pub(super) fn encrypt_for_other_devices(&self, plaintext: &[u8]) -> Result<Option<Vec<u8>>> {
        let sql = "SELECT public_key FROM device_keys WHERE secret IS NULL ORDER BY is_announced DESC, sequence DESC";
        let public_keys: Vec<[u8; 32]> = self.query_rows(sql, [], |row| row.get(0))?;
        Ok((!public_keys.is_empty()).then(|| device_cipher::encrypt(&public_keys, plaintext, &self.get_item_salt())))
    }

    pub(super) fn decrypt_from_other_device(&self, ciphertext: &[u8]) -> Result<Option<Zeroizing<Vec<u8>>>> {
        let sql = "SELECT secret FROM device_keys WHERE secret IS NOT NULL";
        let secret = self.query_optional(sql, [], |row| row.get(0).map(Zeroizing::<[u8; 32]>::new))?;
        Ok(secret.and_then(|secret| device_cipher::decrypt(&secret, ciphertext)))
    }
}
