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
        fields = {
            "uid": key,
            "digest": key,
            "sort_key": key,
            "epoch": 1,
            "pid": 1,
            "is_own": key.startswith(device[:-1]),
        }
        self.add_event("delivery", device=device, key=key, chat=chat, **fields)
        self.add_event("marked_read", device=device, key=key)

    def add_copies(self, key: str) -> None:
        self.add_event("stored", message_id=key, uid=key, epoch=1, tag="tag", nullifier=key, nonce=key)
        self.add_event("disk_scan", is_complete=False, holders={key: RELAYS[:3]})

    def add_send(self, key: str, chat: str, form: str, **options: Any) -> None:
        self.add_event("send", device=key.split(".")[0], key=key, chat=chat, form=form, digest=key, **options)
        self.add_event("queued", key=key, uid=key)

    def add_stopped_send(self, key: str, form: str, stop_reason: str, **options: Any) -> None:
        self.add_send(key, "#main", form, **options)
        self.time += options.get("lifetime_s", 0)
        self.add_event("settled", key=key, state="unconfirmed")
        self.add_event("send_state", key=key, state="unconfirmed", stop_reason=stop_reason)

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
        self.add_event("chat_joined", device="dave-1", chat="#main")
        self.add_event("chat_ending", member="dave", chat="#main")
        self.add_event("excluded", sender="alice-1", member="dave", chat="#main")
        self.add_event("blocked", device="bob-1", member="dave")
        self.add_event("load_start")
        forms = ["former", "file", *["text"] * 18]
        keys = [f"alice-1.{index:02}" for index in range(len(forms))]
        self.add_stopped_send("alice-1.22", "text", "replaced", replacement_key="location")
        self.add_stopped_send("alice-1.23", "silent", "expired", lifetime_s=10)
        options: dict[str, dict[str, Any]] = {
            "alice-1.04": {"replacement_key": "location"},
            "alice-1.05": {"lifetime_s": 60},
        }
        for index, (key, form) in enumerate(zip(keys, forms)):
            self.add_send(key, "#main", form, priority="low" if index >= 10 else "normal", **options.get(key, {}))
            self.add_event("settled", key=key, state="accepted")
            self.add_copies(key)
            self.add_event("push", device="bob-1", byte_count=306)
            self.add_event("push_result", device="bob-1", keys=[key], is_complete=False)
            for device in ("alice-1", "bob-1"):
                self.add_delivery(key, device, "#main")
                self.add_event("download", device=device, key=key, digest=key)
        self.add_send("dave-1.0", "bob", "text")
        self.add_stopped_send("alice-1.20", "cancelled", "cancelled")
        self.add_event("cancelled", key="alice-1.20")
        return keys

    def add_direct_chat(self) -> None:
        """Erin sends to Carol, who deletes that text and then mutes the chat. Erin's second device gets a copy."""
        for device, chat in (("carol-1", "erin"), ("erin-2", "carol")):
            self.add_event("device", device=device, member=device[:-2])
            self.add_event("chat_joined", device=device, chat=chat)
        self.add_event("device", device="erin-1", member="erin")
        self.add_send("erin-1.0", "carol", "text")
        self.add_event("settled", key="erin-1.0", state="accepted")
        self.add_delivery("erin-1.0", "carol-1", "erin")
        self.add_delivery("erin-1.0", "erin-2", "carol")
        for kind in ("deletion_start", "deleted"):
            self.add_event(kind, device="carol-1", key="erin-1.0")
        for kind in ("muted", "mute_announced"):
            self.add_event(kind, device="carol-1", chat="#push")
        self.add_event("send", device="erin-1", key="erin-1.1", chat="#push", form="text")
        for device in ("carol-1", "erin-2"):
            self.add_event("home_search", device=device, keys=[], is_encrypted=device == "erin-2")

    def add_copy_at_full_quota(self) -> None:
        for device in ("alice-2", "alice-3"):
            self.add_event("device", device=device, member="alice")
        self.add_event("chat_joined", device="alice-2", chat="carol")
        self.add_send("alice-3.0", "carol", "text")
        self.add_event("settled", key="alice-3.0", state="accepted")
        self.add_delivery("alice-3.0", "alice-2", "carol")

    def add_raw_members(self) -> None:
        for device in ("offender", "forger"):
            self.add_event("device", device=device, member=device)
            self.add_event("registration", device=device, result="ok")
            self.add_event("path", device=device, result="ok")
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
    history.add_direct_chat()
    history.add_copy_at_full_quota()
    history.add_raw_members()
    history.add_event("push_result", device="bob-1", keys=[], is_complete=True)
    history.add_event("live_end")
    for device, state in (("alice-1", "accepted"), ("bob-1", None)):
        history.add_event("catch_up", device=device, result="confirmed", keys=keys, archived_chats=[])
        entries = [["#main", key, key, state] for key in keys]
        fields = {"contacts": {"alice": "active"}, "missing_epoch_count": 0, "is_rebuilt": False}
        history.add_event("final_state", device=device, entries=entries, **fields)
        history.add_event("membership", device=device, state="active", is_final=True)
    history.add_event("step", command="roster admit", status=0, error="")
    history.add_event(
        "relay_status", relay=RELAYS[0], field="roster", value="suspended", timeout_s=450, is_reached=True
    )
    history.add_event("revoked_key_use", status=1)
    history.add_event("credential_reuse", result="refused")
    history.add_event("network_check", status=0, output="")
    history.add_event("disk_scan", is_complete=True, holders={key: RELAYS[:3] for key in [*keys, "offender.0"]})
    history.add_event("file_search", relay=RELAYS[0], file_count=1, matches=[])
    history.add_event("run_end")
    return history.events
