# The registry stopped while its leader reached only one follower

**Finder.** A model-run test of the core under random link faults.

**Symptom.** One replica was down, and the leader was cut from two others. Three intact replicas reached each other, but nothing
was signed until the links returned.

**Cause.** The leader kept the lease of the follower that it reached, whose vote the other two needed. A deposition took two
complaints, and replicas that do not hear the leader make none.

**Fix.** A heartbeat has `connected_leader_id`. A follower names the leader that it hears, and a leader names itself only while a
majority names it, which covers one-way cuts. A follower deposes a leader that has not done so for 2 s. Against a leader that
lies or restarts all the time, its own complaint suffices while another replica has lost the leader. Both need a running majority
without the leader.

**Rejected.** Deposing on the word of two cut-off followers alone would replace a leader that still has a quorum.

**Tests.** `replica/tests/partitions.rs` tries all 20 patterns of the leader's links to three followers, of which 6 failed before.
It repeats them with a full disk and with a lying leader. Of 60 seeded patterns on two replicas 3 failed, and now 600 pass. On real
processes a registration succeeds 5 s after the cut.

**Cost.** Up to six bytes in each heartbeat.
