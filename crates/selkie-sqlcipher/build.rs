//! Compiles SQLCipher. The one that rusqlite bundles has SQLite 3.54, which leaves deleted rows in the gaps of its pages.

const DEFINITIONS: [&str; 18] = [
    // What SQLCipher requires.
    "SQLITE_HAS_CODEC",
    "SQLITE_TEMP_STORE=2",
    "SQLITE_THREADSAFE=1",
    "SQLITE_EXTRA_INIT=sqlcipher_extra_init",
    "SQLITE_EXTRA_INIT_MUTEXED=sqlcipher_extra_init",
    "SQLITE_EXTRA_SHUTDOWN=sqlcipher_extra_shutdown",
    "SQLCIPHER_CRYPTO_CUSTOM=selkie_set_up_sqlcipher",
    // It would log each wrong key to standard error.
    "SQLCIPHER_OMIT_LOG",
    "SQLCIPHER_OMIT_LOG_DEVICE",
    // As in rusqlite's build. An app that uses rusqlite too gets this SQLite, and may search its messages.
    "SQLITE_DEFAULT_FOREIGN_KEYS=1",
    "SQLITE_ENABLE_API_ARMOR",
    "SQLITE_ENABLE_COLUMN_METADATA",
    "SQLITE_ENABLE_FTS5",
    "SQLITE_USE_URI",
    "HAVE_ISNAN",
    "HAVE_STDINT_H",
    "HAVE_USLEEP",
    // The statistics take a process-wide lock at each allocation, which all phones of a simulator contend for.
    "SQLITE_DEFAULT_MEMSTATUS=0",
];

fn main() {
    println!("cargo::rerun-if-changed=build.rs");
    cc::Build::new()
        .file(sqlcipher_src::source_dir().join(sqlcipher_src::SOURCE_FILE))
        .flags(DEFINITIONS.map(|definition| format!("-D{definition}")))
        .warnings(false)
        .debug(false)
        // rusqlite follows this crate on the linker's command line.
        .link_lib_modifier("+whole-archive")
        .compile("sqlcipher");
}
