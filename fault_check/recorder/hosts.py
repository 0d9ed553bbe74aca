"""Hosts as network namespaces behind one router, which is the recorder's own private namespace."""

import contextlib
import itertools
import subprocess
import sys
import time
from collections.abc import Iterable, Iterator
from pathlib import Path

ROUTER_ADDRESS = "10.250.0.1"


class Hosts:
    """No filter applies to the router, so its processes reach both sides of a partition."""

    def __init__(self, names: list[str]) -> None:
        if (
            subprocess.check_output(["ip", "-oneline", "link"], text=True).count("\n") > 1
            or Path("/proc/1/cmdline").read_bytes() != Path("/proc/self/cmdline").read_bytes()
        ):
            raise RuntimeError("the recorder must be the first process of new network and PID namespaces")
        self.addresses = {name: f"10.{index + 101}.7.2" for index, name in enumerate(names)}
        self.namespace_pids: dict[str, int] = {}
        self.table_numbers = itertools.count()
        # A delayed packet returns to the router through another device than its sender's.
        for name in ("all", "default"):
            Path(f"/proc/sys/net/ipv4/conf/{name}/rp_filter").write_text("0")
        self.configure_links(None, "link set lo up", f"address add {ROUTER_ADDRESS}/32 dev lo")
        Path("/proc/sys/net/ipv4/ip_forward").write_text("1")
        for name in names:
            self.create_host(name)

    def create_host(self, name: str) -> None:
        holder = subprocess.Popen(["unshare", "--net", "sh", "-c", "echo; exec sleep 1d"], stdout=subprocess.PIPE)
        assert holder.stdout is not None
        holder.stdout.readline()
        self.namespace_pids[name] = holder.pid
        address = self.addresses[name]
        gateway = address[:-1] + "1"
        self.configure_links(
            None,
            f"link add name {name} type veth peer name eth0 netns {holder.pid}",
            f"address add {gateway}/24 dev {name}",
            f"link set dev {name} up",
        )
        self.configure_links(
            name,
            "link set lo up",
            f"address add {address}/24 dev eth0",
            "link set eth0 up",
            f"route add default via {gateway}",
        )

    def configure_links(self, host: str | None, *lines: str) -> None:
        subprocess.run(self.build_command(host, "ip", "-batch", "-"), input="\n".join(lines), text=True, check=True)

    def build_command(self, host: str | None, *arguments: object) -> list[str]:
        """Return `arguments` as a command on `host`, or on the router for None."""
        prefix = [] if host is None else ["nsenter", "--target", str(self.namespace_pids[host]), "--net"]
        return [*prefix, *map(str, arguments)]

    @contextlib.contextmanager
    def drop_packets(self, host_pairs: Iterable[tuple[str, str]]) -> Iterator[None]:
        """Drop the packets of each (source, destination) in `host_pairs`."""
        table = f"fault{next(self.table_numbers)}"
        elements = ", ".join(f"{self.addresses[source]} . {self.addresses[target]}" for source, target in host_pairs)
        chain = f"type filter hook forward priority 0;\nip saddr . ip daddr {{ {elements} }} drop"
        ruleset = f"table ip {table} {{\nchain forward {{\n{chain}\n}}\n}}\n"
        subprocess.run(["nft", "--file", "-"], input=ruleset, text=True, check=True)
        try:
            yield
        finally:
            subprocess.run(["nft", "delete", "table", "ip", table], check=True)

    @contextlib.contextmanager
    def delay_packets(self, hosts: list[str], delay_s: float) -> Iterator[None]:
        """Delay the packets that `hosts` send to other hosts."""
        table = next(self.table_numbers) + 1000
        command = [sys.executable, "-m", "fault_check.recorder.delay_line", f"delay{table}", str(delay_s)]
        with subprocess.Popen(command, stdout=subprocess.PIPE, start_new_session=True) as process:
            try:
                assert process.stdout is not None
                process.stdout.readline()
                self.configure_links(
                    None,
                    f"link set delay{table} txqueuelen 10000 up",
                    f"route add default dev delay{table} table {table}",
                    *(f"rule add iif {host} table {table}" for host in hosts),
                )
                yield
                self.configure_links(None, *(f"rule delete iif {host} table {table}" for host in hosts))
                time.sleep(2 * delay_s)
            finally:
                process.kill()
