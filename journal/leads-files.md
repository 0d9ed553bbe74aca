# Leads on files

| Lead | Result |
|---|---|
| `--check` passes while two stores of 0.4.0 lack shards | Missed shards do not show, because the check starts from eight. Their unreported damage is fixed ([check-misses-unread-damage](bugs/check-misses-unread-damage.md)). |
| A silent relay costs 10 s per audited epoch | Fixed ([silent-relay-slows-audits](bugs/silent-relay-slows-audits.md)) |
| `BAD_EPOCH` from a store of 0.4.0 ends a late upload | Fixed ([late-refusal-ends-upload](bugs/late-refusal-ends-upload.md)) |
| Downloads from dead stores keep closing the link of an upload | Fixed ([sender-chooses-readers-proxy](bugs/sender-chooses-readers-proxy.md)): at most twice in an epoch |
| A transient `EIO` gives a final `shard_missing` | Fixed ([read-error-reports-missing-shard](bugs/read-error-reports-missing-shard.md)) |
| Two slow stores fill a small window of reads | Fixed ([stalled-downloads-starve-others](bugs/stalled-downloads-starve-others.md)): after its first timeout, a store's reads leave the window. It has no test of its own. |
| `--check` counts no damaged shards | Already fixed ([missed-and-orphaned-shards](bugs/missed-and-orphaned-shards.md)) |
| A repeated file keeps its old expiry | Already fixed (`accepted_file_is_repeated_as_long_as_its_parts_last`) |
| 64 pending downloads stop `listen` from printing texts | Already fixed (`text_passes_more_files_than_are_fetched_at_once`) |
| A short `--retention` ages parts faster than they upload | Only read. An upload must end within a third of the shards' retention, which is a day by default. |
| One file under many headers makes `listen --download-dir` save it many times | Only read, and still possible. Merging equal files would not stop it, because each prefix of the parts is another file. It needs a limit on the directory. |
| A proxy that refuses one store's shard holds the file's message despite a quorum | Only read, and still possible. It is a delay: ten refusals replace the proxy, and the attempt ends at the freeze. |
| A download that leaves the home's disk almost full stays pending | Not examined |
| Late acknowledgements count as a relay's own congestion, the bulk window ignores stalls, and marks lapse in an overload | Not examined |
