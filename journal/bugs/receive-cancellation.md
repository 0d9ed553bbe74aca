# Kotlin's `receive` lost messages on cancellation

Found by a model-run test of the clients: 5 of 20 when a job was cancelled inside `withTimeoutOrNull`. `withContext` and `async`
were known to lose them.

**Cause.** A cancelled scope drops its block's result, which no library can observe. Two earlier patches each covered one kind of
scope.

**Fix.** `receive` takes a handler. The message is claimed in memory, so that concurrent calls differ, and is marked as read after
the handler has returned. The script, changed to pass a handler, loses none of 2,400. Swift has the same call, which has never
been compiled. Python keeps the old form too, because cancelling that call loses nothing; under a cancelled `gather`, only the
handler is safe.

**Cost.** Kotlin and Swift apps must change the call.

**Tests.** `checkCancelledReceives` in `Exchange.kt` and `check_dropped_results` in `exchange.py`. They use the new call, so they
cannot run on the old code.
