# The phone's calls to the registry and the issuer

## Problem

The phone had two network stacks. Messages went through the core, a state machine with failover. Registration, withdrawal and status went
through `Session` on tokio, with their own dialing, hedging and routes. No deterministic simulation could run them, and each fix for
slow links or partitions was needed twice. The issuer's request had a third, `reqwest`, which ignored the app's `Dialer`.

## Whose connections

| Option | Objection |
|---|---|
| The member connections | They need an admission, which an unregistered or removed member cannot get, and they belong to one process of the home. Every part of the online state would need a case without a member. |
| A second instance of the same `Requests` and `Connections`, without admissions | Chosen. A call dials anew, as before. |

The second instance differs in four ways. It sets no watch, keeps no spread of proxies, dials a standby only after a late or failed attempt, and
sets the network time only while the home has no member connection, because one proxy's word is unchecked.

Its search for the majority also looks for the *replicas'* majority. With the ordinary search, a phone whose proxy was on the larger side of a
partition stayed there, although four of five replicas were on the smaller one. The simulation fails without that rule.

## When a refusal is final

`Session` could not tell a gateway's refusal from a proxy's, so it needed two routes without a common relay. With two proxies of which one lies,
the core would never find those. The core knows whether a refusal is sealed, so the rule is now two different gateways' seals, through any proxies.
An unsealed refusal is never final.

## What the move broke

- The calls' timeouts now run on the environment's clock. A test with a paused runtime and the system's clock never ended, because the driver took
  the difference for a clock that is set back. It and the fuzz target now have a clock that follows the runtime.
- The core first asked the registry only after its last attempt had ended. The scripted world had answered outside the network, which hid that a
  slashed member's proxies are gone by then. It now asks as soon as a root lacks the member.

The commands got no slower. On loopback devnets that shared three cores of a loaded machine, the medians of nine alternating runs were
279 and 151 ms for `register`, 133 and 80 ms for `status`, and 257 and 122 ms for `withdraw` (0.3.0's release build first, then a development build).
The home's storage changed in between too, so the gain is not this change's.

## The issuer

`reqwest` takes no stream from its caller, so the issuer's client uses `hyper` on the `Dialer`'s stream. It loses redirects and the proxy variables,
which the relays' connections never had. `Dialer::dial_issuer` calls `dial` by default: a default of plain TCP would have kept the leak in every existing app.

Having the connection first also shows when a credential is about to leave. Before, an empty request checked that, used up a reverse proxy's rate limit, and
still guessed wrong for some statuses. The reason for the check was that a stored credential bound the home to its network. It is now stored with the
network's id, and a home that returns to that network continues with it. The price: a home that finishes a registration elsewhere cannot return, and
loses a code that the first issuer had spent without an answer.
