//! Gives a home an intact working database: the present one, an imported backup, one rebuilt from the key file, an encrypted
//! copy of a plain one, or a new one.
//!
//! A database is never overwritten. Its successor is built in a staging file and gets a new name, so it meets neither
//! the journal nor the connections of the former one.

use std::fs::File;
use std::io;
use std::path::{Path, PathBuf};

use rusqlite::{Connection, ErrorCode, OptionalExtension};
use selkie_protocol::NetworkId;
use zeroize::Zeroizing;

use super::connection::{
    check_authentication, copy_database, export_database, is_corruption, open_file, open_working_file,
};
use super::key_file::{open_key_file, seal_key_file};
use super::schema::{create_schema, migrate_schema, read_version};
use crate::home::{Home, HomeKey, KEY_FILE, restrict_permissions};
use crate::{Error, Result};

const STAGING_NAME: &str = "database";
/// Earlier versions exist only as backups, which an import migrates.
const FIRST_WORKING_VERSION: u32 = 7;
/// The original of a backup or of a copied database can still be in use, as another device, and can have sent what is pending.
/// A home without contacts or other devices spends no id on linking until it reads an update of another device.
const RECORD_COPY: &str = "UPDATE outbox SET has_left = TRUE WHERE is_pending;
                           UPDATE uploads SET has_left = TRUE WHERE is_pending;
                           UPDATE outbox_items SET has_left = TRUE WHERE message_sequence IS NULL;
                           UPDATE device SET needs_linking = TRUE WHERE has_other_devices OR EXISTS (SELECT 1 FROM inboxes)";

/// Returns the path of the working database of `home` and a connection to it. A home without any content gets an empty
/// database for `network_id`, and otherwise fails with [`Error::HomeReplaced`].
pub fn open_database(home: &Home, network_id: Option<&NetworkId>) -> Result<(PathBuf, Connection)> {
    if let (None, Ok(Some(path))) = (home.find_backup(), home.find_database())
        && home.is_verified(&path)
        && !home.get_staging_path(STAGING_NAME).exists()
        && home.find_successor().is_none()
    {
        home.prepare_files(&path);
        match open_working_file(&path, home.key()).and_then(|connection| Ok((read_version(&connection)?, connection))) {
            Ok((FIRST_WORKING_VERSION.., connection)) => return Ok((path, connection)),
            Err(error) if !is_corruption(&error) && path.exists() => return Err(error.into()),
            _ => {}
        }
    }
    let _lock = home.lock_setup()?;
    // That of a killed import has texts and secrets, which no later deletion would reach.
    home.remove_files(&[home.get_staging_path(STAGING_NAME)])?;
    home.recover_installation()?;
    let path = if let Some(backup_path) = home.find_backup() {
        import_backup(home, &backup_path)?
    } else if let Some(path) = home.find_database()? {
        check_database(home, path)?
    } else if home.join(KEY_FILE).exists() {
        rebuild_database(home, "the file was missing")?
    } else {
        let network_id = network_id.ok_or(Error::HomeReplaced)?;
        replace_database(home, None, |connection| create_schema(connection, network_id))?
    };
    home.prepare_files(&path);
    home.mark_verified(&path);
    open_working_file(&path, home.key()).map(|connection| (path, connection)).map_err(Error::from)
}

/// Returns `path` if that database can stay the working one, and otherwise the path of its successor.
fn check_database(home: &Home, path: PathBuf) -> Result<PathBuf> {
    home.prepare_files(&path);
    let key = select_key(home, &path)?;
    if let Some(defect) = find_defect(&path, || Ok(open_working_file(&path, key)?))? {
        return rebuild_database(home, &defect);
    }
    let connection = open_working_file(&path, key)?;
    let version = read_version(&connection)?;
    if version < FIRST_WORKING_VERSION {
        return rebuild_database(home, &format!("its version {version} is below {FIRST_WORKING_VERSION}"));
    }
    // A home on a full disk must still open. It is then linked once it reads an update of another device.
    if home.is_copied(&path)
        && let Err(error) = connection.execute_batch(RECORD_COPY)
    {
        tracing::warn!(%error, "cannot record that the home is a copy");
    }
    if key.is_none() && home.key().is_some() { replace_database(home, Some(&connection), |_| Ok(())) } else { Ok(path) }
}

