# A large message waited for the end of the epoch beside free ids

- **Found by** a model-run analysis of the peak's slowest deliveries, which took 43 to 56 s against 2.4 s in 0.3.0.
- **Cause.** `Sending::must_yield` kept an epoch's last four ids from every message over 4 KiB. At the peak each phone uses all its ids and 1% of the
  messages are large, so about one in a thousand waited. The earlier guess, that phones had lost ids, was wrong.
- **Fix.** The rule protects texts from a backlog of large messages, so it applies only if the epoch has more than four of them, accepted or waiting.
- **Result.** At a twentieth of the peak, the slowest delivery took 2.4, 3.8 and 2.6 s, against 52, 47 and 45 s for 0.4.0, in turn. An earlier series had 3.0 and 2.9 s. In its third run the vCPUs waited 1,867 s for the host,
  and at least 15 registrations took 10.0 to 10.8 s. The new code was offered about 1% fewer messages, which is untraced.
- **Rejected.** Counting each binding that is loaded from the store as large. A phone that has reconnected would then wait as before.
- **Cost.** After 16 texts, four large messages can take the last ids. So can large messages that each come from a new process.
- **Test.** `outbox::single_large_message_takes_one_of_the_last_four_ids_at_once`.
