# The network monitor and the package

**Problem.** The alerts read each relay's `/metrics`, which is on a volunteer's loopback. The operator could scrape nothing, and
the issuer had no endpoint at all.

## Decisions

| Option | Result |
|---|---|
| Query the network in each scrape | Rejected. One silent relay takes 5 s, and Prometheus gives up at 10 s, exactly when the data matters. |
| Poll in the background, and serve the last snapshot | Chosen. Each poll builds a new registry, so a removed relay's series end. An alert watches the snapshot's age. |
| Keep a connection to each relay | Not built. It would hold an unauthenticated connection on every relay, and need its own redial logic beside that of `network status`. |
| A second client as the probe's receiver | Not needed. A member's own channel messages arrive only through its subscription. |
| Alert on `--check` | Rejected. It fails for two minutes after each restart. The alerts use margins, which count a repairing relay as serving. |

Reading `network status` for this showed two costs that small networks hide. Neither was measured in its old form:

- Each query named the genesis directory, so each relay sent the whole current one. Queries now name the directory of the first answer.
  A relay on a chain that a restore has replaced is refused that way, so it is asked again with the genesis.
- The queries ran as an ordered stream of 64, in which one silent relay stalls all later ones. They are unordered now.

## Figures

0b099dcd, dev profile, loopback, a loaded machine, one run each.

| Case | Result |
|---|---|
| 9 relays | A poll takes 28 ms, and a probe 45 ms (mean of three). |
| The leader gets SIGSTOP; Prometheus 2.42 with the shipped configuration | `SelkieReplicaDown` fires after 26 s, and no other alert. Each of the dashboard's 27 queries returns data. |
| A roster of 1,000: 9 run, 100 are silent, 891 refuse the connection | A poll takes 11 s and under 0.9 s of CPU time, with 41 MB. A scrape has 3,615 series and takes 3 ms. |

A thousand running relays were not polled. They add a handshake each and two series. With 99% of the roster down, eight polls
failed before that one, because `Session::connect_any` tries 16 relays.

## Tools

conda-forge's `prometheus` 2.34 has no `promtool`, so it is taken out of Debian's package. The earlier alert tests passed with it unchanged.
The test of the metrics' names has to see samples, because the library omits an empty family. `selkie_rejections_total` had none
until the first refusal, so `rate` missed that first burst. Relays now start the four alerted codes at 0.

No systemd ran then, but [one did later](operator-procedures.md). Under `strace`, a restarted relay (8 s) and the monitor (75 s) made no system call outside `@system-service`.
Grafana was not available, so the dashboard was never rendered.
