//! The registered devices and their handles, in `devices.sqlite`.

use std::collections::BTreeSet;
use std::path::Path;
use std::time::Duration;

use anyhow::{Result, ensure};
use prost::Message;
use rusqlite::{Connection, OptionalExtension, TransactionBehavior, params};
use selkie_protocol::push::{DeviceId, DeviceSecret, Handle, MAX_HANDLE_INTERVAL, MAX_HANDLES, PushKey};
use selkie_protocol::{REGISTRATION_LIMIT, Rejection, RelayKeys, Timestamp, hash_parts, take_prefix, wire};

use crate::database::{lock_directory, open_database};
use crate::restore::{complete_restore, save_generation};

/// A device whose endpoint is gone keeps its handles for this long, so that a new endpoint needs no new handles.
const GONE_DEVICE_RETENTION: Duration = Duration::from_secs(90 * 86_400);

/// The most devices that one token wakes, through a shared handle: all of one member, with or without an endpoint.
const MAX_HANDLE_DEVICES: usize = REGISTRATION_LIMIT as usize;

/// How long the writer waits for another connection's write.
const BUSY_TIMEOUT: Duration = Duration::from_secs(5);
/// How long a checkpoint waits for readers. A backup reads for longer, and must not hold up registrations.
const CHECKPOINT_TIMEOUT: Duration = Duration::from_millis(100);

const SCHEMA: &str = "
    CREATE TABLE devices (
        device_index INTEGER PRIMARY KEY AUTOINCREMENT,
        id BLOB NOT NULL UNIQUE,
        nullifier_key BLOB UNIQUE,        -- NULL for an imported device.
        push_key BLOB NOT NULL,
        endpoint BLOB,                    -- An encoded PushEndpoint, or NULL from gone_time_ms on.
        gone_time_ms INTEGER,
        handles BLOB NOT NULL DEFAULT x'' -- Its keys in the next table, which saves an index.
    ) STRICT;
    CREATE TABLE handles (
        handle BLOB NOT NULL,
        device_index INTEGER NOT NULL,
        slot INTEGER NOT NULL,
        min_interval_s INTEGER NOT NULL,
        PRIMARY KEY (handle, device_index)
    ) STRICT, WITHOUT ROWID;
    CREATE INDEX gone_devices ON devices (gone_time_ms) WHERE gone_time_ms IS NOT NULL;
";

/// Counts registrations from 1, and is never reused.
pub(crate) type DeviceIndex = u32;

/// What the gateway stores in place of a registration's nullifier.
pub(crate) type NullifierKey = [u8; 16];

pub(crate) fn derive_nullifier_key(nullifier: &[u8]) -> NullifierKey {
    take_prefix(&hash_parts("selkie push nullifier v1", &[nullifier]))
}

#[derive(Clone, Copy)]
pub(crate) struct HandleRow {
    pub device_index: DeviceIndex,
    pub slot: u8,
    pub min_interval_s: u32,
}

/// Returns the handle that the gateway with `keys` gives a device. After the loss of its disk, it gives the same again.
pub fn derive_handle(keys: &RelayKeys, device_id: &DeviceId, slot: u8, generation: u32) -> Handle {
    let parts: [&[u8]; 4] = [keys.expose_seed(), device_id, &[slot], &generation.to_le_bytes()];
    Handle(take_prefix(&hash_parts("selkie handle v1", &parts)))
}

/// Registers `devices` without test pushes, each with the handle of slot 0 and generation 0. The gateway must not run.
pub fn import_devices(
    data_directory: &Path,
    keys: &RelayKeys,
    devices: impl IntoIterator<Item = (DeviceSecret, wire::PushEndpoint)>,
) -> Result<()> {
    let _lock = lock_directory(data_directory)?;
    complete_restore(data_directory)?;
    let table = DeviceTable::open_writer(data_directory)?;
    table.0.pragma_update(None, "cache_size", -1_000_000)?;
    table.run_transaction(|table| {
        for (secret, endpoint) in devices {
            let device_index = table.set_endpoint(&secret, &endpoint)?;
            table.set_handles(keys, &secret.derive_id(), device_index, &[wire::HandleSetting::default()])?;
        }
        Ok(())
    })
}

