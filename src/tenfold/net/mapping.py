"""Asking the home's router to forward a port: by PCP (RFC 6887), NAT-PMP (RFC 6886), or UPnP.

Its answer is only a hint. There may be another router above it, so the public address that it reports is never used.
"""

import asyncio
import contextlib
import socket
import struct
from collections.abc import Awaitable, Callable, Sequence
from functools import partial
from pathlib import Path
from typing import Any, NamedTuple

from tenfold.net.host import Host

LEASE_S = 3600
ROUTER_PORT = 5351
_WAITS_S = 0.25, 0.5, 1.0
_DISCOVERY_MS = 2000
_OTHER_PORTS = 3
_PROTOCOLS = {socket.IPPROTO_TCP: "TCP", socket.IPPROTO_UDP: "UDP"}
_IPV4_MAPPED = bytes(10) + b"\xff\xff"
_PCP_REQUEST, _PCP_REPLY = struct.Struct(">BB2xI16s12sB3xHH16s"), struct.Struct(">BBxBI16x12sB3xHH16x")
_PMP_REQUEST, _PMP_REPLY = struct.Struct(">xB2xHHI"), struct.Struct(">BBH4xHHI")
_PCP_VERSION, _PCP_MAP, _REPLY = 2, 1, 0x80


class Mapping(NamedTuple):
    method: str
    port: int
    """On the router's outside, for TCP, and for UDP unless the router refuses that."""
    lease_s: int
    is_permanent: bool = False
    """The router has no leases, so the forward stays until it is given back."""


class Gateway(NamedTuple):
    host: str
    own_host: str
    """This machine's address towards it."""


_Forward = Callable[[int, int, int], Awaitable[Mapping | None]]
"""Takes a protocol, an outside port and a lease, of which 0 deletes. None if refused, and OSError if nobody answers."""


def default_router() -> str:
    """The IPv4 address of this machine's first router, if it has one."""
    with contextlib.suppress(OSError):
        routes = [line.split() for line in Path("/proc/net/route").read_text().splitlines()[1:]]
        defaults = [(int(row[6]), int(row[2], 16)) for row in routes if not int(row[7], 16) and int(row[2], 16)]
        return socket.inet_ntoa(struct.pack("=I", min(defaults)[1])) if defaults else ""
    return ""


