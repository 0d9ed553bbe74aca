//! The file that keeps the stake, the channels and the contacts when the working database is damaged or missing from a copy.
//!
//! It is a database with the same schema and only those rows, so the same migrations apply to it. In an encrypted home it is
//! sealed, and so tells a wrong key from a damaged working database.

use std::fs;

use rusqlite::types::Value;
use rusqlite::{Connection, MAIN_DB, params_from_iter};
use zeroize::Zeroizing;

use super::connection::{check_authentication, create_corruption_error, open_file, open_in_memory};
use super::schema::SCHEMA_VERSION;
use crate::home::{Home, KEY_FILE, is_sealed};
use crate::{Error, Result};

/// Each table of which the file has every row, and the columns of those rows. The others get their defaults.
const KEY_TABLES: [(&str, &str); 8] = [
    ("device", "network_id, has_other_devices, history_retention_ms, proxy_url"),
    ("member", "*"),
    ("credentials", "*"),
    (
        "channels",
        "id, name, secret, joined_local_ms, first_epoch, invite_epoch, kind, is_muted, rotations, archive_count",
    ),
    ("contacts", "id, channel_id, hint_key, code_hint_key, known_location, has_acknowledged, record"),
    ("inboxes", "channel_id, location, is_published, end_epoch, record"),
    ("push_device", "id, record_seed, gateway_id, secret, state, endpoint"),
    ("push_handles", "slot, generation, shared_seed, handle, min_interval_s, creation_time_ms, retirement_time_ms"),
];

/// Makes `connection` note its changes of the [`KEY_TABLES`] for [`save_changed_keys`]. After a failure it can be called again.
pub fn watch_keys(connection: &Connection) -> Result<()> {
    connection.execute_batch("CREATE TEMP TABLE IF NOT EXISTS key_changes (id INTEGER PRIMARY KEY)")?;
    for (table, columns) in KEY_TABLES {
        let update = if columns == "*" { "UPDATE".into() } else { format!("UPDATE OF {columns}") };
        for event in ["INSERT", "DELETE", &update] {
            connection.execute_batch(&format!(
                "CREATE TEMP TRIGGER IF NOT EXISTS [{event} ON {table}] AFTER {event} ON main.{table}
                 BEGIN INSERT INTO key_changes SELECT 0 WHERE NOT EXISTS (SELECT 1 FROM key_changes); END"
            ))?;
        }
    }
    Ok(())
}

/// Calls [`save_keys`] if the open transaction has changed a key. Call it last before the commit.
pub fn save_changed_keys(connection: &Connection, home: &Home) -> Result<()> {
    let has_changed = connection.prepare_cached("DELETE FROM key_changes WHERE id = 0")?.execute([])? > 0;
    if has_changed { save_keys(connection, home) } else { Ok(()) }
}

/// Brings the key file up to date. Call it under the write lock of `connection`.
pub fn save_keys(connection: &Connection, home: &Home) -> Result<()> {
    let mut keys = open_in_memory()?;
    let sql = "SELECT group_concat(sql, ';' ORDER BY rowid) FROM main.sqlite_schema WHERE name NOT GLOB 'sqlite_*'";
    keys.execute_batch(&connection.query_row(sql, [], |row| row.get::<_, String>(0))?)?;
    keys.pragma_update(None, "user_version", SCHEMA_VERSION)?;
    let transaction = keys.unchecked_transaction()?;
    for (table, columns) in KEY_TABLES {
        let mut select = connection.prepare(&format!("SELECT {columns} FROM main.{table}"))?;
        let (names, column_count) = (Vec::from_iter(select.column_names()).join(","), select.column_count());
        let parameters = vec!["?"; column_count].join(",");
        let mut insert = keys.prepare(&format!("INSERT INTO {table} ({names}) VALUES ({parameters})"))?;
        for values in select.query_map([], |row| (0..column_count).map(|index| row.get::<_, Value>(index)).collect())? {
            insert.execute(params_from_iter::<Vec<_>>(values?))?;
        }
    }
    transaction.commit()?;
    check_authentication(connection)?;
    write_key_file(home, &keys.serialize(MAIN_DB)?)
}

fn write_key_file(home: &Home, content: &[u8]) -> Result<()> {
    home.replace_file(KEY_FILE, home.key().map(|key| key.seal_file(content)).as_deref().unwrap_or(content))
}

fn read_key_file(home: &Home) -> Result<Zeroizing<Vec<u8>>> {
    let path = home.join(KEY_FILE);
    fs::read(&path).map(Zeroizing::new).map_err(|error| Error::from_io(&path, error))
}

/// Seals the plain key file of a home that has a key. Call it under the working database's write lock.
pub fn seal_key_file(home: &Home) -> Result<()> {
    if home.key().is_none() || !home.join(KEY_FILE).exists() {
        return Ok(());
    }
    let file = read_key_file(home)?;
    if is_sealed(&file) { Ok(()) } else { write_key_file(home, &file) }
}

/// Opens the key file for reading. It fails if the home needs another key.
pub fn open_key_file(home: &Home) -> Result<Connection> {
    let file = read_key_file(home)?;
    if !is_sealed(&file) {
        return Ok(open_file(&home.join(KEY_FILE), "mode=ro", None)?);
    }
    let content = home.key().ok_or(Error::MissingHomeKey)?.unseal_file(&file)?;
    let content = content.ok_or_else(|| create_corruption_error("the key file fails authentication"))?;
    let mut connection = open_in_memory()?;
    connection.deserialize_read_exact(MAIN_DB, &content[..], content.len(), false)?;
    Ok(connection)
}
