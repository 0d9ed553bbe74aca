# Two homes sent across a partition, and nobody was slashed

**Found by** a model-run test of homes, as a lead: in six runs with nine relays, each home tried 10 sends, and no slashing
followed the heal. It had not checked whether the cut-off home released any share.

**Runs.** Nine real relays, of which 1 to 4 were cut off with one home. Both homes' bindings were read before the heal. In the
dishonest runs, the second home's database was edited so that it sent without a takeover.

| Version | Sends start | Runs | Runs with an id bound to two signals | Slashed after the heal |
|---|---|---|---|---|
| 0.2.0, honest copy | Over a minute after the cut | 2 | 0 | |
| 0.2.0, dishonest | 18 s after the cut | 3 | 0 | |
| 0.2.0, dishonest | At the cut | 3 | 2 | Both, within 2 s |
| 0.3.0, dishonest | At the cut | 3 | 2 | Both, within 1 s |

**Outcome.** No bug. Once a side has noticed that it has no quorum of validators, its phone binds no id and releases no share,
so there is no offence. Whenever two shares existed, the member was slashed, also after a cut that lasted 70 s longer.

One further run on 0.3.0 ended in a slashing without a conflict before the heal. The script had left the dishonest member's
cut-off home running, so it could send its queue after the heal, in the same epoch. The later runs stop it first.
