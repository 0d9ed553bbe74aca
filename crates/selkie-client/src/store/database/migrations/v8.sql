-- Version 8.

-- Rotations.

-- The secrets that have lost to a greater one of the same epoch, 32 bytes each. They still name the channel.
ALTER TABLE channels ADD COLUMN losing_secrets BLOB NOT NULL DEFAULT x'';
-- The archive_count of each left channel, under a hash of each of its secrets.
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

-- The keys of messages. Those that need a hash are set by fill_message_keys.

-- The key of the text's echo in received. NULL for a silent message, and until the echo if an earlier release has erased the text.
ALTER TABLE outbox ADD COLUMN digest BLOB;
UPDATE outbox SET digest = received.digest FROM received JOIN channels ON channels.id = channel_id
    WHERE is_own AND outbox.uid = received.uid AND channel_secret = secret AND outbox.payload = x'';
-- As in downloads. Each file's message has it, also in received.
ALTER TABLE outbox ADD COLUMN payload_hash BLOB;
ALTER TABLE discarded_texts ADD COLUMN payload_hash BLOB;
CREATE INDEX outbox_files ON outbox (payload_hash) WHERE payload_hash IS NOT NULL;
CREATE INDEX received_files ON received (payload_hash) WHERE payload_hash IS NOT NULL;
CREATE INDEX discarded_files ON discarded_texts (payload_hash) WHERE payload_hash IS NOT NULL;
CREATE INDEX download_files ON downloads (payload_hash);

-- Send times and lifetimes.

-- Whether time_ms is that of a received copy, which any writer of the chat can have chosen.
ALTER TABLE outbox ADD COLUMN is_time_adopted INTEGER NOT NULL DEFAULT 0;
CREATE INDEX stopped_texts ON outbox (time_ms) WHERE stop_reason IS NOT NULL AND silent_length IS NULL;
-- The network time at which the phone has last saved received messages.
ALTER TABLE device ADD COLUMN receipt_time_ms INTEGER NOT NULL DEFAULT 0;
-- The start of the lifetime that ends at expiry_time_ms, by the same clock.
ALTER TABLE outbox ADD COLUMN call_time_ms INTEGER;
ALTER TABLE outbox_items ADD COLUMN call_time_ms INTEGER;
-- The network times at which a file's message expires: now, and once it has been accepted.
ALTER TABLE outbox ADD COLUMN deadline_ms INTEGER;
ALTER TABLE outbox ADD COLUMN repeat_deadline_ms INTEGER;
CREATE INDEX outbox_deadlines ON outbox (deadline_ms) WHERE is_pending AND deadline_ms IS NOT NULL;
UPDATE outbox SET expiry_time_ms = NULL WHERE expiry_time_ms IS NOT NULL AND NOT is_pending AND NOT is_held;
UPDATE outbox SET deadline_ms = expiry_time_ms + (SELECT clock_offset_ms FROM device), expiry_time_ms = NULL
    WHERE expiry_time_ms IS NOT NULL AND uid IN (SELECT uid FROM uploads);

-- Integrity and restores.

-- Covers the rows of the key file. Whatever changes one outside a Store must set it to NULL.
ALTER TABLE device ADD COLUMN key_digest BLOB;
-- Above the header's number before the commit that has saved the cursor, and not above it afterwards.
ALTER TABLE channels ADD COLUMN cursor_commit_number INTEGER NOT NULL DEFAULT 0;
-- Whether the text was deleted on request, so that a restored backup loses it too.
ALTER TABLE pruned_digests ADD COLUMN is_deleted INTEGER NOT NULL DEFAULT 0;
-- The messages, items and uploads that were pending when a backup was written.
CREATE TABLE backed_up_messages (uid BLOB PRIMARY KEY) STRICT;

-- Contacts.

-- Whether an announcement of the contact waits for its acknowledgement.
ALTER TABLE contacts ADD COLUMN is_acknowledgement_due INTEGER NOT NULL DEFAULT 0;
CREATE INDEX due_acknowledgements ON contacts (id) WHERE is_acknowledgement_due;
-- Grows with each removal that this device has made or merged.
ALTER TABLE contacts ADD COLUMN removal_number INTEGER;
CREATE INDEX removed_contacts ON contacts (removal_number) WHERE removal_number IS NOT NULL;
-- For an invitee, the epochs of its latest text and of its first unanswered one.
ALTER TABLE contacts ADD COLUMN last_sent_epoch INTEGER NOT NULL DEFAULT 0;
ALTER TABLE contacts ADD COLUMN unanswered_epoch INTEGER;
CREATE INDEX unanswered_contacts ON contacts (unanswered_epoch) WHERE unanswered_epoch IS NOT NULL;
-- The epochs in which the contact can read this device's new push address, until it has written in one of them.
ALTER TABLE contacts ADD COLUMN push_address_start_epoch INTEGER;
ALTER TABLE contacts ADD COLUMN push_address_end_epoch INTEGER;
-- The epoch in which publish_address has returned this inbox, until the device has caught up.
ALTER TABLE inboxes ADD COLUMN publication_epoch INTEGER;
-- The network time at which this home changes its inbox, unless another device has sent its inboxes by then.
ALTER TABLE device ADD COLUMN inbox_change_time_ms INTEGER;
-- The secret of a device key that this home shares with its backups, its copies and the other importers of its identity code.
ALTER TABLE device ADD COLUMN inherited_secret BLOB;
-- The public keys of the member's devices. Only this home's exclusive one has its secret.
CREATE TABLE device_keys (
    sequence INTEGER PRIMARY KEY,
    public_key BLOB NOT NULL UNIQUE,
    secret BLOB,
    -- Whether its device has sent it to the others.
    is_announced INTEGER NOT NULL
) STRICT;

