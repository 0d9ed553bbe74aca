# Following the operator's manual

**Problem.** The procedures had been tested only by their authors, and the package had never run under systemd.

**Method.** A model-run test followed the docs on six networks of ten relays, each relay in its own network namespace, with a lease of 180 s and a test key.
It used dev builds of e3d6a4c3, and of 8c84cf5e after the fixes, on a heavily loaded machine. In each network one member sent a text every 7 s, and another listened.
All of the roughly 2,000 texts arrived once. The longest wait was 51 s, after a lease had ended.

| Procedure | Combined with | Outcome |
|---|---|---|
| Start a network, with a test key | | As documented, but the manual lacked the limit for regions |
| Admit, remove, leave, admit again, gateways | Three leavers and three joiners at once; an attachment | Handovers reached `done` or `pending_shards` |
| Replace, add and remove a replica | A dead successor, cancelled and then redirected | The manual lacked the steps that create `registry.key` |
| Standbys | A wiped replica; two dead ones beside a dead first standby | Replaced within eight minutes |
| Suspension and return | A key rotated while suspended | Returned with its data |
| Owners, capacity, cells | Bad labels and units; a delegate | A declaration for several relays stopped halfway without saying so |
| Change an address | A replica; all relays at once | As documented |
| Upgrade in rounds | A joining relay | 11 relays in seven rounds and 6 minutes, and no send took over 5 s |
| Delegates and `revoke` | An outdated offline file | [A revoked key returned](bugs/old-network-file-undid-a-revocation.md) |
| Rotate the root key | A cut-off relay; seven rotations with the largest key list | As documented |
| Recover from a stolen root key | The thief replaced four replicas and the issuer's key | Recovered from a replaced replica's automatic backup |
| Rotate the issuer's key | Old codes, old network files, `--revoke` | As documented |
| Rotate a relay's key | A thief's copy, an old key file, a restore that undid it | As documented. A test confirmed [a dropped incarnation](bugs/incarnation-under-an-unknown-key.md). |
| Two issuers | One code at both at once; a takeover | No code worked twice, but [the errors named the wrong cause](bugs/issuer-blamed-its-ledger.md) |
| The issuer's hook and `issuer repair` | Two spellings; a damaged record | As documented |
| Restore from an automatic backup | Three of seven replicas lost; all six wiped; a dead new replica | Every member was kept |
| A later chain, and a restore after the lease | | Blocked, and then one uncertain epoch |
| `force-recovery` | Three replicas down; four of 11 relays running | It resumed them. A new delegate cannot be published then, and a timeout gave no advice. |
| `trust_wall_clock`, an undialable relay | | As documented |
| Monitor and alerts, with Prometheus 2.42 | Dead replicas, issuer and gateway; a restore | `SelkieReplicaDown` fired within 41 s. The alerts for the leader, margins, issuer and gateway fired too. |
| The package, under systemd 252 in a Debian 12 container | An upgrade, a restore, another `backup_directory`, a bad configuration, removal | All three units ran. So did the README's commands except `chat`, as an ordinary user. |
| Upgrade from 0.3.0 | Volunteers 8 and 46 minutes late; a restored registry with two late replicas | As documented. Sends waited up to 49 s, and both volunteers returned with their keys and data. |

`workloads/upgrade.toml` broke no promise in three runs of a release build. At `--scale 0.5`, delivery had a p99 of 1.9 s and a maximum of 49 s,
which was not traced. Both unscaled runs had a starved generator, and a p99 of 16 and 19 s.

**Not followed.** The ceremony, the repair of two chains, the handovers `missing` and `pending_shares`, the marks `slow` and `halved`,
a monthly traffic limit, Docker, and `ssh` in the upgrade loop. Neither Debian 12 nor the available conda-forge packages had Grafana, so the dashboard has never been rendered.
