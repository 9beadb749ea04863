"""Holds back the packets that network.py copies to its devices, then sends them on. It ends with its standard input.

far: 10 to 30 ms each way, by the server's port, and in order.
stray: each for a time of its own, mostly under 50 ms, but now and then long enough to outlast a restart.
"""

import fcntl
import heapq
import os
import random
import select
import socket
import struct
import subprocess
import sys
import time

from tests.audit.network import DELAYED

_SET_TUN, _BARE_TUN = 0x400454CA, 0x1001


def _far_delay_s(packet):
    """A grid's ports lie below those that the kernel gives to callers."""
    return 0.01 + min(struct.unpack_from("!HH", packet, 20)) * 13 % 21 / 1000


def _stray_delay_s(_):
    return random.uniform(0, 0.05 if random.random() < 0.9 else 8)


def _make_device(name, metric):
    device = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(device, _SET_TUN, struct.pack("16sH", name.encode(), _BARE_TUN))
    subprocess.run(["ip", "link", "set", name, "mtu", "65535", "txqueuelen", "10000", "up"], check=True)
    subprocess.run(["ip", "route", "add", "192.0.2.1", "dev", name, "metric", str(metric)], check=True)
    return device


def main():
    delays = {_make_device("far", 1): _far_delay_s, _make_device("stray", 2): _stray_delay_s}
    onward, held = socket.socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_RAW), []
    onward.setsockopt(socket.SOL_SOCKET, socket.SO_MARK, DELAYED)
    print("ready", flush=True)
    while True:
        ready, _, _ = select.select(
            [sys.stdin, *delays], [], [], max(0, held[0][0] - time.monotonic()) if held else None
        )
        if sys.stdin in ready:
            return
        for device in ready:
            if (packet := os.read(device, 1 << 16))[0] >> 4 == 4:  # The kernel also greets a new device, in IPv6.
                heapq.heappush(held, (time.monotonic() + delays[device](packet), packet))
        while held and held[0][0] <= time.monotonic():
            onward.sendto(heapq.heappop(held)[1], ("127.0.0.1", 0))


if __name__ == "__main__":
    main()
