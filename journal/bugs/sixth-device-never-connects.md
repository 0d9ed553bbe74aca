# On five relays, a member's sixth device never connected

- **Found by:** a model-run test of the core.
- **Symptom:** the device neither sent nor received while five others were online.
- **Cause:** a member has two connections per relay, each device holds a standby, and relays refuse the newcomer.
- **Fix:** a device without any connection replaces another device's at a relay that has refused it before. Dials return to such a relay only after all others. Relays of 0.4.0 allow this already.
- **Cost:** the other device fails over to its standby. A device that finds no slot for a standby tries once a minute. More than two devices per relay take turns, every 10 s.
- **Rejected:** marking standby connections, which needs new relays and tells them which connection is in use.
- **Open:** from 20 relays on, a message can need one of a few proxies, whose slots other devices may hold. It then waits for another id or epoch.
- **Test:** `device_without_a_free_slot_is_told_so_and_then_takes_only_one`.
