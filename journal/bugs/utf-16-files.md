# Files that were saved as UTF-16 were refused

**Found by** a model-run test of the terminal commands: `register` failed on such a `network.toml`.

**Cause.** Only the JSON readers decoded UTF-16. TOML files and codes already accepted UTF-8 with a byte order mark, but key files did not.

**Fix.** One function decodes network files, relay configurations and entries, cells files, key files, the issuer's key and a piped identity code.
The simulator's files and a message on standard input are unchanged.

**Tests:** `network_file_and_identity_code_can_be_saved_as_utf_16`, `byte_order_mark_selects_the_encoding`.
