# Pushes were complete although a request had woken nobody

- **Found by:** a model-run test of known issues.
- **Symptom:** A request to an address from before `enable_push`, or from before a change of the gateway, waited for the app's next catch-up.
- **Cause:** an address names its gateway when it is shown, and cannot change afterwards.
- **Fix:** the first registration at a gateway marks the handles of the existing addresses. While one is marked, each push for a text also catches up, and returns the requests.
- **Cost:** a catch-up for each push until the address is withdrawn.
- **Rejected:** having the requester look the gateway up, which needs a new public record. Putting the handle into every address, and sending a token to each gateway, would show gateways the requests to members who never chose push. So the request itself still wakes nobody. An address is not marked if release 0.4.0 has registered the device, or if another device has published it later without knowing this gateway.
- **Test:** `push::results::push_also_returns_the_requests_to_an_address_that_wakes_nobody`, and `only_an_address_from_before_the_registration_is_unadvertised_until_its_withdrawal` in `store::push`.
