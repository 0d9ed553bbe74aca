# Two devices gave the numeric suffix to different chats

- **Found by** seed 466 of [the model test](../phone-model-test.md), in two of two runs.
- **Symptom.** A member's devices both list `pair 1` and `pair 1-2`. One has blocked the first, and the other the second. One shows a text in `pair 1-2` that belongs to `pair 1`.
- **Cause.** Untraced. Inferred: the chats are the same on both devices, and only their names are swapped. Shrinking did not end within four minutes.
- **Open.** No fix was tried, and it was not run on real processes.
- **Test.** None by default. `MODEL_SEEDS=466 cargo test -p selkie-client --test core model::random -- --nocapture` fails.
