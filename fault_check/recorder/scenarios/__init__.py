"""Each scenario is a layout of relays, and a function that starts the load and applies the faults."""

from collections.abc import Callable

from fault_check.recorder.network import Layout
from fault_check.recorder.run import Run
from fault_check.recorder.scenarios import clocks, crashes, keys, partitions, power, provider, restore, roster, upgrade

SCENARIOS: dict[str, tuple[Layout, Callable[[Run], None]]] = {
    "crashes": (Layout(20), crashes.run_scenario),
    "partitions": (Layout(12), partitions.run_scenario),
    "provider": (Layout(15, provider_count=5, lease_s=30), provider.run_scenario),
    "keys": (Layout(10, lease_s=60), keys.run_scenario),
    "roster": (Layout(10, spare_count=2, lease_s=60), roster.run_scenario),
    "restore": (Layout(10, lease_s=600), restore.run_scenario),
    "upgrade": (Layout(10, starts_with_former_release=True), upgrade.run_scenario),
    "clocks": (Layout(10, has_own_clocks=True), clocks.run_scenario),
    "power": (Layout(10, has_volumes=True), power.run_scenario),
}
