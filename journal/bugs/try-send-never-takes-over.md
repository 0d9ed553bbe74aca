# `try_send` never gave a restored home any quota

**Found by** a model-run test of the clients. On 0.2.0, a restored copy that called only `try_send` got `QuotaExhausted` for all
130 s of the run. An imported home, and `send --no-wait` in either kind of home, sent after 75 to 77 s.

**Cause.** A copy has no quota until it has taken over, and `try_send` returned for lack of quota before it requested that.

**Fix.** The request is committed first. The bindings' status has `awaits_takeover`, for an app that offers no send without quota.

**Cost.** A refused `try_send` displaces the member's other home, as a `send` does.

**Test:** `copy_that_only_uses_try_send_takes_over`. It fails on the earlier code. All four cases now send on real processes.
