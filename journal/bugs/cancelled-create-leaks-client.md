# A cancelled `Client.create` left a client online

**Found by** a model-run test of apps and the terminal commands. In Python and Kotlin, the process kept `owner.lock` and received
messages after `go_offline`.

**Cause.** uniffi stores a finished call's object as a raw handle, and does not drop it when it frees a cancelled call.

**Fix.** The generated `create` completes the call before it frees it, and closes a client that this yields. In uniffi 0.33,
completing an unfinished or completed call returns an error status.

**Tests:** `check_cancelled_creates` in `exchange.py`, `checkCancelledCreates` in `Exchange.kt`.
