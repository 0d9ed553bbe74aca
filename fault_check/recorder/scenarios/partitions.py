"""Partitions that separate members' devices, with offenders on both sides, and other faults before the heal."""

from fault_check.recorder.network import PHONE_HOSTS
from fault_check.recorder.run import Run


def run_scenario(run: Run) -> None:
    faults, replicas = run.faults, run.network.replicas
    run.set_up_members()
    run.start_load(procedure_period_s=330)
    run.sleep_about(20)

    # A minority with the registry's leader.
    leader = run.network.fetch_leader()
    minority = [leader, *run.draw_relays(3, *replicas)]
    with run.split_network(*minority, *run.rng.sample(PHONE_HOSTS, 2)):
        run.sleep_about(50)
    run.sleep_about(35)

    # Two halves, of which neither has a majority of the replicas. One relay on each side restarts.
    half = run.rng.sample(replicas, 3) + run.draw_relays(3, *replicas)
    with run.split_network(*half, *run.rng.sample(PHONE_HOSTS, 2)):
        run.sleep_about(25)
        with faults.stop_servers(run.rng.choice(half), *run.draw_relays(1, *half)):
            run.sleep_about(5)
        run.sleep_about(25)
    run.sleep_about(35)

    # Phones without any relay.
    with faults.isolate_hosts(*run.rng.sample(PHONE_HOSTS, 2)):
        run.sleep_about(25)
    run.sleep_about(15)

    # A lost disk on each side, just before the heal.
    minority = run.draw_relays(3)
    with run.split_network(*minority, run.rng.choice(PHONE_HOSTS)):
        run.sleep_about(40)
        with faults.replace_disks(minority[0], *run.draw_relays(1, *minority)):
            run.sleep_about(3)
    run.sleep_about(30)