class Mapper:
    """`secret` must be the same in every run, since a router lets only the one who made a mapping renew it."""

    def __init__(self, host: Host, gateway: Gateway, port: int, secret: bytes) -> None:
        self._host, self._gateway, self._port, self._nonce = host, gateway, port, secret[:12]
        self._upnp: Any = None

    async def ask(self, wished: int, *, is_renewal: bool = False) -> Mapping | None:
        """Another machine in the home may have that outside port, so a few others are tried too."""
        ports = wished, *(self._host.random.randrange(10_000, 30_000) for _ in range(_OTHER_PORTS))
        answering = []
        for forward in self._by_pcp, self._by_nat_pmp, self._by_upnp:
            with contextlib.suppress(OSError):
                if mapping := await _for_both(forward, ports, is_renewal=is_renewal):
                    return mapping
                answering.append(forward)
        for forward in answering:  # TCP alone is better than nothing.
            with contextlib.suppress(OSError):
                if (tcp := await forward(socket.IPPROTO_TCP, wished, LEASE_S)) and tcp.port:
                    return tcp
        return None

    async def give_back(self, mapping: Mapping) -> None:
        """Only UPnP has permanent forwards. Others are left to lapse, so that a restart finds them working."""
        for protocol in _PROTOCOLS if mapping.is_permanent else ():
            with contextlib.suppress(OSError):
                await self._by_upnp(protocol, mapping.port, 0)

    async def _by_pcp(self, protocol: int, wished: int, lease_s: int) -> Mapping | None:
        own, anywhere = _IPV4_MAPPED + socket.inet_aton(self._gateway.own_host), _IPV4_MAPPED + bytes(4)
        about = self._nonce, protocol, self._port
        request = _PCP_REQUEST.pack(_PCP_VERSION, _PCP_MAP, lease_s, own, *about, lease_s and wished, anywhere)
        version, kind, error, lease_s, *echoed, port = await self._exchange(request, _PCP_REPLY)
        is_granted = (version, kind, error, *echoed) == (_PCP_VERSION, _PCP_MAP | _REPLY, 0, *about)
        return Mapping("PCP", port, lease_s) if is_granted else None

    async def _by_nat_pmp(self, protocol: int, wished: int, lease_s: int) -> Mapping | None:
        kind = 1 if protocol == socket.IPPROTO_UDP else 2
        request = _PMP_REQUEST.pack(kind, self._port, lease_s and wished, lease_s)
        *head, port, lease_s = await self._exchange(request, _PMP_REPLY)
        return Mapping("NAT-PMP", port, lease_s) if head == [0, kind | _REPLY, 0, self._port] else None

    async def _exchange(self, request: bytes, reply: struct.Struct) -> tuple[Any, ...]:
        loop = asyncio.get_running_loop()
        with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as asking:
            asking.setblocking(False)
            asking.connect((self._gateway.host, ROUTER_PORT))
            for wait_s in _WAITS_S:
                asking.send(request)
                with contextlib.suppress(TimeoutError):
                    async with asyncio.timeout(wait_s):
                        data = await loop.sock_recv(asking, 1100)
                    if len(data) < reply.size:
                        raise ConnectionRefusedError("the router speaks another version")
                    return reply.unpack_from(data)
        raise TimeoutError

    async def _by_upnp(self, protocol: int, wished: int, lease_s: int) -> Mapping | None:
        self._upnp = self._upnp or await self._host.offload(self._discover)
        change = self._add_by_upnp if lease_s else self._delete_by_upnp
        return await self._host.offload(partial(change, _PROTOCOLS[protocol], wished))

    def _discover(self) -> Any:
        try:
            import miniupnpc  # It has no wheel for the newest Pythons, and is left out there.

            upnp = miniupnpc.UPnP(multicastif=self._gateway.own_host, discoverdelay=_DISCOVERY_MS)
            upnp.discover()
            upnp.selectigd()
        except Exception as error:  # The library has no class of its own for errors.
            raise OSError(str(error)) from None
        return upnp

    def _add_by_upnp(self, protocol: str, wished: int) -> Mapping | None:
        """It is read back: the library takes any gadget for a router, and any web page for consent."""
        for lease_s in LEASE_S, 0:  # Some routers forward only for good.
            with contextlib.suppress(Exception):
                self._upnp.addportmapping(wished, protocol, self._gateway.own_host, self._port, "Tenfold", "", lease_s)
                if self._upnp.getspecificportmapping(wished, protocol)[:2] == (self._gateway.own_host, self._port):
                    return Mapping("UPnP", wished, LEASE_S, is_permanent=not lease_s)
        return None

    def _delete_by_upnp(self, protocol: str, port: int) -> None:
        with contextlib.suppress(Exception):
            self._upnp.deleteportmapping(port, protocol)


async def _for_both(forward: _Forward, ports: Sequence[int], *, is_renewal: bool = False) -> Mapping | None:
    """Asked again, a router gives the port that it gave before. So one that UDP cannot get is given back."""
    for wished in ports:
        if (tcp := await forward(socket.IPPROTO_TCP, wished, LEASE_S)) and tcp.port:
            udp = await forward(socket.IPPROTO_UDP, tcp.port, LEASE_S)
            if is_renewal and not udp:  # Peers are using it. UDP is asked for again before its own lease ends.
                return tcp._replace(lease_s=tcp.lease_s // 2)
            if udp and udp.port == tcp.port:
                return min(tcp, udp)
            await forward(socket.IPPROTO_TCP, tcp.port, 0)
            if udp:
                await forward(socket.IPPROTO_UDP, udp.port, 0)
    return None