/// Refuses what [`DeviceTable::set_handles`] cannot store.
pub(crate) fn check_settings(settings: &[wire::HandleSetting]) -> Result<(), Rejection> {
    let slots = BTreeSet::from_iter(settings.iter().filter_map(|setting| u8::try_from(setting.slot).ok()));
    if settings.len() > MAX_HANDLES || slots.len() < settings.len() {
        return Err(Rejection::malformed(format!(
            "expected at most {MAX_HANDLES} handles with distinct slots below 256"
        )));
    }
    if let Some(length) =
        settings.iter().map(|setting| setting.shared_seed.len()).find(|length| ![0, 32].contains(length))
    {
        return Err(Rejection::malformed(format!("shared_seed has {length} bytes, expected 0 or 32")));
    }
    let max_interval_s = MAX_HANDLE_INTERVAL.as_secs();
    match settings
        .iter()
        .map(|setting| setting.min_interval_s)
        .find(|&interval_s| u64::from(interval_s) > max_interval_s)
    {
        Some(interval_s) => Err(Rejection::malformed(format!("min_interval_s {interval_s} is above {max_interval_s}"))),
        None => Ok(()),
    }
}

/// One connection to the database.
pub(crate) struct DeviceTable(Connection);

impl DeviceTable {
    pub fn open(data_directory: &Path) -> Result<Self> {
        open_database(&data_directory.join("devices.sqlite"), SCHEMA).map(Self)
    }

    /// Its transactions take the write lock first, because SQLite does not wait for it after a read.
    pub fn open_writer(data_directory: &Path) -> Result<Self> {
        let mut table = Self::open(data_directory)?;
        table.0.set_transaction_behavior(TransactionBehavior::Immediate);
        table.0.pragma_update(None, "secure_delete", true)?;
        Ok(table)
    }

    /// Runs [`Self::start_generation`] if the write-ahead log is not empty.
    pub fn truncate_log(&self, data_directory: &Path, now: Timestamp) -> Result<()> {
        if !fs_err::metadata(data_directory.join("devices.sqlite-wal")).is_ok_and(|log| log.len() > 0) {
            return Ok(());
        }
        self.start_generation(data_directory, now)
    }

    /// Moves the write-ahead log into the database and empties it, which erases deleted endpoints from both files. While a
    /// reader needs the log, that is left to a later call. It must run outside a transaction.
    pub fn start_generation(&self, data_directory: &Path, now: Timestamp) -> Result<()> {
        // The time keeps generations rising across a restore.
        let previous: i32 = self.0.pragma_query_value(None, "application_id", |row| row.get(0))?;
        let generation = previous.cast_unsigned().saturating_add(1).max((now.0 / 1000) as u32);
        self.0.pragma_update(None, "application_id", generation.cast_signed())?;
        self.0.busy_timeout(CHECKPOINT_TIMEOUT)?;
        let is_busy = self.0.query_row("PRAGMA wal_checkpoint(TRUNCATE)", [], |row| row.get(0))?;
        self.0.busy_timeout(BUSY_TIMEOUT)?;
        if is_busy { Ok(()) } else { save_generation(data_directory, generation) }
    }

    pub fn run_transaction<T>(&self, body: impl FnOnce(&Self) -> Result<T>) -> Result<T> {
        let transaction = self.0.unchecked_transaction()?;
        let value = body(self)?;
        transaction.commit()?;
        Ok(value)
    }

    /// Returns the devices that `handle` wakes.
    pub fn list_handle_rows(&self, handle: &Handle) -> Result<Vec<HandleRow>> {
        let sql = "SELECT device_index, slot, min_interval_s FROM handles WHERE handle = ? ORDER BY device_index DESC";
        let mut query = self.0.prepare_cached(sql)?;
        let rows = query.query_map([handle.0], |row| {
            Ok(HandleRow { device_index: row.get(0)?, slot: row.get(1)?, min_interval_s: row.get(2)? })
        })?;
        Ok(rows.take(MAX_HANDLE_DEVICES).collect::<Result<_, _>>()?)
    }

    pub fn find_device(&self, id: &DeviceId) -> Result<Option<DeviceIndex>> {
        let mut query = self.0.prepare_cached("SELECT device_index FROM devices WHERE id = ?")?;
        Ok(query.query_row([id], |row| row.get(0)).optional()?)
    }

