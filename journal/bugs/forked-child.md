# A forked child kept its parent's claims, and its own calls hung

**Found by** two model-run tests of the Python bindings. `bugs/claims-and-imports.md` has the first. In the second, `Client.create` in
a forked worker never returned, and a `send` on the inherited client stayed pending.

**Cause.** A fork shares the open file descriptions that own the locks, and copies none of the library's threads.

**Fix.** A `pthread_atfork` handler opens `inbox.lock` and `owner.lock` again in the child. In Python, each call in a process that was
forked after the first `Client.create` raises an error that names the `spawn` start method. SQLite forbids using a connection there.

**Cost.** Two `open` calls per client and fork.

**Test:** `check_forked_child_keeps_no_claim` in `exchange.py`, whose first half was an expected failure.
