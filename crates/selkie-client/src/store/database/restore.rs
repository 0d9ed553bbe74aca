//! Gives a home an intact working database: the present one, an imported backup, one rebuilt from the key file, an encrypted
//! copy of a plain one, or a new one.
//!
//! A database is never overwritten. Its successor is built in a staging file and gets a new name, so it meets neither
//! the journal nor the connections of the former one.

use std::fs::File;
use std::io;
use std::path::{Path, PathBuf};

use rusqlite::{Connection, ErrorCode};
use selkie_protocol::NetworkId;

use super::commit::{check_commit_numbers, reset_commit_numbers};
use super::connection::{
    check_integrity, copy_database, copy_into_memory, create_corruption_error, export_database, is_content_error,
    is_corruption, open_file, open_working_file,
};
use super::digest::{check_backup_digest, remove_backup_digest};
use super::key_file::{extract_keys, open_key_file, read_key_digest, seal_key_file, verify_keys};
use super::merge::remove_orphaned_downloads;
use super::salvage::salvage_rows;
use super::schema::{SCHEMA_VERSION, create_schema, migrate_schema, read_network_id, read_version};
use crate::home::{Home, HomeKey, KEY_FILE, restrict_permissions};
use crate::{Error, Result, Store};

const STAGING_NAME: &str = "database";
/// Earlier versions exist only as backups, which an import migrates.
const FIRST_WORKING_VERSION: u32 = 7;
/// The original of a backup or of a copied database can still be in use, as another device, and can have sent what is pending
/// and used any root.
/// A home without contacts or other devices spends no id on linking until it reads an update of another device.
const RECORD_COPY: &str = "UPDATE outbox SET has_left = TRUE WHERE is_pending;
                           UPDATE uploads SET has_left = TRUE WHERE is_pending;
                           UPDATE outbox_items SET has_left = TRUE WHERE message_sequence IS NULL;
                           UPDATE device SET needs_linking = TRUE WHERE has_other_devices OR EXISTS (SELECT 1 FROM inboxes);
                           UPDATE device SET late_root_time_ms = 0x7fffffffffffffff;
                           DELETE FROM known_ids";
/// The original keeps the exclusive device key, and this home creates another.
const DELETE_DEVICE_SECRET: &str = "UPDATE device_keys SET secret = NULL, is_announced = TRUE WHERE secret IS NOT NULL";
/// The gateway and the chats can have later handles than a backup or a damaged database, so both are told these again.
const OUTDATE_PUSH_STATE: &str =
    "UPDATE push_device SET has_unsent_handles = TRUE; DELETE FROM push_records WHERE origin = 'device'";

