"""Creates a TUN device, and returns each packet that is routed into it after a delay. Not every kernel has netem."""

import contextlib
import fcntl
import os
import select
import struct
import sys
import time
from collections import deque

TUNSETIFF = 0x400454CA
IFF_TUN_WITHOUT_HEADER = 0x1001
MAX_BATCH_SIZE = 200


def delay_packets(device_name: str, delay_s: float) -> None:
    descriptor = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
    fcntl.ioctl(descriptor, TUNSETIFF, struct.pack("16sH22x", device_name.encode(), IFF_TUN_WITHOUT_HEADER))
    print(flush=True)
    packets: deque[tuple[float, bytes]] = deque()
    while True:
        select.select([descriptor], [], [], max(0.002, packets[0][0] - time.monotonic()) if packets else None)
        with contextlib.suppress(BlockingIOError):
            for _ in range(MAX_BATCH_SIZE):
                packets.append((time.monotonic() + delay_s, os.read(descriptor, 1 << 16)))
        while packets and packets[0][0] <= time.monotonic():
            os.write(descriptor, packets.popleft()[1])


if __name__ == "__main__":
    delay_packets(sys.argv[1], float(sys.argv[2]))
