"""Admissions, removals and changes of the replicas, each combined with a fault."""

from fault_check.recorder.run import Run
from fault_check.recorder.tasks import wait_until

HANDOVER_TIMEOUT_S = 300


def admit_relay(run: Run, relay: str) -> None:
    run.network.start_server(relay)
    run.network.change_roster("admit", run.network.get_entry_file(relay))


def wait_for_handover(run: Run, relay: str) -> None:
    """Wait until only shards are left on `relay`. Stopping it then counts as a lost disk."""

    def is_handed_over() -> bool:
        departures = run.network.fetch_status().get("departures", [])
        return any(row["name"] == relay and row["handover"] in ("done", "pending_shards") for row in departures)

    is_done = wait_until(is_handed_over, HANDOVER_TIMEOUT_S, 3)
    run.history.record_event("step", command=f"{relay} hands over", status=int(not is_done), error="timeout")


def run_scenario(run: Run) -> None:
    network, faults = run.network, run.faults
    run.set_up_members()
    run.start_load(procedure_period_s=330)
    new_replica, new_relay = network.spares
    old_replica = network.fetch_leader()
    leaver, wiped_relay, other_relay = run.draw_relays(3, *network.replicas)
    run.sleep_about(30)

    with faults.pause_servers(other_relay):
        admit_relay(run, new_replica)
        admit_relay(run, new_relay)
        network.change_roster("declare", wiped_relay, other_relay, "--owner", "shared")
        run.sleep_about(15)
    with faults.stop_servers(run.rng.choice([relay for relay in network.replicas if relay != old_replica])):
        network.change_roster("replace-replica", old_replica, new_replica)
        network.replicas = [new_replica if relay == old_replica else relay for relay in network.replicas]
        run.history.record_event("replicas", relays=network.replicas)
    run.sleep_about(40)

    for relay in (old_replica, leaver):
        network.change_roster("remove", relay)
        network.relays.remove(relay)
    network.relays += network.spares
    network.spares = [old_replica, leaver]
    run.sleep_about(40)
    with faults.replace_disks(wiped_relay), faults.stop_servers(leaver):
        run.sleep_about(15)
    run.sleep_about(20)
    with run.split_network(old_replica, new_relay):
        run.sleep_about(30)
    for relay in network.spares:
        wait_for_handover(run, relay)
        network.servers[relay].stop_process()
        run.history.record_event("disk_lost", relay=relay, is_rollback=False)
    with faults.stop_servers(network.fetch_leader(), new_relay):
        run.sleep_about(20)
    run.sleep_about(30)
