# A left channel kept its secret in the home, and archived itself after a new join

**Found by** a model-run test of homes, with an archiving or a rotation and then `leave_channel` while offline.

**Cause.** The record for the member's other devices stayed queued with all of the channel's secrets. After a new join its `archive_count` exceeded that of the new row.

**Fix.** A leave encrypts the queued records under the channel's own secrets, so only a device that still has the channel reads them. It keeps the count under a hash of each secret, and a
join continues from there.

**Still open under protocol version 4.** A 0.4.0 device skips an encrypted record. A model-run test of this fix showed one writing to the removed member, which is worse than the secret. So a home that knows of another
device keeps the plain record until it is sent. Nothing else can work while such a device has to follow, because it reads only what the keys of this home decrypt: `known_issue_home_with_another_device_keeps_a_left_secret_under_version_4_until_it_has_sent_its_archiving`.
From version 5 on no such device can connect, so every home encrypts the record.

**Rejected.** Deleting the records: the other devices would keep writing to the removed member. Encrypting every record: 0.4.0 devices would follow no rotation. So a record that had left
before the leave stays readable with the home's keys until the network deletes it.

**Tests.** `left_channel_has_no_secret_in_the_home_and_other_devices_still_follow_its_last_changes`, `home_with_another_device_keeps_no_left_secret_from_version_5_on`, `channel_that_was_archived_left_and_joined_again_stays_joined`.
