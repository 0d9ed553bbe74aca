"""Kills, pauses, lost, old and full disks, in a seeded order, among enough relays for the second hop."""

import signal
from collections.abc import Callable

from fault_check.recorder.run import Run


def kill_leader(run: Run) -> None:
    leader = run.network.fetch_leader()
    with run.faults.stop_servers(leader, *run.draw_relays(2, *run.network.replicas), "issuer"):
        run.sleep_about(20)


def pause_leader(run: Run) -> None:
    leader = run.network.fetch_leader()
    with run.faults.pause_servers(leader, *run.draw_relays(1, leader)):
        run.sleep_about(25)


def wipe_leader(run: Run) -> None:
    leader = run.network.fetch_leader()
    with run.faults.replace_disks(leader, *run.draw_relays(1, leader)):
        run.sleep_about(5)
    # No further disk is lost in the same epoch.
    run.sleep_about(20)


def roll_back_relay(run: Run) -> None:
    relay, paused_relay = run.draw_relays(2)
    run.faults.snapshot_disk(relay)
    run.sleep_about(30)
    with run.faults.pause_servers(paused_relay), run.faults.replace_disks(relay, uses_snapshot=True):
        run.sleep_about(5)


def fill_disks(run: Run) -> None:
    leader = run.network.fetch_leader()
    with run.faults.fill_disks(leader, *run.draw_relays(2, *run.network.replicas)):
        run.sleep_about(30)


def restart_relays_in_turn(run: Run) -> None:
    for relay in run.draw_relays(6):
        with run.faults.stop_servers(relay, signal_number=run.rng.choice([signal.SIGTERM, signal.SIGKILL])):
            run.sleep_about(4)


def kill_gateway(run: Run) -> None:
    with run.faults.stop_servers("gateway"):
        run.sleep_about(25)


def kill_all_servers(run: Run) -> None:
    with run.faults.stop_servers(*run.network.relays, "gateway", "issuer"):
        run.sleep_about(5)
    run.sleep_about(30)


def run_scenario(run: Run) -> None:
    run.set_up_members()
    run.start_load(procedure_period_s=330)
    faults: list[Callable[[Run], None]] = [
        kill_leader,
        pause_leader,
        wipe_leader,
        roll_back_relay,
        fill_disks,
        restart_relays_in_turn,
        kill_gateway,
        kill_all_servers,
    ]
    for apply_fault in run.rng.sample(faults, len(faults)):
        run.sleep_about(25)
        apply_fault(run)
    run.sleep_about(20)