/// Returns the home's key, unless the database at `path` is plain.
fn select_key<'a>(home: &'a Home, path: &Path) -> Result<Option<&'a HomeKey>> {
    let Some(key) = home.key() else { return Ok(None) };
    match read_version(&open_file(path, "", None)?) {
        Err(error) if error.sqlite_error_code() == Some(ErrorCode::NotADatabase) => Ok(Some(key)),
        Err(error) if !is_corruption(&error) => Err(error.into()),
        _ => Ok(None),
    }
}

fn import_backup(home: &Home, path: &Path) -> Result<PathBuf> {
    let keys = home.join(KEY_FILE).exists().then(|| open_key_file(home)).transpose()?;
    let advice = if keys.is_some() {
        "remove the file to open the home without it"
    } else {
        "keep the file, because the home has no other copy of the keys"
    };
    let refuse = |cause: String| Error::BackupRefused { path: path.into(), detail: format!("{cause}; {advice}") };
    restrict_permissions(path);
    let result = find_defect(path, || open_backup(home, path)).and_then(|defect| match defect {
        Some(defect) => Err(refuse(format!("it is damaged or incomplete ({defect}), or it needs another key"))),
        None => open_backup(home, path),
    });
    let backup = result.map_err(|error| match error {
        Error::Database(cause) if cause.sqlite_error_code() == Some(ErrorCode::DatabaseBusy) => {
            refuse("another program has it open, and must end first".into())
        }
        error => error,
    })?;
    // A release before 0.4.0 that runs on this home creates an empty database under the backup's name.
    if let Some(secret) = keys.as_ref().map(read_secret).transpose()?.flatten()
        && read_secret(&backup)? != Some(secret)
    {
        return Err(refuse("it lacks the identity that this home holds".into()));
    }
    let new_path = replace_database(home, Some(&backup), |connection| {
        migrate_schema(connection)?;
        keys.map(|keys| copy_protections(&keys, connection)).transpose()?;
        // The gateway and the chats can have later handles than the backup, so both are told these again.
        let sql = "UPDATE push_device SET has_unsent_handles = TRUE; DELETE FROM push_records WHERE origin = 'device'";
        connection.execute_batch(sql)?;
        Ok(connection.execute_batch(RECORD_COPY)?)
    })?;
    home.remove_backup().map(|()| new_path)
}

/// Keeps an older `backup` from making the home connect directly, lose its retention, or write to a channel's removed members.
fn copy_protections(keys: &Connection, backup: &Connection) -> Result<()> {
    let sql = "SELECT proxy_url, history_retention_ms FROM device";
    let settings: (Option<String>, Option<i64>) = keys.query_row(sql, [], |row| row.try_into())?;
    let sql =
        "UPDATE device SET proxy_url = ifnull(?, proxy_url), history_retention_ms = ifnull(?, history_retention_ms)";
    backup.execute(sql, settings)?;
    let mut select = keys.prepare("SELECT secret, rotations FROM channels WHERE rotations != x''")?;
    for row in select.query_map([], |row| <(Vec<u8>, Vec<u8>)>::try_from(row))? {
        let (secret, rotations) = row.map(|(secret, rotations)| (Zeroizing::new(secret), Zeroizing::new(rotations)))?;
        backup.execute("INSERT INTO replaced_rotations VALUES (?, ?)", (&*secret, &*rotations))?;
    }
    Ok(())
}

/// Opens a backup, excludes all other programs from it, and moves the write-ahead log of an earlier release into it.
fn open_backup(home: &Home, path: &Path) -> Result<Connection> {
    let connection = open_file(path, "", select_key(home, path)?)?;
    connection.busy_timeout(std::time::Duration::from_secs(1))?;
    connection.execute_batch("PRAGMA locking_mode = EXCLUSIVE; PRAGMA wal_checkpoint(TRUNCATE)")?;
    Ok(connection)
}

fn read_secret(connection: &Connection) -> Result<Option<Zeroizing<Vec<u8>>>> {
    Ok(connection.query_row("SELECT secret FROM member", [], |row| row.get(0).map(Zeroizing::new)).optional()?)
}

