# Baseline

The tag `baseline` is commit `0668986`, the first with the whole main job: registration, real proofs, certificates,
storage, delivery, slashing, the client library, the simulator and the documents. It has the plain blst verifier.

`selkie-sim run workloads/peak.toml --scale 0.05 --drain-s 20`, one run, split over four virtual machines with 8 AMD EPYC
vCPUs each and about 3 ms between them: three for the 20 relays, each pinned to one vCPU, and one for the 3,000 phones.
Eight phones used the real prover, and the others simulated proofs.

| Figure | Value |
|---|---|
| Accepted | 178,996 of 178,996 |
| Violations | 0 |
| Delivery p50 / p99 / max | 331 / 749 / 2,638 ms |
| Acceptance p50 / p99 | 448 / 970 ms |
| Relay CPU | 2,885 s, or 16.1 ms per message |
| Busiest relay | 92% of a core, 69 MB, 21.8 Mbit/s |
| Fewest copies of a message | 7 |
| Registration visible, p99 | 7.1 s, which includes the probe's own wait for admission |

The same workload did not fit on 16 vCPUs of one machine with its load generator: it saturated at about 600 messages/s.
