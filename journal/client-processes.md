# Several processes on one identity

## Problem

`selkie listen` must work beside 30 `selkie send` processes on one home directory. Each relay admits two connections
per member, so a network of nine relays has 18 slots, and a new connection closes the one that had its slot.

## Options

Only the last two were built.

| Option | Objection |
|---|---|
| Each process connects, and SQLite arbitrates the ids | Safe, but 31 processes would evict each other, and each new relay costs an admission proof. |
| A daemon | One more thing to start, upgrade and kill. Phones do not allow it. |
| The holder of a file lock works for all, woken through a Unix socket | The socket's path is limited to 108 bytes. |
| The same, with inotify | A user has 128 instances by default, and a few such tests at once would use them up. |
| The same, with a FIFO | Chosen first. The owner needs no timer. The others poll every 20 ms, which they must do for the lock anyway. But Python's `copytree` fails on a FIFO, so an ordinary backup of a home failed. |
| The same, with a loopback datagram | Chosen. The port and a random token are in the lock file. It does not cross network namespaces, which the FIFO did. Removing the FIFO at `suspend` would have left it behind after each kill. |

The lock is for efficiency only. Safety rests on the `bindings` table, whose insert fails for a second signal, so even
two owners could not double-signal.

When the owner exits, the next process reconnects with the stored admission proof. The nonce is derived from the
plaintext and the epoch, so the new owner computes the same signal for a half-sent message and continues under its id.
A random nonce would have needed the ciphertext on disk as well. In the scripted network, a phone that is killed 20
times in an epoch, with half of the acknowledgements lost, sends 20 messages on exactly 20 ids (8 seeds).

## Cost

A stopped owner blocks the others until it continues or ends. A second long-lived process wakes 50 times a second.
