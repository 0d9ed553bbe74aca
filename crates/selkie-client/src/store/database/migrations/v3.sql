-- Takes the phone's database from version 2 to version 3.

-- While first_usable_epoch is NULL, another home may be sending. This says whether to take the identity over from it.
ALTER TABLE device ADD COLUMN is_takeover_requested INTEGER NOT NULL DEFAULT 0;
UPDATE device SET is_takeover_requested = first_usable_epoch IS NULL;

-- Whether a signed root lacks the member at leaf_index, and the registry has not said why yet.
ALTER TABLE member ADD COLUMN is_absent INTEGER NOT NULL DEFAULT 0;

-- A time that the network has certainly reached. NULL until the phone has seen a checkpoint.
ALTER TABLE device ADD COLUMN verified_time_ms INTEGER;
-- Whether the files may still hold the rows of a channel that was left.
ALTER TABLE device ADD COLUMN needs_vacuum INTEGER NOT NULL DEFAULT 0;
UPDATE device SET needs_vacuum = EXISTS (
    SELECT 1 FROM sqlite_sequence WHERE name = 'channels' AND seq > (SELECT count(*) FROM channels)
);

-- When the invite was made. Unread epochs from then on are reported once the network has deleted them.
ALTER TABLE channels ADD COLUMN invite_epoch INTEGER NOT NULL DEFAULT 0;
UPDATE channels SET invite_epoch = first_epoch;
-- The user was told of the expired epochs before this one.
ALTER TABLE channels ADD COLUMN dismissed_end_epoch INTEGER NOT NULL DEFAULT 0;

-- Whether a store has signed for the pending message. It is then sent again only when four stores are reachable.
ALTER TABLE outbox ADD COLUMN has_receipt INTEGER NOT NULL DEFAULT 0;

CREATE INDEX channel_secrets ON channels (secret);
CREATE INDEX outbox_history ON outbox (channel_secret, time_ms);
CREATE INDEX inbox_history ON inbox (channel_id, time_ms);
CREATE INDEX unread_channel_inbox ON inbox (channel_id, epoch) WHERE NOT is_read;
