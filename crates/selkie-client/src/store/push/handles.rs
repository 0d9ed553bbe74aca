//! This device's handles. The table holds what the gateway is to have, and [`Store::list_handle_settings`] is its request.
//!
//! The *current* handle is shared in the chats. A replaced one is *retired*, and works until the chats have had time to read
//! its successor. A handle whose wake-ups match no unmuted chat is throttled and replaced. A *published*
//! handle is part of a published address, so that strangers learn no other. All of the member's devices register it.

use std::collections::BTreeMap;
use std::time::Duration;

use selkie_protocol::push::{GatewayId, Handle, MAX_HANDLES, PushAddress, Wake};
use selkie_protocol::{Timestamp, hash_parts, wire};

use crate::{Result, Store};

const DAY: Duration = Duration::from_secs(86_400);
/// This many unwanted wake-ups of one handle, each within a day of the last, have it throttled.
const MAX_UNWANTED_WAKES: u32 = 8;
/// An abused handle is replaced at most this often, because that takes an id in every chat.
const MIN_HANDLE_LIFETIME: Duration = DAY;
/// The least time between the pushes of an abused handle, before and after all chats were told of its successor. A published
/// handle starts with the first.
const CURRENT_INTERVAL_S: u32 = 60;
const RETIRED_INTERVAL_S: u32 = 900;
/// How long a retired handle works after the last chat was told of its successor.
const RETIREMENT_PERIOD: Duration = Duration::from_secs(7 * 86_400);
/// A gateway keeps this many wake-ups of a throttled handle, and drops older ones without a gap in the numbers.
const MAX_THROTTLED_WAKES: usize = 4;
const CURRENT_HANDLE: &str = "push_handles WHERE NOT is_published AND retirement_time_ms IS NULL";

impl Store {
    /// Returns the address for the chats.
    pub(crate) fn load_push_address(&self) -> Result<Option<PushAddress>> {
        // Until the gateway has named a new handle, its predecessor stays in use.
        let sql =
            "SELECT gateway_id, handle FROM push_handles, push_device WHERE NOT is_published AND handle IS NOT NULL
                   AND NOT (state = 'disabled' AND endpoint = x'') ORDER BY generation DESC";
        self.query_optional(sql, [], |row| {
            Ok(PushAddress { gateway_id: GatewayId(row.get(0)?), handle: Handle(row.get(1)?) })
        })
    }

    /// Returns the address of the published handle with `seed` at this device's gateway, or else at another device's.
    pub(in crate::store) fn find_published_push_address(&self, seed: &[u8]) -> Result<Option<PushAddress>> {
        let other_address = self.list_other_devices()?.pop().map(|(_, address)| address);
        let address = self.load_push_address()?.or(other_address);
        Ok(address.map(|address| PushAddress { handle: Handle::from_shared_seed(seed), ..address }))
    }

    /// Returns the seed of the published handle that waits for an address. Call it only while none is published.
    pub(in crate::store) fn find_spare_seed(&self) -> Result<Option<Vec<u8>>> {
        self.query_optional("SELECT shared_seed FROM push_handles WHERE is_published", [], |row| row.get(0))
    }

    /// Adds the current and the published handles at `time`, unless they exist. A gateway has no handles of a new registration.
    pub(crate) fn add_push_handles(&self, time: Timestamp) -> Result<()> {
        self.mark_handles_changed()?;
        if !self.query_value(&format!("SELECT EXISTS (SELECT 1 FROM {CURRENT_HANDLE})"), [])? {
            self.insert_handle(None, time)?;
        }
        self.update_published_handles(time)
    }

    /// Call it after the first registration at a gateway. An address that is already published does not name that gateway, unless
    /// another device is registered there. If this one `has_changed_gateway`, the other can have moved too.
    pub(crate) fn mark_unadvertised_handles(&self, has_changed_gateway: bool) -> Result<()> {
        let gateway_id = self.load_push_device()?.map(|device| device.gateway_id);
        let is_shared = self.list_other_devices()?.iter().any(|(_, address)| Some(address.gateway_id) == gateway_id);
        for record in self.load_published_records()?.iter().filter(|_| has_changed_gateway || !is_shared) {
            self.execute("UPDATE push_handles SET is_unadvertised = TRUE WHERE shared_seed = ?", [&record.push_seed])?;
        }
        Ok(())
    }

    /// Returns since when this device has had a published handle that no request wakes.
    pub(super) fn find_unadvertised_time(&self) -> Result<Option<Timestamp>> {
        let sql = "SELECT min(creation_time_ms) FROM push_handles WHERE is_unadvertised";
        Ok(self.query_value::<Option<u64>>(sql, [])?.map(Timestamp))
    }

