# Leads on the phone

Suspicions of the model-run tests, and what became of each. Files are in [`bugs/`](bugs). "By reading" means that no test was run. The leads on rotations, holds, attachments and the gateway have other entries.

## Contacts

| Lead | Result |
|---|---|
| An invite is bound despite open gaps | Fixed (`invite-bound-across-a-gap.md`) |
| An acceptance records the contact's present inbox | Fixed (`text-in-flight-to-a-former-inbox.md`) |
| An export misses a request's text after a withdrawal | Fixed (`import-misses-request-text.md`) |
| An acknowledgement reopens closed inboxes; a code with a third party's key | Fixed (`forged-contact-input.md`) |
| Published inboxes and the devices' channel are not reported | Fixed for lost epochs (`lost-requests-unreported.md`). An expiry is reported through the inbox. |
| All records exceed one item | Already fixed (`contact-stops-other-chats.md`) |
| Each change of the inbox costs the contacts their quota | Already fixed (`contact-stops-other-chats.md`) |
| A repeated text drops its acknowledgement | Only slow, by reading: the announcement is repeated after half the retention, and the old inbox stays open |
| A stale device sends to a closed inbox | Already fixed (`control-records-before-messages.md`, `recent-change-races-send.md`) |
| `contact publish` does not catch up | Already fixed (`names-differ-between-devices.md`) |
| `contact request` and `invite` do not catch up | Not changed. By reading, a device that has missed both a request to that address and its removal loses the new chat before the text leaves, so nothing is reported as accepted. |
| Two devices name one requested chat differently | Not changed: it is one person, and no name changes its meaning |

## Push

| Lead | Result |
|---|---|
| A follow-up ignores records from after the queuing | Fixed (`first-text-after-a-rotation-wakes-nobody.md`) |
| An invite code names a dead handle | The wrong result is fixed (`invite-code-wakes-nobody.md`). Its acceptance still wakes nobody. |
| A deleted text makes pushes incomplete | Already fixed (`push_for_a_deleted_text_is_complete`) |
| A rotation reaches a suspended phone | Already fixed for the member's own devices (`rotation-stops-sleeping-device.md`). Another member's phone lacks the secret, and could not read the text. |
| The background recipe omits `wait_until_push_flushed` | Does not show, by reading: `wait_until_flushed` sends the follow-ups |
| A rebuilt sender lacks old records | Already fixed where they are readable (`rebuild-discards-readable-rows.md`). A restore had the same fault (`restore-drops-push-records.md`). |
| Each block replaces the handle | True and intended. The manual is corrected. |
| Overdue copies came two epochs late at a full quota | Not examined |
| Invented records fill a later joiner's table | Not fixable: a joiner cannot tell them from real ones. `crowded_chats` reports it. |
| A second `enable_push` voids the test push | Already fixed (`gateway-registrations-overlap.md`) |
| A late test push leaves the phone `Testing` | Not changed, by reading: `handle_push` fails with the cause, and the next start's `enable_push` repeats the test |
| `handle_push` or `receive` after a failed `fsync` | Already fixed (`failed-commit-takes-effect.md`) |

## Homes and apps

| Lead | Result |
|---|---|
| SIGPIPE | Fixed (`sigpipe-ends-the-app.md`) |
| A follower's `prepare_for` | Fixed (`follower-prepares-without-its-chat.md`) |
| A cancelled call leaks its payload | Already fixed (`cancelled-python-call-leaked-result.md`) |
| The manual's false sentences | Corrected |
| A text of 0.3.0 has another sort key | Already fixed (`sort-key-of-an-upgraded-text.md`) |
| Concurrent backups fail | Already fixed (`backup-paths.md`) |
| Waiting texts use up the quota | Already fixed (`chat-starves-other-chats.md`) |
| A home without history keeps its expired text | Not examined |
| An owner in the `Push` mode starves another process's `listen` | As the reference says. The manual now does too. |
| The check for damage drops the process's locks | Not changed. By reading, it bypasses SQLite only after it has found a defect, and with a second client in that process. |
| A kill leaves an early text hidden from `peek` | Only slow, by reading: the next connection releases it, and the history has it |
| A member fills the disk with silent items | Not changed: they are pruned 30 days after the retention, and the member can store as much in texts |
| A message with another tag suffix forces a read | Only slow, by reading: disputes of an epoch are read at most every 5 s, and each costs the member an id |
| `listen` does not name a refusing proxy | Does not show, by reading: its notice has the dial error |
| One Tor circuit for all connections | The manual now names Tor's option |
| A proxy that reports success early causes redials | Not changed: the budget of 400 bounds them |
| Large reads starve past the fanouts' tag limit | Not examined; it takes hundreds of phones |

## Final refusals and cancellations

- A message that relays refuse for good stays pending. By reading, honest relays give no final refusal to a listed member's message. A slashing or withdrawal ends it as `unconfirmed`. What is left are lies, and
  ending the message on one would lose it, so it is retried in each epoch and holds no other chat up (`chat-starves-other-chats.md`).
- A home on disk still never reports `rejected`. That would take a proof that no copy exists (`copy-delivers-rejected-message.md`).
- `get_quota` counts the other devices' texts and the lost ids (`quota-ignores-other-devices.md`). It cannot count a text that is still in flight.
- A backup sends stopped messages: fixed as far as the original can tell it (`backup-sends-stopped-message.md`).
