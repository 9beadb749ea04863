"""Keeping TCP from pacing small requests.

A save sends ten messages at once and waits for seven replies. Under BBR the kernel spreads each message's packets
over time, so on a thin uplink none is whole until nearly all ten are. Reno sends them in order, and every user may
choose it. It is the worse choice for bulk on a lossy link, so a connection that carries bulk gets the system's back.
Pacing cannot be turned off again, so a link that returns to small saves gets a new connection.
"""

import contextlib
import socket

BULK_BYTES = 64 << 10
_NAME_BYTES = 16


def stop_pacing(unconnected: socket.socket) -> bytes:
    """Returns the system's choice, or nothing where there is no choosing. Once connected, it would be too late."""
    with contextlib.suppress(AttributeError, OSError):
        usual = unconnected.getsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, _NAME_BYTES)
        unconnected.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"reno")
        return usual
    return b""


def restore(connected: socket.socket, usual: bytes) -> bool:
    """Whether the connection is now paced."""
    with contextlib.suppress(OSError):
        connected.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, usual)
        return usual.startswith(b"bbr")
    return False
