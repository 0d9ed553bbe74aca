# `roster set-cells` refused layouts within the documented limit

Found by a model-run test of the limits and guards. With 32 zones of 8 regions the command was "malformed", and with long region
names it timed out.

**Cause.** The command repeated each region's name in every zone. A command could have 1,024 bytes, and the frame that carries it
4 KiB. At the limits, the names alone take 64 KiB.

**Fix.** A new command names each region by the id of one of its relays, which the registry resolves. The largest layout then takes
about 1,400 bytes, and the limit is 1,536. Indices into a list of names were the other option, but 256 distinct names would still
not fit. The former command stays, because stored logs and the tools of 0.2.0 have it.

**Test.** `largest_cell_layout_fits_in_a_command`.
