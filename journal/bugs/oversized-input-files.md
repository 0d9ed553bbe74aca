# An oversized key, code or network file exhausted the memory

- **Found by:** a model-run test of limits.
- **Symptom:** `--home-key /dev/urandom` never returned, and a large file aborted the program.
- **Cause:** each was read whole before its length was checked.
- **Fix:** the reads stop at 4 KiB for a home's key, 64 MiB for a text file and 128 MiB for an identity code.
- **Cost:** none.
- **Test:** `encryption::oversized_key_code_or_network_file_is_refused` in `selkie-cli`.
