//! The key pairs that let a device keep the copy of a deleted text for the member's others, without being able to read it.
//!
//! Each device has two. A home encrypts for all keys whose secrets it lacks.
//!
//! | Key | Its secret is in | It serves |
//! |---|---|---|
//! | Inherited | The identity code, the key file, and each backup or copy of the home | A new device, and a replaced home |
//! | Exclusive | One home. A restore or a copy erases it, and creates another | Homes with the same inherited key |

use selkie_protocol::hash_parts;
use zeroize::Zeroizing;

use super::devices::DeviceUpdate;
use crate::Result;
use crate::contact::device_cipher::{self, MAX_RECIPIENTS, compute_public_key};
use crate::store::Store;

/// How many recipients can be keys of identity codes that no device is known to have imported.
const MAX_UNANNOUNCED_KEYS: usize = 2;

impl Store {
    /// Returns this home's exclusive public key, and creates it if there is none. A new one `is_announced` if no other device
    /// needs it.
    fn load_own_device_key(&self, is_announced: bool) -> Result<[u8; 32]> {
        let secret = self.generate_device_secret()?;
        let sql = "INSERT OR IGNORE INTO device_keys (public_key, secret, is_announced)
                   SELECT ?, ?, ? WHERE NOT EXISTS (SELECT 1 FROM device_keys WHERE secret IS NOT NULL)";
        self.execute(sql, (compute_public_key(&secret), &*secret, is_announced))?;
        self.query_value("SELECT public_key FROM device_keys WHERE secret IS NOT NULL", [])
    }

    /// Returns the inherited public key, and creates it if there is none.
    pub(super) fn load_inherited_key(&self) -> Result<[u8; 32]> {
        if let Some(secret) = self.find_inherited_secret()? {
            return Ok(compute_public_key(&secret));
        }
        let secret = Zeroizing::new(hash_parts("selkie inherited device secret v1", &[&self.get_item_salt()]));
        self.execute("UPDATE device SET inherited_secret = ?", [&*secret]).map(|_| compute_public_key(&secret))
    }

    pub(super) fn find_inherited_secret(&self) -> Result<Option<Zeroizing<[u8; 32]>>> {
        Ok(self.query_value::<Option<[u8; 32]>>("SELECT inherited_secret FROM device", [])?.map(Zeroizing::new))
    }

    fn generate_device_secret(&self) -> Result<Zeroizing<[u8; 32]>> {
        let sequence: i64 = self.query_value("SELECT ifnull(max(sequence), 0) FROM device_keys", [])?;
        Ok(hash_parts("selkie device secret v1", &[&self.get_item_salt(), &sequence.to_le_bytes()]).into())
    }

    /// Takes the `secret` of an identity code, unless this home has exchanged keys already.
    pub(super) fn adopt_inherited_secret(&self, secret: &[u8; 32]) -> Result<()> {
        self.execute("UPDATE device SET inherited_secret = ? WHERE NOT EXISTS (SELECT 1 FROM device_keys)", [secret])
            .map(drop)
    }

    /// Returns the public keys and the importer's secret for an identity code. Call it before the export links the devices.
    pub(super) fn export_device_keys(&self) -> Result<(Vec<Vec<u8>>, Vec<u8>)> {
        self.load_own_device_key(!self.has_other_devices()?)?;
        self.insert_device_key(&self.load_inherited_key()?, true)?;
        let sql = "SELECT public_key FROM device_keys WHERE is_announced OR secret IS NOT NULL ORDER BY sequence";
        let (public_keys, secret) = (self.query_rows(sql, [], |row| row.get(0))?, self.generate_device_secret()?);
        self.insert_device_key(&compute_public_key(&secret), false)?;
        Ok((public_keys, secret.to_vec()))
    }

    /// Adds or renews a key, and forgets the oldest beyond [`MAX_RECIPIENTS`]. It skips one that has another length than 32 bytes.
    pub(super) fn insert_device_key(&self, public_key: &[u8], is_announced: bool) -> Result<()> {
        let sql = "INSERT INTO device_keys (public_key, is_announced) SELECT ?1, ?2 WHERE length(?1) = 32
                   ON CONFLICT DO UPDATE SET is_announced = TRUE, sequence = (SELECT max(sequence) + 1 FROM device_keys)
                   WHERE ?2 AND secret IS NULL";
        self.execute(sql, (public_key, is_announced))?;
        let sql = "DELETE FROM device_keys WHERE sequence IN (SELECT sequence FROM device_keys
                   WHERE secret IS NULL AND is_announced = ? ORDER BY sequence DESC LIMIT -1 OFFSET ?)";
        let max_count = if is_announced { MAX_RECIPIENTS - MAX_UNANNOUNCED_KEYS } else { MAX_UNANNOUNCED_KEYS };
        self.execute(sql, (is_announced, max_count)).map(drop)
    }

    /// Sends the other devices this one's keys, if they lack them and the member has an inbox. Returns whether it did.
    pub(super) fn announce_device_key(&self) -> Result<bool> {
        let sql = "SELECT has_other_devices AND EXISTS (SELECT 1 FROM inboxes)
                   AND NOT EXISTS (SELECT 1 FROM device_keys WHERE secret IS NOT NULL AND is_announced) FROM device";
        if !self.query_value::<bool>(sql, [])? {
            return Ok(false);
        }
        let device_keys = vec![self.load_inherited_key()?.into(), self.load_own_device_key(true)?.into()];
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
        let mut public_keys: Vec<[u8; 32]> = self.query_rows(sql, [], |row| row.get(0))?;
        let inherited_key = self.find_inherited_secret()?.map(|secret| compute_public_key(&secret));
        public_keys.retain(|&public_key| Some(public_key) != inherited_key);
        Ok((!public_keys.is_empty()).then(|| device_cipher::encrypt(&public_keys, plaintext, &self.get_item_salt())))
    }

    pub(super) fn decrypt_from_other_device(&self, ciphertext: &[u8]) -> Result<Option<Zeroizing<Vec<u8>>>> {
        let sql = "SELECT secret FROM device_keys WHERE secret IS NOT NULL";
        let secret = self.query_optional(sql, [], |row| row.get(0).map(Zeroizing::<[u8; 32]>::new))?;
        Ok(secret
            .into_iter()
            .chain(self.find_inherited_secret()?)
            .find_map(|secret| device_cipher::decrypt(&secret, ciphertext)))
    }
}
