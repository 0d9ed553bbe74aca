-- Takes the phone's database from version 5 to version 6.

-- Whether the phone's clock was behind a known time when the message was queued, so that time_ms is only a lower bound.
ALTER TABLE outbox ADD COLUMN is_time_unknown INTEGER NOT NULL DEFAULT 0;