    /// Whether a device other than `id` has the nullifier, and an endpoint.
    pub fn has_other_device(&self, key: &NullifierKey, id: &DeviceId) -> Result<bool> {
        let sql = "SELECT 1 FROM devices WHERE nullifier_key = ? AND id != ? AND endpoint IS NOT NULL";
        Ok(self.0.prepare_cached(sql)?.exists([key, id])?)
    }

    /// Gives the device this nullifier in place of its own. Returns whether that has deleted another device.
    pub fn assign_nullifier(&self, key: &NullifierKey, device_index: DeviceIndex) -> Result<bool> {
        let sql = "SELECT device_index FROM devices WHERE nullifier_key = ? AND device_index != ?";
        let holder = self.0.query_row(sql, params![key, device_index], |row| row.get(0)).optional()?;
        holder.map(|holder| self.delete_device(holder)).transpose()?;
        self.0.execute("UPDATE devices SET nullifier_key = ? WHERE device_index = ?", params![key, device_index])?;
        Ok(holder.is_some())
    }

    pub fn find_endpoint(&self, device_index: DeviceIndex) -> Result<Option<(PushKey, wire::PushEndpoint)>> {
        let sql = "SELECT push_key, endpoint FROM devices WHERE device_index = ? AND endpoint IS NOT NULL";
        let row: Option<(_, Vec<u8>)> =
            self.0.prepare_cached(sql)?.query_row([device_index], |row| row.try_into()).optional()?;
        row.map(|(key, endpoint)| Ok((PushKey(key), wire::PushEndpoint::decode(&*endpoint)?))).transpose()
    }

    pub fn count_devices(&self) -> Result<u64> {
        Ok(self.0.query_row("SELECT count(*) FROM devices", [], |row| row.get(0))?)
    }

    /// Registers the device or changes its endpoint.
    pub fn set_endpoint(&self, secret: &DeviceSecret, endpoint: &wire::PushEndpoint) -> Result<DeviceIndex> {
        let (id, endpoint) = (secret.derive_id(), endpoint.encode_to_vec());
        // An upsert would use up an index each time.
        if let Some(device_index) = self.find_device(&id)? {
            let sql = "UPDATE devices SET endpoint = ?, gone_time_ms = NULL WHERE device_index = ?";
            self.0.prepare_cached(sql)?.execute(params![endpoint, device_index])?;
            return Ok(device_index);
        }
        let sql = "INSERT INTO devices (id, push_key, endpoint) VALUES (?, ?, ?)";
        Ok(self.0.prepare_cached(sql)?.insert(params![id, secret.derive_push_key().0, endpoint])?.try_into()?)
    }

    /// Replaces the device's handles by those of `settings`, and returns them concatenated.
    pub fn set_handles(
        &self,
        keys: &RelayKeys,
        id: &DeviceId,
        device_index: DeviceIndex,
        settings: &[wire::HandleSetting],
    ) -> Result<Vec<u8>> {
        let sql = "SELECT 1 FROM handles WHERE handle = ? AND device_index = ? AND slot = ? AND min_interval_s = ?";
        let (mut handles, mut has_all_rows) = (Vec::new(), true);
        for &wire::HandleSetting { slot, generation, min_interval_s, ref shared_seed } in settings {
            let Handle(handle) = match shared_seed.is_empty() {
                true => derive_handle(keys, id, slot.try_into()?, generation),
                false => Handle::from_shared_seed(shared_seed),
            };
            has_all_rows &= self.0.prepare_cached(sql)?.exists(params![handle, device_index, slot, min_interval_s])?;
            handles.extend(handle);
        }
        // Each start of an app repeats its settings.
        if has_all_rows && handles == self.read_handles(device_index)? {
            return Ok(handles);
        }
        self.delete_handles(device_index)?;
        let mut insert = self.0.prepare_cached("INSERT OR REPLACE INTO handles VALUES (?, ?, ?, ?)")?;
        for (handle, setting) in handles.chunks(size_of::<Handle>()).zip(settings) {
            insert.execute(params![handle, device_index, setting.slot, setting.min_interval_s])?;
        }
        let sql = "UPDATE devices SET handles = ? WHERE device_index = ?";
        self.0.prepare_cached(sql)?.execute(params![handles, device_index])?;
        Ok(handles)
    }

