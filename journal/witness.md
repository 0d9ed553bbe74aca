# Checking a fanout

## Problem

A phone marked an epoch complete on one fanout's word, so one volunteer could hide messages for good. A review read this in the
source. `relay_that_hides_in_every_role_hides_nothing_for_good` then failed on the old client. The fix had to keep an idle phone
within twice its 25 KB per hour and at 14 wake-ups, link no epochs, and cost relays little at 60,000 phones.

## Options

Only the last was built. The others' figures are arithmetic, for 8 tags.

| Option | Verdict |
|---|---|
| Read every epoch's ids from two stores at each wake-up | Among 400 relays the 16 answers of an epoch come from about as many stores: some 2 KB per epoch against a budget of 0.4. Fewer requests would mix epochs. |
| Stores sign each prefix's ids, and the fanout passes that on | 16,000 signatures per second in the network, and 1 KB per epoch at the phone |
| Stores sign one Merkle root per epoch | Few signatures, but a signature and a path of absence for each tag: over 2 KB per epoch |
| The next epoch's fanout checks the last one | It would hold two neighboring epochs of one phone |
| Check a sample of the epochs | It finds a liar, but not every hidden message |
| A second full subscription | Twice the pushes and deliveries of every message |
| **A witness** | A second relay lists the prefixes after the seal, and answers with 16 bytes |

On the scripted network of 400 relays, an idle phone went from 24,543 to 38,038 bytes per hour, at 14 wake-ups. A relay pays one
more HPKE opening per phone and epoch, 2.5 per second at the peak. The prefixes join the listings that it sends anyway as a fanout,
and each id is hashed per listing, not per phone. That CPU time was not measured.

## Details that mattered

- The witness waits for two stores with *equal* ids. With their union, one lying store could spoil the digests and send phones to
  the stores in every epoch.
- An XOR of the ids would need no sorting, but anyone who can publish about 128 messages can choose a subset that cancels out.
- Both relays get the same padding. Otherwise a store sees real tags listed twice and padding once.
- A witness is drawn outside the phone's region, so that a small region's relays remain for fanouts.
- An active phone draws its witness late. The first version had forgotten the previous epoch's relays by then, and a test found one
  relay with two neighboring epochs. With five relays that remains possible; six suffice.
- A disputed epoch is read alone. Epochs whose fanout or witness stays silent still go to ordinary catch-up, which can name several
  in one request.

## Invalid certificates

Once fanouts check only some certificates, an invalid one is usually a store's fault. The phone used to replace its fanout each
time, without a delay, which a lying store could turn into a loop. It now does so once per subscription, asks two stores for that
tag at once, and reads the epoch again after the seal. Such reads are 5 to 15 s apart: at 2 s, a channel of 10,000 subscribers would
send its seven stores 10,000 reads per second.

## Joining many channels

Each join cancelled and repeated every subscription: 24.3 MB and 2,002 requests for 1,000 joins in 10 s, far above the proxy's quota.
New channels now get a subscription of their own, which absorbs those of up to four times its size, and changes beyond a burst take
effect every 5 s. Together that gave 79 KB and 31 requests. The two were not measured apart; the first bounds slow joins, and the
second the requests of fast ones.
