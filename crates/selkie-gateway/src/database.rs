//! The data directory and its SQLite databases. Each has its format's version as `user_version`.

use std::fs::{DirBuilder, File, Permissions, TryLockError};
use std::io::ErrorKind;
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt, PermissionsExt};
use std::path::Path;

use anyhow::{Context, Result, bail};
use rusqlite::Connection;
use selkie_sqlcipher as _;

const FORMAT_VERSION: u32 = 1;

/// Creates `directory`, which only its owner can enter, and locks it until the returned file is dropped.
pub(crate) fn lock_directory(directory: &Path) -> Result<File> {
    (DirBuilder::new().recursive(true).mode(0o700).create(directory))
        .with_context(|| format!("cannot create {}", directory.display()))?;
    let file = fs_err::File::create(directory.join("lock"))?.into_file();
    match file.try_lock() {
        Err(TryLockError::WouldBlock) => bail!("another gateway uses {}", directory.display()),
        result => Ok(result.map(|()| file)?),
    }
}

/// Creates the file at `path` with mode 0600, which SQLite passes on to its log. Existing files get that mode too.
fn restrict_permissions(path: &Path) -> Result<()> {
    // Closing an existing database would end this process's locks on it.
    match File::options().write(true).create_new(true).mode(0o600).open(path) {
        Err(error) if error.kind() != ErrorKind::AlreadyExists => return Err(error.into()),
        _ => {}
    }
    for suffix in ["", "-wal", "-shm"] {
        let mut path = path.as_os_str().to_owned();
        path.push(suffix);
        if fs_err::metadata(&path).is_ok_and(|metadata| metadata.permissions().mode() & 0o077 != 0) {
            fs_err::set_permissions(&path, Permissions::from_mode(0o600))?;
        }
    }
    Ok(())
}

/// Opens the database at `path`, and runs `schema` if it is new. Each commit is durable.
pub(crate) fn open_database(path: &Path, schema: &str) -> Result<Connection> {
    let open = || {
        restrict_permissions(path)?;
        let connection = Connection::open(path)?;
        match connection.pragma_query_value(None, "user_version", |row| row.get::<_, u32>(0))? {
            0 => connection.execute_batch(&format!(
                "PRAGMA journal_mode = WAL; BEGIN; {schema} PRAGMA user_version = {FORMAT_VERSION}; COMMIT;"
            ))?,
            FORMAT_VERSION => {}
            version => bail!("it has format version {version}, and this release reads {FORMAT_VERSION}"),
        }
        connection
            .execute_batch("PRAGMA journal_mode = WAL; PRAGMA synchronous = FULL; PRAGMA secure_delete = FAST;")?;
        Ok(connection)
    };
    open().with_context(|| format!("cannot open {}", path.display()))
}
