# Disk losses in a row destroyed an accepted file

**Found by** a model-run test of the known bugs.

**Symptom.** A part had eight of ten shards. Four of its stores lost their disks, each after the previous repair had ended, and the file was gone. A damaged shard file went
unnoticed, so `--check` allowed the wipe that destroyed it.

**Cause.** Stores only wrote, read and expired shards. A wiped store did not know its parts, and no store knows a part's other stores.

| Option | Objection |
|---|---|
| The phone tells each store the others | Every store learns more, and the files of older phones stay unrepaired |
| Survivors count each part's shards after a loss | Nobody knows which parts are affected, so all relays would compare all parts |
| Each store mirrors its encrypted logs | Twice the disk and the traffic, all the time |
| **Each store backs up only its list of names** | 176 bytes for each shard, on four relays |

**Fix.** At an epoch's freeze, a store writes a manifest of its shards' names and paths, encrypted under a key from its key file, and sends it to the next three relays by id. They offer
it back when the link comes up. A store compares each log with its manifest after a failed read, and in a cycle at 1 MB/s. For a lost shard it sends every relay a hash of the name and both
ids. A relay that has the part answers with another such hash, and only then gets the name. Five shards give the store's own again, which must match the name.
Until then, `lost_end_epoch` and the repair backlog show the loss.

**Cost.** A repair downloads up to five times the lost shards. A keeper learns how many shards its three neighbors have in each epoch. A repairing store learns other stores and the ciphertext of its lost parts,
and those stores learn of it; each could get that before by reading the name. Relays of 0.4.0 ignore the messages, so they neither keep manifests nor supply shards.

That left out the shards of a relay that never returns, and those that a store has missed. [Audits](missed-and-orphaned-shards.md) cover them.

**Tests.** `shard_store/tests/repair.rs`.
