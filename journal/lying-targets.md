# What a proxy and a fanout take on trust

## Reports of invalid proofs

A proxy cannot open a publish, so it banned the sender on the coordinator's word. One coordinator that reported every proof
took the acceptance of nine relays to zero in five minutes. The options were compared on paper.

| Option | Rounds of invalid proofs per admission | Verdict |
|---|---|---|
| The coordinator sends the proof along | 1 | The proxy would see a nullifier next to an address. |
| Ignore coordinators that report many senders | Unbounded | A few members could have every honest coordinator ignored. |
| Close only the route to the reporter | One per coordinator | Up to 400 times the cost. |
| That, and a ban at the third reporter | 3 | **Chosen.** Two would do for one liar; the third is slack for a second, independent one. |

The other stream frames were checked for sender, request and bound:

| Frame | Was unbounded | Now |
|---|---|---|
| `StreamOpen` | 1 MiB each in queues of 1,024, also as padding that a slice kept alive | Limited by kind, and copied |
| `StreamReply` | Any number of replies, charged to the member's byte quota; any refusal code and text | 1 MiB unless it is a subscription; no code that concerns the admission |
| `StreamCancel` | Nothing: it names only its sender's streams | |
| `Heartbeat` | Sequence numbers counted up, so a pong could precede its ping and fake a short round trip | Random |

## Registrations at stores

A store gives each fanout 2^20 / relays registrations per epoch and dropped the rest silently. Cancelled subscriptions kept
theirs, so 114 of them delayed everyone's delivery to 97 s among nine relays. Among 400 the share is 2,621, and three open
subscriptions with tags chosen for one group fill it, so releasing on cancel would not have been a fix.

| Option | Verdict |
|---|---|
| Release on every cancel | A frame to each store, which shows it the tags of the phone that has just disconnected. |
| The store refuses | A round trip after `Subscribed`, and the newcomer loses, who is usually honest. |
| The fanout counts its share, releases when it needs room, then ends the largest subscription | **Chosen.** No frame in normal operation. To displace a phone with three tags at a store takes about 870 subscriptions at one fanout. |

The count holds only if the store starts from zero on each link, so it drops a fanout's registrations when the link closes.
