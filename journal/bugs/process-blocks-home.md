# One process blocked the others on its home

Found by a model-run test of the clients, and known for Ctrl-Z. `listen | while read; do send; done` deadlocked, and an app that
was frozen right after `suspend` kept the lock. `handle_network_change` did nothing in a process without the lock, and delivery
took 236 s.

**Cause.** `listen` wrote on the thread that does the network work. The driver released the lock only later. Nothing could take it
from a stopped process, and no request passed a network change on.

**Fix.** `listen` writes on another thread, and `suspend` releases the lock itself. The others ping the owner and replace its lock
file after four unanswered pings; the database alone guards the ids. A failed socket bind releases the lock too. The scripts pass.

**A bug of the first fix.** With the write on another thread, `--timeout` cut the backlog short. `listen` now prints what has
arrived by then, and gives up on a line after 5 s.

**Open.** SIGSTOP inside a commit keeps SQLite's write lock, which only the process's end can release:
`known_issue_process_that_is_frozen_in_a_commit_blocks_writes`. No fix was built. Taking the lock away is unsafe, because the stopped
process later continues its writes at the offsets that it has chosen. A second file for queued writes would let `send` return, but the
message could not leave before its id is committed to the locked database.

**Tests.** `listener_with_a_full_pipe_keeps_working_and_times_out`, `short_listen_prints_all_that_has_arrived_to_a_slow_reader`,
`stopped_listener_does_not_block_a_send_and_continues_afterwards`, `suspend_releases_the_lock_before_it_returns`,
`failed_bind_releases_the_lock`, `network_change_in_another_process_closes_the_connections_of_the_owner`.