/// Replaces the working database, which has `defect`, with the content of the key file.
fn rebuild_database(home: &Home, defect: &str) -> Result<PathBuf> {
    let key_path = home.join(KEY_FILE);
    if !key_path.exists() || find_defect(&key_path, || open_key_file(home))?.is_some() {
        let detail = format!(
            "it is missing or damaged, and so is the database ({defect}); restore a backup, unless it needs another key"
        );
        return Err(Error::from_io(&key_path, io::Error::other(detail)));
    }
    tracing::warn!(defect, "rebuilding the home's database from its key file");
    replace_database(home, Some(&open_key_file(home)?), |connection| {
        migrate_schema(connection)?;
        // The lost database can have used any root so far, also if this clock is a minute slow.
        let sql = "UPDATE device SET rebuild_time_ms = unixepoch() * 1000, rebuild_cause = ?,
                   needs_linking = has_other_devices OR EXISTS (SELECT 1 FROM inboxes),
                   late_root_time_ms = (unixepoch() + 60) * 1000";
        Ok(connection.execute(sql, [defect]).map(drop)?)
    })
}

/// Builds a database from the rows of `source`, lets `finish` complete it, and makes it the working one.
fn replace_database(
    home: &Home,
    source: Option<&Connection>,
    finish: impl FnOnce(&Connection) -> Result<()>,
) -> Result<PathBuf> {
    // With `auto_vacuum`, each commit returns the pages that it has freed to the file system.
    const FILE_FORMAT: &str = "PRAGMA page_size = 4096; PRAGMA auto_vacuum = FULL";
    // A transaction on the former database could otherwise be missing from its copy, or still write the key file.
    let _write_locks =
        home.list_databases()?.iter().map(|path| lock_for_writing(home, path)).collect::<Result<Vec<_>>>()?;
    let staging_file = home.create_staging_file(STAGING_NAME)?;
    match (source, home.key()) {
        (Some(source), Some(key)) => export_database(source, staging_file.path(), key)?,
        (Some(source), None) => {
            source.execute_batch(FILE_FORMAT).and_then(|()| copy_database(source, staging_file.path()))?
        }
        (None, _) => {}
    }
    let connection = open_file(staging_file.path(), "", home.key())?;
    connection.execute_batch(&format!("PRAGMA journal_mode = OFF; PRAGMA synchronous = OFF; {FILE_FORMAT}"))?;
    finish(&connection)?;
    drop(connection);
    // Beside a plain key file, a wrong key would make the encrypted database look damaged, and have it rebuilt.
    seal_key_file(home)?;
    home.install_database(staging_file.path())
}

/// Returns `None` for a file that is too damaged to be written.
fn lock_for_writing(home: &Home, path: &Path) -> Result<Option<Connection>> {
    let result = open_working_file(path, select_key(home, path)?);
    match result.and_then(|connection| connection.execute_batch("BEGIN IMMEDIATE").map(|()| connection)) {
        Err(error) if is_corruption(&error) => Ok(None),
        result => Ok(Some(result?)),
    }
}

/// Describes what is wrong with the content of the database at `path`. It fails if the file cannot be read.
fn find_defect(path: &Path, open: impl Fn() -> Result<Connection>) -> Result<Option<String>> {
    let run_check = || {
        let result = open().and_then(|connection| match read_version(&connection)? {
            0 => Ok("it has no tables".into()),
            _ => {
                let report = connection.query_row("PRAGMA integrity_check(1)", [], |row| row.get::<_, String>(0));
                Ok(check_authentication(&connection).and(report)?)
            }
        });
        match result {
            Ok(report) => Ok(report.lines().last().filter(|&line| line != "ok").map(String::from)),
            Err(Error::Database(cause)) if is_corruption(&cause) => Ok(Some(cause.to_string())),
            Err(error) => Err(error),
        }
    };
    let Some(defect) = run_check()? else { return Ok(None) };
    // SQLite reports a read error as a defect. Only one that recurs in a readable file justifies the loss of the content.
    let result = File::open(path).and_then(|mut file| io::copy(&mut file, &mut io::sink()));
    result.map_err(|error| Error::from_io(path, error))?;
    match run_check()? {
        Some(other) if other != defect => {
            Err(Error::from_io(path, io::Error::other(format!("two checks differ ({defect}; {other})"))))
        }
        result => Ok(result),
    }
}
