# Processes on a renamed home fail at the next send

**Found by** a model-run test of shared homes. After a rename, a `send` from the new path succeeded, but both running `listen`s exited with 1.
It is open, and nothing is lost.

**Cause.** The owner opens `client.sqlite.stamp` and `proving.key` by the former path, and so does each follower that takes over.

**Left to try.** Open every file of a home relative to one descriptor of its directory.

**Test:** `known_issue_binding_fails_after_the_open_home_is_renamed`.
