# A recovering validator dropped an incarnation that its directory could not verify

Found by reading, and confirmed with a test. A wiped validator whose directory lacked a relay's rotation finished its merge without that
relay's newest claim. Its votes then named the incarnation 0, and so outdated no vote of the relay's earlier starts. With a second wiped disk
and a lying coordinator, one nullifier could have got two certificates.

**Cause.** `merge_claim` treated a claim under an unknown key like a forged one, and nothing fetches claims after the merge.

**Fix.** A page with such a claim does not count, so the request is repeated until the directory has the key. A liar can only void its own pages.

**Cost.** After a restore that has undone a rotation, honest peers hold such a claim too. A restarted validator of that cell then abstains
for up to 80 s, until the operator repeats the rotation.

**Test:** `wiped_validator_with_an_old_directory_names_the_incarnation_of_a_rotated_key` fails without the fix.
