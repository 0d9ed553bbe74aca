"""Rotations of the root key, the issuer's key and relays' keys, each combined with a fault or another rotation."""

import signal

from fault_check.recorder.network import PHONE_HOSTS
from fault_check.recorder.run import Run


def publish_keys(run: Run, *arguments: object) -> None:
    network = run.network
    network.run_step("keys", *arguments, "--network", network.network_file)
    network.run_step("keys", "publish", "--network", network.network_file, attempt_count=3)


def rotate_root_key(run: Run) -> None:
    network = run.network
    former_key, successor_key = network.root_key, network.key_directory / "successor.key"
    publish_keys(run, "rotate-root", "--key", successor_key, "--new-key", network.key_directory / "successor-2.key")
    network.root_key = successor_key
    with run.faults.stop_servers("issuer", signal_number=signal.SIGTERM):
        # The relays' copies of the network file still name the former key.
        former_file = network.directory / network.relays[0] / "network.toml"
        arguments = ("roster", "declare", network.relays[-1], "--owner", "thief", "--timeout", 10)
        result = network.run_program(*arguments, "--network", former_file, "--key", former_key)
        run.history.record_event("revoked_key_use", status=result.returncode, error=result.stderr)


def rotate_issuer_key(run: Run) -> None:
    network = run.network
    new_key = network.key_directory / f"issuer-{len(network.issuer_keys) + 1}.pem"
    with run.faults.stop_servers("issuer", signal_number=signal.SIGTERM):
        publish_keys(run, "rotate-issuer", "--key", network.root_key, "--new-key", new_key)
        network.issuer_keys.append(new_key)


def rotate_relay_key(run: Run, relay: str) -> None:
    network = run.network
    with run.faults.record_fault("rotation", [relay]):
        network.run_step("relay", "rotate-key", "--config", network.directory / relay / "relay.toml")
        with run.faults.stop_servers(relay, signal_number=signal.SIGTERM):
            pass
        network.change_roster("rotate-key", relay, network.get_entry_file(relay))


def run_scenario(run: Run) -> None:
    network, faults = run.network, run.faults
    run.set_up_members()
    run.start_load(procedure_period_s=330)
    run.sleep_about(20)

    # A replica and some phones miss three rotations.
    leader = network.fetch_leader()
    absent_replica = run.rng.choice([relay for relay in network.replicas if relay != leader])
    with run.split_network(absent_replica, run.rng.choice(PHONE_HOSTS)):
        rotate_root_key(run)
        rotate_relay_key(run, leader)
        run.sleep_about(10)
        rotate_issuer_key(run)
        run.sleep_about(20)
    run.sleep_about(30)

    # A relay loses its disk between its rotation and the end of the lease, while another rotates twice.
    wiped_relay, other_relay = run.draw_relays(2, leader)
    rotate_relay_key(run, wiped_relay)
    with faults.replace_disks(wiped_relay):
        rotate_relay_key(run, other_relay)
        run.sleep_about(10)
    run.sleep_about(30)
    rotate_relay_key(run, other_relay)
    run.sleep_about(30)

    # A relay returns on a disk from before the rotations of most replicas, which no phone's network file has.
    old_relay = run.draw_relays(1, *network.replicas, wiped_relay, other_relay)[0]
    faults.snapshot_disk(old_relay)
    for replica in run.rng.sample(network.replicas, 4):
        rotate_relay_key(run, replica)
        run.sleep_about(15)
    with faults.replace_disks(old_relay, uses_snapshot=True), faults.stop_servers("gateway"):
        rotate_issuer_key(run)
    run.sleep_about(50)
    with faults.stop_servers(*network.relays):
        run.sleep_about(3)
    run.sleep_about(40)
