# At the upgrade, a relay takes a neighbor's data directory (partly open)

Found by a model-run test of the stores' fixes. A relay that was started once on the 0.2.0 directory of another relay of its network
became ready and recorded itself as the owner, so the real owner was refused. No loss of messages was shown.

**Cause.** A directory without `owner-v1-0.seg` is accepted if it has an incarnation claim of this relay, and it has those of all peers.

**Fix.** `relay init` puts `relay.toml` beside the data directory. If that file names the directory, and its key has run in the network,
no other relay may claim the directory. That covers a wrong `data_directory`, as in the find.

**Why a moved or copied directory stays open.** No segment of 0.2.0 names its writer: the chain, evidence, claims, shares, messages and indexes were checked in its
source. With seven relays, as in the find, every relay is in every store group, so the indexes do not differ either. In a run of seven relays of 0.2.0,
all had byte-identical records in their claims, index and messages. Any rule that admits the owner to such a directory therefore admits its neighbors. These were
considered and not built:

- An index's groups identify the writer in a larger network. That needs the chain before the check, and does not cover the find.
- Refusing every directory without an owner breaks the upgrade.
- Letting a second relay take an inherited directory over admits the real owner, but also every neighbor, long after the upgrade.

**Tests.** `directory_without_an_owner_is_refused_to_a_neighbor_while_it_lies_beside_its_configuration`, and `known_issue_directory_without_an_owner_is_refused_to_a_neighbor`.
