# A device wrote to a blocked contact after a short sleep

- **Found by** a model-run test of [the waits after an outage](outage-skips-waits.md). One of six laptops sent a text right after a sleep of 30 s, before its surviving connection had delivered the block.
- **Cause.** `DeviceWait::check_deliveries` asks for recent evidence only while a subscription is being replaced.
- **Open.** No fix was tried. A read at each wake would cost an idle phone bytes at every alarm. A text could wait for a probe's answer instead, as those to channels do after 90 s.
- **Test.** `known_issue_device_whose_connections_outlast_a_short_sleep_writes_to_a_blocked_contact`.
