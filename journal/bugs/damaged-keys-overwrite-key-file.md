# A flipped bit in the database overwrote the key file

- **Found by:** a model-run test of homes, which changed one bit of a secret.
- **Symptom:** any command copied the changed secret into `keys.sqlite`, and the stake or a channel was lost.
- **Cause:** plain pages have no checksum, and `save_keys` took the database for right.
- **Fix:** `device.key_digest` covers the key rows and the schema in both files. The first version omitted the schema, and 2 of 150 random bit flips then left a home unusable. A first opening and a backup verify it. A trigger copies the rows before a transaction's first change of a key, and the commit verifies that copy, so a running process cannot hash damage either. An upgrade renames the database, which stops processes of 0.4.0 that would write without the digest.
- **Cost:** two passes over the key rows for each change of a key. A change that leaves them equal no longer rebuilds the key file. Whoever edits a key row with SQL must set `key_digest` to NULL.
- **Rejected:** verifying only before a connection's first write, which misses pages that it reads again later.
- **Test:** `flipped_bit_in_a_secret_is_repaired_from_the_key_file`, `damage_after_the_opening_reaches_neither_the_key_file_nor_a_backup`, `rebuild_takes_the_keys_of_the_database_if_the_key_file_has_a_flipped_bit`, `flipped_bit_in_the_schema_is_repaired_and_keeps_the_other_tables`.
