# Overlapping registrations evicted a device, or voided a test push

**Found by** model-run tests of push: of twelve devices that registered at once, all reported `Enabled` and the gateway kept seven or eight.
A repeated `enable_push` made its first test push fail, and ten deferred test pushes locked an endpoint for ten minutes.

**Cause.** The gateway checked a nullifier before the test push, and took it from any holder at the confirmation. The code named one
nullifier, but the phone confirms with its latest. The endpoint's limit counted attempts.

**Fix.** A test push reserves its nullifier for the life of its code, so other devices move on to the next one, also those of 0.4.0. The code
covers `replaces_device`, so a confirmation without it never evicts. Any of a device's recent codes confirms its latest nullifier. A deferred
test push returns the endpoint's token; the nullifier's limit still counts it.

**Rejected.** Refusing only at the confirmation leaves a phone of 0.4.0 in `Testing` until its next start.

**Cost.** Memory for up to 200,000 recent registrations. Reservations end with the process, so after a restart the later of two colliding
confirmations fails with `admission_in_use`, and that phone has to call `enable_push` again.

**Tests:** `overlapping_registrations` in `selkie-gateway`.
