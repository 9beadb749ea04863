"""What an ordinary user can set on a socket to keep a connection alive and quick.

Congestion control stays the system's: journal/connections.md has the trials.
"""

import contextlib
import socket
import sys
from typing import Protocol

CALLER_IDLE_S = 45
"""Home routers forget a connection after some minutes of silence, and some carriers after one."""
SERVER_IDLE_S = 90
"""Longer, so that a server probes only callers whose own probes have stopped."""
_PROBE_GAP_S = 10
_PROBES = 6
_UNACKNOWLEDGED_MS = 150_000
_RTO_MIN_US = 20_000
_TCP_RTO_MIN_US = 45
"""Linux 6.15's option, which Python has no name for."""


class Socket(Protocol):
    def setsockopt(self, level: int, option: int, value: int, /) -> None: ...


def tune(connected: Socket, idle_s: int) -> None:
    """A listening socket passes these on to the connections that it accepts."""
    connected.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, True)
    options = {socket.TCP_KEEPINTVL: _PROBE_GAP_S, socket.TCP_KEEPCNT: _PROBES}
    if sys.platform == "darwin":
        options[socket.TCP_KEEPALIVE] = idle_s
    else:
        options[socket.TCP_KEEPIDLE] = idle_s
    if sys.platform == "linux":
        options[socket.TCP_USER_TIMEOUT] = _UNACKNOWLEDGED_MS
        # A lost packet with none behind it, such as a short reply, otherwise costs 200 ms more than the round trip.
        options[_TCP_RTO_MIN_US] = _RTO_MIN_US
    for option, value in options.items():
        with contextlib.suppress(OSError):  # An older system does without.
            connected.setsockopt(socket.IPPROTO_TCP, option, value)
