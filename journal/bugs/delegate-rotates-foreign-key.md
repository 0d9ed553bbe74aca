# A routine delegate could cut off a relay for good

**Found by** a model-run test of keys. With `delegate.key` and an entry that merely listed a relay's public key as a former one, it replaced the keys of six relays. No command undid that.

**Cause.** A rotation applies at once and only appends keys, yet it counted as routine.

**Fix.** `relay rotate-key` signs the new keys with each former one, and a replica accepts a routine delegate's rotation only with the signature of the roster's key.
The check precedes the log, which does not store the signature, so stored logs replay as before. In the entry it is a comment, because release 0.4.0 refuses unknown keys.
Reserving the command for the root key would have broken the documented procedure.

**Cost.** An entry that 0.4.0 has rotated needs the root key, and so can any rotation while relays of 0.4.0 run, since they drop the signature.

**Test.** `routine_delegate_replaces_only_a_key_that_has_signed_its_successor`.
