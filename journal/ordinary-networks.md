# Sleep, name servers, tunnels and firewalls

Each fault was reproduced with real processes in network namespaces. Every figure is one run on a busy machine.

## Clocks that stop in sleep

The monotonic clock stops while an Android or iOS device sleeps, and an idle phone subscribes only five epochs ahead. After
that no packet arrives, so nothing wakes it.

| Option | Result |
|---|---|
| A timer on `CLOCK_BOOTTIME` | Not built. It needs other code on each system, ignores an injected clock, and wakes no device. |
| The driver compares both clocks every 3 s | Chosen for a device that has woken. It uses no radio. |
| The app sets an alarm | Offered, but not relied on: systems ration and defer alarms. Only an alarm finds connections that have died silently. |
| The proxy infers when the subscriptions run out | Not built. The last held request is a witness's, whose time overlaps the phone's own renewal. |
| The phone names a time, and the proxy sends an `Alert` then | Chosen. An awake phone moves that time 5 s before it comes. |

The time could have travelled in the routine probe, but an active phone would then need further probes, which feed its failure
detection. A frame without an answer changes nothing else. An idle phone with these frames uses 32.6 KB and 13 wake-ups an hour.

After six minutes of sleep, a message reached a phone that slept on in 4 s, and one that had just woken in 1 s. The test wakes a phone by
polling its sockets five times a second.

The app's deadline leaves out routine probes. Otherwise it would be 4 s away for five minutes after each message.

## Slow name servers

With its first name server down, a host needs 5 s for each lookup. That was also the relay's timeout for a whole dial, so
such relays never linked.

- Longer timeouts would slow every failover, and a second dead server would exceed them again.
- A cache alone fails a phone among hundreds of relays, because each redial draws another name.
- So timeouts start after a host's first lookup, and the last addresses serve once a later lookup has taken 250 ms.

Lookups run on threads of their own, because a runtime's shutdown waits for its blocking tasks. Addresses are not stored on
disk, so each new process pays for its first lookups. IPv4 literals take the same path, because iOS maps them for NAT64
only in `getaddrinfo`. That has not been run on such a network.

| Lookups take 8 s | 0.3.0 | Now |
|---|---|---|
| `selkie send` | 27.5 s | 8.9 s |
| `network status --check` | fails | passes in 14 s |

Five replicas that restarted with lookups of 5 s took a registration after 6.4 s.

## Paths that drop large packets

A router dropped packets over 1,400 bytes without ICMP. With 0.3.0, a text of 3,000 bytes timed out if that was the phone's uplink, or
every link. Now it arrives in under a second in both cases, and over such a downlink.

| Option | Why |
|---|---|
| `tcp_mtu_probing` | It is a setting of the whole system, which an app cannot change. |
| Redial with small segments after a stall | Each new connection would stall first, and a stall looks like a slow link. |
| `TCP_MAXSEG` of 1,220 on every socket | Chosen. The listener's value limits both directions, so it covers phones on other systems, and SOCKS proxies. |

By calculation it costs 20% more packets and 0.7% more bytes in bulk transfers on a path of 1,500 bytes. A network with jumbo
frames loses their benefit, which has not been measured. Loopback is exempt.

## Firewalls that reset handshakes

A reset looks like a flooded relay that sheds connections, where the phone redials up to 48 times. Every resume re-armed that.
A refill by time would have given each periodic task a new budget, so only a completed handshake refills it, and a spent budget is
stored. The budget is 400, about what one start used before, so that the odds under a flood stay.

| Connections in tasks of 20 s | First | Second | Third | In a new process |
|---|---|---|---|---|
| 0.3.0 | 470 | 510 | 471 | 510 |
| Now | 414 | 13 | 14 | 15 |

A phone that has spent its budget and then meets a flood gets in more slowly, with single dials.

## A relay that nobody can dial

It links through its own dials, so it looked healthy. Dialing itself proves nothing behind a NAT or a firewall, and the absence
of inbound connections is normal once all links are up. So it asks a peer to dial it, as a phone would. One success makes it
ready, and it takes three failures in a row to end that, because a peer can lie. A firewall that began to drop SYNs was reported after 66 s.

## Full relays and full stores

A phone reports the last refusal while no relay admits it. After six refusals as overload it marks its messages as deferred.
Counting distinct relays would never end among five with one down, and three refusals are what one full region causes.

One `STORAGE_FULL` stopped the phone's messages of that size in every channel, although each channel has other stores. It
now stops one channel. Without any limit, large messages in 20 channels would spend all ids, so eight full channels stop the rest.
