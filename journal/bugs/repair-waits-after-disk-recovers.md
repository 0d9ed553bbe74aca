# Repair waited up to ten minutes after a disk had recovered

Found by a model-run test of the core. A real relay whose disk had been full for ten minutes was `ready` at once, and had none of the missed messages a minute later.

**Cause.** An epoch's retry delay doubles up to 600 s, and only the return of an unreachable relay ended it.

**Fix.** The delays also end when the store itself, or another holder of a delayed epoch, takes writes again after refusing them.

**Cost.** A disk that keeps failing and recovering has the incomplete epochs retried each time.

**Tests.** `repair_resumes_as_soon_as_a_full_disk_has_room` and `repair_resumes_as_soon_as_its_sources_store_again` failed without the fix. The second
also failed a first attempt that watched only the sources whose merge had failed: a full store answers from memory, but does not count as intact.
