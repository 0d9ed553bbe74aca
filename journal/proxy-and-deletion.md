# The proxy and deletion are properties of the home

## The proxy

A `Dialer` could already go through SOCKS5, but only for one process. Any process of a home can hold the connections for all, and a notification extension opens it on
its own, so one forgotten option would have connected directly.

| Option | Verdict |
|---|---|
| An option of each constructor | Fails open, as above. |
| A setter alone | A registered client dials before the call. |
| **A column of the home, read before each dial** | Chosen, with an option that sets it before the driver starts. The key file has it, so a rebuild keeps it, and so does the import of an older backup. |

`tokio-socks` does the handshake. Its test uses a server of 30 lines, which resolves a name that no resolver knows. By hand, a registration and a file went through
Debian's `microsocks`, and `strace` showed the registration connecting only to it. Tor's delays are untested.

## Deletion

The network keeps a message for a week, and a catch-up would deliver a deleted one again. So a received message leaves its digest, in the table that already stopped late
repeats. A sent one becomes the tombstone of a cancelled message, which keeps its send state, and leaves the digest of its echo.

A text has further copies, which a deletion must reach: the queued copy for the member's other devices, the message that carries that copy, and the record of a download.

The retention counts by the last verified time. The first version took the checkpoint's, which an idle phone does not refresh, and deleted nothing in a test of nine minutes. By the phone's clock, an offline phone could delete too, but one wrong date would erase its whole history. A direct text
outlasts a short retention while it may have to be repeated to a contact's new inbox. An explicit deletion gives that up.

An index on `uid` would make `delete_message` [faster than its scan](encrypted-home.md#the-cost-of-a-key), but every received message would pay for it.
