//! This device's registration at a gateway.

use prost::Message;
use rusqlite::types::FromSqlError;
use selkie_protocol::push::{DeviceSecret, GatewayId, PushCursor};
use selkie_protocol::{Timestamp, wire};

use crate::{PushState, Result, Store};

#[derive(Clone)]
pub(crate) struct PushDevice {
    /// Never [`PushState::Testing`].
    pub state: PushState,
    pub gateway_id: GatewayId,
    pub secret: DeviceSecret,
    /// It is empty once the user has disabled push.
    pub endpoint: wire::PushEndpoint,
    pub cursor: PushCursor,
}

/// An endpoint whose test push is awaited. It replaces the [`PushDevice`]'s only when that arrives.
pub(crate) struct PushTest {
    pub gateway_id: GatewayId,
    pub secret: DeviceSecret,
    pub endpoint: wire::PushEndpoint,
    /// That of the membership proof.
    pub nullifier: Vec<u8>,
}

impl Store {
    pub(crate) fn load_push_test(&self) -> Result<Option<PushTest>> {
        self.query_optional("SELECT gateway_id, secret, endpoint, nullifier FROM push_tests", [], |row| {
            Ok(PushTest {
                gateway_id: GatewayId(row.get(0)?),
                secret: DeviceSecret::from_bytes(row.get_ref(1)?.as_blob()?).map_err(FromSqlError::other)?,
                endpoint: Message::decode(row.get_ref(2)?.as_blob()?).map_err(FromSqlError::other)?,
                nullifier: row.get(3)?,
            })
        })
    }

    pub(crate) fn save_push_test(&self, PushTest { gateway_id, secret, endpoint, nullifier }: &PushTest) -> Result<()> {
        let sql = "INSERT OR REPLACE INTO push_tests VALUES (0, ?, ?, ?, ?)";
        self.execute(sql, (gateway_id.0, secret.expose_bytes(), endpoint.encode_to_vec(), nullifier)).map(drop)
    }

    pub(crate) fn delete_push_test(&self) -> Result<()> {
        self.execute("DELETE FROM push_tests", []).map(drop)
    }

    /// Returns `None` until push is first enabled.
    pub(crate) fn load_push_device(&self) -> Result<Option<PushDevice>> {
        let sql = "SELECT state, gateway_id, secret, endpoint, cursor_time_ms, cursor_number FROM push_device";
        self.query_optional(sql, [], |row| {
            let name = row.get_ref(0)?.as_str()?;
            let mut states = [PushState::Disabled, PushState::Enabled].into_iter();
            Ok(PushDevice {
                state: states.find(|state| state.name() == name).ok_or(FromSqlError::InvalidType)?,
                gateway_id: GatewayId(row.get(1)?),
                secret: DeviceSecret::from_bytes(row.get_ref(2)?.as_blob()?).map_err(FromSqlError::other)?,
                endpoint: Message::decode(row.get_ref(3)?.as_blob()?).map_err(FromSqlError::other)?,
                cursor: PushCursor { time: Timestamp(row.get(4)?), last_number: row.get(5)? },
            })
        })
    }

    /// Replaces the registration and its handles with one that has no endpoint yet. An earlier `record_seed` stays,
    /// so that the device's next records replace those that the chats have.
    pub(crate) fn reset_push_device(
        &self,
        gateway_id: GatewayId,
        secret: &DeviceSecret,
        record_seed: &[u8; 32],
    ) -> Result<()> {
        let sql = "INSERT OR REPLACE INTO push_device (id, record_seed, gateway_id, secret)
                   VALUES (0, ifnull((SELECT record_seed FROM push_device), ?), ?, ?)";
        self.run_transaction(|| {
            self.execute(sql, (record_seed, gateway_id.0, secret.expose_bytes()))?;
            self.execute("DELETE FROM push_handles", []).map(drop)
        })
    }

    pub(crate) fn save_push_state(&self, state: PushState, endpoint: &wire::PushEndpoint) -> Result<()> {
        self.execute("UPDATE push_device SET state = ?, endpoint = ?", (state.name(), endpoint.encode_to_vec()))
            .map(drop)
    }

    pub(crate) fn save_push_cursor(&self, cursor: PushCursor) -> Result<()> {
        let sql = "UPDATE push_device SET cursor_time_ms = ?, cursor_number = ?";
        self.execute(sql, (cursor.time.0, cursor.last_number)).map(drop)
    }
}
