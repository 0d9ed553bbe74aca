# A Python program could die of SIGABRT at its exit

Found by a model-run test of phones and homes: 23 of 150 programs that ended with a task in `receive`. The previous release has it too.

**Cause.** uniffi calls Python on the library's threads. A finalizing interpreter ends such a thread with `pthread_exit`, and Rust
aborts at that unwinding. Delaying that thread after it had woken the event loop made the abort certain.

**Fix.** The library's threads only queue the continuation. A daemon thread of Python takes it, and has no Rust frames when it needs
the GIL. An `atexit` function that suppresses later callbacks was not tried: a later `atexit` function's call would hang. The script
passes, also with `--plain`.

**Cost.** One more thread, and one more switch between threads for each poll; not measured.

**Test.** `check_program_exit` in `crates/selkie-ffi/tests/exchange.py`. Its first version also delayed the main thread, and passed
without the fix.
