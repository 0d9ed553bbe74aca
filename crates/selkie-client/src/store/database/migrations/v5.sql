-- Takes the phone's database from version 4 to version 5.

-- The epoch in which the registry was last seen out of reach, and the end of the ids that a home may use in it and in the next.
ALTER TABLE device ADD COLUMN cut_off_epoch INTEGER;
ALTER TABLE device ADD COLUMN cut_off_end_id INTEGER;
ALTER TABLE device ADD COLUMN cut_off_next_end_id INTEGER;
-- The name of the file outside the home that mirrors binding_count, the number of bindings so far.
ALTER TABLE device ADD COLUMN counter_name TEXT;
UPDATE device SET counter_name = hex(randomblob(16));
ALTER TABLE device ADD COLUMN binding_count INTEGER NOT NULL DEFAULT 0;
-- With version 4, two homes that claimed one refund or repeated one registration both took the leaf for their own.
ALTER TABLE device ADD COLUMN may_share_leaf INTEGER NOT NULL DEFAULT 0;
UPDATE device SET may_share_leaf = EXISTS (SELECT 1 FROM member WHERE state != 'unregistered');

-- Grows with each change of the state or leaf. An answer is stored only for the revision that it was requested for.
ALTER TABLE member ADD COLUMN revision INTEGER NOT NULL DEFAULT 0;
-- A credential that the issuer may have spent on this identity, until the voucher is stored.
ALTER TABLE member ADD COLUMN credential TEXT;
-- Version 4 did not store the credential.
ALTER TABLE member ADD COLUMN has_unknown_credential INTEGER NOT NULL DEFAULT 0;
UPDATE member SET has_unknown_credential = state = 'unregistered';
-- A checkpoint from before this time can precede a withdrawal that this home has requested.
ALTER TABLE member ADD COLUMN withdrawal_deadline_ms INTEGER NOT NULL DEFAULT 0;

-- Leaves that another home of the member may still take for its own.
CREATE TABLE foreign_leaves (sequence INTEGER PRIMARY KEY, leaf_index INTEGER NOT NULL UNIQUE) STRICT;

-- Whether the unconfirmed message becomes pending again once this home is active.
ALTER TABLE outbox ADD COLUMN is_held INTEGER NOT NULL DEFAULT 0;
CREATE INDEX held_outbox ON outbox (sequence) WHERE is_held;

-- A message that has arrived after its epoch is dated at the end of that epoch.
UPDATE inbox SET time_ms = epoch * 60000 + 59999 WHERE time_ms > epoch * 60000 + 59999;
-- Epoch 0 marks the pending messages of a copied home.
UPDATE outbox SET time_ms = epoch * 60000 + 59999 WHERE epoch > 0 AND time_ms > epoch * 60000 + 59999;

-- The keys of the messages that were last deleted from the inbox, so that a late repeat is not delivered again.
CREATE TABLE pruned_digests (
    sequence INTEGER PRIMARY KEY,
    channel_id INTEGER NOT NULL REFERENCES channels ON DELETE CASCADE,
    digest BLOB NOT NULL,
    UNIQUE (channel_id, digest)
) STRICT;

-- The network's ids of the messages that were received in incomplete epochs, so that a new process does not fetch them again.
CREATE TABLE known_ids (
    sequence INTEGER PRIMARY KEY,
    channel_id INTEGER NOT NULL REFERENCES channels ON DELETE CASCADE,
    epoch INTEGER NOT NULL,
    id BLOB NOT NULL,
    UNIQUE (channel_id, epoch, id)
) STRICT;

-- How many holes the next round of a catch-up may take. NULL means the maximum.
ALTER TABLE device ADD COLUMN round_hole_limit INTEGER;

-- The incomplete epochs that the stores cannot recover, encoded like complete_epochs.
ALTER TABLE channels ADD COLUMN lost_epochs BLOB NOT NULL DEFAULT x'';
