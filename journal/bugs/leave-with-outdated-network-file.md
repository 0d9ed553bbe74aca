# `roster leave` timed out on a healthy relay

**Finder.** A model-run test of the operator's tools.

**Symptom.** After all relays of a volunteer's network file had changed their addresses, the command exited with 4 after 60 s.

**Cause.** It dialed only that file's relays. The relay itself follows the directory, so nothing else makes its owner update the file.

**Fix.** Every other attempt first dials the relay itself at `listen_address`, and uses it if it reaches the registry. The other
`roster` commands take `--network`, which is the published file.

**Test.** `relay_leaves_although_every_address_of_its_network_file_is_outdated`.

**Cost.** A relay that hangs delays each query by 2 s. A stopped relay still needs a current file.
