# An encrypted home

## The problem

An app must be able to encrypt the home and its backups with a key from the platform's key store. The choice binds every process: relays and the simulator link the same
SQLite, a notification extension has 24 MB, and the code must compile for phones.

## Where the encryption comes from

| Option | Result |
|---|---|
| rusqlite's SQLCipher with a vendored OpenSSL | Built as a probe: 265 s of CPU time for each target and profile, and 3 ms and 3.1 MB at the first connection, also of a plain home (a debug build). |
| The same with the system's library | Not built. Relays would need `libcrypto`, Android has none, and iOS would run a provider that no test runs. |
| An encrypting VFS of our own | Not built. It needs no other SQLite, but is an unreviewed format with about 200 lines of `unsafe`. |
| rusqlite's SQLCipher 4.21 with a provider on aws-lc | Built, and dropped. It has SQLite 3.54.1, with which three erasure tests found deleted texts in the file. Each dependent project would also need our `LIBSQLITE3_FLAGS`. |
| **SQLCipher 4.22 from `sqlcipher-src`, with that provider** | It has SQLite 3.55. rusqlite's feature `in_gecko` leaves the linking to our build script. |

The price is 18 compiler flags and a C struct that must follow SQLCipher's. Files of OpenSSL's provider open with ours, and the reverse.

A plain home pays little. Three alternating runs of a release probe created 2,000 databases in memory from the template, as the simulator does, with 20 rows each:

| | Bundled SQLite | SQLCipher |
|---|---|---|
| Instructions per database (callgrind, 100 databases) | 2.30 million | 2.33 million |
| Memory per database | 258 kB | 252 kB |
| First connection | 0.5 to 0.6 ms, 1.7 MB | 0.7 ms, 1.6 MB |

## What SQLCipher does not do

- **It returns zeros for a page that fails authentication.** A flipped bit in an overflow page gave a text with a wrong end, and no error. Each
  query of an encrypted home is now followed by `PRAGMA cipher_status`, before any commit, backup or write of the key file.
- **It cannot tell a wrong key from damage,** and a damaged home is rebuilt from its key file, without its history. So the key file is sealed as a whole, under a hash of the key. A conversion
  seals it before it installs the encrypted database: in the other order, a kill and then a wrong key would have destroyed the history.
- **Its IVs are random.** As a SQLCipher file, the key file could not be compared with its next version, and would be written at each opening.

A conversion is an import of the home's own database. It holds the write lock from before the copy, so that no other process's commit is lost.

## The cost of a key

The Python bindings' release build at f68e6272, on tmpfs and four EPYC cores of a loaded machine. Wake-ups are the range of three alternating runs against a devnet.

| | Plain | Encrypted |
|---|---|---|
| Opening, CPU time | 7.8 to 9.4 ms | 6.8 to 10.8 ms |
| Opening and one push, CPU time | 56 to 60 ms | 43 to 61 ms |
| Memory that both add | 13.5 to 13.7 MB | 13.6 to 13.9 MB |
| The same with a proof | 19.0 to 20.7 MB | 19.8 to 20.8 MB |
| A page of 50 messages among 100,000 | 1.7 ms | 2.1 ms |
| `delete_message` in that chat, which scans it | 35 ms | 87 ms |
| A backup of these 32 MB | 0.19 s | 0.31 s |

Converting that home took 0.78 s.
