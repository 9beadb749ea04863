"""A member's link to a local grid: real TCP over a pair of TUN devices, with delay, a capped uplink and loss.

The grid and the device each get a private network namespace, so this needs root and the `ip` command.
"""

import contextlib
import ctypes
import fcntl
import heapq
import itertools
import multiprocessing
import os
import random
import select
import struct
import subprocess
import time
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

_libc = ctypes.CDLL(None, use_errno=True)
_NEW_NETWORK = 0x40000000
_SET_TUN, _TUN_WITHOUT_PREFIX = 0x400454CA, 0x1001
_DEVICE, _GRID = "10.200.0.2", "127.0.0.1"
_DOWNLINK_FACTOR = 5
_QUEUE_S = 0.1
_PLAIN_IPV4, _FROM_PORT, _TO_PORT = 0x45, slice(20, 22), slice(22, 24)


class Conditions(NamedTuple):
    round_trips_ms: tuple[float, ...]
    """The servers get these in turn, as the device first sends to them."""
    uplink_mbit_s: float
    loss_percent: float
    """Of packets, each way."""

    @classmethod
    def parse(cls, text: str) -> "Conditions":
        round_trips, uplink, loss = text.split(",")
        return cls(tuple(map(float, round_trips.split("/"))), float(uplink), float(loss))


def _call(result: int) -> None:
    if result:
        raise OSError(ctypes.get_errno(), "cannot change the network namespace; this needs root")


def _new_namespace(*commands: str) -> tuple[int, int]:
    """Move into a new namespace with one TUN device. Returns descriptors for both."""
    _call(_libc.unshare(_NEW_NETWORK))
    tun = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
    fcntl.ioctl(tun, _SET_TUN, struct.pack("16sH", b"far", _TUN_WITHOUT_PREFIX))
    Path("/proc/sys/net/ipv4/conf/all/route_localnet").write_text("1")
    for command in ("link set far up txqueuelen 10000", *commands):
        subprocess.run(["ip", *command.split()], check=True)
    return os.open("/proc/thread-self/ns/net", os.O_RDONLY), tun


def _carry(device: int, grid: int, conditions: Conditions) -> None:
    byte_s = 8e-6 / conditions.uplink_mbit_s
    ways = {device: (grid, byte_s, _TO_PORT), grid: (device, byte_s / _DOWNLINK_FACTOR, _FROM_PORT)}
    free_at = dict.fromkeys(ways, 0.0)
    round_trips_ms = defaultdict(itertools.cycle(conditions.round_trips_ms).__next__)
    under_way: list[tuple[float, int, bytes]] = []
    while True:
        wait_s = max(0, under_way[0][0] - time.monotonic()) if under_way else None
        ready, _, _ = select.select(list(ways), [], [], wait_s)
        now = time.monotonic()
        for source in ready:
            packet = os.read(source, 2000)
            target, byte_s, port = ways[source]
            if packet[0] != _PLAIN_IPV4:
                continue
            delay_s = round_trips_ms[packet[port]] / 2000
            if free_at[source] < now + _QUEUE_S and random.random() * 100 >= conditions.loss_percent:
                free_at[source] = max(now, free_at[source]) + len(packet) * byte_s
                heapq.heappush(under_way, (free_at[source] + delay_s, target, packet))
        while under_way and under_way[0][0] <= now:
            os.write(*heapq.heappop(under_way)[1:])


class FarLink:
    """Make it before the grid: the process is then on the grid's side."""

    def __init__(self, conditions: Conditions) -> None:
        self._device_side, device = _new_namespace(f"address add {_DEVICE}/32 dev far", f"route add {_GRID} dev far")
        self._grid_side, grid = _new_namespace("link set lo up", f"route add {_DEVICE} dev far")
        multiprocessing.Process(target=_carry, args=(device, grid, conditions), daemon=True).start()

    @contextlib.contextmanager
    def far_side(self) -> Iterator[None]:
        """Connections made inside the block cross the link."""
        _call(_libc.setns(self._device_side, _NEW_NETWORK))
        try:
            yield
        finally:
            _call(_libc.setns(self._grid_side, _NEW_NETWORK))
