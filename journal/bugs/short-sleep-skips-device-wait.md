# A device wrote to a blocked contact after a short sleep

- **Found by** a model-run test of [the waits after an outage](outage-skips-waits.md). Laptops sent a text right after a stop of 15 to 35 s, before their surviving connections had delivered the block: 12 of 12 after `prepare_for`, and 1 of 16 without.
- **Cause.** `DeviceWait::check_deliveries` asks for recent evidence only while a subscription is being replaced.
- **Open.** No fix was built. A read at each wake would cost an idle phone bytes at every alarm. A wait for the wake's probes would miss a stopped process, which gets no wake event.
  A direct text could need a recent probe's answer, as those to channels do, but a limit far below their 90 s would cost an idle sender a round trip.
- **Test.** `known_issue_device_whose_connections_outlast_a_short_sleep_writes_to_a_blocked_contact`.
  It withholds the live delivery altogether. With that delivery only late, or one proxy silent, the rig's text did not leak.
