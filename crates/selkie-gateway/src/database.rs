//! The data directory and its SQLite databases. Each has its format's version as `user_version`.

use std::fs::{DirBuilder, File, TryLockError};
use std::os::unix::fs::DirBuilderExt;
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

/// Opens the database at `path`, and runs `schema` if it is new. Each commit is durable.
pub(crate) fn open_database(path: &Path, schema: &str) -> Result<Connection> {
    let open = || {
        let connection = Connection::open(path)?;
        match connection.pragma_query_value(None, "user_version", |row| row.get::<_, u32>(0))? {
            0 => connection.execute_batch(&format!(
                "PRAGMA journal_mode = WAL; BEGIN; {schema} PRAGMA user_version = {FORMAT_VERSION}; COMMIT;"
            ))?,
            FORMAT_VERSION => {}
            version => bail!("it has format version {version}, and this release reads {FORMAT_VERSION}"),
        }
        connection.execute_batch("PRAGMA synchronous = FULL; PRAGMA secure_delete = FAST;")?;
        Ok(connection)
    };
    open().with_context(|| format!("cannot open {}", path.display()))
}
