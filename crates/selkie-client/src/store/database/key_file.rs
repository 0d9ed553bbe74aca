//! The file that keeps the stake, the channels and the contacts when the working database is damaged or missing from a copy.
//!
//! It is a database with the same schema and only those rows, so the same migrations apply to it. In an encrypted home it is
//! sealed, and so tells a wrong key from a damaged working database.
//!
//! Both have a digest of those rows and the schema in `device.key_digest`, so that damage to one is not copied to the other.
//! A migration or a replacement must leave it NULL, and the next opening sets it.

use std::fs;

use rusqlite::types::Value;
use rusqlite::{Connection, MAIN_DB, params_from_iter};
use zeroize::Zeroizing;

use super::connection::{check_authentication, create_corruption_error, open_file, open_in_memory};
use super::digest::{DIGEST_TABLE, Digest, hash_rows};
use super::schema::SCHEMA_VERSION;
use crate::home::{Home, KEY_FILE, is_sealed};
use crate::{Error, Result};

/// Each table of which the file has every row, and the columns of those rows. The others get their defaults.
pub const KEY_TABLES: [(&str, &str); 9] = [
    ("device", "network_id, has_other_devices, history_retention_ms, proxy_url, inherited_secret"),
    ("member", "*"),
    ("credentials", "*"),
    (
        "channels",
        "id, name, secret, joined_local_ms, first_epoch, invite_epoch, kind, is_muted, mute_count, rotations, losing_secrets, archive_count, has_hold, has_notice",
    ),
    ("left_channels", "*"),
    ("contacts", "id, channel_id, hint_key, code_hint_key, known_location, has_acknowledged, record"),
    ("inboxes", "channel_id, location, is_published, end_epoch, record"),
    ("push_device", "id, record_seed, gateway_id, secret, state, endpoint"),
    ("push_handles", "slot, generation, shared_seed, handle, min_interval_s, creation_time_ms, retirement_time_ms"),
];

pub fn is_key_table(table: &str) -> bool {
    KEY_TABLES.iter().any(|&(name, _)| name == table)
}

/// Returns a query with one text for each row of the [`KEY_TABLES`], and for each table and index, which the key file copies too.
fn build_key_query(connection: &Connection) -> rusqlite::Result<String> {
    let build_select = |&(table, columns): &(&str, &str)| {
        let statement = connection.prepare(&format!("SELECT {columns} FROM main.{table}"))?;
        let values = Vec::from_iter(statement.column_names().map(|name| format!("quote({name})")));
        Ok(format!("SELECT concat_ws(',', '{table}', {}) FROM main.{table}", values.join(",")))
    };
    let mut selects = KEY_TABLES.iter().map(build_select).collect::<rusqlite::Result<Vec<_>>>()?;
    // A rename adds quotes to a name.
    selects.push(format!(
        "SELECT replace(sql, '\"', '') FROM main.sqlite_schema
         WHERE type != 'trigger' AND name NOT GLOB 'sqlite_*' AND name != '{DIGEST_TABLE}'"
    ));
    Ok(selects.join(" UNION ALL "))
}

pub fn read_key_digest(connection: &Connection) -> rusqlite::Result<Option<Digest>> {
    connection.query_row("SELECT key_digest FROM main.device", [], |row| row.get(0))
}

/// Returns the digest of the rows of `sql`, and fails if another is stored.
fn verify_rows(connection: &Connection, sql: &str) -> rusqlite::Result<Digest> {
    let digest = hash_rows(connection, &[sql])?;
    match read_key_digest(connection)? {
        Some(stored) if stored != digest => Err(create_corruption_error("its keys do not match their digest")),
        _ => Ok(digest),
    }
}

/// Fails if a key of a database of the current version has changed without [`save_changed_keys`]. Call it in a transaction,
/// unless no other process can write.
pub fn verify_keys(connection: &Connection) -> rusqlite::Result<Digest> {
    verify_rows(connection, &build_key_query(connection)?)
}

