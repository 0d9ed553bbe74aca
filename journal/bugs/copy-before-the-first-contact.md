# A home that never listed its contacts missed those of its copy

**Found by** the model of [contacts](../contacts.md). Such a home also kept writing under a channel secret that its copy had rotated.

**Cause.** Only a call about contacts made a home read the devices' channel. Reading it always had cost an idle phone with eight channels 11.5 KB
an hour, but 10 KB of those were padding: the ninth tag made a request of 16.

**Fix.** Every member's database that can have a copy reads the channel. Requests are padded to 4, 9, 17 or 33 tags, so the ninth costs 24 bytes
an epoch. That idle hour rose from 32,481 to 33,921 bytes. A copy without contacts or other devices announces nothing until it reads an update.

**Cost.** A home without a chat connects too. A catch-up reads one more channel, and a return after more than the retention takes one id.

**Not built.** A fanout could take 8-byte prefixes in place of tags, which would save 72 bytes an epoch. Giving the tag only to the witness would
let one liar hide a rotation.

**Test:** `home_without_any_chat_gets_the_contact_of_its_copy` and `home_without_contacts_follows_the_rotation_of_its_copy`.
