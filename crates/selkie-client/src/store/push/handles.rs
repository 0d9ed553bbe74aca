//! This device's handles. The table holds what the gateway is to have, and [`Store::list_handle_settings`] is its request.
//!
//! The *current* handle is shared in the chats. A replaced one is *retired*, and works until the chats have had time to read
//! its successor. A handle whose wake-ups match no unmuted chat is throttled and replaced. The *published*
//! handle is part of the published address, so that strangers learn no other.

use std::collections::BTreeMap;
use std::time::Duration;

use selkie_protocol::push::{GatewayId, Handle, MAX_HANDLES, PushAddress};
use selkie_protocol::{Timestamp, wire};

use crate::{Result, Store};

const DAY: Duration = Duration::from_secs(86_400);
/// This many unwanted wake-ups of one handle, each within a day of the last, have it throttled.
const MAX_UNWANTED_WAKES: u32 = 8;
/// An abused handle is replaced at most this often, because that takes an id in every chat.
const MIN_HANDLE_LIFETIME: Duration = DAY;
/// The least time between the pushes of an abused handle, while it is current and otherwise. The published handle starts
/// with the first.
const CURRENT_INTERVAL_S: u32 = 60;
const RETIRED_INTERVAL_S: u32 = 900;
/// How long a retired handle works after the last chat was told of its successor.
const RETIREMENT_PERIOD: Duration = Duration::from_secs(7 * 86_400);
const CURRENT_HANDLE: &str = "push_handles WHERE NOT is_published AND retirement_time_ms IS NULL";

impl Store {
    /// Returns the address for the published address if `is_published`, and otherwise that for the chats.
    pub(crate) fn load_push_address(&self, is_published: bool) -> Result<Option<PushAddress>> {
        // Until the gateway has named a new handle, its predecessor stays in use.
        let sql =
            "SELECT gateway_id, handle FROM push_handles, push_device WHERE is_published = ? AND handle IS NOT NULL
                   AND NOT (state = 'disabled' AND endpoint = x'') ORDER BY generation DESC";
        self.query_optional(sql, [is_published], |row| {
            Ok(PushAddress { gateway_id: GatewayId(row.get(0)?), handle: Handle(row.get(1)?) })
        })
    }

    /// Adds the current and the published handle at `time`, unless they exist.
    pub(crate) fn add_push_handles(&self, time: Timestamp) -> Result<()> {
        let sql = "SELECT EXISTS (SELECT 1 FROM push_handles WHERE is_published = ? AND retirement_time_ms IS NULL)";
        [false, true].into_iter().try_for_each(|is_published| {
            if self.query_value(sql, [is_published])? { Ok(()) } else { self.insert_handle(is_published, time) }
        })
    }

    /// Replaces the current handle, because a contact that knows it was blocked.
    pub(in crate::store) fn replace_push_handle(&self) -> Result<()> {
        self.retire_handle(self.load_verified_time()?.unwrap_or_default())
    }

    /// Deletes the handle of a withdrawn address, and adds one for the next.
    pub(in crate::store) fn replace_published_handle(&self) -> Result<()> {
        let sql = "SELECT slot FROM push_handles WHERE is_published";
        let Some(slot) = self.query_optional(sql, [], |row| row.get::<_, u8>(0))? else { return Ok(()) };
        self.insert_handle(true, self.load_verified_time()?.unwrap_or_default())?;
        self.execute("DELETE FROM push_handles WHERE slot = ?", [slot]).map(drop)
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
            "UPDATE push_handles SET retirement_time_ms = ?, min_interval_s = iif(min_interval_s, {RETIRED_INTERVAL_S}, 0)
             WHERE slot IN (SELECT slot FROM {CURRENT_HANDLE} AND handle IS NOT NULL)"
        );
        self.run_transaction(
            || if self.execute(&sql, [time.0])? > 0 { self.insert_handle(false, time) } else { Ok(()) },
        )
    }

    /// The generation comes from `time`, so that a restored backup does not get an abandoned handle again.
    fn insert_handle(&self, is_published: bool, time: Timestamp) -> Result<()> {
        let sql = "DELETE FROM push_handles WHERE (SELECT count(*) FROM push_handles) >= ? AND slot =
                   (SELECT slot FROM push_handles WHERE retirement_time_ms IS NOT NULL ORDER BY generation)";
        self.execute(sql, [MAX_HANDLES])?;
        // A late push can still name the slot of a deleted handle, so the slots are used in turn.
        let slots: Vec<u8> =
            self.query_rows("SELECT slot FROM push_handles ORDER BY generation", [], |row| row.get(0))?;
        let first_slot = slots.last().map_or(0, |slot| slot.wrapping_add(1));
        let slot = (0..=u8::MAX).map(|offset| first_slot.wrapping_add(offset)).find(|slot| !slots.contains(slot));
        let sql = "INSERT INTO push_handles (slot, generation, is_published, creation_time_ms, min_interval_s)
                   SELECT ?1, max(ifnull(max(generation) + 1, 0), ?3 / 60000), ?2, ?3, iif(?2, ?4, 0) FROM push_handles";
        self.execute(sql, (slot, is_published, time.0, CURRENT_INTERVAL_S))?;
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
            "UPDATE push_handles SET min_interval_s = iif(retirement_time_ms IS NULL AND NOT is_published, {CURRENT_INTERVAL_S},
             {RETIRED_INTERVAL_S}) WHERE min_interval_s = iif(is_published, {CURRENT_INTERVAL_S}, 0) AND unwanted_count >= {MAX_UNWANTED_WAKES}"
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
        if self.count_unshared_chats(time)? > 0 {
            let sql = "UPDATE push_handles SET retirement_time_ms = ?1 WHERE retirement_time_ms < ?1 - 3600000";
            return self.execute(sql, [time.0]).map(drop);
        }
        let sql = "DELETE FROM push_handles WHERE retirement_time_ms < ?";
        if self.execute(sql, [(time - RETIREMENT_PERIOD).0])? > 0 { self.mark_handles_changed() } else { Ok(()) }
    }

    fn mark_handles_changed(&self) -> Result<()> {
        self.execute("UPDATE push_device SET has_unsent_handles = TRUE", []).map(drop)
    }

    /// Whether the gateway of an enabled device lacks a change of the handles.
    pub(crate) fn has_unsent_handles(&self) -> Result<bool> {
        self.query_value("SELECT EXISTS (SELECT 1 FROM push_device WHERE has_unsent_handles AND state = 'enabled')", [])
    }

    pub(crate) fn list_handle_settings(&self) -> Result<Vec<wire::HandleSetting>> {
        self.query_rows("SELECT slot, generation, min_interval_s FROM push_handles ORDER BY slot", [], |row| {
            Ok(wire::HandleSetting { slot: row.get(0)?, generation: row.get(1)?, min_interval_s: row.get(2)? })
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
