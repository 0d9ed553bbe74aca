"""One scenario's network, members and load."""

import contextlib
import itertools
import os
import random
import time
from collections.abc import Iterator
from pathlib import Path

from fault_check.history import load_events
from fault_check.recorder.disks import DiskScanner
from fault_check.recorder.faults import Faults
from fault_check.recorder.load import Load
from fault_check.recorder.members import Members
from fault_check.recorder.network import Layout, Network, Programs
from fault_check.recorder.outbox_load import OutboxLoad
from fault_check.recorder.raw_members import BEHAVIORS, RawMember
from fault_check.recorder.tasks import map_concurrently, start_thread, wait_until

SCAN_INTERVAL_S = 2
JOIN_INTERVAL_S = 30


class Run:
    def __init__(self, programs: Programs, directory: Path, layout: Layout, seed: int) -> None:
        self.seed, self.rng = seed, random.Random(f"{seed} faults")
        self.network = Network(programs, directory, layout)
        self.history = self.network.history
        self.network.start_network()
        self.scanner = DiskScanner(self.network)
        self.faults = Faults(self.network, self.scanner)
        self.members = Members(self.network, self.scanner)
        self.load = Load(self.members, seed)
        self.raw_members: list[RawMember] = []
        self.raw_member_numbers = itertools.count()
        self.is_finished = False
        start_thread(self.history, self.monitor_machine)

    def monitor_machine(self) -> None:
        while not self.is_finished:
            self.scanner.scan_disks()
            start_time = time.time()
            time.sleep(SCAN_INTERVAL_S)
            delay_s = time.time() - start_time - SCAN_INTERVAL_S
            self.history.record_event("machine", load_average=os.getloadavg()[0], timer_delay_s=delay_s)

    def set_up_members(self) -> None:
        self.network.add_gateway()
        self.members.register_members()
        self.members.set_up_chats()

    def start_load(self, procedure_period_s: float, fills_quotas: bool = False) -> None:
        outbox_load = OutboxLoad(self.load) if fills_quotas else None
        self.load.start_load(procedure_period_s)
        if outbox_load:
            outbox_load.start_load(mute_delay_s=procedure_period_s / 2)
        behaviors = itertools.cycle(BEHAVIORS)
        self.load.start_loop(
            "raw members",
            JOIN_INTERVAL_S,
            lambda _: start_thread(self.history, self.create_raw_member().run_behavior, next(behaviors)),
        )

    def create_raw_member(self) -> RawMember:
        name = f"raw{next(self.raw_member_numbers)}"
        member = RawMember(self.faults, self.members.invites["#spam"], name, self.seed)
        self.raw_members.append(member)
        return member

    @contextlib.contextmanager
    def split_network(self, *hosts: str) -> Iterator[None]:
        """Cut `hosts` off, of which the first is a relay. An offender connects to both sides before, and signals meanwhile."""
        offender = self.create_raw_member()
        is_connected = offender.register_member([hosts[0], *self.draw_relays(1, *hosts)])
        with self.faults.isolate_hosts(*hosts):
            time.sleep(3)
            if is_connected:
                start_thread(self.history, offender.signal_across_partition)
            yield

    def sleep_about(self, duration_s: float) -> None:
        time.sleep(duration_s * self.rng.uniform(0.7, 1.3))

    def draw_relays(self, count: int, *excluded: str) -> list[str]:
        return self.rng.sample([relay for relay in self.network.relays if relay not in excluded], count)

    def finish_run(self) -> None:
        self.load.stop_load()
        self.load.record_final_states()
        map_concurrently(
            lambda member: member.is_registered and member.record_membership(is_final=True), self.raw_members
        )
        for member in [member for member in self.raw_members if member.is_registered][:3]:
            worker = self.network.start_raw_member("reuser")
            self.history.record_event(
                "credential_reuse", result=worker.try_method("register", credential=member.credential)
            )
            worker.stop_process()
        check_arguments = ["network", "status", "--network", self.network.network_file, "--check"]
        # For three days after three lost disks, the check allows no further wipe.
        if len({event["relay"] for event in load_events(self.history.path) if event["kind"] == "disk_lost"}) >= 3:
            check_arguments.append("--keep-disk")
        wait_until(lambda: self.network.run_program(*check_arguments).returncode == 0, 120, 3)
        result = self.network.run_program(*check_arguments)
        self.history.record_event("network_check", status=result.returncode, output=result.stdout + result.stderr)
        self.is_finished = True
        for server in self.network.servers.values():
            server.stop_process()
        self.scanner.scan_disks(is_complete=True)
        self.scanner.search_private_values()
        for worker in [*self.members.devices.values(), *(member.worker for member in self.raw_members)]:
            worker.stop_process()
        self.members.search_homes()
        for log_file in [*self.network.directory.glob("*.log"), *self.network.directory.glob("homes/*.log")]:
            if b"panicked at" in log_file.read_bytes():
                self.history.record_event("panic", process=log_file.stem)
        self.history.record_event("run_end", cpu_s=sum(os.times()[:4]))
