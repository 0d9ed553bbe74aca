# A second device took a late root into the next epoch

A member registered and sent at second 51, and the registry then stopped. Its phone waited out the next epoch, because its only root would have linked
the two messages. An imported home and a rebuilt one sent at once, against the same root: the time of that root was in neither the identity code nor the key file.

| Option | Verdict |
|---|---|
| Never use a late root, and delete the stored time | A new member that has not sent yet would wait whenever the epoch's first checkpoint is late. An existing test forbids that. |
| Put the time into the identity code | It misses a root that either device uses after the export. |
| A home with other devices never uses a late root, and a rebuilt one none from before the rebuild | **Chosen.** |

A plain copy of a home that is taken between the registration and the first message can still use the root twice.
`second_device_takes_no_root_into_the_next_epoch` tests the import.
