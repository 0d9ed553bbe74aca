# A checkpoint from the other side of a partition stopped a phone's sending

- **Found by:** a model-run test of the core, with three replicas cut off from six other relays.
- **Symptom:** a phone that had once dialed a replica stayed connected to the six, but its text was pending until the heal.
- **Cause:** it compared each root with the newest checkpoint that it had ever seen, and so refused all of that side as outdated. It also asked for the changes since a bucket that those relays did not know.
- **Fix:** once two proxies outside a minority lack the newest checkpoint and no other recent one has it, roots are compared with theirs. After two `NOT_READY` answers, the phone asks for the whole bucket.
- **Cost:** such a phone uses its side's root, as all others there do. One lying proxy cannot cause that.
- **Open:** a message that was proved against a root of the other side waits until its epoch has closed.
- **Test:** `phone_that_has_seen_a_later_checkpoint_sends_on_the_side_that_lacks_it`.
