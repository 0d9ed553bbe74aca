# A relay believed another network's data directory

Found by a model-run test of operators' mistakes. A relay that got the backup of another network's relay became ready, passed `--check`,
and never fetched its own messages.

**Cause.** An index says that an epoch is complete, and names no network.

**Fix.** `owner-v1-0.seg` records the network and the relay's key, and a relay refuses another's directory before it writes. A
directory of an earlier release has no such file. It is refused if none of its incarnation claims has this relay's signature for this
network. A neighbor's old directory has such a claim and is taken; its complete indexes are true in that network.

**Tests.** `relay_refuses_the_data_directory_of_another_relay` failed without the check.
`directory_without_an_owner_opens_only_for_the_relay_and_network_that_wrote_it` opens the fixture of 0.1.0. The first case passes on real processes.
