# A routine delegate could fill the directory

**Found by** a model-run test of keys, by reading, and confirmed with a test. After about 600 admissions with long labels, the root key could neither admit a relay nor rotate a relay's key.
Removing those entries freed nothing until the retention had passed.

**Cause.** All keys shared one limit.

**Fix.** A routine delegate's command may not grow the directory beyond seven eighths of it. That leaves 48 KiB, or over 200 ordinary entries. The leader checks it before it proposes the command,
so stored logs replay as before.

**Cost.** From 336 KiB on, such commands need the root key. A thousand relays take 200 KB.

**Test.** `routine_delegate_cannot_fill_the_directory`.
