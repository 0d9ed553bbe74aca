# The client's network stack in three layers

## Problem

`Proxies` had 22 fields and methods in 15 files. It dialed, watched connections, sealed requests, and merged views and clock
offsets. Registry calls needed the same stack without an admission, and reservations needed single connections.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Three sibling types, each passed to the roles | Nearly every method of the connections ranks relays by the view, so every call would pass two or three of them. |
| The view in `Context` | It lives only while the phone is online, and `Context` would become what the relay's was. |
| `Requests` owns `Connections`, which owns a `ViewTracker` | Chosen. No layer calls the one above it. |

Two upward calls had to go. Closing a connection failed its requests, and the health checks asked whether a connection carried
any. Each `Proxy` now lists the ids that it forwards, and `Requests` collects those of closed connections after each event and pass.

All 204 tests of `ClientCore` passed unchanged, with their pinned seeds.
