# A running home rejects a message that its copy has delivered

Open. A home has a queued message, and its files are copied while it runs. The copy sends the message. The member then withdraws, and the first
home, which never made an attempt, reports `rejected`.

An opening, a resumption and `write_backup` mark the pending messages as possibly sent. Nothing tells a running client of a plain copy, and detecting
copies is what the plain SQLite home gave up.

The general fix is that a home on disk never reports `rejected` for a queued message, only `unconfirmed`. That would also delete the marks,
the backup sequence and its file. It changes a documented state and the tests that expect `rejected`, and has not been tried.
