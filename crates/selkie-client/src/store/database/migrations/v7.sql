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

-- Set for a silent message, which has items and no text: the length of a text of the same size class.
ALTER TABLE outbox ADD COLUMN silent_length INTEGER;
CREATE TABLE outbox_items (
    sequence INTEGER PRIMARY KEY,
    uid BLOB NOT NULL UNIQUE,
    channel_secret BLOB NOT NULL,
    kind INTEGER NOT NULL,
    content BLOB NOT NULL,
    due_time_ms INTEGER NOT NULL,
    replacement_key BLOB,
    -- The next four are as in the outbox, and concern only an application's items.
    priority INTEGER NOT NULL DEFAULT 0,
    expiry_time_ms INTEGER,
    has_left INTEGER NOT NULL DEFAULT 0,
    queue_time_ms INTEGER NOT NULL DEFAULT 0,
    -- The epoch in which its message was accepted.
    accepted_epoch INTEGER,
    -- As in the outbox, for an application's item to a contact. The content is kept while this is set.
    inbox_location BLOB,
    -- The message that carries the item. Once that has left it keeps its items, so that every retry has the same bytes.
    message_sequence INTEGER REFERENCES outbox ON DELETE CASCADE
) STRICT;
CREATE INDEX message_items ON outbox_items (message_sequence, due_time_ms);
CREATE INDEX channel_items ON outbox_items (channel_secret, message_sequence);
CREATE INDEX repeatable_items ON outbox_items (accepted_epoch) WHERE inbox_location IS NOT NULL;
CREATE INDEX expiring_items ON outbox_items (expiry_time_ms) WHERE expiry_time_ms IS NOT NULL;
CREATE INDEX replaceable_items ON outbox_items (channel_secret, replacement_key) WHERE replacement_key IS NOT NULL;
ALTER TABLE bindings ADD COLUMN is_silent INTEGER NOT NULL DEFAULT 0;

-- The device and the member.

-- Admission proofs, also for later hours. Relays refuse one's root from end_time_ms on.
ALTER TABLE admissions RENAME TO hourly_admissions;
CREATE TABLE admissions (
    hour INTEGER NOT NULL,
    relay_id INTEGER NOT NULL,
    end_time_ms INTEGER NOT NULL,
    admit BLOB NOT NULL,
    -- Set while the relay expects it.
    pass BLOB,
    PRIMARY KEY (hour, relay_id)
) STRICT;
INSERT INTO admissions SELECT hour, relay_id, (hour + 1) * 3600000, admit, NULL FROM hourly_admissions;
DROP TABLE hourly_admissions;
ALTER TABLE device ADD COLUMN prepares_admissions INTEGER NOT NULL DEFAULT FALSE;

-- A credential that a network's issuer may have spent on the member's keys, until the voucher is stored.
CREATE TABLE credentials (network_id BLOB PRIMARY KEY, credential TEXT NOT NULL) STRICT;
INSERT INTO credentials SELECT network_id, credential FROM device, member WHERE credential IS NOT NULL;
ALTER TABLE member DROP COLUMN credential;

