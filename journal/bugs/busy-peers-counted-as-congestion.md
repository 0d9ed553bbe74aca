# Busy peers made a relay refuse transfers

**Found by** a model's run of `volunteers.toml`'s files in virtual time, with relays that stall for 40 ms in every 200. Nearly all relays refused transfers, on links that were 2 to 26% used if they had 85 Mbit/s or more.

**Cause:** A relay took late acknowledgements from any three peers for a queue on its own link. It then refused connections for transfers, and cut the rate of uploads to a quarter.

**Fix:** A queue on its own link delays every peer's acknowledgements, so one that comes within 15 ms of the round trip ends the congestion.

**Cost:** None that [the measurements](../file-speed.md) show.

**Tests:** `late_peers_are_no_congestion_once_another_acknowledges_promptly` and `photos_among_busy_volunteers_take_under_10_s_at_p95`.
