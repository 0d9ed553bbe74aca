# After a repeated restore, members could neither send nor receive

**Finder.** A model-run test of the clients.

**Symptom.** Members ran `status` while a later chain blocked a restore, and again after the operator had repeated it. Two to five homes of ten then stayed
`active` and failed every send, on a healthy network.

**Cause.** A phone that learned of a restore dropped its bucket only in memory. Both restores had the same replicas, so the next start verified the saved bucket of the first.
Relays sent the changes since that height of their own chain, which never gave the signed root, and the phone never asked for the whole bucket.

**Fix.** Following a restore deletes the saved bucket. After two wrong answers in a row, a phone asks for the whole bucket, which also covers a kill between the two
writes and homes that are stuck already. A bucket is saved whenever its checkpoint differs, not only its height.

**Cost.** Two wrong answers from lagging or lying relays cost one download of the bucket.

**Tests.** `restarted_phone_builds_on_no_bucket_of_a_replaced_restore` and `phone_replaces_a_saved_bucket_to_which_no_changes_apply` fail without the fix.
