# Nobody rebuilt missed shards, or those of a relay that is gone

**Found by** a model-run test of the known bugs, and left open by [the rebuild of a store's own losses](lost-shards-are-not-rebuilt.md).

**Symptom.** Two of ten relays were stopped during an upload, and never got their shards. `--check` passed, and four later failures made the file unreadable.
Among 16 relays, six stores of a file died and were removed over nine minutes, and the file was gone too.

**Cause.** Only a shard's own store looked after it. The name binds each shard to that store, and no store knew a part's others.

| Option | Objection |
|---|---|
| The phone tells each store the others, and which have missed their shards | Phones of 0.4.0 do not, and a phone can go offline after its eighth receipt |
| A store's keepers decrypt its manifests once it is gone | They would learn all its names, and missed shards are in no manifest |
| Search for every part again after each departure | 4,320 epochs times 1,000 relays for each store, several times a day |
| A holder sends the rebuilt shard | No certificate is left, so one liar could fill every disk with made-up parts |
| **Search once, record the placement, and let the new holder fetch** | Stores learn of each other |

**Fix.** At the freeze, a store asks every relay for tags of its new parts, and records who has them. Among ten relays or fewer the stores are the roster. If the search finds too few, one store decodes the
part, and finds the other ids by trying them against the hashes in the paths. From then on, only a change of the relays or a reported loss causes messages.

A missing shard goes to its named store, where every reader looks. If that is full or gone, it goes to one of ten successors, under a hash of the name and the store's id. The holders only offer the placement.
The successor repeats the audit, takes shards from four relays (two if one or two shards decode the part), and recomputes the name. Parts that are abandoned or wrongly coded are marked, so that they cannot keep `--check` failing.

**Cost,** by calculation. Among 1,000 relays with 750 shards per epoch each, searches take 8 MB a minute in each direction, a tenth to a sixth of the shards' own bytes. A placement takes 180 bytes.
A missing shard costs five reads, and up to nine more if its store is unknown. A reader can need a hundred small reads to find that a part is lost. [The privacy page](../../docs/privacy.md#attachments) says what relays learn.

**Limits.**

- A reader of 0.4.0 seals its reads to the named stores, so no other relay can answer for a dead one. `--check` therefore still counts departed relays for three days.
- Relays of 0.4.0 supply no shards. Audits wait while they are over a fifth of the roster.
- In a large roster, [four adjacent shards](four-adjacent-shards.md) that are all missing at a part's first audit cannot always be traced to their stores.
- A reader counts an unreachable successor as one shard, so it can report a loss while one that holds two is away.

**Tests.** `shard_store/tests/audit.rs`, `shard_recovery.rs`, and the client's `attachments/successors.rs`.
