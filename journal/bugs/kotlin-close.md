# A closed Kotlin client stayed online while a call was waiting

**Found by** a model-run Kotlin program that closed its client while a coroutine waited for an item. The client kept its connections and the lock of its home.

**Cause.** `close` only dropped a reference, and each waiting call has another.

**Fix.** `close` first goes offline.

**Tests.** `checkClose` in `Exchange.kt`.
