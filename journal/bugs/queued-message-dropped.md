# A queued message vanished after a move

**Found by** a model-run test of homes. `send` exited with 4 and said not to repeat the message. After an export and import,
the old home rejected it with nobody listening.

**Cause.** A home ended its pending messages in every state but active, also in those that it can return from.

**Fix.** A moved or unlisted home *holds* each message whose sender may have stopped waiting. It is reported as unconfirmed,
so that waits end, and is pending again once the home is active. `status` counts held messages, and `identity export` and
`withdraw` warn of queued ones. Leaving them pending was rejected: `wait_until_settled` would then hang or fail where it used
to return.

**Cost.** An unconfirmed message can later become accepted. A held one is pruned with the history.

**Test:** `message_that_an_earlier_run_has_queued_leaves_when_the_home_takes_over_again`.

It fails on the earlier code. The script that showed the bug passes on real processes.
