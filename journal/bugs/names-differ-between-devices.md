# A new or returning device gave a contact the wrong name

**Found by** model-run tests of contacts and of the known issues.

**An import swapped two names,** so that `send sam` reached another person. A record has the name of its creation, and a device on which that was taken adds a suffix. An export
now has the device's own names. A name that two records of an older code claim goes to neither.

**A re-added `sam` became `sam-2`** on a device that read the new record before the removal. Each record now travels with the latest eight removals, at about 13 bytes each.
Renaming a chat once its name is free was rejected: a name that the user has seen would then mean another person.

**`contact publish` printed an address that another device had withdrawn.** The command now catches up first, as do `block` and `remove`. If the call was offline, the device
publishes the address again when it reads an earlier withdrawal.

**Tests:** `store/contacts/tests/read_order.rs`.
