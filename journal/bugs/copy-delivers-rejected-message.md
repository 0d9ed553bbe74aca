# A running home rejects a message that its copy has delivered

A home has a queued message, and its files are copied while it runs. The copy sends the message. The member then withdraws, and the first
home, which never made an attempt, reported `rejected`.

An opening, a resumption and `write_backup` marked the pending messages as possibly sent. Nothing tells a running client of a plain copy, and detecting
copies is what the plain SQLite home gave up.

A home on disk now never reports `rejected`. A message that relays refuse for good stays `pending` and is retried in each epoch, as it was after
any opening, and the end of the membership makes it `unconfirmed`. A client in memory still rejects, until it has written a backup. That deleted the
marks, the backup sequence with its sparse file, and the copying of rejections into a backup.

The cost is a less precise answer: a text that is queued after another device's withdrawal is `unconfirmed`, although no copy could have sent it.
Telling those apart needs a proof that the membership ended before the message was queued, which the phone's clock cannot give.
