# The speed of files

**Problem.** With the files of `volunteers.toml` on 30 unequal relays, 40 KB took 59 s at the median, while the median relay sent 17 Mbit/s.
The causes are [fixed timeouts](bugs/shard-reads-timed-out.md), [the choice of proxies](bugs/downloads-queued-on-small-relays.md),
[ignored marks](bugs/marked-relay-got-shards.md) and [false congestion](bugs/busy-peers-counted-as-congestion.md).
