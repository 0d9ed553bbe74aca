# One silent relay cost each phone eight views

- **Found by** a run of `volunteers.toml` on busy hosts, in which the relays answered 107,000 requests for views a second. In the model, pausing the second smallest of 30 relays caused 1,583 views among 200 idle phones within a second.
- **Cause.** Each of a phone's three proxies alerts it, and each alert asked all three.
- **Fix.** An alert within half a second of a round of views asks only its sender. The model then has 1,039 views.
- **Cost.** A proxy that does not watch the silent relay is asked once instead of three times, so the phone can learn of the failure from a refusal instead.
- **Open.** Five views per phone remain, and refusals cause more. The storm was not run again on real processes.
- **Test.** `silent_relay_costs_each_phone_at_most_six_views`.
