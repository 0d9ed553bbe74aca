# The client panicked if its runtime shut down during a connection attempt

**Found by** one failure of `generator_without_file_descriptors_gives_no_verdict` on a busy machine: the simulator exited with 101, not 2.

**Cause.** `Session::connect_among` took every `JoinError` for a panic. A runtime that shuts down cancels the attempts while a worker can still
be polling their parent. Without descriptors each attempt fails at once, so parents run often. With 100 joins per second and limits of
0 to 96 descriptors, 13 of 36 runs exited with 101, all from that line.

**Fix.** After a cancelled attempt, the call waits until its own task is dropped.

**Test.** `shutdown_of_the_runtime_during_connect_any_causes_no_panic` fails without the fix.
With it, all 36 runs exit with 2.
