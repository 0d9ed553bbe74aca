# What the fixes after 0.4.0 cost at the peak

The fixes were timed together, not one by one, with `peak.toml --scale 0.05` for 60 s.

Start: `f33359f9`. Candidate: `d7ca20cf`. The commits ran in turn, without a warm-up, on one idle machine of 32 cores (AMD EPYC, without AVX-512 IFMA).

```sh
cargo build --release -p selkie-sim -p selkie-cli
sed 's/^duration_s = 180$/duration_s = 60/' workloads/peak.toml > workloads/peak-60.toml
TMPDIR=/dev/shm target/release/selkie-sim run workloads/peak-60.toml --scale 0.05 --drain-s 75
```

Every run exited with status 0, accepted all 60,006 offered messages and violated no promise. No phone process was starved.

| Run | Commit | Delivery p50, ms | p99, ms | p99.9, ms | Maximum, ms | Worst second's p99, ms | Relay CPU time per message, ms | KB per message | Largest relay, MB | Checks kept | CPU time of the machine, s |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 1 | `f33359f9` | 366 | 722 | 1,367 | 65,023 | 3,079 | 5.91 | 29.3 | 92 | 20 | 851 |
| 2 | `d7ca20cf` | 354 | 779 | 1,778 | 43,941 | 1,821 | 6.20 | 28.9 | 101 | 20 | 928 |
| 3 | `f33359f9` | 347 | 824 | 1,851 | 52,857 | 20,254 | 6.11 | 28.9 | 102 | 20 | 851 |
| 4 | `d7ca20cf` | 355 | 873 | 1,482 | 53,516 | 1,176 | 6.13 | 28.9 | 106 | 19 | 895 |
| 5 | `f33359f9` | 370 | 751 | 2,062 | 52,487 | 984 | 6.23 | 28.9 | 100 | 19 | 880 |
| 6 | `d7ca20cf` | 341 | 749 | 3,214 | 51,917 | 1,209 | 6.15 | 29.0 | 97 | 19 | 904 |
| Median | `f33359f9` | 366 | 751 | 1,851 | 52,857 | 3,079 | 6.11 | 28.9 | 100 | | 851 |
| Median | `d7ca20cf` | 354 | 779 | 1,778 | 51,917 | 1,209 | 6.15 | 28.9 | 101 | | 904 |

The candidate's medians of p50, p99, relay CPU time and bytes lie within the start's range. **The whole machine used 6% more CPU time**, and those ranges do not overlap.
The CPU time reported for the relays explains 3 s of the 53 s. The rest was not profiled, and can be in the phones, the set-up or the drain. In the runs with 19 kept checks, one further check judged no case.
