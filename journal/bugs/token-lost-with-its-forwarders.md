# A provider's loss took both copies of a push token

Found by the simulator, in `new-year.toml --scale 0.03` at `026d6147`: one of 1,087,337 deliveries came only at the suspended phone's final return. The message reached its stores 0.1 s
before three of 30 relays were wiped, none of them its store. The gateway pushed the group's four other suspended phones within 0.2 s, and never this one, whose next push showed no gap.

**Cause.** Two stores each send a token to one forwarder, and nobody repeated it. Both forwarders are at a provider with a tenth of the relays for about 1% of the tokens, and those that
are under way at its loss are gone. The run kept no record of forwarders, so this is inferred from the times and the code.

| Option | Verdict |
|---|---|
| Forwarders at different providers | The two stores draw independently, so the halves would have to follow the providers. It would not cover other common failures. |
| An acknowledgement from each forwarder | [It doubles the frames](../push-tokens.md). |
| A store sends the last 5 s of a failed forwarder's tokens to others | **Chosen.** It costs 4 bytes for each retained token, and the gateway drops duplicates. |

**What remains.** A token is lost if both forwarders fail more than 5 s after its write without having passed it on, as while the gateway is down.

**Test:** `token_whose_forwarders_crash_together_takes_two_others`. The run was not repeated.
