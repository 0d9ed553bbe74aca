"""Every promise of the documents, with its check. One without a check, or without a case in a record, is not tested."""

from collections.abc import Callable
from dataclasses import dataclass

from fault_check.checker import delivery, membership, operation, outbox, push, storage
from fault_check.checker.record import Record
from fault_check.checker.verdict import Verdict


@dataclass(frozen=True)
class Promise:
    id: str
    statement: str
    check: Callable[[Record, Verdict], None] | None = None
    # What the verdict's samples measure.
    sample_name: str = ""


PROMISES = [
    # docs/guarantees.md
    Promise("P1.saved", "An answered registration is saved", membership.check_registration_saved),
    Promise("P1.answered", "Registration works with two replicas down", membership.check_registration_progress, "s"),
    Promise("P1.admitted", "Each relay accepts a new member's proof within 10 s", membership.check_admission),
    Promise("P2.quota", "At most 20 messages of a member and epoch are delivered", membership.check_quota, "messages"),
    Promise("P2.reused", "Of the messages under one id, at most one passes", membership.check_reused_ids),
    Promise("P2.stored", "No two stored messages have one nullifier", storage.check_unique_nullifiers),
    Promise(
        "P3.slashed", "An offender is slashed within 30 s of the offense or the heal", membership.check_slashing, "s"
    ),
    Promise("P3.blocked", "Each relay blocks it within the same time", membership.check_blocking),
    Promise("P4.copies", "An accepted message is on three disks", storage.check_copies_at_acceptance, "copies"),
    Promise("P4.kept", "It stays on three through lost disks and power", storage.check_remaining_copies, "copies"),
    Promise("P4.delivered", "Each device of each subscriber gets it", delivery.check_delivery),
    Promise("P4.live", "An online device gets it without asking", delivery.check_live_delivery, "s after acceptance"),
    Promise(
        "P4.timely", "That takes at most 130 s, and a copy for another device an epoch", delivery.check_delivery_delay
    ),
    Promise("P4.once", "No device gets it twice", delivery.check_single_delivery),
    Promise("P4.intact", "It has the sender's content, id, chat and `is_own`", delivery.check_content),
    Promise("P4.key", "All devices give it one sort key", delivery.check_sort_keys),
    Promise("P4.order", "One device's texts to a chat sort in the order of sending", delivery.check_order),
    Promise("P4.reply", "They sort after the messages that the device had received", delivery.check_reply_order),
    Promise("P4.overload", "Overloaded relays refuse explicitly"),
    Promise("P5.values", "No stored tag, nullifier or nonce occurs in two epochs", storage.check_epoch_values),
    Promise("P5.files", "No relay's log or file has a plaintext or a phone's address", storage.check_private_values),
    Promise(
        "P5.frames", "Frames between relays link no two epochs, and each role learns only what docs/privacy.md lists"
    ),
    Promise(
        "G.honest", "An honest member is never slashed, with any devices and backups", membership.check_honest_members
    ),
    Promise("G.removed", "A slashed or withdrawn member never sends again", membership.check_removed_members),
    Promise("G.invalid", "An invalid proof is never stored or delivered", membership.check_forged_proofs),
    Promise("G.files", "An accepted attachment is readable after three lost disks", delivery.check_files),
    Promise("G.liar", "The promises hold with one lying relay"),
    Promise("G.faults", "They hold through phones' full disks and floods"),
    Promise(
        "G.retention",
        "Messages last for the retention and files for three days, and readers are told of an expiry or loss",
    ),
    # docs/client.md and docs/messages.md
    Promise(
        "C.settled", "A queued message is accepted in the end, through kills of the app", delivery.check_settlement
    ),
    Promise("C.history", "The history has each sent and received message once", delivery.check_history),
    Promise(
        "C.catch_up", "`wait_until_caught_up` covers what was accepted before the call", delivery.check_catch_up, "s"
    ),
    Promise(
        "C.complete",
        "Without a loss, the catch-up is `Confirmed` and no period is missing",
        delivery.check_completeness,
    ),
    Promise("C.stopped", "A message is stopped only for the reason that its app gave", outbox.check_stop_reasons),
    Promise("C.cancelled", "A cancelled, replaced or expired message never leaves", outbox.check_cancellation),
    Promise("C.lifetime", "A lifetime ends neither early nor late, whatever the clock", outbox.check_lifetimes),
    Promise("C.priority", "Texts of low priority take at most ten ids of an epoch", outbox.check_low_priority),
    Promise("C.rotation", "A channel's former secret reads nothing after a rotation", delivery.check_exclusion),
    Promise("C.contacts", "Each device that has caught up lists its contacts as active", delivery.check_contacts),
    Promise("C.blocked", "A blocked contact's texts are dropped", delivery.check_block),
    Promise("C.deleted", "A deleted message is not delivered, and leaves the home's files", outbox.check_deletion),
    Promise("C.encrypted", "A home with a key has no plaintext", outbox.check_encryption),
    Promise("C.home", "A home applies its retention, and a damaged one is rebuilt"),
    Promise("C.processes", "Several processes share a home, and a proxy carries all its connections"),
    Promise("C.refund", "A withdrawn stake is refunded once"),
    # docs/push.md
    Promise(
        "W.woken",
        "A push returns each text, unless two relays stop with its token",
        push.check_wakeup,
        "s after acceptance",
    ),
    Promise("W.rest", "After an incomplete result, a later push fetches the rest", push.check_incomplete_results),
    Promise("W.once", "Pushes return each text once, and no silent item", push.check_push_results),
    Promise("W.size", "All pushes have one size", push.check_push_size),
    Promise("W.muted", "A muted chat stops waking the device", push.check_mutes, "s until the last push"),
    Promise("W.other", "APNs and FCM work"),
    # docs/operations.md, docs/relay.md and CHANGELOG.md
    Promise("O.steps", "Each procedure of an operator or a member completes", operation.check_steps),
    Promise(
        "O.healing",
        "A silent relay is suspended and returns, and a standby replaces a replica",
        operation.check_self_healing,
    ),
    Promise("O.revoked", "A rotated root key signs nothing", operation.check_revoked_keys),
    Promise("O.codes", "An invitation code works once", operation.check_credentials),
    Promise("O.healthy", "`network status --check` passes after the faults", operation.check_final_health),
    Promise(
        "O.upgrade", "What 0.3.0 has queued, stored or received is there after the upgrade", delivery.check_upgrade
    ),
    Promise("O.other", "Address changes, two issuers, rolling upgrades and forced recoveries work"),
    Promise(
        "X.errors", "No process exits by itself or panics, and no local call of an app fails", operation.check_errors
    ),
    Promise("X.recorded", "The scenario has run to its end", operation.check_recorder),
]


def judge_record(record: Record) -> dict[str, Verdict]:
    verdicts = {promise.id: Verdict() for promise in PROMISES}
    for promise in PROMISES:
        if promise.check is not None:
            promise.check(record, verdicts[promise.id])
    return verdicts
