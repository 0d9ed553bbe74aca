"""Wrong clocks on relays and phones, combined with restarts and absences, under the load that fills the quotas."""

import random

from fault_check.recorder.network import PHONE_HOSTS
from fault_check.recorder.run import Run

OFFSETS_S = (-864_000, -3_600, -100, -20, 20, 100, 3_600, 864_000)


def run_scenario(run: Run) -> None:
    network, faults = run.network, run.faults
    run.set_up_members()
    run.start_load(procedure_period_s=330, fills_quotas=True)

    def set_phone_clock(rng: random.Random) -> None:
        device = rng.choice(list(run.members.devices.values()))
        faults.set_clock(device.name, rng.choice([0, 0, *OFFSETS_S]))
        if rng.random() < 0.3:
            device.restart_app()

    run.load.start_loop("clocks", 8, set_phone_clock)
    run.sleep_about(20)

    # The leader's clock and another jump while they run, and stay wrong through a restart.
    for _ in range(3):
        leader = network.fetch_leader()
        relays = [leader, *run.draw_relays(1, leader)]
        for relay in relays:
            faults.set_clock(relay, run.rng.choice(OFFSETS_S))
        run.sleep_about(30)
        with faults.stop_servers(*relays):
            run.sleep_about(3)
        run.sleep_about(30)
        for relay in relays:
            faults.set_clock(relay, 0)

    # Phones without any relay, whose clocks keep changing.
    with faults.isolate_hosts(*run.rng.sample(PHONE_HOSTS, 2)):
        run.sleep_about(30)
    run.sleep_about(20)

    # All relays restart with clocks that are equally slow, and so return to an epoch that they have closed.
    with faults.stop_servers(*network.relays):
        for relay in network.relays:
            faults.set_clock(relay, -30)
    run.sleep_about(70)
    for name in [*network.relays, *run.members.devices]:
        faults.set_clock(name, 0)
    run.sleep_about(60)
