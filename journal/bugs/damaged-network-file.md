# A damaged network file in the home was never replaced

- **Found by:** a model-run test of the client, which flipped the top bit of a byte.
- **Symptom:** every command failed, also `register --network`.
- **Cause:** `install_network` replaced a file with invalid content, but invalid UTF-8 is reported as a read error.
- **Fix:** it replaces that too.
- **Cost:** none.
- **Test:** `invalid_network_file_in_the_home_is_replaced`.
