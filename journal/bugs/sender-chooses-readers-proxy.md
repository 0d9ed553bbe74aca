# A file's sender could choose the transfer proxy of its readers

**Found by** a model's review, and confirmed with a test among 40 relays: 8 of 8 forged files led the reader to the intended relay.

**Cause.** A reader drew its proxy outside the stores of all parts, and the sender writes that list. The 201 parts of a descriptor can name 2,010 relays. A sender that named
all but its own saw the address of each phone that began the download. The parts did not have to exist.

**Fix.** The stores of other parts count only while they leave a quarter of the roster's weight. That applies to the whole file and to the parts that a new link looks ahead to.
A half would be safer by a factor of two, but an honest file of 3 MB covers more than that among 20 relays.

**What remains.** Each draw can favor one relay up to fourfold, and a file that covers the roster causes several draws. Among fewer than 20 relays nothing has changed, because
one part there can already leave less than a quarter. Without any avoidance in such rosters, three tests among 12 relays failed: they assume a proxy outside the stores.

**Test:** `sender_cannot_choose_the_proxy_of_a_reader`.
