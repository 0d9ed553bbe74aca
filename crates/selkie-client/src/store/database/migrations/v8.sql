-- Version 8.

-- Rotations.

-- The secrets that have lost to a greater one of the same epoch, 32 bytes each. They still name the channel.
ALTER TABLE channels ADD COLUMN losing_secrets BLOB NOT NULL DEFAULT x'';
-- The archive_count of each left channel that was ever archived, under a hash of each of its secrets.
CREATE TABLE left_channels (digest BLOB PRIMARY KEY, archive_count INTEGER NOT NULL) STRICT;
-- The erased texts and items of accepted messages, under their channel's first secret, while a late rotation can need them.
CREATE TABLE sealed_payloads (
    sequence INTEGER PRIMARY KEY,
    message_sequence INTEGER NOT NULL REFERENCES outbox ON DELETE CASCADE,
    epoch INTEGER NOT NULL,
    -- As in outbox_items.
    expiry_time_ms INTEGER,
    ciphertext BLOB NOT NULL
) STRICT;
CREATE INDEX message_payloads ON sealed_payloads (message_sequence);
