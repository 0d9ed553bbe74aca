# A cancelled Python call leaked its result

**Found by** a model-run test of the bindings. 3,000 cancelled `peek`s of a 64 KiB text took 60 MiB.

**Cause:** uniffi frees a finished future without the buffer of its result.

**Fix:** The wrapper lifts such a result before it frees the future. Swift and Kotlin are unchanged.

**Cost:** Two closures per call.

**Test:** `check_cancelled_peeks` in `exchange.py`.
