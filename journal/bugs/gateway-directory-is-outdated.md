# The gateway acted on an outdated directory

**Found by** model-run tests of operations and of known issues. A replaced key kept its link. A gateway that restarted after the network file's
relays had left refused all relays for good. For a minute after a change of the replicas, it refused all registrations.

**Cause.** A key was checked only at the handshake. A directory was stored only if it revoked something. Only an unknown relay key caused an
early fetch.

**Fix.** A link ends when the directory stops listing its key. Each changed directory is stored with its checkpoint's time, so a lagging relay
cannot revert it after a restart. A registration under unknown replicas causes a fetch, and waits up to 8 s for it. The network file's relays
are asked only after a failure. Five minutes without a directory cause a warning, and fail `/health`.

**Cost.** One write for each change of the directory. A replaced key still lasts until the next fetch, up to a minute.

**A second cause.** The same script later failed once. Inferred: the minute's fetch had drawn the cut-off relay, one of nine, whose directory still had the old key. The gateway now fetches every 30 s, and never
from one relay twice in a row. That doubles its connections to relays.

**Tests:** `directory` and `two_relays_are_asked_within_a_minute` in `selkie-gateway`.
