"""Plants faults in the sample history, and expects each promise's check to find its own."""

import unittest
from dataclasses import dataclass, field
from typing import Any

from fault_check.checker.promises import PROMISES, judge_record
from fault_check.checker.record import Record
from fault_check.checker.sample_history import RELAYS, build_sample_history
from fault_check.history import Event

KEY = "alice-1.05"
SILENT_KEY = "alice-1.23"
KEYS = [f"alice-1.{index:02}" for index in range(20)]


@dataclass(frozen=True)
class Edit:
    """Changes the last event of `kind` that has the fields of `selector`, or with `is_copy` a copy that follows it."""

    kind: str
    selector: dict[str, Any]
    changes: dict[str, Any] = field(default_factory=dict)
    is_copy: bool = False

    def apply_to(self, events: list[Event]) -> list[Event]:
        event = [event for event in events if event["kind"] == self.kind and self.selector.items() <= event.items()][-1]
        if self.is_copy:
            events.append({**event, "time": event["time"] + 0.0015, **self.changes})
        else:
            event.update(self.changes)
        return sorted(events, key=lambda event: event["time"])


def list_entries(keys: list[str], state: str | None = None) -> list[list[str | None]]:
    """Return a history in which `keys` have the sort keys of `KEYS`."""
    return [["#main", key, sort_key, state] for key, sort_key in zip(keys, [*KEYS, "last"])]


REMOVED = {"kind": "removed"}
PLANTED_FAULTS = [
    ("P1.saved", Edit("membership", {"device": "offender"}, {"state": "unlisted"})),
    ("P1.answered", Edit("registration", {"device": "forger"}, {"result": "timeout"})),
    ("P1.admitted", Edit("admission", {"result": "ok"}, {"result": "unknown_root"})),
    ("P1.admitted", Edit("path", {}, {"time": 1000})),
    ("P2.quota", Edit("delivery", {"key": KEY}, {"key": "alice-1.20"}, is_copy=True)),
    ("P2.reused", Edit("stored", {}, {"uid": "offender.1"}, is_copy=True)),
    ("P2.stored", Edit("stored", {}, {"nullifier": KEY})),
    ("P3.slashed", Edit("membership", {"device": "offender", "is_final": False}, {"state": "active"})),
    ("P3.blocked", Edit("admission", {}, {"result": "ok"})),
    ("P4.copies", Edit("disk_scan", {"holders": {KEY: RELAYS[:3]}}, {"holders": {KEY: RELAYS[:2]}})),
    ("P4.kept", Edit("disk_scan", {}, {"holders": {key: RELAYS[:2] for key in [*KEYS, "offender.0"]}})),
    ("P4.kept", Edit("disk_scan", {"holders": {KEY: RELAYS[:3]}}, {"is_complete": True})),
    ("P4.delivered", Edit("delivery", {"key": KEY}, REMOVED)),
    ("P4.delivered", Edit("send_state", {"key": SILENT_KEY}, {"stop_reason": None})),
    ("P4.delivered", Edit("send_state", {"key": SILENT_KEY}, {"state": "accepted"})),
    ("P4.delivered", Edit("delivery", {"device": "erin-2"}, REMOVED)),
    ("P4.delivered", Edit("chat_ending", {}, {"time": 1000})),
    ("P4.live", Edit("delivery", {"key": KEY, "device": "alice-1"}, {"time": 1000})),
    ("P4.timely", Edit("delivery", {"key": KEY, "device": "alice-1"}, {"time": 141})),
    ("P4.timely", Edit("delivery", {"device": "erin-2"}, {"time": 76})),
    ("P4.timely", Edit("delivery", {"device": "alice-2"}, {"time": 91})),
    ("P4.once", Edit("delivery", {}, {"pid": 2}, is_copy=True)),
    ("P4.intact", Edit("delivery", {}, {"digest": "other"})),
    ("P4.intact", Edit("delivery", {}, {"chat": "#other"})),
    ("P4.intact", Edit("delivery", {"device": "bob-1"}, {"is_own": True})),
    ("P4.intact", Edit("delivery", {}, {"key": "unsent"}, is_copy=True)),
    ("P4.key", Edit("delivery", {"key": KEY}, {"sort_key": "other"})),
    ("P4.order", Edit("final_state", {}, {"entries": list_entries([*KEYS[:18], KEYS[19], KEYS[18]])})),
    ("P4.reply", Edit("delivery", {"key": KEY}, {"sort_key": "alice-1.00"})),
    ("P5.values", Edit("stored", {}, {"epoch": 2})),
    ("P5.files", Edit("file_search", {}, {"matches": [["relay-0.log", "10.0.0.1"]]})),
    ("G.honest", Edit("membership", {"device": "bob-1"}, {"state": "slashed"})),
    ("G.removed", Edit("publish", {"key": "offender.2"}, {"result": "ok"})),
    ("G.invalid", Edit("stored", {}, {"uid": "forger.0"}, is_copy=True)),
    ("G.files", Edit("download", {"key": "alice-1.01"}, {"digest": None, "error": "lost"})),
    ("C.settled", Edit("final_state", {"device": "alice-1"}, {"entries": list_entries(KEYS, "pending")})),
    (
        "C.settled",
        Edit("send_state", {}, {"key": KEY, "state": "unconfirmed", "stop_reason": "expired_in_flight"}, is_copy=True),
    ),
    ("C.history", Edit("final_state", {}, {"entries": list_entries(KEYS[:19])})),
    ("C.history", Edit("final_state", {"device": "alice-1"}, {"entries": list_entries([*KEYS, "alice-1.22"])})),
    ("C.history", Edit("send", {"key": SILENT_KEY}, {"form": "text"})),
    ("C.catch_up", Edit("catch_up", {}, {"keys": KEYS[1:]})),
    ("C.complete", Edit("final_state", {}, {"missing_epoch_count": 1})),
    ("C.cancelled", Edit("stored", {}, {"uid": "alice-1.20"}, is_copy=True)),
    ("C.cancelled", Edit("stored", {}, {"uid": SILENT_KEY}, is_copy=True)),
    ("C.stopped", Edit("send", {"key": "alice-1.04"}, {"replacement_key": "other"})),
    ("C.stopped", Edit("send_state", {"key": SILENT_KEY}, {"stop_reason": "cancelled"})),
    ("C.stopped", Edit("send_state", {"key": "alice-1.22"}, {"stop_reason": "expired"})),
    ("C.stopped", Edit("send_state", {"key": "alice-1.22"}, {"stop_reason": "upload_failed"})),
    ("C.lifetime", Edit("send", {"key": KEY}, {"lifetime_s": 10})),
    ("C.lifetime", Edit("send", {"key": SILENT_KEY}, {"lifetime_s": 20})),
    ("C.priority", Edit("send", {"key": KEY}, {"priority": "low"})),
    ("C.deleted", Edit("deleted", {}, {"time": 0})),
    ("C.deleted", Edit("deleted", {}, {"device": "bob-1", "key": KEY})),
    ("C.deleted", Edit("home_search", {"device": "carol-1"}, {"keys": ["erin-1.0"]})),
    ("C.encrypted", Edit("home_search", {"device": "erin-2"}, {"keys": ["erin-1.0"]})),
    ("C.rotation", Edit("delivery", {"key": KEY}, {"device": "dave-1"}, is_copy=True)),
    ("C.contacts", Edit("final_state", {}, {"contacts": {"alice": "accepted"}})),
    ("C.contacts", Edit("final_state", {}, {"contacts": {"alice": "blocked"}})),
    ("C.contacts", Edit("final_state", {}, {"contacts": {}})),
    ("C.blocked", Edit("delivery", {"device": "bob-1"}, {"key": "dave-1.0"}, is_copy=True)),
    ("W.woken", Edit("push_result", {"keys": [KEY]}, REMOVED)),
    ("W.rest", Edit("push_result", {"keys": [KEY]}, {"time": 1000})),
    ("W.once", Edit("push_result", {"keys": [KEY]}, is_copy=True)),
    ("W.size", Edit("push", {}, {"byte_count": 1})),
    ("W.muted", Edit("push_result", {}, {"device": "carol-1", "keys": ["erin-1.1"]}, is_copy=True)),
    ("W.muted", Edit("push", {}, {"device": "carol-1", "time": 1000}, is_copy=True)),
    ("O.steps", Edit("step", {}, {"status": 1})),
    ("O.healing", Edit("relay_status", {}, {"is_reached": False})),
    ("O.revoked", Edit("revoked_key_use", {}, {"status": 0})),
    ("O.codes", Edit("credential_reuse", {}, {"result": "ok"})),
    ("O.healthy", Edit("network_check", {}, {"status": 1})),
    ("O.upgrade", Edit("final_state", {}, {"entries": list_entries(KEYS[1:])})),
    ("X.errors", Edit("step", {}, {"kind": "crash", "process": "relay-0"}, is_copy=True)),
    ("X.errors", Edit("step", {}, {"kind": "panic", "process": "relay-0"}, is_copy=True)),
    ("X.errors", Edit("step", {}, {"kind": "push_error"}, is_copy=True)),
    ("X.recorded", Edit("run_end", {}, REMOVED)),
]


