# A slow upload through relays of 0.2.0 never finished

**Found by** a model-run test of upgrades: 64,000 bytes at 4 KB/s were still queued after 80 s.

**Cause.** An upload counted as stalled after 5 s without a progress report, and those relays send none.

**Fix.** A view has `reports_uploads`, and that timeout applies only while every proxy with an upload has set it.

**Cost.** Two bytes per view. A stalled upload to an old relay fails over after up to 33 s, as with 0.2.0.

**Test:** `slow_upload_passes_a_proxy_that_does_not_report_its_progress`.
