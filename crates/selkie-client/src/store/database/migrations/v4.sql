-- Takes the phone's database from version 3 to version 4.

-- NULL until the identity is exported or imported. Then the first epoch in which no earlier home can send.
ALTER TABLE device ADD COLUMN first_exclusive_epoch INTEGER;
