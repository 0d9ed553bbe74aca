-- Version 1 of the phone's database. Times are Unix milliseconds.

-- Exactly one row.
CREATE TABLE device (
    network_id BLOB NOT NULL,
    -- Inode and times of the stamp file as of the last binding. A restored database has different ones.
    file_id TEXT NOT NULL,
    -- Network time minus the phone's clock.
    clock_offset_ms INTEGER NOT NULL DEFAULT 0,
    -- `bindings` is complete from this epoch on. NULL after an import or restore, until the network time is known.
    first_usable_epoch INTEGER DEFAULT 0
) STRICT;

-- At most one row.
CREATE TABLE member (
    secret BLOB NOT NULL,
    owner_seed BLOB NOT NULL,
    state TEXT NOT NULL,
    leaf_index INTEGER,
    -- Height of a checkpoint whose root is known to contain the member.
    included_height INTEGER,
    refund_time_ms INTEGER
) STRICT;

-- The signal that each used message_id is bound to. A row is committed before its share leaves the phone.
CREATE TABLE bindings (
    epoch INTEGER NOT NULL,
    message_id INTEGER NOT NULL,
    x BLOB NOT NULL,
    PRIMARY KEY (epoch, message_id)
) STRICT, WITHOUT ROWID;

CREATE TABLE channels (
    id INTEGER PRIMARY KEY AUTOINCREMENT,
    name TEXT NOT NULL UNIQUE,
    secret BLOB NOT NULL,
    -- By the phone's clock, so that first_epoch can be corrected once the clock's offset is known.
    joined_local_ms INTEGER NOT NULL,
    first_epoch INTEGER NOT NULL,
    -- The cursor: half-open ranges of epochs that were read complete, as pairs of little-endian 64-bit integers.
    complete_epochs BLOB NOT NULL DEFAULT x''
) STRICT;

CREATE TABLE outbox (
    sequence INTEGER PRIMARY KEY AUTOINCREMENT,
    uid BLOB NOT NULL UNIQUE,
    channel_secret BLOB NOT NULL,
    time_ms INTEGER NOT NULL,
    is_pending INTEGER NOT NULL DEFAULT 1,
    -- The epoch of the latest binding, or once accepted, the epoch of the accepted attempt.
    -- A settled message with neither an epoch nor a rejection is unconfirmed.
    epoch INTEGER,
    rejection_code INTEGER,
    rejection_detail TEXT,
    payload BLOB NOT NULL
) STRICT;
CREATE INDEX pending_outbox ON outbox (sequence) WHERE is_pending;

CREATE TABLE inbox (
    sequence INTEGER PRIMARY KEY,
    channel_id INTEGER NOT NULL REFERENCES channels ON DELETE CASCADE,
    -- Hash of uid and payload, so that another writer cannot suppress a message by reusing its uid.
    digest BLOB NOT NULL,
    uid BLOB NOT NULL,
    epoch INTEGER NOT NULL,
    time_ms INTEGER NOT NULL,
    is_own INTEGER NOT NULL,
    is_read INTEGER NOT NULL DEFAULT 0,
    payload BLOB NOT NULL,
    UNIQUE (channel_id, digest)
) STRICT;
CREATE INDEX unread_inbox ON inbox (epoch, sequence) WHERE NOT is_read;

-- Encoded Admit frames. Each serves every connection to one relay in one hour.
CREATE TABLE admissions (
    relay_id INTEGER PRIMARY KEY,
    hour INTEGER NOT NULL,
    admit BLOB NOT NULL
) STRICT;

-- Protocol messages that save a download at the next start. They are verified again when loaded.
CREATE TABLE cache (
    name TEXT PRIMARY KEY,
    content BLOB NOT NULL
) STRICT;
