"""Packets as datagrams: the one socket from which a process calls every server, and a server's port."""

import asyncio
import contextlib
import errno
import socket
import struct
import sys
import time
from collections.abc import Callable
from typing import Any

from tenfold.net.packets import DATAGRAM_BYTES

_BUFFER_BYTES = 4 << 20
"""Linux gives no more than `net.core.rmem_max`."""
_BATCH = 1024
"""What is left unread counts as waiting, so a short batch would look like overload. The limit keeps timers running."""
_MOST_BYTES = 1 << 16
_CONTROL_BYTES = 128
_IP_PKTINFO = 8
_RECVERR = {socket.AF_INET: (socket.IPPROTO_IP, 11), socket.AF_INET6: (socket.IPPROTO_IPV6, 25)}
_SO_TIMESTAMPNS = 35
_UDP_SEGMENT = 103
_UDP_GRO = 104
"""Linux's options, which Python 3.11 has no names for."""
_TIME = struct.Struct("@ll")
_CANNOT_CUT = errno.EIO, errno.EINVAL, errno.EMSGSIZE, errno.ENOPROTOOPT
"""The kernel, the network card or the route cannot take several datagrams in one call."""
_LOST = errno.EAGAIN, errno.ENOBUFS, errno.EMSGSIZE
"""These say nothing of whether a server can be reached."""

Address = tuple[Any, ...]
Local = list[tuple[int, int, bytes]]
"""Which of the machine's addresses a datagram came to, as the control message that answers from there."""
_SEGMENTS = [(socket.IPPROTO_UDP, _UDP_SEGMENT, DATAGRAM_BYTES.to_bytes(2, sys.byteorder))]


def apart(data: bytes, each: int = DATAGRAM_BYTES) -> list[bytes]:
    return [data[at : at + each] for at in range(0, len(data), each)]


def _new_socket(family: int) -> socket.socket:
    made = socket.socket(family, socket.SOCK_DGRAM)
    made.setblocking(False)
    for option in socket.SO_RCVBUF, socket.SO_SNDBUF:
        made.setsockopt(socket.SOL_SOCKET, option, _BUFFER_BYTES)
    if sys.platform == "linux":
        with contextlib.suppress(OSError):  # Before Linux 5.0 each datagram takes a call of its own.
            made.setsockopt(socket.IPPROTO_UDP, _UDP_GRO, True)
    return made


def _send(sock: socket.socket, address: Address, local: Local, data: bytes) -> None:
    """On Linux, one system call and one waking of the receiver for all of a message's datagrams."""
    try:
        sock.sendmsg((data,), _SEGMENTS + local if len(data) > DATAGRAM_BYTES else local, 0, address)
    except OSError as error:
        if error.errno not in _CANNOT_CUT:
            raise
        for datagram in apart(data):
            sock.sendmsg((datagram,), local, 0, address)


def _split(data: bytes, joined: bytes) -> list[bytes]:
    """Linux hands over datagrams that arrived together, with the size of each. Full ones stay together."""
    each = int.from_bytes(joined, sys.byteorder)
    return [data] if each == DATAGRAM_BYTES else apart(data, each)


class Socket(asyncio.DatagramProtocol):
    """`on_error` gets the start of a datagram that did not arrive, even from inside `send`. Raises OSError."""

    def __init__(self, family: int, on_data: Callable[[bytes], None], on_error: Callable[[bytes], None]) -> None:
        self._on_data, self._on_error = on_data, on_error
        self._loop = asyncio.get_running_loop()
        self._socket = _new_socket(family)
        self._transport: asyncio.BaseTransport | None = None
        self._closed = False
        self._start()

    def send(self, address: Address, data: bytes) -> None:
        try:
            for datagram in apart(data):
                self._socket.sendto(datagram, address)
        except OSError as error:
            if error.errno not in _LOST and not isinstance(error, BlockingIOError):
                self._on_error(data)

    def read(self) -> None:
        """Take what has arrived, without waiting for the event loop to say so."""

    def check(self) -> bool:
        """The same for errors. Whether there were any."""
        return False

    def close(self) -> None:
        self._closed = True
        if self._transport:
            self._transport.close()

    def datagram_received(self, data: bytes, addr: Address) -> None:
        self._on_data(data)

    def _start(self) -> None:
        async def attach() -> None:
            self._transport, _ = await self._loop.create_datagram_endpoint(lambda: self, sock=self._socket)
            if self._closed:
                self._transport.close()

        self._socket.bind(("", 0))  # Windows reads from no socket that is unbound.
        self._attaching = self._loop.create_task(attach())


