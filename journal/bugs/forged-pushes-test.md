# The test of forged pushes failed when its random stream moved

Found while other changes moved that stream. It hid no bug of the relay.

**Cause.** The test demanded that a forgery passes unchecked, but a fanout checks one push in 32, which can be the first. Of 70
shifted streams, three did so. In all 70 nothing was displaced, and the liar was caught within 48 forgeries.

**Fix.** `forged_pushes_and_bogus_announcements_displace_nothing_and_soon_stop_passing` repeats such a run with a shifted stream.
Every run keeps all other assertions. By calculation, one stream in 570 checks none of the first 200 forgeries, and would fail it.
