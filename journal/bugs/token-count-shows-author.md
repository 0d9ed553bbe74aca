# A group could tell a text's author by its tokens

- **Found by:** a model-run test of guards.
- **Symptom:** The texts of a group's only member with push had no tokens. A member that invented records could make all texts but one member's need a follow-up.
- **Cause:** `load_recipients` left out the author's own devices, so the number of addresses depended on the author.
- **Fix:** a group's recipients are all of its devices. The author's own keep their positions, and get padding.
- **Cost:** a group at a boundary of 4, 16 or 64 devices uses the next count. The only member with push sends 320 more bytes.
- **Rejected:** shuffling the addresses for each text. Invented devices could then push real ones into follow-ups, which can lack ids. Authors still differ while one of them has not read an announcement.
- **Test:** `push::recipients::token_counts_and_follow_ups_are_the_same_for_every_author`. The simulator's audit has no such check, because it sees only relays, and cannot tell which announcements a sender had read.
