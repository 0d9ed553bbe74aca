"""Members on `raw_member`, which join during the faults. Each probes its admission, and then misbehaves in one way."""

import itertools
import random
import time
from typing import Any

from fault_check.history import EPOCH_S
from fault_check.recorder.faults import Faults
from fault_check.recorder.payloads import build_payload, compute_digest
from fault_check.recorder.processes import CallError
from fault_check.recorder.tasks import get_epoch, map_concurrently, sleep_until, wait_until

BEHAVIORS = ("double_signal", "over_limit", "double_signal", "forged_proof", "withdrawal")
ADMISSION_DEADLINE_S = 10
BLOCK_DEADLINE_S = 30
PROBED_RELAY_COUNT = 5
MESSAGE_LIMIT = 20


class RawMember:
    def __init__(self, faults: Faults, invite: str, name: str, seed: int) -> None:
        self.faults, self.invite, self.name = faults, invite, name
        self.network, self.history = faults.network, faults.network.history
        self.rng = random.Random(f"{seed} {name}")
        self.worker = self.network.start_raw_member(name)
        self.credential = self.network.create_credential()
        self.proxies: list[str] = []
        self.key_numbers = itertools.count()
        self.is_registered = False
        self.history.record_event("device", device=name, member=name, host=None)

    def record_call(self, kind: str, method: str, arguments: dict[str, Any], **fields: Any) -> str:
        start_time = time.time()
        result = self.worker.try_method(method, **arguments)
        self.history.record_event(kind, device=self.name, start_time=start_time, result=result, **arguments, **fields)
        return result

    def register_member(self, relays: list[str] | None = None) -> bool:
        """Register, and ask some relays for an admission once their deadline has passed."""
        arguments = {"credential": self.credential}
        self.is_registered = wait_until(lambda: self.record_call("registration", "register", arguments) == "ok", 120)
        deadline = time.time() + ADMISSION_DEADLINE_S
        if not self.is_registered or not self.fetch_path():
            return False
        sleep_until(deadline)
        self.probe_relays(relays)
        return bool(self.proxies)

    def fetch_path(self, relay: str | None = None, timeout_s: float = 60) -> bool:
        return wait_until(lambda: self.record_call("path", "fetch_path", {"relay": relay}) == "ok", timeout_s)

    def probe_relays(self, relays: list[str] | None = None) -> None:
        """Try `relays`, or a sample that has some from each side of a partition."""
        if relays is None:
            relays = self.rng.sample(self.network.relays, len(self.network.relays))
            relays = [relay for relay in relays if relay in self.faults.isolated_hosts][:2] + relays
            relays = list(dict.fromkeys(relays))[:PROBED_RELAY_COUNT]
        results = map_concurrently(lambda relay: self.record_call("admission", "admit", {"relay": relay}), relays)
        self.proxies = [relay for relay, result in zip(relays, results) if result == "ok"] or self.proxies

    def prove_message(self, epoch: int, message_id: int, is_forged: bool = False) -> dict[str, Any]:
        key = f"{self.name}.{next(self.key_numbers)}"
        payload = build_payload(key, 100)
        arguments = {"epoch": epoch, "message_id": message_id, "is_forged": is_forged}
        message: dict[str, Any] = self.worker.call_method(
            "prove", invite=self.invite, text=payload.decode(), **arguments
        )
        fields = {"key": key, "chat": "#spam", "form": "raw", "digest": compute_digest(payload), "uid": message["uid"]}
        self.history.record_event("send", device=self.name, **fields, **arguments)
        return {"key": key, **message}

    def publish_message(self, message: dict[str, Any], proxy: str) -> str:
        """Send `message` through `proxy`, to a validator on the same side of any partition."""
        isolated_hosts = self.faults.isolated_hosts
        validators = [
            relay for relay in message["validators"] if (relay in isolated_hosts) == (proxy in isolated_hosts)
        ]
        arguments = {"uid": message["uid"], "relay": proxy, "coordinator": self.rng.choice(validators or [None])}
        return self.record_call("publish", "publish", arguments, key=message["key"])

    def select_epoch(self, needed_s: float) -> int:
        """Wait for an epoch that stays open for `needed_s`, fetch a root that it accepts, and return it."""
        epoch = get_epoch(time.time() + needed_s - 10)
        sleep_until(epoch * EPOCH_S)
        self.fetch_path(timeout_s=0)
        return epoch

    def run_behavior(self, behavior: str) -> None:
        if not self.register_member():
            return
        if behavior == "forged_proof":
            self.publish_message(self.prove_message(self.select_epoch(15), 0, is_forged=True), self.proxies[0])
        elif behavior == "withdrawal":
            self.withdraw_stake()
        else:
            self.reuse_message_ids(MESSAGE_LIMIT if behavior == "over_limit" else 1)
            self.observe_removal()

    def reuse_message_ids(self, id_count: int) -> None:
        """Send `id_count` - 1 messages within the limit, and then one for each proxy under the next id, all at once."""
        epoch = self.select_epoch(15 + id_count)
        for message_id in range(id_count - 1):
            self.publish_message(self.prove_message(epoch, message_id), self.rng.choice(self.proxies))
        messages = [self.prove_message(epoch, id_count - 1) for _ in range(max(2, len(self.proxies)))]
        self.history.record_event("misbehavior", device=self.name, behavior="reused_id")
        map_concurrently(lambda pair: self.publish_message(*pair), zip(messages, itertools.cycle(self.proxies)))

    def signal_across_partition(self) -> None:
        """Give each proxy's side one share of an id, under that side's root, so that the shares meet only after the heal."""
        epoch, messages = self.select_epoch(15), []
        for proxy in self.proxies:
            self.fetch_path(proxy, timeout_s=0)
            messages.append(self.prove_message(epoch, 0))
        self.history.record_event("misbehavior", device=self.name, behavior="reused_id")
        map_concurrently(lambda pair: self.publish_message(*pair), zip(messages, self.proxies))
        self.observe_removal()

    def observe_removal(self) -> None:
        """Poll the membership until the deadline of the block, and then try to connect and to send."""
        offense_time, state = time.time(), ""
        while (
            self.faults.isolated_hosts
            or time.time() < max(offense_time, self.faults.partition_end_time) + BLOCK_DEADLINE_S + 1
        ):
            state = state if state == "slashed" else self.record_membership()
            time.sleep(2)
        self.record_membership()
        self.try_sending()

    def withdraw_stake(self) -> None:
        self.history.record_event("misbehavior", device=self.name, behavior="withdrawal")
        if self.record_call("withdrawal", "withdraw", {}) in ("leaving", "removed"):
            wait_until(lambda: self.record_membership() == "removed", 130, 5)
            self.try_sending()

    def try_sending(self) -> None:
        """Use an unused id on an old connection, and another on a new one if any relay admits the member."""
        for message_id in (1, 2):
            # The path's directory lacks the roster once its lease has ended, and then no proof can be made.
            try:
                message = self.prove_message(get_epoch(time.time()), message_id)
            except CallError:
                message = {}
            if message:
                self.publish_message(message, self.proxies[0])
            if message_id == 1:
                self.probe_relays()

    def record_membership(self, is_final: bool = False) -> str:
        start_time = time.time()
        state = self.worker.try_method("refresh_membership")
        self.history.record_event("membership", device=self.name, start_time=start_time, state=state, is_final=is_final)
        return state
