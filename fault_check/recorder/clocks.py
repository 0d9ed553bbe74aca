"""A wall clock of its own for each relay and device, which can be set while its process runs."""

import struct
import subprocess
from pathlib import Path


class Clocks:
    def __init__(self, directory: Path) -> None:
        self.directory, self.library = directory, directory / "clock_offset.so"
        directory.mkdir()
        source_file = Path(__file__).with_name("clock_offset.c")
        subprocess.run(["cc", "-shared", "-fPIC", "-O2", "-o", self.library, source_file], check=True)

    def build_prefix(self, name: str) -> list[str]:
        """Return the start of a command that runs with the clock of `name`."""
        offset_file = self.directory / name
        if not offset_file.exists():
            offset_file.write_bytes(bytes(8))
        return ["env", f"LD_PRELOAD={self.library}", f"CLOCK_OFFSET_FILE={offset_file}"]

    def set_offset(self, name: str, offset_s: int) -> None:
        with (self.directory / name).open("r+b") as offset_file:
            offset_file.write(struct.pack("q", offset_s))
