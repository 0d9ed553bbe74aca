"""The honest members: their devices, chats and contacts, and the procedures that change them."""

import re
import shutil
import time
from collections.abc import Callable

from fault_check.recorder.device import ENCRYPTED_DEVICE_SUFFIX, Device
from fault_check.recorder.disks import DiskScanner
from fault_check.recorder.network import GATEWAY_NAME, PHONE_HOSTS, Network
from fault_check.recorder.payloads import MARKER
from fault_check.recorder.push_service import get_endpoint_url, start_push_service
from fault_check.recorder.tasks import map_concurrently, wait_until

# Alice, Bob and Erin have several devices. Erin's first and Frank's are woken by pushes. Grace's two devices together want more than the
# quota. Heidi is online only for catch-ups, and Ivan only at the end.
FIRST_DEVICES = [
    f"{member}-1" for member in ("alice", "bob", "carol", "dave", "erin", "frank", "grace", "heidi", "ivan")
]
PUSH_DEVICES = ("erin-1", "frank-1")
CHANNEL_MEMBERS = {
    "#main": ("alice", "bob", "carol", "dave", "grace", "heidi", "ivan"),
    "#files": ("alice", "bob", "carol", "ivan"),
    "#push": ("alice", "carol", "erin", "frank"),
    "#rotated": ("alice", "bob", "carol", "dave", "ivan"),
    "#spam": ("carol", "dave", "heidi", "ivan"),
}
CONTACT_PAIRS = [
    ("alice", "bob"),
    ("alice", "carol"),
    ("bob", "dave"),
    ("bob", "erin"),
    ("carol", "heidi"),
    ("dave", "frank"),
    ("dave", "ivan"),
]
STEP_TIMEOUT_S = 240


