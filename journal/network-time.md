# Who may set the network time

## Problem

A relay took the median of its own clock and any two peers' after 2 s. With all nine relays stopped and three started
first, two of them 8 days fast, the three deleted minute-old messages: 3 of 7 copies in the in-memory cluster. Sealed
epochs and a validator's closed epochs never reopen, so with 8 hours the relays stayed unready after the correction. A
minority side whose wall clocks were wrong also drifted away by up to 0.1 s per second.

## Options

Compared on paper; only the last was built.

| Option | Verdict |
|---|---|
| A majority of the roster for every start | A relay that restarts on the small side of a partition would stay out until the heal. |
| Delete and seal by the newest checkpoint's time | Three replicas with two fast clocks date a checkpoint too, and a side without the registry could seal nothing. |
| Undo seals when the clock goes back | Each role needs its own undo, and phones have been told that the epochs are complete. |
| A majority sets the time, and any two relays that have it pass it on | **Chosen.** One flag in the heartbeat, and the gate that the roles had already. |

Absent relays leave the roster's median known only within a range. A starting relay waits until that range is 3 s wide,
and a running one clamps its time to it, so one function serves both. The roster is that of the newest checkpoint, because
a wrong clock would pick another, and it counts only if at most one peer has a newer checkpoint.

## Traps

- One checked peer plus the own wall clock is not enough: a liar can echo the wrong time that it is told.
- The registry replica read the wall clock until the relay's was checked. It now exchanges no frames until then.
- Stepping forward when most wall clocks agree would recover fast from a slow start, but one bad time server would then
  delete a week. The time never goes below the newest checkpoint's instead, which keeps the network ready while it slews.

## Cost

A network that has stopped entirely and lost half of its roster cannot start, and so cannot drop the dead relays either.
`trust_wall_clock` exists for that case alone.
