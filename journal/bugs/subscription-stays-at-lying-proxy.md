# A subscription stayed at a proxy that had forged a refusal

**Found by** seed 7 of the fault test `busiest_relay_lies`, after other fixes had moved its timing. One subscriber lacked a message at the end.

**Cause.** The lying proxy dropped the last delivery of a subscription. A later one would have shown the gap, and without one only the epoch's end does. Three seconds earlier that proxy had
answered a publish with `BAD_PROOF`. The phone then sent through another proxy, but kept its subscriptions there.

**Fix.** A phone's proofs are valid, so an unsealed `BAD_PROOF` for a publish is forged. The subscriptions of that connection then start again through another proxy.

**Cost.** None without a liar. A lying second hop or coordinator can cause one such move for each message that it gets.

**What remains.** A proxy that drops a last delivery and forges nothing still delays it until the epoch is confirmed.

**Test.** `busiest_relay_lies`, with its seeds and limits unchanged.
