# A refused import advised deleting the only copy of the keys

Until its first import, a home of 0.3.0 has only `client.sqlite`, which is also the name of a backup. If a `listen` of 0.3.0 still ran on it,
every command said "cannot import the backup ...; remove the file to open the home without it". A member who did so lost the stake.

The error now advises the removal only if the home has `keys.sqlite`, and otherwise says to keep the file.
