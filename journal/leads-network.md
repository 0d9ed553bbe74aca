# Leads on relays, the registry, keys, issuers and the gateway

Model-run tests suspected these. "By reading" marks a verdict that no run has checked.

| Lead | Verdict |
|---|---|
| `keys publish` trusts a lagging relay | Fixed ([entry](bugs/publish-checks-lagging-relay.md)) |
| `--without-chain` skips that comparison | Already fixed ([entry](bugs/restore-skips-checks.md)) |
| A root key's thief that keeps all replicas has every backup overwritten | Holds by reading, and is not fixed. The manual advises copies of your own. |
| A routine delegate fills the directory | Fixed ([entry](bugs/delegate-fills-directory.md)) |
| Such a delegate, or 400 relays, slow the roster commands | Not examined; it is only slow |
| The issuer accepts the certificates of former replicas | Fixed ([entry](bugs/replaced-replicas-certify-refunds.md)) |
| A merge by 0.4.0 gets no generation | Fixed ([entry](bugs/merge-before-upgrade-lacks-generation.md)) |
| Restarts right after an upgrade from 0.3.0 renew the abstention | Only a delay, by reading. A start cannot tell when 0.3.0 last ran, and 90 s without a restart end it. |
| A hung `backup_directory` blocks the stop | Fixed ([entry](bugs/hung-disks.md)) |
| A replica whose `fsync` hangs stays `running` | Fixed (the same entry) |
| A store with a full disk is never suspended | True: only silence suspends. `--check` reports it, and the manual's advice is corrected. |
| A provider with every seat is excused from the partition rule | Fixed ([entry](bugs/large-provider-is-excused.md)) |
| `network status` tries only 16 relays | Already fixed ([entry](bugs/verdicts-count-different-relays.md)) |
| A relay without store seats finds every epoch damaged | Fixed ([entry](bugs/seatless-store-reports-damage.md)) |
| Deleted segments go unnoticed for 20 s | By design: the lengths are checked once in an epoch, as `deleted_log_is_repaired_within_an_epoch_although_the_scrub_takes_longer` shows |
| A wiped relay learns of its loss only with its first cell seat | No loss or wrong answer, by reading. It distrusts too many of its epochs, and repairs them. |
| A leaver refuses votes in its last epoch's final 15 s | Only a delay, by reading. Its heartbeat stops advertising votes, but it answers each request by that request's epoch. |
| Idle connections exhaust 1,024 files | Fixed ([entry](bugs/flood-exhausts-open-files.md)) |
| The registry takes `EMFILE` for damage | No loss, by reading. `has_io_error` keeps such a read from counting as damage, and the next read clears the mark. |
| The gateway trusts the numbers in `wakes.sqlite` | Holds by reading, and is not fixed. It takes a damaged page that still decodes. |
| A second `enable_push` voids the first test push | Already fixed ([entry](bugs/gateway-registrations-overlap.md)) |
| One 404, DNS64, and one FCM login for each waiting push | Already fixed ([entry](bugs/gateway-drops-repeatable-pushes.md)) |
| A deferred transaction stops the gateway | Already fixed ([entry](bugs/gateway-backup-and-restore.md)) |
| A dead name server takes all lookup threads | Fixed ([entry](bugs/dead-name-server-blocks-gateway.md)) |
| `Retry-After` counts for an hour at most, and not across a restart | True, and loses no push. The manual states the hour. |
| The backoff is per device, so a service may ban the gateway | Not examined; it needs a real service |
| A test push outlives its code | True by reading. The `enable_push` at the app's next start repeats it. |
| Hiding an empty push needs Apple's entitlement | Added to the manual |
| A silent departed relay adds 5 s to the gateway's poll | Not examined; it is only slow |
| Uncertain epochs count as `lost` after a restore; a catch-up asks no departed store; Tor's circuits; proxies that report success early | Not examined; they are the phone's |
