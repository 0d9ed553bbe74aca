//! Compares the provider with OpenSSL's.

use rusqlite::{Connection, OpenFlags};
use selkie_sqlcipher as _;

/// The Python package `sqlcipher3-binary` has written the fixture.
#[test]
fn file_of_the_openssl_provider_opens() {
    let connection = Connection::open_with_flags("tests/openssl.sqlite", OpenFlags::SQLITE_OPEN_READ_ONLY).unwrap();
    connection.pragma_update(None, "key", format!("x'{}'", "07".repeat(32))).unwrap();
    let query_text = |sql| connection.query_row(sql, [], |row| row.get::<_, String>(0)).unwrap();
    assert_eq!(query_text("SELECT text FROM texts"), "hello");
    assert_eq!(query_text("PRAGMA cipher_provider"), "aws-lc");
}
