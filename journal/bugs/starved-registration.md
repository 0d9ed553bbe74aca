# Starved relays miss the 10 s of a registration

Known from [runs on relays with a tenth of a core](../registry-overload.md). It is open, and no fix exists for every load: a saved
registration needs four more messages between replicas and one to each relay, so any deadline fails once a message waits long enough.

`known_issue_saved_registration_is_signed_within_10_s_while_each_message_waits_3_s` shows it in simulated time, where the wait stands
for the queues of a starved relay. Its neighbor keeps the deadline with 700 ms.
