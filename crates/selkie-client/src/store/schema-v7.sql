-- Takes the phone's database from version 6 to version 7.

-- The files: what guarded against copies and overwrites goes. An import has rewritten the file without its free space.
DROP TABLE IF EXISTS checksum;
DROP TABLE IF EXISTS lineage;
PRAGMA application_id = 0;
ALTER TABLE device DROP COLUMN file_id;
ALTER TABLE device DROP COLUMN needs_vacuum;
ALTER TABLE device DROP COLUMN counter_name;
ALTER TABLE device DROP COLUMN binding_count;
ALTER TABLE device DROP COLUMN cut_off_epoch;
ALTER TABLE device DROP COLUMN cut_off_end_id;
ALTER TABLE device DROP COLUMN cut_off_next_end_id;
-- When and why the database was rebuilt from the key file. NULL once the application has dismissed that report.
ALTER TABLE device ADD COLUMN rebuild_time_ms INTEGER;
ALTER TABLE device ADD COLUMN rebuild_cause TEXT;

-- Reservations and the outbox.

-- The device and the member.

-- A credential that a network's issuer may have spent on the member's keys, until the voucher is stored.
CREATE TABLE credentials (network_id BLOB PRIMARY KEY, credential TEXT NOT NULL) STRICT;
INSERT INTO credentials SELECT network_id, credential FROM device, member WHERE credential IS NOT NULL;
ALTER TABLE member DROP COLUMN credential;
DELETE FROM cache WHERE name = 'has_proxy_refused';

-- The cache holds these values in protobuf: a tag, and then a varint, or a varint length and the bytes.
CREATE TEMPORARY TABLE cached_integers AS
WITH RECURSIVE digits (name, rest, value) AS (
    SELECT name, substr(hex(content), 3), 0 FROM cache WHERE name IN ('restore_time', 'refund_restore_time')
    UNION ALL
    SELECT name, substr(rest, 1, length(rest) - 2), value * 128
        + (instr('0123456789ABCDEF', substr(rest, -2, 1)) - 1) % 8 * 16 + instr('0123456789ABCDEF', substr(rest, -1)) - 1
    FROM digits WHERE rest != ''
)
SELECT name, value FROM digits WHERE rest = '';
-- The signature of the member's voucher, and that of its successor's from the refund until that is registered.
ALTER TABLE member ADD COLUMN voucher_signature BLOB;
ALTER TABLE member ADD COLUMN refund_voucher_signature BLOB;
-- The restore times of the chain in which included_height counts, and of the last that has reported a refund.
ALTER TABLE member ADD COLUMN restore_time_ms INTEGER NOT NULL DEFAULT 0;
ALTER TABLE member ADD COLUMN refund_restore_time_ms INTEGER NOT NULL DEFAULT 0;
-- An RSA signature's length takes two bytes.
UPDATE member SET
    voucher_signature = (SELECT substr(content, 4) FROM cache WHERE name = 'voucher_signature'),
    refund_voucher_signature = (SELECT substr(content, 4) FROM cache WHERE name = 'refund_voucher_signature'),
    restore_time_ms = ifnull((SELECT value FROM cached_integers WHERE name = 'restore_time'), 0),
    refund_restore_time_ms = ifnull((SELECT value FROM cached_integers WHERE name = 'refund_restore_time'), 0);
DELETE FROM cache WHERE name IN ('voucher_signature', 'refund_voucher_signature', 'restore_time', 'refund_restore_time');
DROP TABLE cached_integers;

-- Every home is a device of its member. One that was moved, imported or in a takeover can have a vacated leaf, and checks that.
UPDATE member SET state = 'locating', included_height = ifnull(included_height, 0) WHERE state = 'moved' OR state = 'active'
    AND (is_absent OR (SELECT first_usable_epoch IS NULL OR is_takeover_requested FROM device));
UPDATE outbox SET is_held = FALSE, is_pending = TRUE, epoch = 0 WHERE is_held AND (SELECT state = 'locating' FROM member);
ALTER TABLE member DROP COLUMN is_absent;
ALTER TABLE device DROP COLUMN is_takeover_requested;
ALTER TABLE device DROP COLUMN may_share_leaf;
ALTER TABLE device DROP COLUMN first_usable_epoch;
DROP TABLE foreign_leaves;

-- Channels and received messages.
