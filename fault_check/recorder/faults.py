"""Faults as context managers. Each records the interval in which it is active."""

import contextlib
import itertools
import shutil
import signal
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path

from fault_check.recorder.disks import DiskScanner
from fault_check.recorder.network import Network
from fault_check.recorder.tasks import map_concurrently
from fault_check.recorder.volumes import remount_volume, shut_down_volume


def resize_disk(directory: Path, byte_count: int) -> int:
    """Return the exit status of `mount`."""
    arguments = ["mount", "--options", f"remount,size={byte_count}", str(directory)]
    return subprocess.run(arguments, capture_output=True, check=False).returncode


class Faults:
    def __init__(self, network: Network, scanner: DiskScanner) -> None:
        self.network, self.scanner = network, scanner
        self.numbers = itertools.count()
        # The hosts that the active partition has cut off from the others.
        self.isolated_hosts: list[str] = []
        self.partition_end_time = 0.0

    @contextlib.contextmanager
    def record_fault(self, fault: str, targets: list[str]) -> Iterator[None]:
        number = next(self.numbers)
        self.network.history.record_event("fault_start", number=number, fault=fault, targets=targets)
        yield
        self.network.history.record_event("fault_end", number=number)

    @contextlib.contextmanager
    def stop_servers(self, *names: str, signal_number: int = signal.SIGKILL) -> Iterator[None]:
        with self.record_fault("stop", list(names)):
            map_concurrently(lambda name: self.network.servers[name].stop_process(signal_number), names)
            yield
            for name in names:
                self.network.start_server(name)

    @contextlib.contextmanager
    def pause_servers(self, *names: str) -> Iterator[None]:
        with self.record_fault("pause", list(names)):
            for name in names:
                self.network.servers[name].pause_process()
            yield
            for name in names:
                self.network.servers[name].send_signal(signal.SIGCONT)

    @contextlib.contextmanager
    def replace_disks(self, *relays: str, uses_snapshot: bool = False) -> Iterator[None]:
        """Kill `relays`, and restart them on an empty data directory, or on the one that `snapshot_disk` has saved."""
        with self.stop_servers(*relays):
            with self.scanner.lock:
                self.scanner.scan_disks()
                for relay in relays:
                    directory = self.network.directory / relay
                    shutil.rmtree(directory / "data")
                    shutil.rmtree(directory / "data-backup", ignore_errors=True)
                    if uses_snapshot:
                        (directory / "snapshot").rename(directory / "data")
                    self.network.history.record_event("disk_lost", relay=relay, is_rollback=uses_snapshot)
            yield

    @contextlib.contextmanager
    def cut_power(self, *relays: str) -> Iterator[None]:
        """Stop `relays` without their unsynced writes, and record the copies that have remained."""
        directories = [self.network.directory / relay for relay in relays]
        with contextlib.ExitStack() as stack:
            stack.enter_context(self.pause_servers(*relays))
            with self.scanner.lock:
                self.scanner.scan_disks()
                map_concurrently(shut_down_volume, directories)
                stack.enter_context(self.stop_servers(*relays))
                map_concurrently(remount_volume, directories)
                self.scanner.scan_disks(is_complete=True)
            yield

    def set_clock(self, name: str, offset_s: int) -> None:
        """The promises hold with a wrong clock, so it has no interval that could excuse a miss."""
        assert self.network.clocks is not None
        self.network.clocks.set_offset(name, offset_s)
        self.network.history.record_event("clock_set", name=name, offset_s=offset_s)

    @contextlib.contextmanager
    def delay_hosts(self, hosts: list[str], delay_s: float) -> Iterator[None]:
        """A delay excuses no miss either."""
        self.network.history.record_event("delay_set", hosts=hosts, delay_s=delay_s)
        with self.network.hosts.delay_packets(hosts, delay_s):
            yield
        self.network.history.record_event("delay_set", hosts=hosts, delay_s=0)

    @contextlib.contextmanager
    def fill_disks(self, *relays: str) -> Iterator[None]:
        """Move the directory of each of `relays` to a file system of its own, and leave no free space there."""
        directories = [self.network.directory / relay for relay in relays]
        with self.stop_servers(*relays), self.scanner.lock:
            for directory in directories:
                former_directory = directory.rename(directory.with_suffix(".before-full-disk"))
                directory.mkdir()
                subprocess.run(["mount", "--types", "tmpfs", "--options", "size=1T", "tmpfs", directory], check=True)
                shutil.copytree(former_directory, directory, dirs_exist_ok=True)
        time.sleep(10)
        with self.record_fault("full_disk", list(relays)):
            for directory in directories:
                # The kernel refuses a size below the used bytes, which a write can have raised meanwhile.
                while resize_disk(directory, shutil.disk_usage(directory).used):
                    time.sleep(0.01)
            yield
            for directory in directories:
                resize_disk(directory, 1 << 40)

    def snapshot_disk(self, relay: str) -> None:
        with self.pause_servers(relay):
            time.sleep(0.1)
            shutil.copytree(self.network.directory / relay / "data", self.network.directory / relay / "snapshot")

    @contextlib.contextmanager
    def isolate_hosts(self, *hosts: str) -> Iterator[None]:
        """Cut `hosts` off from all other hosts. They still reach each other."""
        pairs = [
            (inside, outside) for inside in hosts for outside in self.network.hosts.addresses if outside not in hosts
        ]
        with (
            self.record_fault("partition", list(hosts)),
            self.network.hosts.drop_packets(pairs + [(b, a) for a, b in pairs]),
        ):
            self.isolated_hosts = list(hosts)
            yield
        self.partition_end_time, self.isolated_hosts = time.time(), []
