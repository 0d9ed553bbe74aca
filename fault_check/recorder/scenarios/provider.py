"""A provider is lost with its disks. Its relays are suspended, a standby replaces its replica, and they return empty."""

import time

from fault_check.recorder.run import Run
from fault_check.recorder.tasks import map_concurrently, sleep_until, start_thread

# The periods of docs/relay.md, each with 30 s to spare.
SUSPENSION_TIMEOUT_S = 300 + 30
RETURN_TIMEOUT_S = 600 + 30
# A lease of under a minute ends with the next epoch.
LEASE_END_TIMEOUT_S = 120 + 5
# For both steps of a return together.
ACTIVATION_TIMEOUT_S = 750


def run_scenario(run: Run) -> None:
    network, faults = run.network, run.faults
    # The suspension and the return take a quarter of an hour, so this relay falls silent first.
    silent_relay, standby = network.relays[14], network.relays[6]
    lost_relays = network.relays[run.rng.choice([2, 3]) :: 5]

    def wait_for_return(relay: str) -> None:
        with faults.record_fault("suspension", [relay]):
            deadline = time.time() + ACTIVATION_TIMEOUT_S
            network.wait_for_status(relay, "roster", "returning", RETURN_TIMEOUT_S)
            network.wait_for_status(relay, "roster", "active", min(LEASE_END_TIMEOUT_S, deadline - time.time()))
        network.wait_for_status(relay, "state", "ready", 120)

    def suspend_relay() -> None:
        with faults.stop_servers(silent_relay):
            network.wait_for_status(silent_relay, "roster", "suspended", SUSPENSION_TIMEOUT_S)
        wait_for_return(silent_relay)

    suspension = start_thread(run.history, suspend_relay)
    start_time = time.time()
    network.change_roster("set-standbys", standby, network.relays[11])
    run.set_up_members()
    run.start_load(procedure_period_s=700)
    sleep_until(start_time + 340)
    with faults.replace_disks(*lost_relays):
        map_concurrently(
            lambda relay: network.wait_for_status(relay, "roster", "suspended", SUSPENSION_TIMEOUT_S), lost_relays
        )
        network.wait_for_status(standby, "replica", "running", 120)
        network.replicas = [standby if relay in lost_relays else relay for relay in network.replicas]
        run.history.record_event("replicas", relays=network.replicas)
        run.sleep_about(90)
        with faults.stop_servers(network.fetch_leader()):
            run.sleep_about(20)
    run.sleep_about(40)
    with faults.pause_servers(*run.draw_relays(2, silent_relay, *lost_relays)):
        run.sleep_about(20)
    suspension.join()
    run.sleep_about(30)