    /// If a throttled handle can have dropped a wake-up in favor of `wakes`, returns for how long the gateway can have held that.
    pub(super) fn find_drop_delay(&self, wakes: &[Wake]) -> Result<Option<Duration>> {
        let sql = "SELECT slot, min_interval_s FROM push_handles WHERE min_interval_s > 0";
        let mut handles = self.query_rows(sql, [], |row| <(u8, u64)>::try_from(row))?;
        handles.retain(|&(slot, _)| wakes.iter().filter(|wake| wake.slot == slot).count() >= MAX_THROTTLED_WAKES);
        Ok(handles.into_iter().map(|(_, interval_s)| Duration::from_secs(interval_s)).max())
    }

    /// Replaces the current handle, because a contact that knows it was blocked.
    pub(in crate::store) fn replace_push_handle(&self) -> Result<()> {
        self.retire_handle(self.load_verified_time()?.unwrap_or_default())
    }

    /// Leaves one published handle for each address, or else a spare one, so that a new address wakes this device at once.
    pub(in crate::store) fn update_published_handles(&self, time: Timestamp) -> Result<()> {
        if !self.query_value("SELECT EXISTS (SELECT 1 FROM push_handles)", [])? {
            return Ok(());
        }
        let records = self.load_published_records()?;
        let live_records = records.iter().filter(|record| !record.is_withdrawn);
        let mut expected_seeds = Vec::from_iter(live_records.map(|record| record.push_seed.clone()));
        let sql = "SELECT shared_seed FROM push_handles WHERE is_published";
        let seeds: Vec<Vec<u8>> = self.query_rows(sql, [], |row| row.get(0))?;
        if expected_seeds.is_empty() {
            let spare_seed = seeds.iter().find(|&seed| records.iter().all(|record| record.push_seed != *seed));
            let parts = [&self.load_record_seed()?[..], &time.0.to_le_bytes(), &records.len().to_le_bytes()];
            expected_seeds.push(spare_seed.cloned().unwrap_or(hash_parts("selkie spare handle v1", &parts).into()));
        }
        for seed in expected_seeds.iter().filter(|seed| !seeds.contains(seed)) {
            self.insert_handle(Some(seed), time)?;
        }
        seeds.iter().filter(|seed| !expected_seeds.contains(seed)).try_for_each(|seed| {
            self.execute("DELETE FROM push_handles WHERE shared_seed = ?", [seed])?;
            self.mark_handles_changed()
        })
    }

    /// Stores the current `handle` of a registration that a bulk load has put at the gateway, in slot 0 and generation 0.
    pub(crate) fn adopt_push_handle(&self, handle: Handle, time: Timestamp) -> Result<()> {
        let sql = "INSERT INTO push_handles (slot, generation, handle, creation_time_ms) VALUES (0, 0, ?, ?)";
        self.execute(sql, (handle.0, time.0))?;
        self.execute("UPDATE push_device SET has_unsent_handles = FALSE", []).map(drop)
    }

    /// Retires the current handle at `time`, if there is one, and adds its successor.
    fn retire_handle(&self, time: Timestamp) -> Result<()> {
        let sql = format!(
            "UPDATE push_handles SET retirement_time_ms = ? WHERE slot IN (SELECT slot FROM {CURRENT_HANDLE} AND handle IS NOT NULL)"
        );
        self.run_transaction(|| if self.execute(&sql, [time.0])? > 0 { self.insert_handle(None, time) } else { Ok(()) })
    }

    /// The generation comes from `time`, so that a restored backup does not get an abandoned handle again.
    fn insert_handle(&self, shared_seed: Option<&[u8]>, time: Timestamp) -> Result<()> {
        let sql = "DELETE FROM push_handles WHERE (SELECT count(*) FROM push_handles) >= ? AND slot =
                   (SELECT slot FROM push_handles WHERE retirement_time_ms IS NOT NULL ORDER BY generation)";
        self.execute(sql, [MAX_HANDLES])?;
        // A late push can still name the slot of a deleted handle, so the slots are used in turn.
        let slots: Vec<u8> =
            self.query_rows("SELECT slot FROM push_handles ORDER BY generation", [], |row| row.get(0))?;
        let first_slot = slots.last().map_or(0, |slot| slot.wrapping_add(1));
        let slot = (0..=u8::MAX).map(|offset| first_slot.wrapping_add(offset)).find(|slot| !slots.contains(slot));
        let sql = "INSERT INTO push_handles (slot, generation, shared_seed, handle, creation_time_ms, min_interval_s)
                   SELECT ?1, max(ifnull(max(generation) + 1, 0), ?4 / 60000), ?2, ?3, ?4, iif(?2 IS NULL, 0, ?5) FROM push_handles";
        let handle = shared_seed.map(|seed| Handle::from_shared_seed(seed).0);
        self.execute(sql, (slot, shared_seed, handle, time.0, CURRENT_INTERVAL_S))?;
        self.mark_handles_changed()
    }

