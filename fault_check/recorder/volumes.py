"""File systems on loop devices, which can lose the writes that were not synced."""

import fcntl
import os
import struct
import subprocess
from pathlib import Path

from fault_check.recorder.tasks import wait_until

LOOP_DEVICE_MAJOR = 7
EXT4_IOC_SHUTDOWN = 0x8004587D
EXT4_GOING_FLAGS_NOLOGFLUSH = 2


def create_volume(directory: Path) -> None:
    """Mount an empty file system on the new `directory`. Its image is beside that."""
    directory.mkdir()
    arguments = ["mkfs.ext4", "-q", "-N", "16384", "-J", "size=8", "-E", "nodiscard", f"{directory}.image", "4G"]
    subprocess.run(arguments, stdout=subprocess.DEVNULL, check=True)
    mount_volume(directory)
    (directory / "lost+found").rmdir()
    directory.chmod(0o700)


def mount_volume(directory: Path) -> None:
    # With a long commit interval, only an fsync commits the journal.
    subprocess.run(["mount", "--options", "loop,commit=600,noinit_itable", f"{directory}.image", directory], check=True)


def sync_volume(directory: Path) -> None:
    subprocess.run(["sync", "--file-system", directory], check=True)


def shut_down_volume(directory: Path) -> None:
    """Discard the unsynced writes under `directory`, and fail all later ones."""
    descriptor = os.open(directory, os.O_RDONLY)
    try:
        # The ioctl applies to whichever file system has the descriptor.
        if not directory.is_mount() or os.major(os.fstat(descriptor).st_dev) != LOOP_DEVICE_MAJOR:
            raise RuntimeError(f"directory {directory} is not the mount point of a loop device")
        fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", EXT4_GOING_FLAGS_NOLOGFLUSH))
    finally:
        os.close(descriptor)


def remount_volume(directory: Path) -> None:
    if not wait_until(lambda: subprocess.run(["umount", directory], check=False).returncode == 0, 20):
        raise RuntimeError(f"directory {directory} is still in use after 20 s")
    mount_volume(directory)
