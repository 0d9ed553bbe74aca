# `force-recovery` reported success after forcing one replica of five

**Found by** one failure of `recovery_is_forced_on_five_new_replicas_without_a_relay_of_the_roster` on a loaded machine. Four replicas stayed recovering.

**Cause, by reading the log and the code.** The command forced the replicas that its first status listed as recovering. That status can come from a replica that has
not yet heard the others.

**Fix.** It forces in rounds, until none is recovering and there is a leader, or 5 s have passed without another. The failure was not reproduced on purpose.
