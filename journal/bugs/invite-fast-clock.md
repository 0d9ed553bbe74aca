# An invite from a fast clock hid messages from joiners

Found by a model-run test of the clients. With a clock 150 s ahead, a channel was created before the first connection. A later
joiner never got its first message.

**Cause.** Without a verified time, the invite's first epoch came from the phone's clock.

**Fix.** Such an invite starts at epoch 0. The script passes.

**Cost.** Its subscribers read the whole retention period once.

**Test.** `invite_of_a_home_without_a_verified_time_does_not_depend_on_its_clock`.
