# Evidence was on one disk only, and an offender escaped

Found by a model-run test of operators' mistakes. While the registry was down, every relay blocked an offender. After a restart
of all relays and the loss of one disk, the offender was `active` and sent again.

**Cause.** A relay stored only the evidence that it had found itself.

**Fix.** It stores every report that it accepts, and applies the limits for each origin again when it loads them.

**Cost.** One write on every relay for each offender.

**Test.** `evidence_outlives_the_disk_of_its_origin_and_a_restart_of_every_relay`.
