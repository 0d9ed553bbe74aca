# Messages refused for a channel's limit never became deferred

Found by a model-run test of the core, with small disks. After 20 s and over 500 refusals, 42 of 140 messages were neither
settled nor deferred, so `wait_until_answered` kept waiting.

**Cause.** A coordinator's `QUOTA_EXCEEDED` was kept out of the overload path, so that other channels need not wait, and then
matched no other case.

**Fix.** It defers the message and those queued behind it for the same channel. The script then passed after 1 s.

**Cost.** The message's retries are paced from the first refusal, not from the fourth.

**Test.** `refusal_for_the_rate_of_a_channel_defers_all_its_queued_messages`.
