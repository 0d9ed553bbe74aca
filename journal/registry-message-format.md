# Replicas of two releases

## Problem

Messages and stored records shared one version byte and one encoding, postcard, which has no field tags. Any new field needed all replicas at once,
and a change of openraft's own structs would have changed the wire unnoticed.

## Choice

Messages are protobuf, in `replication.proto`, with their own `required_version`. Stored records stay as they are, so every released log replays
without a migration. Replicas compare entries by the hash of the wire form, so a later release can change its stored form alone.

Protobuf drops what it does not know, which is right for a heartbeat and wrong for a log entry.

| For an unknown entry | Verdict |
|---|---|
| Store it as opaque bytes, and stop when applying it | The old replica keeps acknowledging, but one entry from a lying leader would stop every replica for good, and every restore that replays it. |
| Refuse it when decoding | Chosen. The replica stays before the entry, and logs "upgrade". If a majority refuses, the entry is not committed, and its leader is deposed. |

An entry counts as known if encoding it again gives the same bytes. That one rule covers new kinds and new fields at any depth.

An operator command is signed bytes inside an entry. An unknown action used to be refused as malformed and counted as applied, so an old replica would have
gone on with another state. It now stops before such a command, if the operator has signed it. No released version has removed a field of a command,
and none may, because old logs would then look unknown.

## A failed attempt

At first each entry carried its term, leader and index. `sources_keep_their_logs_for_a_slow_download_and_purge_them_afterwards` then missed its limit on a link of
25 KB/s, because its 45,000 empty entries had grown. An entry now omits an id that follows from the one before it, which makes a list smaller than it was in postcard.
