"""A network of real relays, an issuer and a gateway, set up with the commands of docs/operations.md."""

import json
import shutil
import subprocess
import time
import urllib.request
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from fault_check.history import HISTORY_FILE, History
from fault_check.recorder.clocks import Clocks
from fault_check.recorder.hosts import ROUTER_ADDRESS, Hosts
from fault_check.recorder.processes import ENVIRONMENT, Server, Worker
from fault_check.recorder.tasks import wait_until
from fault_check.recorder.volumes import create_volume, sync_volume

PHONE_HOSTS = [f"phones-{index}" for index in range(4)]
GATEWAY_NAME = "record"
HTTP_OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))


@dataclass(frozen=True)
class Programs:
    selkie: Path
    raw_member: Path
    former_selkie: Path | None


@dataclass(frozen=True)
class Layout:
    relay_count: int
    spare_count: int = 0
    # Relay I belongs to provider I modulo this count. With 0, each relay has its own provider.
    provider_count: int = 0
    lease_s: int = 120
    starts_with_former_release: bool = False
    # Whether each relay and device has a clock that can be set, and a file system that can lose power.
    has_own_clocks: bool = False
    has_volumes: bool = False


class Network:
    def __init__(self, programs: Programs, directory: Path, layout: Layout) -> None:
        self.programs, self.directory, self.layout = programs, directory, layout
        self.history = History(directory / HISTORY_FILE)
        self.program = (layout.starts_with_former_release and programs.former_selkie) or programs.selkie
        names = [f"relay-{index}" for index in range(layout.relay_count + layout.spare_count)]
        self.relays, self.spares = names[: layout.relay_count], names[layout.relay_count :]
        self.replicas = self.relays[: 5 if layout.starts_with_former_release else 6]
        self.hosts = Hosts(names + PHONE_HOSTS)
        self.clocks = Clocks(directory / "clocks") if layout.has_own_clocks else None
        self.key_directory = directory / "network"
        self.network_file = self.key_directory / "network.toml"
        self.root_key = self.key_directory / "operator.key"
        self.issuer_keys = [self.key_directory / "issuer.pem"]
        self.servers: dict[str, Server] = {}

    def build_process_command(self, name: str, host: str | None, *arguments: object) -> list[str]:
        """Return `arguments` as a command on `host`, with the clock of the server or device `name`."""
        return self.hosts.build_command(host, *(self.clocks.build_prefix(name) if self.clocks else []), *arguments)

    def run_program(self, *arguments: object, host: str | None = None) -> subprocess.CompletedProcess[str]:
        command = self.hosts.build_command(host, self.program, *arguments)
        return subprocess.run(command, capture_output=True, text=True, env=ENVIRONMENT, check=False)

    def run_step(self, *arguments: object, attempt_count: int = 1) -> str:
        """Run and record an operator's command that the documents say succeeds, and return its output."""
        for attempt_index in range(attempt_count):
            result = self.run_program(*arguments)
            is_last = result.returncode == 0 or attempt_index == attempt_count - 1
            command = " ".join(map(str, arguments)).replace(f"{self.directory}/", "")
            fields = {"command": command, "status": result.returncode, "error": result.stderr[-600:]}
            self.history.record_event("step" if is_last else "step_retry", **fields)
            if is_last:
                break
            time.sleep(3)
        if result.returncode != 0:
            raise RuntimeError(f"`selkie {command}` has exited with {result.returncode}: {result.stderr}")
        return result.stdout

    def change_roster(self, *arguments: object) -> str:
        """Run `selkie roster`. A fault can make it time out, so it gets three attempts."""
        return self.run_step(
            "roster", *arguments, "--network", self.network_file, "--key", self.root_key, attempt_count=3
        )

    def get_entry_file(self, name: str) -> Path:
        return self.directory / name / "entry.toml"

    def start_network(self) -> None:
        for index, relay in enumerate(self.relays + self.spares):
            if self.layout.has_volumes:
                create_volume(self.directory / relay)
            address = self.hosts.addresses[relay]
            options = [
                "--address",
                f"{address}:7400",
                "--metrics",
                f"{address}:9740",
                "--region",
                f"region-{index % 3}",
            ]
            if not self.layout.starts_with_former_release:
                options += ["--cores", "1", "--bandwidth-budget-mbit-s", "100", "--disk-budget-mb", "160000"]
            if self.layout.provider_count:
                options += ["--provider", f"provider-{index % self.layout.provider_count}"]
            self.run_step(
                "relay", "init", "--dir", self.directory / relay, "--name", relay, "--allow-test-key", *options
            )
        entries = [self.get_entry_file(relay) for relay in self.relays]
        self.run_step(
            *("network", "create", "--dir", self.key_directory, "--name", "record", "--test-key"),
            *("--issuer-url", f"http://{ROUTER_ADDRESS}:7480", "--lease", self.layout.lease_s),
            *("--replicas", *entries[: len(self.replicas)], "--relays", *entries[len(self.replicas) :]),
        )
        for relay in self.relays + self.spares:
            shutil.copy(self.network_file, self.directory / relay)
            if self.layout.has_volumes:
                sync_volume(self.directory / relay)
        for name in [*self.relays, "issuer"]:
            self.start_server(name)
        if not wait_until(lambda: all(map(self.is_ready, self.relays)), 180):
            raise RuntimeError("the relays are not ready 180 s after their first start")
        self.history.record_event("replicas", relays=self.replicas)

    def start_server(self, name: str) -> None:
        """Start the relay `name`, the "issuer" or the "gateway", with the current program and files."""
        arguments: list[object]
        if name == "issuer":
            arguments = ["issuer", "run", "--network", self.network_file, "--key", self.issuer_keys[-1]]
            arguments += [argument for key in self.issuer_keys[:-1] for argument in ("--former-key", key)]
            arguments += ["--data", self.directory / "issuer-data", "--mirror", self.directory / "issuer-mirror"]
            arguments += ["--listen", f"{ROUTER_ADDRESS}:7480"]
        else:
            role = "gateway" if name == "gateway" else "relay"
            arguments = [role, "--config", self.directory / name / f"{role}.toml"]
        host = name if name in self.hosts.addresses else None
        command = self.build_process_command(name, host, self.program, *arguments)
        self.servers[name] = Server(self.history, name, command, self.directory / f"{name}.log")
        self.servers[name].start_process()

    def add_gateway(self) -> None:
        directory = self.directory / "gateway"
        self.run_step(
            *("gateway", "init", "--dir", directory, "--name", GATEWAY_NAME, "--address", f"{ROUTER_ADDRESS}:7500"),
            *("--network", self.network_file, "--contact", "mailto:push@example.org"),
        )
        config_file = directory / "gateway.toml"
        lines = [line for line in config_file.read_text().splitlines() if not line.startswith(("allowed_", "threads"))]
        config_file.write_text("\n".join([f'allowed_networks = ["{ROUTER_ADDRESS}/32"]', "threads = 2", *lines, ""]))
        self.start_server("gateway")
        self.change_roster("add-gateway", self.get_entry_file("gateway"))

    def create_credential(self) -> str:
        return self.run_program("issuer", "invite", "--key", self.issuer_keys[-1]).stdout.strip()

    def start_raw_member(self, name: str) -> Worker:
        command = [str(self.programs.raw_member), str(self.network_file)]
        worker = Worker(self.history, name, command, self.directory / "raw-members.log")
        worker.start_process()
        return worker

    def is_ready(self, relay: str) -> bool:
        try:
            HTTP_OPENER.open(f"http://{self.hosts.addresses[relay]}:9740/ready", timeout=2).close()
        except OSError:
            return False
        return True

    def fetch_status(self) -> dict[str, Any]:
        """Return the report of `network status`, which is empty if no relay answers."""
        output = self.run_program("--json", "network", "status", "--network", self.network_file).stdout
        return dict(json.loads(output or "{}"))

    def fetch_leader(self) -> str:
        return str(self.fetch_status().get("leader") or self.replicas[0])

    def wait_for_status(self, relay: str, field: str, expected_value: str, timeout_s: float) -> None:
        """Wait until `network status` shows `expected_value` in the relay's `field`, and record the outcome."""

        def has_expected_value() -> bool:
            rows = self.fetch_status().get("relays", [])
            return any(row["name"] == relay and row[field] == expected_value for row in rows)

        is_reached = wait_until(has_expected_value, timeout_s, 3)
        fields = {"relay": relay, "field": field, "value": expected_value, "timeout_s": timeout_s}
        self.history.record_event("relay_status", is_reached=is_reached, **fields)