class LinuxSocket(Socket):
    """It also hears of closed ports, and takes a message's datagrams in one call each way."""

    def send(self, address: Address, data: bytes) -> None:
        while True:
            try:
                return _send(self._socket, address, [], data)
            except OSError as error:
                # An error that came back from any server fails the next call, in place of sending.
                if error.errno in _LOST:
                    return None
                if not self.check():
                    return self._on_error(data)

    def read(self) -> None:
        receive, on_data = self._socket.recvmsg, self._on_data
        for count in range(_BATCH):
            try:
                data, joined, _, _ = receive(_MOST_BYTES, _CONTROL_BYTES)
            except OSError as error:
                if not count or error.errno != errno.EAGAIN:
                    self.check()
                return
            for part in _split(data, joined[0][2]) if joined else (data,):
                on_data(part)

    def check(self) -> bool:
        found = False
        with contextlib.suppress(OSError):
            while True:
                data, control, _, _ = self._socket.recvmsg(DATAGRAM_BYTES, _CONTROL_BYTES, socket.MSG_ERRQUEUE)
                found = True
                if int.from_bytes(control[-1][2][:4], sys.byteorder) not in _LOST:
                    self._on_error(data)
        if found:
            self._loop.call_soon(self._watch)  # uvloop stops watching a socket that has had an error.
        return found

    def close(self) -> None:
        self._closed = True
        self._loop.remove_reader(self._socket)
        self._socket.close()

    def _start(self) -> None:
        self._socket.setsockopt(*_RECVERR[self._socket.family], True)
        self._watch()

    def _watch(self) -> None:
        if not self._closed:
            self._loop.remove_reader(self._socket)
            self._loop.add_reader(self._socket, self.read)


open_socket: type[Socket] = LinuxSocket if sys.platform == "linux" else Socket


class Port:
    """Beside a TCP listener, on the same address. `on_data` also hears how long the datagram lay in the kernel."""

    def __init__(self, beside: socket.socket, on_data: Callable[[bytes, Address, bytes, float], None]) -> None:
        self._on_data = on_data
        self._loop = asyncio.get_running_loop()
        self._socket = port = _new_socket(beside.family)
        try:
            port.setsockopt(socket.SOL_SOCKET, _SO_TIMESTAMPNS, True)
            if beside.family == socket.AF_INET6:
                only = beside.getsockopt(socket.IPPROTO_IPV6, socket.IPV6_V6ONLY)
                port.setsockopt(socket.IPPROTO_IPV6, socket.IPV6_V6ONLY, only)
                port.setsockopt(socket.IPPROTO_IPV6, socket.IPV6_RECVPKTINFO, True)
            else:
                port.setsockopt(socket.IPPROTO_IP, _IP_PKTINFO, True)
            port.bind(beside.getsockname())
        except OSError:
            port.close()
            raise
        self._loop.add_reader(port, self._read)

    def way_back(self, address: Address, called: bytes) -> Callable[[bytes], None]:
        """Sends from the address that was called, by whichever interface the route takes."""
        local: Local = [(socket.IPPROTO_IP, _IP_PKTINFO, bytes(4) + called[4:])]
        if self._socket.family == socket.AF_INET6:
            local = [(socket.IPPROTO_IPV6, socket.IPV6_PKTINFO, called[:16] + bytes(4))]

        def send(data: bytes) -> None:
            try:
                _send(self._socket, address, local, data)
            except OSError:
                return  # Lost, like any other.

        return send

    def close(self) -> None:
        if self._socket.fileno() >= 0:
            self._loop.remove_reader(self._socket)
            self._socket.close()

    def _read(self) -> None:
        receive, on_data = self._socket.recvmsg, self._on_data
        for _ in range(_BATCH):
            try:
                data, control, _, address = receive(_MOST_BYTES, _CONTROL_BYTES)
            except OSError:
                return
            seconds, nanoseconds = _TIME.unpack(control[0][2])
            waited_s = time.time() - seconds - nanoseconds / 1e9
            for part in _split(data, control[1][2]) if len(control) > 2 else (data,):
                on_data(part, address, control[-1][2], waited_s)
