-- Takes the phone's database from version 1 to version 2.

-- Whether an overload has held the message up. It matters only while the message is pending.
ALTER TABLE outbox ADD COLUMN is_deferred INTEGER NOT NULL DEFAULT 0;
