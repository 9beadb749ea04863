"""Packets as datagrams: a caller's socket to one server, and a server's port."""

import asyncio
import contextlib
import errno
import socket
import struct
import sys
import time
from collections.abc import Callable
from typing import Any

from tenfold.net.names import Endpoint
from tenfold.net.packets import DATAGRAM_BYTES

_BUFFER_BYTES = 4 << 20
"""Linux gives no more than `net.core.rmem_max`."""
_BATCH = 64
"""A server then finishes what it has read before it reads more."""
_IP_PKTINFO = 8
_SO_TIMESTAMPNS = 35
_UDP_SEGMENT = 103
_UDP_GRO = 104
"""Linux's options, which Python 3.11 has no names for."""
_TIME = struct.Struct("@ll")

Address = tuple[Any, ...]
Local = list[tuple[int, int, bytes]]
"""Which of the machine's addresses a datagram came to, as the control message that answers from there."""
_SEGMENTS = [(socket.IPPROTO_UDP, _UDP_SEGMENT, DATAGRAM_BYTES.to_bytes(2, sys.byteorder))]


def _send_together(sock: socket.socket, packets: tuple[bytes, ...], control: Local, *address: Address) -> bool:
    """One system call, and one waking of the receiver, for datagrams that are all full but the last.

    False where the kernel or the network card cannot cut them apart.
    """
    if sys.platform != "linux":
        return False
    try:
        sock.sendmsg(packets, _SEGMENTS + control, 0, *address)
    except OSError as error:
        if error.errno in (errno.EIO, errno.EINVAL, errno.EMSGSIZE, errno.ENOPROTOOPT):
            return False
        raise
    return True


class Datagrams(asyncio.DatagramProtocol):
    """A connected socket, so that the system reports a closed port or a lost network. Raises OSError."""

    reliable = False

    def __init__(self, endpoint: Endpoint, on_packet: Callable[[bytes], None], on_error: Callable[[], None]) -> None:
        self._on_packet, self._on_error = on_packet, on_error
        self._loop = asyncio.get_running_loop()
        self._socket = socket.socket(endpoint.family, socket.SOCK_DGRAM)
        try:
            self._socket.setblocking(False)
            self._socket.connect(endpoint.address)
        except OSError:
            self._socket.close()
            raise
        self._transport: asyncio.BaseTransport | None = None
        self._closed = self.refused = False
        self._reading = self._loop.create_task(self._read())

    def send(self, *packets: bytes) -> None:
        try:
            if len(packets) == 1 or not _send_together(self._socket, packets, []):
                for packet in packets:
                    self._socket.send(packet)
        except BlockingIOError:
            pass  # Lost, like any other.
        except OSError as error:
            self.refused = True
            self._loop.call_soon(self.error_received, error)

    def unsent_bytes(self) -> int:
        return 0

    def close(self) -> None:
        self._closed = True
        if self._transport:
            self._transport.close()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = transport
        if self._closed:
            transport.close()

    def datagram_received(self, data: bytes, addr: Address) -> None:
        if not self._closed:
            self._on_packet(data)

    def error_received(self, exc: Exception) -> None:
        if not self._closed:
            self._on_error()

    async def _read(self) -> None:
        if self._closed:
            self._socket.close()
        else:
            await self._loop.create_datagram_endpoint(lambda: self, sock=self._socket)


class Port:
    """Beside a TCP listener, on the same address. `on_packet` also hears how long the datagram lay in the kernel."""

    def __init__(self, beside: socket.socket, on_packet: Callable[[memoryview, Address, Local, float], None]) -> None:
        self._on_packet = on_packet
        self._loop = asyncio.get_running_loop()
        self._socket = port = socket.socket(beside.family, socket.SOCK_DGRAM)
        try:
            port.setblocking(False)
            port.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, _BUFFER_BYTES)
            port.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, _BUFFER_BYTES)
            port.setsockopt(socket.SOL_SOCKET, _SO_TIMESTAMPNS, True)
            if beside.family == socket.AF_INET6:
                only = beside.getsockopt(socket.IPPROTO_IPV6, socket.IPV6_V6ONLY)
                port.setsockopt(socket.IPPROTO_IPV6, socket.IPV6_V6ONLY, only)
                port.setsockopt(socket.IPPROTO_IPV6, socket.IPV6_RECVPKTINFO, True)
            else:
                port.setsockopt(socket.IPPROTO_IP, _IP_PKTINFO, True)
            with contextlib.suppress(OSError):  # Before Linux 5.0 each datagram takes a call of its own.
                port.setsockopt(socket.IPPROTO_UDP, _UDP_GRO, True)
            port.bind(beside.getsockname())
        except OSError:
            port.close()
            raise
        self._buffer = memoryview(bytearray(1 << 16))
        self._loop.add_reader(port, self._read)

    def send(self, address: Address, local: Local, *packets: bytes) -> None:
        try:
            if len(packets) == 1 or not _send_together(self._socket, packets, local, address):
                for packet in packets:
                    self._socket.sendmsg((packet,), local, 0, address)
        except OSError:
            pass  # Lost, like any other.

    def close(self) -> None:
        if self._socket.fileno() >= 0:
            self._loop.remove_reader(self._socket)
            self._socket.close()

    def _read(self) -> None:
        buffer = self._buffer
        for _ in range(_BATCH):
            try:
                length, ((_, _, stamp), *joined, local), _, address = self._socket.recvmsg_into((buffer,), 128)
            except OSError:
                return
            seconds, nanoseconds = _TIME.unpack(stamp)
            waited_s = time.time() - seconds - nanoseconds / 1e9
            each = int.from_bytes(joined[0][2], sys.byteorder) if joined else length or 1
            for at in range(0, length, each):
                self._on_packet(buffer[at : min(at + each, length)], address, [local], waited_s)


def any_interface(local: Local) -> Local:
    """The same source address, by whichever interface the route takes."""
    return [
        (level, kind, bytes(4) + data[4:] if level == socket.IPPROTO_IP else data[:16] + bytes(4))
        for level, kind, data in local
    ]
