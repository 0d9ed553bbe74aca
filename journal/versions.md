# Protocol versions

## The problem

`Endpoint::accept` served one ALPN name and looked only at the first one offered. Releases 0.2.0 and 0.3.0 therefore each needed
every relay at once, and a volunteer who was an hour late lost its key. The fallbacks for older peers were scattered flags
(`forwards_messages`, `reports_uploads`, an optional cursor), and one of them took two `MALFORMED` refusals for a granted reservation.

## What was built

One number names the protocol. It appears in two places, because two kinds of change exist:

- A change of frames concerns two ends. ALPN selects the highest shared version.
- A change of placement concerns everybody. The directory has `{first_epoch, version}`, set by an operator's command from the lease's end.

## Decisions

**What a program does when it lacks the active version.** Protobuf drops unknown fields silently, so an old relay would compute the old
placement from a new directory.

| Option | Verdict |
|---|---|
| Keep running, and refuse the requests of those epochs | About 60 call sites read a roster, and several take "no roster" for "nothing to store or repair". Each would need a proof that it reports no epoch as complete. |
| Peers refuse the link once the version is active | The lagging relay then never gets the signed directory. It would have to believe a peer's unsigned "upgrade", with which one liar could stop it. |
| `get_roster` returns nothing for those epochs, and the process exits when the first of them starts (chosen) | To the rest of the network it is a crash, which every fault test covers. Until then it behaves as at the end of a lease. |

**A replica stops at the command, not at the epoch.** The state machine computes directories for epochs beyond the lease, so the new
rules can apply from the next entry on. The state machine must not depend on the program, so the refusal `UPGRADE_REQUIRED` is handled
like a disk failure: it is this replica's own, and the entry stays unapplied. The same refusal at the leader keeps a mistyped version out of
the log. A new operator command or log entry is valid only once its version is activated, so an old replica never meets one.

**Who must upgrade.** The alert `no_application_protocol` does not say which end is older, and it is not authenticated. Every dialer
therefore also offers `selkie-upgrade`, which a newer relay selects. The alert then means that the relay is older.

**`Event::LinkUp` does not carry the version yet.** With one version it would be a value that nothing reads. `get_negotiated_version`
returns it from any TLS stream, and passing it on changes nothing on the wire, so the first release that needs it can add it.

**The test version is a switch in `selkie-sim`, not a Cargo feature.** A feature would need a second build of the workspace in CI. Version 5
changes only the roster's hash. That is enough for a real test, because votes and receipts sign that hash: one program that used the wrong
version for an epoch would get or give no valid certificate.

## Runs

`workloads/upgrade.toml` on real processes, on a busy machine. The relays restart one every 5 to 9 s, and the version starts one lease later.

| Run | Result |
|---|---|
| `--scale 0.5`: 10 relays, 50 messages/s, debug build | All 15,026 accepted and delivered once. The seconds around the activation have a p99 of 0.4 to 0.9 s, like the others. |
| Unscaled: 20 relays, of which two lag, release build | No violation. Both lagging relays stopped with the request for an upgrade, and rejoined after it. |

**The restarts delay some messages, which is a miss.** Acceptance took 7 and 17 s at p99.9, and up to 61 s. The long waits end at an epoch's
start. The likely cause is that a restarted proxy takes its phones' prepared ids with it, and the workload's busiest phones need all 20. That is not
traced. A relay that stops could first let its phones finish or move.

A unit test found one mistake after the first run. The answer `selkie-upgrade` had its own TLS configuration, which asked for no client key, so a
relay that dialed got `handshake_failure` instead. It now reuses the protocol's configuration.

**Not built: a late volunteer keeps its key.** The registry drops a silent relay after an hour, whatever the cause. That needs suspension.
