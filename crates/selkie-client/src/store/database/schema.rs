//! The versions of the database, and the migrations between them.

use rusqlite::Connection;
use selkie_protocol::NetworkId;

use super::connection::run_transaction;
use crate::{Error, Result};

/// Element `n` takes the schema from version `n + 1` to the next.
pub const MIGRATIONS: [&str; 6] = [
    include_str!("migrations/v2.sql"),
    include_str!("migrations/v3.sql"),
    include_str!("migrations/v4.sql"),
    include_str!("migrations/v5.sql"),
    include_str!("migrations/v6.sql"),
    include_str!("migrations/v7.sql"),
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
        Ok(connection.pragma_update(None, "user_version", SCHEMA_VERSION)?)
    })
}
