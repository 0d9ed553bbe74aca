# Four ways in which a push showed nothing

A tester found these on real processes. None lost a message, but each lasted until the app was opened, or for good.

| Case | Cause | Fix |
|---|---|---|
| Another device has changed the inbox | The wake-up read only the inboxes that it knew. | If the stores lack a contact's text and the member has other devices, a catch-up follows. |
| A second user of an invite code writes | Its hints matched the contact, and only a stranger's missing texts counted as unwanted. | Every missing direct text counts, so the handle is throttled and replaced. |
| The gateway has lost the registration | It counted from 0 again, and the phone took the numbers for replays. | A confirmation lowers the cursor to the gateway's number. |
| A copy of the home has set another endpoint | `enable_push` compared only with its own database. | The gateway's status has a hash of the endpoint. The endpoint itself would give a push token to the holder of an old backup. |
