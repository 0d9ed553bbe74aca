# Requests woke nobody after a gateway was replaced

- **Found by:** a model-run test of the known issues. [Pushes already returned such requests](address-without-gateway.md), but none was caused by one.
- **Symptom:** a gateway that has lost its key is listed anew. Every address that its devices had published then woke nobody, for good.
- **Cause:** an address named its gateway by the key.
- **Fix:** it also has a hash of the gateway's name. If the directory lacks the key, the requester seals the token to the gateway with that name. The app registers by that name too, so no further party learns of a request.
- **Cost:** 9 bytes in an address. A requester with 0.4.0 ignores them, and an address of 0.4.0 lacks them.
- **Test:** `request_wakes_through_the_successor_of_a_replaced_gateway_and_reaches_no_other`.

## What stays open

An address from before `enable_push`, or from before a move to a gateway of another name, still wakes nobody. The requester has only the address, and the gateway was chosen later.
These designs were worked out, and none was built:

| Design | Why not |
|---|---|
| Every address has its handle, and a request has a token for each gateway | Anybody can have an address, so each gateway could see when it gets requests, also for a member without push. No contact or gateway learns that today. Four tokens also cover only four gateways. |
| The token has a tag under the address's public key, whose secret the member gives to its gateway | That hides the requests, but a gateway must try each registered key on each token. One message with 64 tokens would cost it millions of multiplications. |
| The member writes its gateway to a channel that the address names | The member must be online twice a week to repeat it, which shows everybody with the address when. They can also flood that channel, and each requester must read a week of it before the token can leave. |
| The gateway wakes such a device every hour | iOS shows each of those pushes. The `Push` mode polls that often by itself. |

`known_issue_request_to_an_address_from_before_the_registration_wakes_nobody` stays.
