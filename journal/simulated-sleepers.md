# Simulating contacts, absences and suspended phones

`evening.toml` has eight suspended phones for each connected one, and returns after up to eight hours. A run lasts three minutes, and its phones may use only the client's public API.

## Suspended phones

| Option | Verdict |
|---|---|
| Keep every one in memory | A connected phone takes 590 KB, so 178,000 do not fit. |
| Create one at its first push | It would lack its admissions, bucket and directory, so the wake-up's bytes and time would be those of a first start. |
| Connect it shortly before its first message | Those connections would count in the relays' load. |
| Give each phone that has a scheduled message a home on disk during the setup, and open that for each push | **Chosen.** It is the path of a notification extension. The setup costs about 60 ms of CPU time per home. |

The gateway is the real one, in a process of its own, with a registration for every phone, so connected phones get pushes too. The phones of a run can be in several processes without
a control channel. Handles, inboxes and pair secrets are therefore derived from the seed.

Only a phone whose last push was lost, or whose `handle_push` was incomplete, returns by itself in the drain. A message without a push thus fails `delivered_to_all`.

Two runs ended with one delivery awaited, and their reports could not say why. Each missing delivery is now listed with its phones' timelines, and all suspended phones
return after the drain. Returning them within the drain would have let a message without a push pass. They get 30 s, because the machines of a split run must stop
together, and those that lack a scheduled message go first. In a run of `volunteers.toml --scale 0.03`, 36,058 of 48,912 had the time.

| Awaited delivery | Cause |
|---|---|
| To a suspended phone under overload | [A bug of the client](bugs/push-before-its-text.md) |
| 25 s after a provider's loss | Not provable without its record. A device sends two messages of copies in an epoch, so a third waits for the next. In [virtual time](harness.md#1000-relays), copies took up to 58 s without any fault, and all arrived. The drain was too short for that. |

The checker also called a copy lost once its recipient had read the original's epoch. It now allows the copy 90 s before it says so, and still counts it as a violation.

A push does not name its messages. `wake_request_ms` therefore counts only a message that follows its phone's previous one by over 3 s. Matching every message with the next push
would credit it with an earlier message's push.

## Absences

A call that reads epochs again would have been a new public API for the simulator's sake. Joining a chat again with an earlier start already adds unread epochs, so each return
moves its phone's start back by its absence. The relays begin with that many complete epochs. Those are empty, and the phone's directory and admissions are only minutes old,
so `return_bytes` has the cost of the reads without that of the missed messages.

## The generator's cost

With 3,300 phones, 90 messages/s and 44 wake-ups per second, the generator used 1.9 cores. Over a third of that was SQLite opening homes: a suspended client opens its database for each call,
and each opening created 24 temporary triggers. Only a write creates them now.

## First runs

| `evening.toml` | Machine | Result |
|---|---|---|
| At 0.003 for 60 s, 367 phones per relay | Busy; the run had priority | All accepted. Delivery p99 756 ms, catch-up p99 2.3 s, push p99 892 ms. The relays took 1.4 cores in all. |
| At 0.004 for 90 s | Load 110 on 32 cores | Each message arrived once, but a registration took 10.4 s. The generator lagged 1.7 s, so the latencies mean nothing. |
| At 0.009 for 70 s, three times | Idle | One run is in [the docs](earlier-figures.md#the-evening). Two ran out of file descriptors while 4,950 phones per process connected, so such runs now use more processes. [The redials of shed phones](where-the-time-goes.md#saturation-on-eight-relays-at-8d568b1b) probably held them. |
| At 0.02 | Load 250 | Stopped in the setup, with half of the homes created after 170 s. |

The setup of the homes is the next cost to cut: each runs all migrations, rewrites its key file several times and simulates 48 admissions.
