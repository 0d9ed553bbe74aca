# After three relays had left, phones stayed on cut-off proxies

Found by a model-run test of [the fix for phones on a minority](stuck-on-minority.md). With 3 of 12 relays removed and two more
cut off, up to 3 of 12 phones received nothing for 90 s.

**Cause.** A view lists every unreachable relay of the directory, departed and joining ones too. That count was compared with the
size of the current roster, so every proxy seemed to be on a minority side, and none was preferred.

**Fix.** The phone and the proxy count only members of the roster, in one function. The phone's other comparisons of views use
the same count. The script then passed.

**Cost.** None.

**Test.** `departed_relays_put_no_proxy_in_the_minority`.
