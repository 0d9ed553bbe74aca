# A failed log write panicked, and a panic could go unseen

Found by a model-run test of the limits and guards. With its log on a full disk a relay exited with 101. With its log
reader gone, each new registry leader lost its replica task while every relay stayed ready.

**Cause.** `tracing-subscriber` reports a failed write with `eprintln!`, which panics when standard error is what failed.
Tokio catches a task's panic, and nobody joined the replica's task or the listeners'.

**Fix.** The subscriber's own error reports are off. A panic hook ends the process, which covers every task and thread with
one rule; watching each handle would have missed the next task that somebody adds. The registry's and the runtime's tests and the
replica seeds install the same hook for spawned tasks. The `replica` fuzz target ignores no panic any more, and openraft is
built without its debug assertions there, as in a release.

**Cost.** A panic inside openraft used to restart only Raft. It now restarts the relay.

**Tests.** `relay_runs_while_its_log_is_on_a_full_disk`, `panic_of_a_task_ends_the_process`.
