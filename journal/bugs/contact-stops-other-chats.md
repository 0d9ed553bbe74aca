# One contact could stop a phone, or take its quota

**Found by** model-run tests of limits and of guards.

**An oversized address.** A code with a 65 KB field fitted one item until the contact's answer was added to its record. Sharing that record then failed in the
transaction of all chats' messages, again after each restart. Now a code with such a field is malformed, and a stored one loses the field. Updates are packed by size,
because 100 records with long names had also exceeded an item. An item that still fails by its content is undone under a savepoint, and skipped.

**Repeated announcements.** Each new inbox made the phone repeat its texts of that epoch, which gave them the epoch of the next announcement. But an old inbox stays open for
the epoch after an announcement, so only texts of two epochs later need a repeat, and an online phone has read the announcement by then. The history that a contact can ask for
once has low priority. A contact gets two acknowledgements per epoch, since ten would take the ids of files and silent items.

Giving repeats a low priority, and nothing else, would have left the contact ten ids in every epoch, and a flood of any inbox that it names.

**Cost.** A resupplied history takes twice as many epochs.

**Tests:** `store/contacts/tests/hostile_input.rs`.
