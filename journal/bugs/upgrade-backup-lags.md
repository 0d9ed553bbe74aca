# The upgrade steps could leave a backup that a restore refuses

**Finder.** A model-run test of the operator's tools.

**Symptom.** The operator stopped the relays of 0.2.0 one by one, and kept the copy of the first replica. A member registered before the third had stopped. A later
`network restore` refused that backup, and `--allow-incomplete-chain` left the member `unlisted`.

**Cause.** The deltas of 0.2.0 name no owners, so no chain can supply a registration that the backup's log lacks.

**Fix.** The changelog's step asks for a new backup after the upgrade. No code changed, because the data is not in the chain, and the refusal is right.