class CheckerTest(unittest.TestCase):
    def test_sample_history_has_a_case_and_no_violation_for_each_check(self) -> None:
        verdicts = judge_record(Record(build_sample_history()))
        for promise in PROMISES:
            with self.subTest(promise.id):
                self.assertEqual(verdicts[promise.id].violations, [])
                self.assertEqual(verdicts[promise.id].case_count > 0, promise.check is not None)

    def test_each_check_finds_its_planted_faults(self) -> None:
        self.assertEqual(
            {promise_id for promise_id, _ in PLANTED_FAULTS}, {promise.id for promise in PROMISES if promise.check}
        )
        for promise_id, edit in PLANTED_FAULTS:
            with self.subTest(promise_id, edit=edit):
                self.assertTrue(judge_record(Record(edit.apply_to(build_sample_history())))[promise_id].violations)

    def test_only_relays_that_stop_with_its_token_excuse_a_missed_wakeup(self) -> None:
        for start_time, is_excused in ((0, False), (11, True)):
            events = Edit("push_result", {"keys": [KEY]}, REMOVED).apply_to(build_sample_history())
            events.append(
                {"kind": "fault_start", "time": start_time, "number": 0, "fault": "stop", "targets": RELAYS[:2]}
            )
            self.assertEqual(not judge_record(Record(events))["W.woken"].violations, is_excused)

    def test_history_without_cases_tests_no_promise(self) -> None:
        verdicts = judge_record(Record([{"kind": "run_start", "time": 0}]))
        self.assertEqual([name for name, verdict in verdicts.items() if verdict.case_count], ["X.errors", "X.recorded"])
