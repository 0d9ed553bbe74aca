"""The upgrade from 0.3.0 by the steps of CHANGELOG.md, with unread and queued messages, a late relay and later faults."""

import json
import signal
import time

from fault_check.recorder.device import Device
from fault_check.recorder.members import CHANNEL_MEMBERS
from fault_check.recorder.payloads import build_payload, compute_digest, parse_key
from fault_check.recorder.run import Run
from fault_check.recorder.scenarios.keys import publish_keys, rotate_root_key
from fault_check.recorder.tasks import map_concurrently, wait_until

# With this exit status of `send`, the message stays in the outbox.
TIMEOUT_STATUS = 4


def run_client(device: Device, *arguments: object) -> tuple[int, list[dict[str, str]]]:
    result = device.network.run_program("--json", "--home", device.home, *arguments, host=device.host)
    return result.returncode, [json.loads(line) for line in result.stdout.splitlines()]


def send_text(device: Device, timeout_s: float) -> None:
    key = device.create_key()
    payload = build_payload(key, 200)
    device.history.record_event(
        "send", device=device.name, key=key, chat="#main", form="former", digest=compute_digest(payload)
    )
    status, results = run_client(device, "send", "#main", payload.decode(), "--timeout", timeout_s)
    if status in (0, TIMEOUT_STATUS):
        device.history.record_event("queued", device=device.name, key=key, uid=results[0]["id"] if results else None)
    if status == 0:
        device.history.record_event("settled", device=device.name, key=key, state="accepted", epoch=results[0]["epoch"])


def read_texts(device: Device) -> None:
    for message in run_client(device, "listen", "#main", "--timeout", 3)[1]:
        payload = message["text"].encode()
        fields = {"chat": "#main", "uid": message["id"], "epoch": message["epoch"], "digest": compute_digest(payload)}
        device.history.record_event("delivery", device=device.name, key=parse_key(payload), **fields)
        device.history.record_event("marked_read", device=device.name, key=parse_key(payload))


def use_former_release(run: Run) -> list[Device]:
    """Register all members, exchange texts in #main for over an epoch, and return the senders."""
    network, devices = run.network, run.members.devices

    def register_device(device: Device) -> None:
        credential = network.create_credential()
        network.run_step(
            "--home", device.home, "register", "--network", network.network_file, "--credential", credential
        )

    map_concurrently(register_device, list(devices.values()))
    subscribers = [devices[f"{member}-1"] for member in CHANNEL_MEMBERS["#main"]]
    run.members.add_invite("#main", run_client(subscribers[0], "channel", "create", "#main")[1][0]["invite"])
    for device in subscribers[1:]:
        network.run_step("--home", device.home, "channel", "join", "#main", run.members.invites["#main"])
    for device in subscribers:
        device.record_chat("#main", is_writable=False)
    senders, end_time = subscribers[:4], time.time() + 65
    while time.time() < end_time:
        map_concurrently(lambda device: send_text(device, 30), senders)
        map_concurrently(read_texts, run.rng.sample(senders, 2))
    return senders


def run_scenario(run: Run) -> None:
    network, faults = run.network, run.faults
    senders = use_former_release(run)
    late_relay, new_replica, standby, wiped_relay = run.draw_relays(4, *network.replicas)

    with faults.stop_servers(late_relay):
        prompt_servers = [name for name in network.servers if name != late_relay]
        with faults.stop_servers(*prompt_servers, signal_number=signal.SIGTERM):
            map_concurrently(lambda device: send_text(device, 2), senders)
            network.program = network.programs.selkie
            run.history.record_event("upgrade")
        for device in run.members.devices.values():
            device.start_app()
        wait_until(lambda: all(network.is_ready(relay) for relay in network.relays if relay != late_relay), 180)
        network.add_gateway()
        run.members.set_up_chats()
        run.start_load(procedure_period_s=240)
        network.change_roster("add-replica", new_replica)
        network.replicas = [*network.replicas, new_replica]
        run.history.record_event("replicas", relays=network.replicas)
        network.change_roster("set-standbys", standby)
        publish_keys(
            run, "commit-successor", "--key", network.root_key, "--new-key", network.key_directory / "successor.key"
        )
    run.sleep_about(50)
    with faults.replace_disks(wiped_relay, run.rng.choice(network.replicas[:5])):
        rotate_root_key(run)
    run.sleep_about(60)
    with run.split_network(*run.draw_relays(3), "phones-0"):
        run.sleep_about(40)
    run.sleep_about(30)
    with faults.stop_servers(network.fetch_leader(), late_relay):
        run.sleep_about(20)
    run.sleep_about(30)