    /// Returns the handle of each slot.
    pub(super) fn load_handles(&self) -> Result<BTreeMap<u8, Handle>> {
        let sql = "SELECT slot, handle FROM push_handles WHERE handle IS NOT NULL";
        Ok(self.query_rows(sql, [], |row| Ok((row.get(0)?, Handle(row.get(1)?))))?.into_iter().collect())
    }

    /// Counts a wake-up of `slot` at `time` that matches no unmuted chat.
    pub(super) fn record_unwanted_wake(&self, slot: u8, time: Timestamp) -> Result<()> {
        let sql = "UPDATE push_handles SET unwanted_count = iif(unwanted_time_ms > ?, unwanted_count, 0) + 1,
                   unwanted_time_ms = ? WHERE slot = ?";
        self.execute(sql, ((time - DAY).0, time.0, slot))?;
        let sql = format!(
            "UPDATE push_handles SET min_interval_s = iif(is_published, {RETIRED_INTERVAL_S}, {CURRENT_INTERVAL_S})
             WHERE min_interval_s = iif(is_published, {CURRENT_INTERVAL_S}, 0) AND unwanted_count >= {MAX_UNWANTED_WAKES}"
        );
        if self.execute(&sql, [])? > 0 {
            self.mark_handles_changed()?;
        }
        self.replace_abused_handle(time)
    }

    /// Replaces a throttled current handle, unless that is a recent replacement itself.
    fn replace_abused_handle(&self, time: Timestamp) -> Result<()> {
        let sql = format!(
            "SELECT EXISTS (SELECT 1 FROM {CURRENT_HANDLE} AND min_interval_s > 0 AND (creation_time_ms <= ?
                            OR NOT EXISTS (SELECT 1 FROM push_handles WHERE retirement_time_ms IS NOT NULL AND min_interval_s > 0)))"
        );
        if self.query_value(&sql, [(time - MIN_HANDLE_LIFETIME).0])? { self.retire_handle(time) } else { Ok(()) }
    }

    /// Replaces and deletes the handles whose time has come.
    pub(super) fn expire_handles(&self, time: Timestamp) -> Result<()> {
        self.replace_abused_handle(time)?;
        if !self.query_value("SELECT EXISTS (SELECT 1 FROM push_handles WHERE retirement_time_ms IS NOT NULL)", [])? {
            return Ok(());
        }
        let sql = format!("SELECT EXISTS (SELECT 1 FROM {CURRENT_HANDLE} AND handle IS NULL)");
        if self.query_value(&sql, [])? || self.count_unshared_chats(time)? > 0 {
            let sql = "UPDATE push_handles SET retirement_time_ms = ?1 WHERE retirement_time_ms < ?1 - 3600000";
            return self.execute(sql, [time.0]).map(drop);
        }
        let sql =
            "UPDATE push_handles SET min_interval_s = ? WHERE retirement_time_ms IS NOT NULL AND min_interval_s = ?";
        let throttled_count = self.execute(sql, [RETIRED_INTERVAL_S, CURRENT_INTERVAL_S])?;
        let sql = "DELETE FROM push_handles WHERE retirement_time_ms < ?";
        if throttled_count + self.execute(sql, [(time - RETIREMENT_PERIOD).0])? > 0 {
            self.mark_handles_changed()
        } else {
            Ok(())
        }
    }

    fn mark_handles_changed(&self) -> Result<()> {
        self.execute("UPDATE push_device SET has_unsent_handles = TRUE", []).map(drop)
    }

    /// Whether the gateway of an enabled device lacks a change of the handles.
    pub(crate) fn has_unsent_handles(&self) -> Result<bool> {
        self.query_value("SELECT EXISTS (SELECT 1 FROM push_device WHERE has_unsent_handles AND state = 'enabled')", [])
    }

    pub(crate) fn list_handle_settings(&self) -> Result<Vec<wire::HandleSetting>> {
        let sql = "SELECT slot, generation, min_interval_s, ifnull(shared_seed, x'') FROM push_handles ORDER BY slot";
        self.query_rows(sql, [], |row| {
            let (slot, generation, min_interval_s, shared_seed): (_, _, _, Vec<u8>) = row.try_into()?;
            Ok(wire::HandleSetting { slot, generation, min_interval_s, shared_seed: shared_seed.into() })
        })
    }

    /// Stores the gateway's answer to `settings`, which another process may have changed since.
    pub(crate) fn save_handles(&self, settings: &[wire::HandleSetting], handles: &[[u8; 16]]) -> Result<()> {
        self.run_transaction(|| {
            for (setting, handle) in settings.iter().zip(handles) {
                let sql =
                    "UPDATE push_handles SET handle = ?1 WHERE slot = ?2 AND generation = ?3 AND handle IS NOT ?1";
                self.execute(sql, (handle, setting.slot, setting.generation))?;
            }
            self.execute("UPDATE push_device SET has_unsent_handles = ?", [self.list_handle_settings()? != settings])
                .map(drop)
        })
    }
}
