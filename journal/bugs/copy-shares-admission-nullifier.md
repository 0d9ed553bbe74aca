# A copy of a home presented its original's admission nullifiers

- **Found by:** the model-run fix of [the shared slots](devices-share-admission-nullifier.md), which had left it open.
- **Symptom:** a relay could link the addresses of a home and of its copy or restored backup.
- **Cause:** both had one slot, and the same stored proofs for a day.
- **Fix:** the slot is stored with the inode number of the home's directory. A home without other devices that finds another number takes the next slot, and deletes its proofs. With other devices it keeps its slot, because one of those has the next, and the original is usually gone.
- **Cost:** a home that is moved to another file system proves its admissions again.
- **Test:** `restored_backup_and_copied_home_present_no_nullifier_of_their_original`.

## Why a third device stays linkable

A relay bounds what one stake can ask of it by accepting `k` nullifiers of a member in an hour, and it can count only what it can recognize. If `k + 1` devices use one relay
in one hour, two of them present one nullifier. A larger `k` moves that limit, multiplies each stake's quotas and needs a new protocol version.

So the devices would have to avoid each other's relays, and they cannot:

- Two copies of one backup have the same state. Any rule gives both the same choice, and a random one collides with a probability of at least `1/k`.
- A device must be admitted before it can read which slots the others have taken since its export.
- Two slots at `n` relays serve at most `2n` connections. Six devices with two proxies each exceed that among five relays, and a device that can reach only one relay has no choice at all.

A fixed share of the relays for each device would help a third and a fourth among many relays. Every phone would then lose half of its proxies, including the nearest, for the few members that have a third device. It was not built.
`known_issue_third_device_presents_no_nullifier_of_another` stays.
