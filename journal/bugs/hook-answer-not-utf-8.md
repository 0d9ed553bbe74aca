# A hook's answer in Latin-1 made two credentials collide

**Finder.** A model-run test of [the reading of a hook's answers](hook-answer-ignored.md), of which it is a regression.

**Symptom.** After `Müller-1` had registered, the unused `Möller-1` got 409.

**Cause.** The issuer replaced each byte that is not UTF-8 with U+FFFD, and took the result as the canonical credential.

**Fix.** It ignores a canonical credential with that character, logs its warning, and spends the submitted spelling.

**Cost.** None.

**Test.** `credentials_that_a_hook_returns_in_latin_1_do_not_collide` fails without the fix.
