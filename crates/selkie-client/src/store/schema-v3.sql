-- Takes the phone's database from version 2 to version 3.

-- While first_usable_epoch is NULL, another home may be sending. This says whether to take the identity over from it.
ALTER TABLE device ADD COLUMN is_takeover_requested INTEGER NOT NULL DEFAULT 0;
UPDATE device SET is_takeover_requested = first_usable_epoch IS NULL;

-- Whether a signed root lacks the member at leaf_index, and the registry has not said why yet.
ALTER TABLE member ADD COLUMN is_absent INTEGER NOT NULL DEFAULT 0;
