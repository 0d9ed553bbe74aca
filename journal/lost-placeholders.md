# Placeholders that outlast their connection

## Problem

With reservations, the peak's slowest delivery had risen from 2 s to 25 to 29 s, and a rolling upgrade delayed messages by up to 61 s.

`message_cost` showed the same in virtual time, with 21.6 s. The traces of three of its slowest messages were alike: the phone had been offline earlier in
the epoch, and its 20th message waited for the next one. In two of them its last request before the absence was a reservation that no message followed.
A placeholder belonged to one connection, so `suspend` lost the id.

## Options

A share may leave only if no clone of the process can have spent the same placeholder. Some party must therefore know that the ticket is unspent.

| Option | Verdict |
|---|---|
| `get_quota` leaves out lost ids | Not built. The simulator would then not offer the message, which only hides the loss. |
| The cell releases the id | Unsafe. A clone's share can still be on its way to the coordinator. |
| The phone releases it at the proxy before it disconnects, and reserves a second generation | Not built. `suspend` cannot wait for an echo, and a lost link gives no warning. |
| The proxy stores its tickets on disk | Not built. A restored disk would accept a ticket again. |
| The second hop is a second arbiter, and either can attest that the ticket is unspent | Not built. It would cover crashes, but each failover would wait for the hop's echo. |
| **The proxy keeps an admission's tickets across its connections, under a random id** | Chosen for suspensions and lost links. The admission nullifier already links those connections. |
| **A ticket can name another proxy's log instead of a signal** | Chosen for relays that stop. It needs no request to the cell. |

`reservation_model.rs` has both rules. It finds a second share if a proxy reuses a log's id, or if a placeholder moves before the echo.

A message that gets the id of a deferred placeholder now repeats that request. It used to reserve its signal, which conflicts if the first request has reached the cell.

## Results

| Run | Slowest delivery before | After |
|---|---|---|
| `message_cost`, 20 relays, one run each | 21.6 s | 1.5 s |
| `message_cost --scale 0.02 --relay-count 80`, one run each | 21.3 s | 1.0 s |

The later runs also have [the changes to the tail](delivery-tail.md).

`workloads/upgrade.toml` ran on four cores that builds shared.

- With a wait of 1 s after SIGTERM, it kept every promise. During the upgrades, messages of two seconds still waited for the next epoch, just after a stall of 2 s.
  More did after the activation, at which the two outdated relays exited without a warning. They now give one, and the wait is 2 s.
- A second run was starved, with a median delivery of 5 s. The simulator lagged by more than the 500 ms in which it must expect those two exits,
  took them for crashes, and reported violations. Stalled proxies cost ids there, and the slowest delivery took 36 s.

## What remains

A proxy that crashes, or stalls while a ticket is under way, still costs those ids. So does the end of the phone's process.