-- The cache holds these values in protobuf: a tag, and then a varint, or a varint length and the bytes.
CREATE TEMPORARY TABLE cached_integers AS
WITH RECURSIVE digits (name, rest, value) AS (
    SELECT name, substr(hex(content), 3), 0 FROM cache
    WHERE name IN ('restore_time', 'refund_restore_time', 'newest_root_period', 'late_root_time', 'skipped_end_epoch')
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
-- DeviceNumber describes these three.
ALTER TABLE device ADD COLUMN newest_root_period INTEGER NOT NULL DEFAULT 0;
ALTER TABLE device ADD COLUMN late_root_time_ms INTEGER NOT NULL DEFAULT 0;
ALTER TABLE device ADD COLUMN skipped_end_epoch INTEGER NOT NULL DEFAULT 0;
-- The rollbacks that the channels' cursors account for. NULL until a cursor is saved.
ALTER TABLE device ADD COLUMN rollback_counts BLOB;
UPDATE device SET
    newest_root_period = ifnull((SELECT value FROM cached_integers WHERE name = 'newest_root_period'), 0),
    late_root_time_ms = ifnull((SELECT value FROM cached_integers WHERE name = 'late_root_time'), 0),
    skipped_end_epoch = ifnull((SELECT value FROM cached_integers WHERE name = 'skipped_end_epoch'), 0),
    rollback_counts = (SELECT content FROM cache WHERE name = 'rollback_counts_v1');
-- The epochs that were complete and have to be read again, encoded like complete_epochs.
ALTER TABLE channels ADD COLUMN reopened_epochs BLOB NOT NULL DEFAULT x'';
UPDATE channels SET reopened_epochs = content FROM cache WHERE cache.name = 'reopened_epochs_v1:' || id;
DELETE FROM cache WHERE name NOT IN ('view', 'tree');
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
-- The keys that recognize the messages of the identities whose refunds have paid for this one.
ALTER TABLE member ADD COLUMN former_uid_keys BLOB NOT NULL DEFAULT x'';
-- Set for a message that another device had read before an import.
ALTER TABLE pruned_digests ADD COLUMN epoch INTEGER;

-- Channels and received messages.

ALTER TABLE inbox RENAME TO received;
DROP INDEX inbox_history;
DROP INDEX unread_inbox;
DROP INDEX unread_channel_inbox;
-- With time_ms it is the SortKey. The messages of earlier releases keep their order and their cursors.
ALTER TABLE received ADD COLUMN tiebreak INTEGER NOT NULL DEFAULT 0;
UPDATE received SET tiebreak = sequence;
-- Whether two copies have claimed different times.
ALTER TABLE received ADD COLUMN is_time_disputed INTEGER NOT NULL DEFAULT 0;
-- Whether a copy has named another upload of the message's file. Each upload has its own time.
ALTER TABLE received ADD COLUMN has_other_upload INTEGER NOT NULL DEFAULT 0;
-- From the Stamp of the copy with the lowest epoch.
ALTER TABLE received ADD COLUMN burst_number INTEGER NOT NULL DEFAULT 0;
-- That of the predecessor, until it has arrived or the wait for it has ended. Readers skip the text while it is held.
ALTER TABLE received ADD COLUMN previous_number INTEGER;
ALTER TABLE received ADD COLUMN is_held INTEGER NOT NULL DEFAULT 0;
-- Set when the payload of a file is erased, so that the deletion of the message still finds its downloads.
ALTER TABLE received ADD COLUMN payload_hash BLOB;
CREATE INDEX received_history ON received (channel_id, time_ms, tiebreak);
-- The deletion of one message scans it for the uid. An index of uids would cost each insertion and deletion another page.
CREATE INDEX received_epochs ON received (channel_id, epoch, uid);
CREATE INDEX unread_received ON received (time_ms, tiebreak) WHERE NOT is_read;
CREATE INDEX unread_channel_received ON received (channel_id, time_ms, tiebreak) WHERE NOT is_read;
CREATE INDEX early_received ON received (time_ms) WHERE previous_number IS NOT NULL;
-- The silent items of applications. The payload is NULL once the item is read.
CREATE TABLE received_items (
    sequence INTEGER PRIMARY KEY,
    channel_id INTEGER NOT NULL REFERENCES channels ON DELETE CASCADE,
    digest BLOB NOT NULL,
    uid BLOB NOT NULL,
    epoch INTEGER NOT NULL,
    time_ms INTEGER NOT NULL,
    is_own INTEGER NOT NULL,
    payload BLOB,
    UNIQUE (channel_id, digest)
) STRICT;
CREATE INDEX item_epochs ON received_items (epoch);
CREATE INDEX unread_items ON received_items (time_ms) WHERE payload IS NOT NULL;
CREATE INDEX unread_channel_items ON received_items (channel_id, time_ms) WHERE payload IS NOT NULL;
ALTER TABLE device RENAME COLUMN round_hole_limit TO round_gap_limit;

-- The finished epochs that a restore of the registry has left uncertain, until their dismissal. Encoded like complete_epochs.
ALTER TABLE channels ADD COLUMN uncertain_epochs BLOB NOT NULL DEFAULT x'';

-- Contacts.

-- ChannelKind describes the values.
ALTER TABLE channels ADD COLUMN kind TEXT NOT NULL DEFAULT 'channel';
CREATE INDEX channel_kinds ON channels (kind);
-- ChannelRecord describes these two.
ALTER TABLE channels ADD COLUMN rotations BLOB NOT NULL DEFAULT x'';
ALTER TABLE channels ADD COLUMN archive_count INTEGER NOT NULL DEFAULT 0;
CREATE INDEX rotated_channels ON channels (id) WHERE rotations != x'';
-- Whether the member is known to have another device, which gets copies of the sent direct texts.
ALTER TABLE device ADD COLUMN has_other_devices INTEGER NOT NULL DEFAULT 0;
-- Whether this home is a copy, was rebuilt or has found another device, and has yet to exchange all records with the others.
ALTER TABLE device ADD COLUMN needs_linking INTEGER NOT NULL DEFAULT 0;
-- No copy of this home has written to the devices' channel before it.
ALTER TABLE device ADD COLUMN first_verified_time_ms INTEGER;
UPDATE device SET first_verified_time_ms = verified_time_ms;
-- Whether the pending message waits for its contact's address.
ALTER TABLE outbox ADD COLUMN is_waiting INTEGER NOT NULL DEFAULT 0;
-- For an accepted text to a contact, the inbox that it went to. Empty for a request, and NULL once the payload is erased.
ALTER TABLE outbox ADD COLUMN location BLOB;
-- Whether the text was repeated because its contact may have lost the key of that inbox.
ALTER TABLE outbox ADD COLUMN was_resupplied INTEGER NOT NULL DEFAULT 0;
-- Whether a home without history keeps the payload only because the text may have to be repeated.
ALTER TABLE outbox ADD COLUMN awaits_erasure INTEGER NOT NULL DEFAULT 0;
CREATE INDEX unerased_outbox ON outbox (epoch) WHERE awaits_erasure;
CREATE TABLE contacts (
    id INTEGER PRIMARY KEY,
    -- NULL for an ignored request, a split invite or a removed contact.
    channel_id INTEGER UNIQUE REFERENCES channels,
    -- The network time at which the contact was last told the current inbox.
    announcement_time_ms INTEGER NOT NULL DEFAULT 0,
    -- It was added on this device, and has not been told yet how to wake the others.
    needs_push_records INTEGER NOT NULL DEFAULT 0,
    -- The next four follow from the record. known_location is NULL unless the contact is open.
    hint_key BLOB,
    code_hint_key BLOB,
    known_location BLOB,
    has_acknowledged INTEGER NOT NULL,
    record BLOB NOT NULL
) STRICT;
CREATE INDEX hint_keys ON contacts (hint_key) WHERE hint_key IS NOT NULL;
CREATE INDEX code_hint_keys ON contacts (code_hint_key) WHERE code_hint_key IS NOT NULL;
CREATE INDEX known_locations ON contacts (known_location);
CREATE INDEX unacknowledged_contacts ON contacts (id) WHERE NOT has_acknowledged AND known_location IS NOT NULL;
CREATE TABLE inboxes (
    channel_id INTEGER PRIMARY KEY REFERENCES channels,
    -- These two follow from the record.
    location BLOB NOT NULL,
    is_published INTEGER NOT NULL,
    -- Set once no contact writes to it any more: the end of the epochs to read.
    end_epoch INTEGER,
    -- The epochs with a message that held_messages had no room for, and whether a key has arrived since.
    skipped_epochs BLOB NOT NULL DEFAULT x'',
    needs_rereading INTEGER NOT NULL DEFAULT 0,
    -- If this device has created the inbox, the item that tells the others.
    update_uid BLOB,
    record BLOB NOT NULL
) STRICT;
-- Introductions that have not become contacts. The id is that of the chat's secret.
CREATE TABLE requests (
    id INTEGER PRIMARY KEY,
    -- NULL for a request to a published address.
    invite_id INTEGER REFERENCES contacts,
    secret BLOB NOT NULL,
    pair_secret BLOB NOT NULL,
    location BLOB NOT NULL,
    epoch INTEGER NOT NULL,
    text BLOB NOT NULL
) STRICT;
-- Messages of an inbox that wait for their key, or for the acceptance of their request.
CREATE TABLE held_messages (
    sequence INTEGER PRIMARY KEY AUTOINCREMENT,
    inbox_id INTEGER NOT NULL REFERENCES channels,
    request_id INTEGER REFERENCES requests ON DELETE CASCADE,
    epoch INTEGER NOT NULL,
    digest BLOB NOT NULL UNIQUE,
    ciphertext BLOB NOT NULL
) STRICT;
-- Copies from the member's other devices that wait for their other part or their contact.
CREATE TABLE copy_parts (
    uid BLOB NOT NULL,
    part_index INTEGER NOT NULL,
    contact_id INTEGER NOT NULL,
    pair_id BLOB NOT NULL,
    epoch INTEGER NOT NULL,
    time_ms INTEGER NOT NULL,
    length INTEGER NOT NULL,
    content BLOB NOT NULL,
    UNIQUE (uid, part_index)
) STRICT;

-- The outbox's options and order.

-- Priority describes the values.
ALTER TABLE outbox ADD COLUMN priority INTEGER NOT NULL DEFAULT 0;
-- By the phone's clock.
ALTER TABLE outbox ADD COLUMN expiry_time_ms INTEGER;
ALTER TABLE outbox ADD COLUMN replacement_key BLOB;
-- StopReason describes the values.
ALTER TABLE outbox ADD COLUMN stop_reason INTEGER;
-- Whether a share of it has left this home, or the one that this is a copy of.
ALTER TABLE outbox ADD COLUMN has_left INTEGER NOT NULL DEFAULT 0;
-- Grows with each change of what the message would carry, so that the sender loads it again.
ALTER TABLE outbox ADD COLUMN revision INTEGER NOT NULL DEFAULT 0;
-- The text's length, also after its erasure.
ALTER TABLE outbox ADD COLUMN length INTEGER NOT NULL DEFAULT 0;
ALTER TABLE outbox ADD COLUMN tiebreak INTEGER NOT NULL DEFAULT 0;
-- That of the invite, for a rotated channel that is not joined.
ALTER TABLE outbox ADD COLUMN first_epoch INTEGER;
-- The chat's previous text, if this one can overtake it.
ALTER TABLE outbox ADD COLUMN previous_sequence INTEGER;
-- The uid of the first text of its burst, unless it is that text, and its distance from that.
ALTER TABLE outbox ADD COLUMN burst_uid BLOB;
ALTER TABLE outbox ADD COLUMN burst_index INTEGER NOT NULL DEFAULT 0;
-- The epoch in which this home has set has_left for a share of its own.
ALTER TABLE outbox ADD COLUMN first_share_epoch INTEGER;
UPDATE outbox SET has_left = epoch IS NOT NULL OR NOT is_pending AND rejection_code IS NULL, length = length(payload),
    tiebreak = sequence + (1 << 62);
-- It covers the queries about all pending messages, because reading a later column of a row means reading its payload.
DROP INDEX pending_outbox;
CREATE INDEX pending_outbox ON outbox (
    sequence, is_waiting, channel_secret, priority, length, silent_length, has_receipt, revision, epoch, previous_sequence,
    time_ms, is_time_unknown, is_pending
) WHERE is_pending;
CREATE INDEX expiring_outbox ON outbox (expiry_time_ms) WHERE is_pending AND expiry_time_ms IS NOT NULL;
CREATE INDEX replaceable_outbox ON outbox (channel_secret, replacement_key) WHERE is_pending AND replacement_key IS NOT NULL;
CREATE INDEX outbox_texts ON outbox (channel_secret, time_ms, tiebreak) WHERE silent_length IS NULL;
CREATE INDEX outbox_tiebreaks ON outbox (tiebreak) WHERE silent_length IS NULL;

-- Push.

ALTER TABLE channels ADD COLUMN is_muted INTEGER NOT NULL DEFAULT 0;
-- Whether a push has returned it.
ALTER TABLE received ADD COLUMN is_notified INTEGER NOT NULL DEFAULT 0;
ALTER TABLE requests ADD COLUMN is_notified INTEGER NOT NULL DEFAULT 0;
-- At most one row.
CREATE TABLE push_device (
    id INTEGER PRIMARY KEY,
    -- The keys that sign this device's records follow from it.
    record_seed BLOB NOT NULL,
    gateway_id INTEGER NOT NULL,
    secret BLOB NOT NULL,
    -- 'enabled' or 'disabled'.
    state TEXT NOT NULL DEFAULT 'disabled',
    endpoint BLOB NOT NULL DEFAULT x'',
    -- The newest push that was handled.
    cursor_time_ms INTEGER NOT NULL DEFAULT 0,
    cursor_number INTEGER NOT NULL DEFAULT 0,
    has_unsent_handles INTEGER NOT NULL DEFAULT 1
) STRICT;
-- At most one row: the endpoint whose test push is awaited. push_device keeps working meanwhile.
CREATE TABLE push_tests (
    id INTEGER PRIMARY KEY,
    gateway_id INTEGER NOT NULL,
    secret BLOB NOT NULL,
    endpoint BLOB NOT NULL,
    nullifier BLOB NOT NULL
) STRICT;
CREATE TABLE push_handles (
    slot INTEGER PRIMARY KEY,
    generation INTEGER NOT NULL,
    -- Set for the handle of a published address, which all devices of the member have.
    shared_seed BLOB,
    is_published INTEGER GENERATED ALWAYS AS (shared_seed IS NOT NULL),
    -- NULL until the gateway has named it.
    handle BLOB,
    min_interval_s INTEGER NOT NULL DEFAULT 0,
    creation_time_ms INTEGER NOT NULL,
    retirement_time_ms INTEGER,
    -- The wake-ups that have matched no unmuted chat, and the time of the last.
    unwanted_count INTEGER NOT NULL DEFAULT 0,
    unwanted_time_ms INTEGER NOT NULL DEFAULT 0
) STRICT;
CREATE TABLE push_records (
    sequence INTEGER PRIMARY KEY,
    channel_id INTEGER NOT NULL REFERENCES channels ON DELETE CASCADE,
    key BLOB NOT NULL,
    -- Origin describes the values.
    origin TEXT NOT NULL,
    -- NULL for an address that was learned outside the chat.
    record BLOB,
    -- The next three follow from the record. first_epoch is 0 once this device has repeated the chat's records.
    address BLOB,
    time_ms INTEGER NOT NULL,
    first_epoch INTEGER NOT NULL,
    -- The first epoch with a record of this key, and the last with this record.
    join_epoch INTEGER NOT NULL,
    seen_epoch INTEGER NOT NULL,
    UNIQUE (channel_id, key)
) STRICT;
-- The latest received updates for which another device has woken this one.
CREATE TABLE push_updates (
    sequence INTEGER PRIMARY KEY,
    uid BLOB NOT NULL UNIQUE
) STRICT;
-- The wake-ups whose texts have not arrived yet. The gateway does not repeat them.
CREATE TABLE push_pending_wakes (
    sequence INTEGER PRIMARY KEY,
    wake BLOB NOT NULL UNIQUE
) STRICT;
-- The addresses that a recent text, or a follow-up of it, has tokens for.
CREATE TABLE push_wakes (
    sequence INTEGER PRIMARY KEY REFERENCES outbox ON DELETE CASCADE,
    text_sequence INTEGER NOT NULL REFERENCES outbox ON DELETE CASCADE,
    addresses BLOB NOT NULL
) STRICT;

-- The rotations that the home had before it imported this database as a backup, until they are merged into its channels.
CREATE TABLE replaced_rotations (secret BLOB NOT NULL, rotations BLOB NOT NULL) STRICT;
-- The unread texts that a late rotation has dropped from received. The sequence is the one that they had there.
CREATE TABLE discarded_texts (
    channel_id INTEGER NOT NULL REFERENCES channels ON DELETE CASCADE,
    digest BLOB NOT NULL,
    sequence INTEGER NOT NULL,
    uid BLOB NOT NULL,
    epoch INTEGER NOT NULL,
    is_notified INTEGER NOT NULL,
    is_read INTEGER NOT NULL DEFAULT 0,
    -- Whether the home kept a history when the text was marked as read.
    keeps_payload INTEGER NOT NULL DEFAULT 1,
    UNIQUE (channel_id, digest)
) STRICT;

-- Attachments.

-- Whether the proof was made for a transfer proxy, which is drawn at any distance.
ALTER TABLE admissions ADD COLUMN is_transfer INTEGER NOT NULL DEFAULT 0;
CREATE TABLE uploads (
    sequence INTEGER PRIMARY KEY AUTOINCREMENT,
    -- That of the message, which enters the outbox when the upload has ended, as a tombstone if that was early.
    uid BLOB NOT NULL UNIQUE,
    channel_secret BLOB NOT NULL,
    time_ms INTEGER NOT NULL,
    byte_count INTEGER NOT NULL,
    stored_bytes INTEGER NOT NULL DEFAULT 0,
    links_epochs INTEGER NOT NULL DEFAULT 0,
    is_pending INTEGER NOT NULL DEFAULT 1,
    -- Whether the home that this one was restored from may have sent the message.
    has_left INTEGER NOT NULL DEFAULT 0,
    -- While pending, the stores' latest refusal. After that, why it has ended early.
    detail TEXT,
    -- The rest is NULL unless the upload is pending.
    path BLOB,
    signing_seed BLOB,
    part_hashes BLOB,
    descriptor_prefix BLOB
) STRICT;
CREATE INDEX pending_uploads ON uploads (sequence) WHERE is_pending;
-- The parts that have a quorum of receipts.
CREATE TABLE upload_parts (
    upload_sequence INTEGER NOT NULL REFERENCES uploads ON DELETE CASCADE,
    part_index INTEGER NOT NULL,
    location BLOB NOT NULL,
    PRIMARY KEY (upload_sequence, part_index)
) STRICT, WITHOUT ROWID;
CREATE TABLE downloads (
    id INTEGER PRIMARY KEY AUTOINCREMENT,
    -- A hash of the descriptor and the directory.
    digest BLOB NOT NULL UNIQUE,
    -- A hash of the descriptor alone, by which the deletion of its message finds the row.
    payload_hash BLOB NOT NULL,
    time_ms INTEGER NOT NULL,
    byte_count INTEGER NOT NULL,
    saved_bytes INTEGER NOT NULL DEFAULT 0,
    -- 'pending', 'saved', 'lost' or 'failed'.
    state TEXT NOT NULL DEFAULT 'pending',
    detail TEXT,
    -- Set before the partial file is renamed to it.
    path BLOB,
    -- The rest is NULL unless the download is pending. part_hashes has zeros for each part that is not in the partial file.
    partial_path BLOB,
    part_hashes BLOB,
    descriptor BLOB
) STRICT;
CREATE INDEX pending_downloads ON downloads (id) WHERE state = 'pending';

-- Settings.

-- NULL for the default.
ALTER TABLE device ADD COLUMN history_retention_ms INTEGER;
ALTER TABLE device ADD COLUMN proxy_url TEXT;
