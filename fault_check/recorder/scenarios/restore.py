"""Three replicas lose their disks after rotations of keys, and the operator restores the registry."""

import shutil
import signal

from fault_check.recorder.run import Run
from fault_check.recorder.scenarios.keys import rotate_issuer_key, rotate_relay_key, rotate_root_key
from fault_check.recorder.tasks import wait_until


def restore_registry(run: Run, lost_replicas: list[str], new_replicas: list[str]) -> None:
    """Follow "Restore the registry" in docs/operations.md."""
    network, directory = run.network, run.network.directory
    remaining_replicas = [relay for relay in network.replicas if relay not in lost_replicas]
    with run.faults.stop_servers(*remaining_replicas, signal_number=signal.SIGTERM):
        shutil.copytree(directory / remaining_replicas[0] / "data-backup", directory / "backup")
        (directory / "chain").mkdir()
        for chain_file in (directory / run.draw_relays(1, *network.replicas)[0] / "data").glob("chain-*"):
            shutil.copy(chain_file, directory / "chain")
        network.run_step(
            *("network", "restore", "--network", network.network_file, "--key", network.root_key),
            *("--backup", directory / "backup", "--chain", directory / "chain", "--dir", directory / "restored"),
            *("--replicas", *map(network.get_entry_file, new_replicas)),
        )
        for relay in new_replicas:
            (directory / relay / "data").mkdir(exist_ok=True)
            for restore_file in (directory / "restored").glob("restore-*.seg"):
                shutil.copy(restore_file, directory / relay / "data")
    with run.faults.stop_servers(*(relay for relay in new_replicas if relay not in network.replicas), "issuer"):
        shutil.copy(directory / "restored" / "network.toml", directory / "network.toml.new")
        (directory / "network.toml.new").rename(network.network_file)
    network.replicas = new_replicas


def run_scenario(run: Run) -> None:
    network, faults = run.network, run.faults
    run.set_up_members()
    run.start_load(procedure_period_s=330)
    run.sleep_about(20)
    lost_replicas = run.rng.sample(network.replicas, 3)
    remaining_replicas = [relay for relay in network.replicas if relay not in lost_replicas]
    new_replicas = [*remaining_replicas[:2], *lost_replicas[:2], *run.draw_relays(2, *network.replicas)]
    rotate_relay_key(run, remaining_replicas[0])
    run.sleep_about(30)
    rotate_issuer_key(run)
    rotate_root_key(run)

    with faults.record_fault("registry_outage", []):
        # P2 allows two lost disks in one epoch, so the third replica loses only its registry.
        with faults.replace_disks(*lost_replicas[:2]), faults.stop_servers(lost_replicas[2]):
            for registry_file in (network.directory / lost_replicas[2] / "data").glob("registry-*"):
                registry_file.unlink()
            run.sleep_about(30)
            restore_registry(run, lost_replicas, new_replicas)
        run.history.record_event("replicas", relays=new_replicas)
        is_running = wait_until(lambda: network.fetch_status().get("leader"), 180, 3)
        run.history.record_event(
            "step", command="the restored registry starts", status=int(not is_running), error="timeout"
        )
    run.sleep_about(90)
    with faults.stop_servers(network.fetch_leader()):
        run.sleep_about(20)
    rotate_relay_key(run, new_replicas[-1])
    run.sleep_about(150)
