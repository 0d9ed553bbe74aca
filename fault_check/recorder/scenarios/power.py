"""Power losses of relays and phones on links with delays, under protocol version 5 and the load that fills the quotas."""

import random

from fault_check.recorder.network import PHONE_HOSTS
from fault_check.recorder.run import Run


def run_scenario(run: Run) -> None:
    network, faults = run.network, run.faults
    network.change_roster("activate-version", 5)
    run.set_up_members()
    run.start_load(procedure_period_s=330, fills_quotas=True)

    def cut_phone_power(rng: random.Random) -> None:
        rng.choice(list(run.members.devices.values())).restart_app(loses_power=True)

    run.load.start_loop("power", 10, cut_phone_power)
    for delay_s in (0.05, 0.15, 0.4):
        hosts = [*run.draw_relays(5), *run.rng.sample(PHONE_HOSTS, 2)]
        with faults.delay_hosts(hosts, delay_s):
            run.sleep_about(25)
            leader = network.fetch_leader()
            with faults.cut_power(leader, *run.draw_relays(2, leader)):
                run.sleep_about(10)
            run.sleep_about(35)
            with faults.cut_power(*network.relays):
                run.sleep_about(3)
            run.sleep_about(45)
    run.sleep_about(20)
