# Push with several devices, invites and failed catch-ups

A test with the real program found four bugs. Each has a test in the client's `tests/core/push.rs`.

**A failed catch-up consumed its push.** The cursor was saved once the reads had ended, and an acceptance or a gap has no reads. The next push
then showed nothing. The cursor is now saved only after the catch-up.

**A tablet's record stopped the phone's wake-ups.** Any record of the inviter replaced the address in its code, also that of another device.
Always keeping the address would have defeated a mute. The code now has four bytes of the record key that replaces it.

**A mute before the acceptance was never sent,** because no record and a record without an address compared as equal. The contact had the
address from the code.

**The phone showed a contact that the laptop had blocked,** because a wake-up never read the devices' channel.

| Option | Objection |
|---|---|
| Read that channel at each wake-up | One tag for each minute of sleep, on every text's path |
| Catch up after each wake-up | The same, and the first text is still shown |
| The block wakes the other devices | Chosen. It costs one push that shows nothing, and one tag's read. |

The devices' channel therefore has push records like a direct chat. An identity code carries the exporter's, because that phone can be suspended
before it has sent it. If the block's push is lost, the next lists both wake-ups, and the contact's text is then stored but not shown.

**A contact that the laptop had added did not wake the phone** until that was next online. Adding one now wakes the other devices too, so that they know its
hints. The laptop also sends the contact a record for each of them, dated before any that they sign themselves. For that, a device's key in a direct chat follows
from its public key in the devices' channel and the chat's secret, neither of which the contact has. The first version chose those contacts by their first epoch, which is 0
on a device that has never been online, so a column marks them instead. A published address still names only one device, because its handle is not shared.

**Of over 64 texts, the older ones were never shown.** All were marked as notified. Now only the returned ones are, and the push stays unhandled.

**Disabling push changed the published handle,** because it replaced the device's secret. The secret and the handles now stay. The gateway can therefore tell
that a later registration is of the same device.

**A record in a group's text named its author** to every contact in the group, since a device has one handle for all chats. A group's texts now carry no record,
which costs one id for each group. A refresh is dated to the day. Timing can still relate a first record to a text.
