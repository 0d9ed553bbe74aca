# Phones cancelled shards that were on their way

**Found by** a model-run test of overload with files. Idle relays of 4 Mbit/s served three times the necessary shards.

**Cause:** A read had 1.5 s whatever its size, while a store sends at an eighth of the proxy's bandwidth. Its timeout discarded the half-sent shard, and ten timeouts replaced the proxy. Writes had a fixed 4 s. The window of reads compared all latencies with the least one ever seen, so it stayed small after one quick shard.

**Fix:** Timeouts include the paced time, and restart while the read or an earlier one is arriving. A late read stays open beside its replacement, and the surplus is cancelled when the part is complete. The proxy reports shards that wait for a working link, which postpones their failure by up to 30 s. The window leaves out paced time and late reads, and restarts after 2 s without a read.

**Cost:** A proxy that withholds all shards is replaced after about 7 s instead of 3, or after up to 40 s if it also forges notices.

**Tests:** `idle_relays_of_4_mbit_s_serve_each_shard_once` and `requests_count_as_waiting_only_while_their_link_works`. [The measurements](../file-speed.md) have each part's gain.