/// Makes `connection` keep the keys from before a transaction's first change of one, for [`save_changed_keys`]. After a failure
/// it can be called again.
pub fn watch_keys(connection: &Connection) -> Result<()> {
    connection.execute_batch(&format!(
        "CREATE TEMP TABLE IF NOT EXISTS former_keys (content TEXT); CREATE TEMP VIEW IF NOT EXISTS current_keys AS {}",
        build_key_query(connection)?
    ))?;
    for (table, columns) in KEY_TABLES {
        let update = if columns == "*" { "UPDATE".into() } else { format!("UPDATE OF {columns}") };
        for event in ["INSERT", "DELETE", &update] {
            connection.execute_batch(&format!(
                "CREATE TEMP TRIGGER IF NOT EXISTS [{event} ON {table}] BEFORE {event} ON main.{table}
                 WHEN NOT EXISTS (SELECT 1 FROM former_keys) BEGIN INSERT INTO former_keys SELECT * FROM current_keys; END"
            ))?;
        }
    }
    Ok(())
}

/// Updates the digest and the key file if the open transaction has changed a key, and fails if the keys were damaged before.
/// Call it last before the commit.
pub fn save_changed_keys(connection: &Connection, home: &Home) -> Result<()> {
    if !connection.prepare_cached("SELECT 1 FROM former_keys")?.exists([])? {
        return Ok(());
    }
    let former_digest = verify_rows(connection, "SELECT * FROM former_keys")?;
    let digest = hash_rows(connection, &["SELECT * FROM current_keys"])?;
    connection.execute("DELETE FROM former_keys", [])?;
    if digest == former_digest { Ok(()) } else { write_keys(connection, home, digest) }
}

/// Verifies the keys, and brings the key file up to date. Call it under the write lock of `connection`.
pub fn save_keys(connection: &Connection, home: &Home) -> Result<()> {
    write_keys(connection, home, verify_keys(connection)?)
}

fn write_keys(connection: &Connection, home: &Home, digest: Digest) -> Result<()> {
    connection.execute("UPDATE main.device SET key_digest = ?1 WHERE key_digest IS NOT ?1", [digest])?;
    write_key_file(home, &extract_keys(connection)?.serialize(MAIN_DB)?)
}

/// Returns a database in memory with the content of the key file for `connection`, which must have the current version.
pub fn extract_keys(connection: &Connection) -> Result<Connection> {
    let keys = open_in_memory()?;
    let sql = "SELECT group_concat(sql, ';' ORDER BY rowid) FROM main.sqlite_schema WHERE name NOT GLOB 'sqlite_*'";
    keys.execute_batch(&connection.query_row(sql, [], |row| row.get::<_, String>(0))?)?;
    keys.pragma_update(None, "user_version", SCHEMA_VERSION)?;
    let transaction = keys.unchecked_transaction()?;
    KEY_TABLES.iter().try_for_each(|(table, columns)| copy_table(connection, &keys, table, columns))?;
    keys.execute("UPDATE device SET key_digest = ?", [read_key_digest(connection)?])?;
    transaction.commit()?;
    check_authentication(connection)?;
    Ok(keys)
}

pub fn copy_table(source: &Connection, target: &Connection, table: &str, columns: &str) -> Result<()> {
    let mut select = source.prepare(&format!("SELECT {columns} FROM main.{table}"))?;
    let (names, column_count) = (Vec::from_iter(select.column_names()).join(","), select.column_count());
    let parameters = vec!["?"; column_count].join(",");
    let mut insert = target.prepare(&format!("INSERT INTO {table} ({names}) VALUES ({parameters})"))?;
    for values in select.query_map([], |row| (0..column_count).map(|index| row.get::<_, Value>(index)).collect())? {
        insert.execute(params_from_iter::<Vec<_>>(values?))?;
    }
    Ok(())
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
