"""A small history that keeps every promise, and has a case for each check."""

from typing import Any

from fault_check.history import Event

RELAYS = [f"relay-{index}" for index in range(6)]


class SampleHistory:
    def __init__(self) -> None:
        self.events: list[Event] = []
        self.time = 0.0

    def add_event(self, kind: str, **fields: Any) -> None:
        self.time += 0.001
        self.events.append({"kind": kind, "time": self.time, "start_time": self.time, **fields})

    def add_delivery(self, key: str, device: str, chat: str) -> None:
        fields = {"uid": key, "digest": key, "sort_key": key, "epoch": 1, "pid": 1, "is_own": key.startswith(device)}
        self.add_event("delivery", device=device, key=key, chat=chat, **fields)
        self.add_event("marked_read", device=device, key=key)

    def add_copies(self, key: str) -> None:
        self.add_event("stored", message_id=key, uid=key, epoch=1, tag="tag", nullifier=key, nonce=key)
        self.add_event("disk_scan", is_final=False, holders={key: RELAYS[:3]})

    def add_send(self, key: str, chat: str, form: str) -> None:
        self.add_event("send", device=key.split(".")[0], key=key, chat=chat, form=form, digest=key)
        self.add_event("queued", key=key, uid=key)

    def add_publish(self, key: str, message_id: int, result: str) -> None:
        device = key.split(".")[0]
        fields = {"uid": key, "digest": key, "epoch": 1, "message_id": message_id, "is_forged": result == "bad_proof"}
        self.add_event("send", device=device, key=key, chat="#spam", form="raw", **fields)
        self.add_event("publish", device=device, key=key, result=result, coordinator=RELAYS[0])

    def add_members(self) -> list[str]:
        """Alice sends to Bob, who is woken by pushes, and to a channel. Return the keys in their histories."""
        for device in ("alice-1", "bob-1", "dave-1"):
            self.add_event("device", device=device, member=device[:-2])
        for device in ("alice-1", "bob-1"):
            self.add_event("chat_joined", device=device, chat="#main")
        self.add_event("chat_joined", device="bob-1", chat="alice")
        self.add_event("push_enabled", device="bob-1")
        self.add_event("suspended", device="bob-1")
        self.add_event("excluded", sender="alice-1", member="dave", chat="#main")
        self.add_event("blocked", device="bob-1", member="dave")
        self.add_event("load_start")
        forms = ["former", "file", *["text"] * 18]
        keys = [f"alice-1.{index:02}" for index in range(len(forms))]
        for key, form in zip(keys, forms):
            self.add_send(key, "#main", form)
            self.add_event("settled", key=key, state="accepted")
            self.add_copies(key)
            self.add_event("push", device="bob-1", byte_count=306)
            self.add_event("push_result", device="bob-1", keys=[key], is_complete=False)
            for device in ("alice-1", "bob-1"):
                self.add_delivery(key, device, "#main")
                self.add_event("download", device=device, key=key, digest=key)
        self.add_send("alice-1.21", "#main", "silent")
        self.add_event("item_state", key="alice-1.21", state="unconfirmed")
        self.add_send("dave-1.0", "bob", "text")
        self.add_send("alice-1.20", "#main", "cancelled")
        self.add_event("cancelled", key="alice-1.20")
        return keys

    def add_raw_members(self) -> None:
        for device in ("offender", "forger"):
            self.add_event("device", device=device, member=device)
            self.add_event("registration", device=device, result="ok")
        self.time += 10
        self.add_event("admission", device="offender", relay=RELAYS[0], result="ok")
        self.add_publish("forger.0", 0, "bad_proof")
        self.add_event("misbehavior", device="offender", behavior="reused_id")
        self.add_publish("offender.0", 0, "ok")
        self.add_copies("offender.0")
        self.add_publish("offender.1", 0, "nullifier_used")
        self.time += 31
        self.add_event("membership", device="offender", state="slashed", is_final=False)
        self.add_event("admission", device="offender", relay=RELAYS[1], result="slashed")
        self.add_publish("offender.2", 1, "slashed")
        self.add_event("membership", device="offender", state="slashed", is_final=True)


def build_sample_history() -> list[Event]:
    history = SampleHistory()
    history.add_event("replicas", relays=RELAYS)
    keys = history.add_members()
    history.add_raw_members()
    history.add_event("push_result", device="bob-1", keys=[], is_complete=True)
    history.add_event("live_end")
    for device, state in (("alice-1", "accepted"), ("bob-1", None)):
        history.add_event("catch_up", device=device, result="confirmed", keys=keys)
        entries = [["#main", key, key, state] for key in keys]
        history.add_event("final_state", device=device, entries=entries, missing_epoch_count=0, is_rebuilt=False)
        history.add_event("membership", device=device, state="active", is_final=True)
    history.add_event("step", command="roster admit", status=0, error="")
    history.add_event(
        "relay_status", relay=RELAYS[0], field="roster", value="suspended", timeout_s=450, is_reached=True
    )
    history.add_event("revoked_key_use", status=1)
    history.add_event("credential_reuse", result="refused")
    history.add_event("network_check", status=0, output="")
    history.add_event("disk_scan", is_final=True, holders={key: RELAYS[:3] for key in [*keys, "offender.0"]})
    history.add_event("file_search", relay=RELAYS[0], file_count=1, matches=[])
    history.add_event("run_end")
    return history.events