/// Returns the path of the working database of `home` and a connection to it. A home without any content gets an empty
/// database for `network_id`, and otherwise fails with [`Error::HomeReplaced`]. On a full disk, the database can have an
/// earlier version.
pub fn open_database(home: &Home, network_id: Option<&NetworkId>) -> Result<(PathBuf, Connection)> {
    if let (None, Ok(Some(path))) = (home.find_backup(), home.find_database())
        && home.is_verified(&path)
        && !home.get_staging_path(STAGING_NAME).exists()
        && home.find_successor().is_none()
    {
        home.prepare_files(&path);
        match open_working_file(&path, home.key()).and_then(|connection| Ok((read_version(&connection)?, connection))) {
            Ok((SCHEMA_VERSION.., connection)) => return Ok((path, connection)),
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
        replace_database(home, None, |connection| create_schema(&connection, network_id))?
    };
    home.prepare_files(&path);
    home.mark_verified(&path);
    open_working_file(&path, home.key()).map(|connection| (path, connection)).map_err(Error::from)
}

/// Returns `path` if that database can stay the working one, and otherwise the path of its successor.
fn check_database(home: &Home, path: PathBuf) -> Result<PathBuf> {
    home.prepare_files(&path);
    let key = select_key(home, &path)?;
    if let Some(defect) = find_defect(&path, || Ok(open_working_file(&path, key)?), check_commit_numbers)? {
        return rebuild_database(home, &defect);
    }
    let connection = open_working_file(&path, key)?;
    let version = read_version(&connection)?;
    if version < FIRST_WORKING_VERSION {
        return rebuild_database(home, &format!("its version {version} is below {FIRST_WORKING_VERSION}"));
    }
    // A home on a full disk must still open. It is then linked once it reads an update of another device.
    let key_sql = if version >= SCHEMA_VERSION { DELETE_DEVICE_SECRET } else { "" };
    if home.is_copied(&path)
        && let Err(error) = connection.execute_batch(&format!("{RECORD_COPY}; {key_sql}"))
    {
        tracing::warn!(%error, "cannot record that the home is a copy");
    }
    if key.is_none() && home.key().is_some() {
        return replace_database(home, Some(&connection), |connection| migrate_staging_file(&connection));
    }
    if version >= SCHEMA_VERSION {
        return Ok(path);
    }
    // A process of an earlier release would go on changing keys without their digest.
    connection.execute_batch("BEGIN EXCLUSIVE")?;
    let path = home.rename_database(&path)?;
    drop(connection);
    home.prepare_files(&path);
    match migrate_schema(&open_working_file(&path, key)?) {
        Err(Error::Database(cause)) if cause.sqlite_error_code() == Some(ErrorCode::DiskFull) => Ok(path),
        result => result.map(|()| path),
    }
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
    let advice = if load_intact_keys(home)?.is_some() {
        "move the file elsewhere to open the home without it"
    } else {
        "keep the file, because the home has no other copy of the keys"
    };
    let refuse = |cause: String| Error::BackupRefused { path: path.into(), detail: format!("{cause}; {advice}") };
    restrict_permissions(path);
    let result = find_defect(path, || open_backup(home, path), check_backup_digest).and_then(|defect| match defect {
        Some(defect) => Err(refuse(format!("it is damaged or incomplete ({defect}), or it needs another key"))),
        None => open_backup(home, path),
    });
    let backup = result.map_err(|error| match error {
        Error::Database(cause) if cause.sqlite_error_code() == Some(ErrorCode::DatabaseBusy) => {
            refuse("another program has it open, and must end first".into())
        }
        error => error,
    })?;
    let new_path = replace_database(home, Some(&backup), |connection| {
        migrate_staging_file(&connection)?;
        connection.execute_batch("PRAGMA journal_mode = MEMORY")?;
        let store = Store::from_connection(connection)?;
        // Only now can no other process change them.
        let keys =
            load_intact_keys(home)?.map(|keys| migrate_schema(&keys).and_then(|()| Store::from_connection(keys)));
        let (keys, former) = (keys.transpose()?, open_former_database(home)?);
        store.run_transaction(|| {
            let has_member = keys.as_ref().map(Store::load_member).transpose()?.flatten().is_some();
            if let Some(keys) = &keys {
                // A release before 0.4.0 that runs on this home creates an empty database under the backup's name.
                if !store.merge_identity(keys)? {
                    return Err(refuse("it lacks the identity that this home holds".into()));
                }
                store.merge_keys(keys)?;
            }
            // An existing home knows the rotations since the backup.
            if has_member {
                store.merge_watched_epochs(former.as_ref())?;
            }
            [OUTDATE_PUSH_STATE, RECORD_COPY, DELETE_DEVICE_SECRET]
                .into_iter()
                .try_for_each(|sql| store.execute_batch(sql))?;
            // The merge has saved cursors, and no commit of a staging file has a number.
            reset_commit_numbers(store.database.connect()?)?;
            let Some(former) = &former else { return Ok(()) };
            store.merge_stops(former)?;
            // Recognizing the member's own records takes its key.
            if store.load_registered_member().is_ok() {
                store.merge_push_records(former)?;
            }
            keys.as_ref().map(|keys| store.merge_deletions(former, keys)).transpose()?;
            remove_orphaned_downloads(former, store.database.connect()?)
        })
    })?;
    home.remove_backup().map(|()| new_path)
}

/// Opens a backup, excludes all other programs from it, and moves the write-ahead log of an earlier release into it.
fn open_backup(home: &Home, path: &Path) -> Result<Connection> {
    let connection = open_file(path, "", select_key(home, path)?)?;
    connection.busy_timeout(std::time::Duration::from_secs(1))?;
    connection.execute_batch("PRAGMA locking_mode = EXCLUSIVE; PRAGMA wal_checkpoint(TRUNCATE)")?;
    Ok(connection)
}

/// Opens the working database that is about to be replaced, if it has a readable schema.
fn open_former_database(home: &Home) -> Result<Option<Connection>> {
    let [path] = &home.list_databases()?[..] else { return Ok(None) };
    let result = open_file(path, "", select_key(home, path)?).and_then(|connection| {
        // SQLite then skips an invalid statement of the schema, and reads the other tables.
        connection.execute_batch("PRAGMA writable_schema = ON; PRAGMA query_only = ON; SELECT 1 FROM sqlite_schema")?;
        Ok((read_version(&connection)?, connection))
    });
    match result {
        Ok((version, connection)) => Ok((version >= FIRST_WORKING_VERSION).then_some(connection)),
        Err(error) if is_content_error(&error) => Ok(None),
        Err(error) => Err(error.into()),
    }
}

/// Returns an intact copy of the keys in memory: the key file, or else the rows of the database if they match their digest.
fn load_intact_keys(home: &Home) -> Result<Option<Connection>> {
    let key_path = home.join(KEY_FILE);
    if key_path.exists() && find_defect(&key_path, || open_key_file(home), |_| Ok(()))?.is_none() {
        return Ok(Some(copy_into_memory(&open_key_file(home)?)?));
    }
    let Some(former) = open_former_database(home)? else { return Ok(None) };
    match extract_keys(&former)
        .and_then(|keys| Ok((Some(verify_keys(&keys)?) == read_key_digest(&keys)?).then_some(keys)))
    {
        Err(Error::Database(cause)) if is_content_error(&cause) => Ok(None),
        result => result,
    }
}

/// Replaces the working database, which has `defect`, with the keys and its readable rows. All cursors start again.
fn rebuild_database(home: &Home, defect: &str) -> Result<PathBuf> {
    let Some(keys) = load_intact_keys(home)? else {
        let detail = format!(
            "it is missing or damaged, and so is the database ({defect}); restore a backup, unless it needs another key"
        );
        return Err(Error::from_io(&home.join(KEY_FILE), io::Error::other(detail)));
    };
    tracing::warn!(defect, "rebuilding the home's database from its key file");
    replace_database(home, Some(&keys), |connection| {
        // The migration then covers the salvaged rows too.
        let former = open_former_database(home)?;
        if former.as_ref().map(read_version).transpose()? >= Some(SCHEMA_VERSION) {
            migrate_schema(&connection)?;
        }
        salvage_rows(&|| open_former_database(home), &connection)?;
        migrate_staging_file(&connection)?;
        [OUTDATE_PUSH_STATE, RECORD_COPY].into_iter().try_for_each(|sql| connection.execute_batch(sql))?;
        connection.execute("UPDATE device SET rebuild_time_ms = unixepoch() * 1000, rebuild_cause = ?", [defect])?;
        former.map_or(Ok(()), |former| remove_orphaned_downloads(&former, &connection))
    })
}

/// Takes a successor to the current version, and deletes what described the file that it was copied from.
fn migrate_staging_file(connection: &Connection) -> Result<()> {
    migrate_schema(connection)?;
    remove_backup_digest(connection)?;
    reset_commit_numbers(connection)?;
    Ok(connection.execute_batch("UPDATE device SET key_digest = NULL")?)
}

/// Builds a database from the rows of `source`, lets `finish` complete it, and makes it the working one.
fn replace_database(
    home: &Home,
    source: Option<&Connection>,
    finish: impl FnOnce(Connection) -> Result<()>,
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
    finish(connection)?;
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

/// Describes what is wrong with the content of the database at `path`. It fails if the file cannot be read. `check_current`
/// applies to the current version.
fn find_defect(
    path: &Path,
    open: impl Fn() -> Result<Connection>,
    check_current: fn(&Connection) -> rusqlite::Result<()>,
) -> Result<Option<String>> {
    let check_content = || {
        let connection = open()?;
        // Another process can be changing a key.
        connection.execute_batch("BEGIN")?;
        let version = read_version(&connection)?;
        if version == 0 {
            return Err(create_corruption_error("it has no tables").into());
        }
        check_integrity(&connection, None)?;
        if version == SCHEMA_VERSION {
            verify_keys(&connection)?;
            check_current(&connection)?;
        }
        if (FIRST_WORKING_VERSION..=SCHEMA_VERSION).contains(&version) {
            read_network_id(&connection).map(drop)
        } else {
            Ok(())
        }
    };
    let run_check = || match check_content() {
        Err(Error::Database(cause)) if is_content_error(&cause) => Ok(Some(cause.to_string())),
        result => result.map(|()| None),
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