-- Push.

-- The latest messages that a wake-up can name and that received lacks: requests, acceptances and erased texts.
CREATE TABLE push_arrivals (
    sequence INTEGER PRIMARY KEY,
    -- The chat or the published inbox.
    channel_id INTEGER NOT NULL REFERENCES channels ON DELETE CASCADE,
    uid BLOB NOT NULL,
    -- Whether its next wake-up is no abuse of the handle.
    is_expected INTEGER NOT NULL,
    -- The request that shows this text, and whether a push has returned it.
    request_id INTEGER,
    is_notified INTEGER NOT NULL DEFAULT 0,
    UNIQUE (uid, channel_id)
) STRICT;
-- How often the application has set is_muted. Of a home and a backup, that with the greater count has the later value.
ALTER TABLE channels ADD COLUMN mute_count INTEGER NOT NULL DEFAULT 0;
-- The first epoch with a message of a push's result that the application has not received.
ALTER TABLE push_device ADD COLUMN unshown_epoch INTEGER;
-- Whether the published address was shown without this handle's gateway.
ALTER TABLE push_handles ADD COLUMN is_unadvertised INTEGER NOT NULL DEFAULT 0;
-- Whether the application waits for the text's follow-ups, which then take any free id.
ALTER TABLE push_wakes ADD COLUMN is_flushed INTEGER NOT NULL DEFAULT 0;
-- The network time of the text's acceptance.
ALTER TABLE push_wakes ADD COLUMN acceptance_time_ms INTEGER NOT NULL DEFAULT 0;
-- The push address in the first code that this device has shown for an invite, which is empty if that has none. NULL once the
-- contact has been sent this device's record.
ALTER TABLE contacts ADD COLUMN code_push_address BLOB;
CREATE INDEX shown_codes ON contacts (id) WHERE code_push_address IS NOT NULL;
-- Whether the proof precedes a revocation, so that a restore can have voided its root.
ALTER TABLE admissions ADD COLUMN is_outdated INTEGER NOT NULL DEFAULT 0;
-- The directory's revocation time when the admissions and the cached bucket were last compared with it.
ALTER TABLE device ADD COLUMN followed_revocation_time_ms INTEGER;

-- The quota and admissions of several devices.

-- Whether the validators have given the id to another device or connection.
ALTER TABLE bindings ADD COLUMN is_lost INTEGER NOT NULL DEFAULT 0;
CREATE INDEX own_received ON received (epoch, uid) WHERE is_own;
CREATE INDEX dated_outbox ON outbox (first_epoch) WHERE is_pending AND first_epoch IS NOT NULL;
-- The admission slot that this device tries first. NULL until its first proof or export.
ALTER TABLE device ADD COLUMN admission_slot INTEGER;
-- The inode number of the home directory that has used admission_slot.
ALTER TABLE device ADD COLUMN admission_home_id INTEGER;

-- Held channels.

-- Whether new messages wait because the latest secret may have been replaced, and until when once one has waited.
ALTER TABLE channels ADD COLUMN has_hold INTEGER NOT NULL DEFAULT 0;
ALTER TABLE channels ADD COLUMN hold_end_epoch INTEGER;
CREATE INDEX held_channels ON channels (secret) WHERE has_hold;
-- Whether a notice of a rotation has arrived under the latest secret.
ALTER TABLE channels ADD COLUMN has_notice INTEGER NOT NULL DEFAULT 0;
-- The channel is held if an epoch from this one on expires unread. NULL stands for that of the next connection.
ALTER TABLE channels ADD COLUMN watched_epoch INTEGER;
UPDATE channels SET watched_epoch = (SELECT verified_time_ms / 60000 FROM device) WHERE kind IN ('channel', 'archived');
-- For the notice of a rotation, the secret under which it leaves.
ALTER TABLE outbox ADD COLUMN former_secret BLOB;

-- Uploads.

-- As in outbox.
ALTER TABLE uploads ADD COLUMN first_epoch INTEGER;
