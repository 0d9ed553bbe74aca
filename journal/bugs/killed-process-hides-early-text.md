# A text that waited for its predecessor stayed hidden after a kill

**Found by** a model-run reading of the home's code, and shown by a test.

**Cause.** The 3 s timeout is in memory. The next process started it again only once a relay had admitted it, so without a link `receive` never returned the text.

**Fix.** The timeout starts in the first pass of a process that tries to connect. A client that stays suspended still has the text only in its history.

**Test.** The last case of `missing_predecessor_delays_a_text_until_a_timeout_a_catch_up_or_a_suspension`.
