# A quiet radio in the background

## Problem

After each message a phone probed its proxy every 4 s for five minutes. That makes failover fast for someone who is
looking at the screen, and the library did not know whether anyone was.

## Choice

The app says so. In the background only the phone's own messages end the idle state, for 3 s.

A phone with push could stay subscribed as well. It would pay an idle hour for texts that a push announces anyway, and hold two sockets at
relays. It disconnects instead. A push can be lost, and a muted chat has none, so it returns every 45 to 60 minutes. That also renews its
admissions. Catching up costs about as much per epoch as a subscription, so a longer interval would save little.

Renewing subscriptions every ten minutes instead of five would save six wake-ups an hour, and double the delay when both proxies fall silent. The goal did not need it.

## Measured

`cargo test -p selkie-client --test core background -- --nocapture`: 16 channels, nine relays, virtual time. Frames and timers within a second count as one wake-up.

| Mode | Wake-ups per hour | Frames |
|---|---|---|
| Foreground, two texts | 141 | 46 KB |
| Background, two texts | 14 | 43 KB |
| Push, without its wake-ups for texts | 2 | 24 KB |

The reported figure for the foreground was 195. This test's relays have coarse timers, and its texts come at other moments.

## Confirmations

A return is right without `wait_until_caught_up`: it reads the frozen epochs, fanouts replay the open ones, and an epoch that no witness has confirmed stays a gap.
That call adds reads of five stores for each tag and open epoch, which is 80 to 160 prefixes with 16 tags. Apps called it because nothing else told them that
a return had ended. `wait_until_resumed` does, and sends nothing. On a devnet with one channel it took 9 to 12 ms after `go_online`, against 13 to 20 ms (6 runs each).