class Members:
    def __init__(self, network: Network, scanner: DiskScanner) -> None:
        self.network, self.scanner, self.history = network, scanner, network.history
        self.devices: dict[str, Device] = {}
        self.invites: dict[str, str] = {}
        for name in FIRST_DEVICES:
            self.create_device(name)

    def create_device(self, name: str) -> Device:
        self.devices[name] = Device(self.network, name, PHONE_HOSTS[len(self.devices) % len(PHONE_HOSTS)])
        return self.devices[name]

    def list_devices(self, member: str) -> list[Device]:
        return [device for device in list(self.devices.values()) if device.member == member]

    def add_invite(self, channel: str, invite: str) -> None:
        self.invites[channel] = invite
        self.scanner.invites.append(invite)

    def register_device(self, device: Device) -> None:
        device.start_app()
        device.call_method("register", credential=self.network.create_credential())

    def register_members(self) -> None:
        map_concurrently(self.register_device, list(self.devices.values()))

    def set_up_chats(self) -> None:
        """Give the registered members their channels, contacts, second devices and push."""
        start_push_service(self.history, self.devices)
        for channel, members in CHANNEL_MEMBERS.items():
            if channel not in self.invites:
                self.add_invite(channel, self.devices[f"{members[0]}-1"].call_method("create_channel", name=channel))
                for member in members[1:]:
                    self.devices[f"{member}-1"].call_method(
                        "join_channel", name=channel, invite_code=self.invites[channel]
                    )
            for member in members:
                is_writable = channel != "#spam" and (member, channel) != ("dave", "#rotated")
                self.devices[f"{member}-1"].record_chat(channel, is_writable)
        map_concurrently(lambda pair: self.invite_contact(f"{pair[0]}-1", f"{pair[1]}-1"), CONTACT_PAIRS)
        for name in FIRST_DEVICES:
            if name not in PUSH_DEVICES:
                self.devices[name].start_reading()
        map_concurrently(self.import_device, ["alice-2", "bob-2", "erin-2", "grace-2"])
        map_concurrently(self.enable_push, PUSH_DEVICES)
        map_concurrently(lambda device: device.call_method("catch_up", timeout_s=60), list(self.devices.values()))
        for name in (*PUSH_DEVICES, "heidi-1", "ivan-1"):
            self.devices[name].suspend_app()

    def enable_push(self, name: str) -> None:
        device = self.devices[name]
        self.require_step(
            f"{name} registers at the gateway",
            lambda: device.try_method("register_push", gateway_name=GATEWAY_NAME, url=get_endpoint_url(device)) == "ok",
        )
        self.require_step(f"{name} gets its test push", lambda: device.call_method("get_push_state") == "enabled")
        device.call_method("wait_until_push_flushed")
        device.call_method("prepare_admissions")
        self.history.record_event("push_enabled", device=name)

    def require_step(self, description: str, condition: Callable[[], object]) -> None:
        is_done = wait_until(condition, STEP_TIMEOUT_S)
        self.history.record_event("step", command=description, status=int(not is_done), error="timeout")
        if not is_done:
            raise RuntimeError(f"timeout after {STEP_TIMEOUT_S} s: {description}")

    def wait_for_contact(self, first: Device, second: Device) -> None:
        """Wait until every device of both members lists the other member as an active contact."""

        def wait_on_device(pair: tuple[Device, str]) -> None:
            device, contact = pair
            # The confirmation of an acceptance is a silent item, which wakes no device. It must arrive with the last catch-up.
            states = ["active", "accepted"] if device.name in PUSH_DEVICES and device.is_suspended else ["active"]
            self.require_step(
                f"{device.name} has {contact}", lambda: contact in device.run_call("list_contact_names", states=states)
            )
            device.record_chat(contact)

        sides = ((first.member, second.member), (second.member, first.member))
        map_concurrently(
            wait_on_device, [(device, contact) for member, contact in sides for device in self.list_devices(member)]
        )

    def invite_contact(self, inviter_name: str, invitee_name: str) -> None:
        inviter, invitee = self.devices[inviter_name], self.devices[invitee_name]
        invitee.run_call(
            "accept_contact", name=inviter.member, code=inviter.run_call("invite_contact", name=invitee.member)
        )
        inviter.send_message(invitee.member)
        self.wait_for_contact(inviter, invitee)

    def request_contact(self, requester_name: str, owner_name: str) -> None:
        requester, owner = self.devices[requester_name], self.devices[owner_name]
        requester.run_call(
            "send_request", key=requester.create_key(), name=owner.member, address=owner.run_call("publish_address")
        )
        self.require_step(
            f"{owner_name} gets the request", lambda: owner.run_call("accept_first_request", name=requester.member)
        )
        self.wait_for_contact(requester, owner)

    def import_device(self, name: str, uses_backup: bool = False) -> None:
        """Add the device `name` from its member's first one, by an identity code or a restored backup."""
        source = self.devices[name.split("-")[0] + "-1"]
        chats = list(source.writable_chats)
        device = Device(self.network, name, PHONE_HOSTS[len(self.devices) % len(PHONE_HOSTS)])
        if uses_backup:
            backup_file = device.home.with_suffix(".backup")
            source.run_call("write_backup", path=str(backup_file))
            device.home.mkdir(mode=0o700, exist_ok=True)
            shutil.copy(backup_file, device.home / "client.sqlite")
            device.start_app()
        else:
            device.start_app()
            device.call_method("import_identity", code=source.run_call("export_identity"))
        self.history.record_event("device_added", device=name, source=source.name, uses_backup=uses_backup)
        device.start_reading()
        for chat in chats:
            device.record_chat(chat)
        self.devices[name] = device

    def rotate_channel(self, rotator: str) -> None:
        """Remove Dave from #rotated. The other first devices get the code in turn, Ivan's offline, and tell their siblings."""
        self.history.record_event("chat_ending", member="dave", chat="#rotated")
        self.devices[rotator].run_call("catch_up", timeout_s=30)  # A rotation needs the network's time.
        with self.scanner.lock:
            self.add_invite("#rotated", self.devices[rotator].run_call("rotate_channel", name="#rotated"))
        self.history.record_event("excluded", sender=rotator, member="dave", chat="#rotated")
        for name in ("alice-1", "ivan-1", "bob-1", "carol-1"):
            if name != rotator:
                self.devices[name].run_call("apply_rotation", name="#rotated", invite_code=self.invites["#rotated"])
                self.history.record_event("excluded", sender=name, member="dave", chat="#rotated")
                time.sleep(20)

    def archive_channel(self) -> None:
        """One of Bob's devices archives #main and returns to it. The others follow, and none may miss a message."""
        devices = self.list_devices("bob")
        for device in devices:
            device.writable_chats.remove("#main")
        time.sleep(2)
        devices[1].run_call("archive_channel", name="#main")
        self.require_step("bob-1 archives #main", lambda: "#main" not in devices[0].run_call("list_channels"))
        time.sleep(30)
        devices[0].run_call("join_channel", name="#main", invite_code=self.invites["#main"])
        self.require_step(
            "Bob returns to #main", lambda: all("#main" in it.run_call("list_channels") for it in devices)
        )
        for device in devices:
            device.record_chat("#main")

    def block_contact(self) -> None:
        """Bob blocks Dave, who keeps writing to him."""
        for device in self.list_devices("bob"):
            device.writable_chats.remove("dave")
        self.history.record_event("chat_ending", member="bob", chat="dave")
        self.history.record_event("chat_ending", member="dave", chat="bob")
        time.sleep(1)
        self.devices["bob-1"].run_call("block_contact", name="dave")

        def wait_for_block(device: Device) -> None:
            self.require_step(
                f"{device.name} blocks dave",
                lambda: "dave" in device.run_call("list_contact_names", states=["blocked"]),
            )
            self.history.record_event("blocked", device=device.name, member="dave")

        map_concurrently(wait_for_block, self.list_devices("bob"))

    def change_inbox(self, name: str) -> None:
        self.devices[name].run_call("change_inbox")
        self.history.record_event("inbox_changed", device=name)
        self.devices[name].restart_app()

    def search_homes(self) -> None:
        """Record the payloads that are in each home's files as plaintext. The apps must have stopped."""
        pattern = re.compile(rf"((?:{'|'.join(self.devices)})\.\d+) ".encode() + MARKER)
        for name, device in self.devices.items():
            paths = [path for path in device.home.rglob("*") if path.is_file()]
            keys = sorted({key.decode() for path in paths for key in pattern.findall(path.read_bytes())})
            is_encrypted = name.endswith(ENCRYPTED_DEVICE_SUFFIX)
            self.history.record_event("home_search", device=name, keys=keys, is_encrypted=is_encrypted)
