# A process that outlasted an outage acted before it had read the messages of that time

**Found by** a model-run test of outages on real processes.

| Symptom | Cause | Fix |
|---|---|---|
| After 40 s without a link, a laptop wrote to a contact whom the phone had blocked, and showed his texts. | The devices' open epochs were read only when the process came online. | They are read after each time without an admission, and whenever a replay has to make up for over 10 s. |
| An invite went to the later of two acceptors, with the queued texts. `wait_until_resumed` returned without texts of eight hours before. | `has_finished_round` stayed true from before the outage. | A phone is not caught up while a frozen epoch is neither delivered nor asked for, or depends on an overdue proxy. Invites also [wait for the gaps before their acceptance](invite-bound-across-a-gap.md). |

Both use [the evidence of the channels' wait](sleep-skips-channel-wait.md): a subscription has delivered what precedes its proxy's answer to a probe.

**Cost.** A member with several devices reads up to two epochs after each reconnection, and after an idle phone's fanout has failed. An epoch whose subscription ends without that evidence is read at once.

In the invites' script, the relays restart eight hours later and need two minutes to complete the skipped epochs. The invites now wait that long, with and without an outage.

**Rejected.** One time for all waits. An idle phone has no recent evidence until it probes, so it would never count as caught up, and never sleep.

**Tests.** Those of `contacts::outages`.