    fn read_handles(&self, device_index: DeviceIndex) -> Result<Vec<u8>> {
        let mut query = self.0.prepare_cached("SELECT handles FROM devices WHERE device_index = ?")?;
        Ok(query.query_row([device_index], |row| row.get(0))?)
    }

    fn delete_handles(&self, device_index: DeviceIndex) -> Result<()> {
        let handles = self.read_handles(device_index)?;
        ensure!(handles.len().is_multiple_of(size_of::<Handle>()), "device {device_index} has a damaged row");
        let sql = "DELETE FROM handles WHERE handle = ? AND device_index = ?";
        for handle in handles.chunks(size_of::<Handle>()) {
            self.0.prepare_cached(sql)?.execute(params![handle, device_index])?;
        }
        Ok(())
    }

    pub fn delete_device(&self, device_index: DeviceIndex) -> Result<()> {
        self.delete_handles(device_index)?;
        Ok(self.0.execute("DELETE FROM devices WHERE device_index = ?", [device_index]).map(drop)?)
    }

    /// Forgets `endpoint`, unless the device has changed it meanwhile.
    pub fn forget_endpoint(
        &self,
        device_index: DeviceIndex,
        endpoint: &wire::PushEndpoint,
        now: Timestamp,
    ) -> Result<()> {
        let sql = "UPDATE devices SET endpoint = NULL, gone_time_ms = ? WHERE device_index = ? AND endpoint = ?";
        Ok(self.0.execute(sql, params![now.0, device_index, endpoint.encode_to_vec()]).map(drop)?)
    }

    /// Deletes some of the devices whose endpoints have been gone for [`GONE_DEVICE_RETENTION`], and returns their number.
    pub fn delete_gone_devices(&self, now: Timestamp) -> Result<usize> {
        let mut query = self.0.prepare_cached("SELECT device_index FROM devices WHERE gone_time_ms < ? LIMIT 1000")?;
        let indices = query.query_map([(now - GONE_DEVICE_RETENTION).0], |row| row.get(0))?;
        let indices: Vec<DeviceIndex> = indices.collect::<Result<_, _>>()?;
        indices.iter().try_for_each(|&device_index| self.delete_device(device_index))?;
        Ok(indices.len())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn gone_endpoint_is_forgotten_at_once_and_its_device_after_the_retention() {
        let (directory, keys) = (tempfile::tempdir().unwrap(), RelayKeys::from_seed(&[1; 32]));
        let secret = DeviceSecret::from_bytes(&[2; 32]).unwrap();
        let [old_endpoint, endpoint] = ["a", "b"].map(|url| secret.build_web_push_endpoint(url.into()));
        import_devices(directory.path(), &keys, [(secret.clone(), endpoint.clone())]).unwrap();
        let (table, handle) =
            (DeviceTable::open(directory.path()).unwrap(), derive_handle(&keys, &secret.derive_id(), 0, 0));
        let (device_index, now) = (table.list_handle_rows(&handle).unwrap()[0].device_index, Timestamp(1 << 40));
        table.forget_endpoint(device_index, &old_endpoint, now).unwrap();
        assert!(table.find_endpoint(device_index).unwrap().is_some());
        table.forget_endpoint(device_index, &endpoint, now).unwrap();
        assert!(table.find_endpoint(device_index).unwrap().is_none());
        for (age, is_kept) in [(GONE_DEVICE_RETENTION, true), (GONE_DEVICE_RETENTION * 2, false)] {
            table.delete_gone_devices(now + age).unwrap();
            assert_eq!(table.list_handle_rows(&handle).unwrap().len(), usize::from(is_kept));
        }
        assert!(table.set_endpoint(&secret, &endpoint).unwrap() > device_index);
    }

    #[test]
    fn later_format_is_refused() {
        let directory = tempfile::tempdir().unwrap();
        DeviceTable::open(directory.path()).unwrap().0.pragma_update(None, "user_version", 2).unwrap();
        let message = format!("{:#}", DeviceTable::open(directory.path()).err().unwrap());
        assert!(message.contains("devices.sqlite") && message.contains("format version 2"), "{message}");
    }
}
