# `prepare_for` lost its chat in a process that works through another

- **Found by:** a lead of a model-run test of apps, shown with two clients on one home.
- **Symptom:** the owner prepared as for `prepare`, so a proxy that stores the message could learn when it was sent.
- **Cause:** the request to the owner had no room for a chat.
- **Fix:** it carries the chat's secret, under a key that only the lock file has. Another user can get the port of an owner that has just ended.
- **Cost:** 32 bytes in each datagram on the loopback interface.
- **Rejected:** passing the chat through the database, which would take a commit for each call.
- **Tests:** `owner_prepares_for_the_chat_that_a_follower_has_named`, `datagram_does_not_show_the_secret_of_a_chat`.
