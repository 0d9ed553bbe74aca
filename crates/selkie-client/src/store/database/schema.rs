//! The versions of the database, and the migrations between them.

use std::sync::{LazyLock, Mutex};
use std::time::Duration;

use rusqlite::Connection;
use rusqlite::backup::Backup;
use selkie_protocol::NetworkId;

use super::connection::{open_in_memory, run_transaction};
use crate::store::channel_holds::rewind_archived_channels;
use crate::store::message_keys::fill_message_keys;
use crate::{Error, Result};

/// Element `n` takes the schema from version `n + 1` to the next.
pub const MIGRATIONS: [&str; 7] = [
    include_str!("migrations/v2.sql"),
    include_str!("migrations/v3.sql"),
    include_str!("migrations/v4.sql"),
    include_str!("migrations/v5.sql"),
    include_str!("migrations/v6.sql"),
    include_str!("migrations/v7.sql"),
    include_str!("migrations/v8.sql"),
];
pub const SCHEMA_VERSION: u32 = 1 + MIGRATIONS.len() as u32;

/// Returns 0 for an empty file.
pub fn read_version(connection: &Connection) -> rusqlite::Result<u32> {
    connection.query_row("PRAGMA user_version", [], |row| row.get(0))
}

pub fn read_network_id(connection: &Connection) -> Result<NetworkId> {
    Ok(connection.query_row("SELECT network_id FROM device", [], |row| row.get(0).map(NetworkId))?)
}

/// Fills an empty database with the tables of the current version.
pub fn create_schema(connection: &Connection, network_id: &NetworkId) -> Result<()> {
    connection.execute_batch(include_str!("migrations/v1.sql"))?;
    connection.execute("INSERT INTO device (network_id, file_id) VALUES (?, '')", [network_id.0])?;
    connection.pragma_update(None, "user_version", 1)?;
    migrate_schema(connection)
}

/// Returns an empty database in memory. It copies a template, because a simulator creates thousands, and the migrations
/// take 10 ms.
pub fn create_in_memory(network_id: &NetworkId) -> Result<Connection> {
    static TEMPLATE: LazyLock<Result<Mutex<Connection>>> = LazyLock::new(|| {
        let connection = open_in_memory()?;
        create_schema(&connection, &NetworkId([0; 32])).map(|()| connection.into())
    });
    let template = TEMPLATE.as_ref().map_err(Error::clone)?.lock().expect("no panic occurs during a copy");
    let mut connection = open_in_memory()?;
    Backup::new(&template, &mut connection)?.run_to_completion(i32::MAX, Duration::ZERO, None)?;
    connection.execute("UPDATE device SET network_id = ?", [network_id.0])?;
    Ok(connection)
}

/// Takes a database of any earlier version to the current one.
pub fn migrate_schema(connection: &Connection) -> Result<()> {
    if read_version(connection)? == SCHEMA_VERSION {
        return Ok(());
    }
    run_transaction(connection, || {
        let version = read_version(connection)?;
        if !(1..=SCHEMA_VERSION).contains(&version) {
            return Err(Error::UnsupportedStoreVersion { version, supported: SCHEMA_VERSION });
        }
        // Version 6 has these triggers for each of its tables.
        let sql = "SELECT ifnull(group_concat('DROP TRIGGER [' || name || '];', ''), '') FROM sqlite_schema
                   WHERE type = 'trigger' AND name GLOB 'count_*'";
        connection.execute_batch(&connection.query_row(sql, [], |row| row.get::<_, String>(0))?)?;
        MIGRATIONS[version as usize - 1..].iter().try_for_each(|sql| connection.execute_batch(sql))?;
        if version < 8 {
            fill_message_keys(connection)?;
            rewind_archived_channels(connection)?;
        }
        Ok(connection.pragma_update(None, "user_version", SCHEMA_VERSION)?)
    })
}
