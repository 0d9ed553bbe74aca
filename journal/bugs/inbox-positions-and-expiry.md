# Imports and closed inboxes skipped messages, or misreported their expiry

**Found by** model-run tests of contacts, of a client's record, of the known issues and of the clients.

| Symptom | Cause | Fix |
|---|---|---|
| A second import skipped texts | A new inbox took the exporting device's position, although it carries the texts of old contacts | A home with contacts takes no inbox's position |
| An import lost unread silent items, and repeated read ones | The position and the read marks covered only texts | They cover items too |
| A new device reported an expiry that never was | It did not know when an old inbox had closed | The export has that epoch, which bounds the reads and the reports |
| A report of expired texts vanished after four minutes | Only open inboxes were reported | Closed ones are too, until their dismissal |
| The 257th request was never listed | Only an invite's requests noted their epoch for another read | All do, and each deleted request starts that read |

**Cost.** A second import reads the new inboxes from their start.

**Tests:** `store/contacts/tests/deliveries.rs`.
