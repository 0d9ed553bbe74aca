# Pushes without proofs showed nothing after a clock step, a restore or a root rotation

- **Found by:** model-run tests of the client and of operations.
- **Symptom:** `push handle --no-proof` exited with 5 for up to a day.
- **Cause:** a clock that was set back selected an hour without an admission. A change of the revocation time deleted all later admissions, also if they were valid. If a wake-up had saved that directory first, no process noticed the change, and void ones stayed.
- **Fix:** an offline wake-up raises its time to the push's. The home stores the revocation time that it has followed. A later one marks the admissions as outdated, and each stays until its hour has a new proof.
- **Cost:** none.
- **Test:** the three in `push::admissions`.
