# With three of nine relays down, `wait_until_caught_up` hung for minutes

Found by a model-run check of the clients' record: one call in six took 154 to 234 s.

**Cause.** Two faults met. A read whose store was the phone's only admitted proxy, as is common just after a resume, was
dropped, and with four stores left that failed the round. And no retry could serve the request while any frozen epoch was
blocked for lack of five stores, even one that had its four answers.

**Fix.** A read waits for another proxy. Only a blocked epoch that lacks answers holds up the request. The script then passed.

**Cost.** None measured.

**Tests.** `three_of_nine_relays_down_delay_no_request`, `retry_serves_the_request_beside_blocked_holes`.
