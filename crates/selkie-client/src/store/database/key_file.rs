//! The file that keeps the stake, the channels and the contacts when the working database is damaged or missing from a copy.
//!
//! It is a database with the same schema and only those rows, so the same migrations apply to it.

use rusqlite::types::Value;
use rusqlite::{Connection, MAIN_DB, params_from_iter};

use super::connection::open_in_memory;
use super::schema::SCHEMA_VERSION;
use crate::Result;
use crate::home::{Home, KEY_FILE};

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
    home.replace_file(KEY_FILE, &keys.serialize(MAIN_DB)?)
}
