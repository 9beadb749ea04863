"""Keeping this server's port forwarded by the router of its home.

Only a server on a private address asks, and only if others are to reach it from outside. So the servers of a local
grid, or of a cooperative within one building, never speak to a router.
"""

import asyncio
import contextlib
import logging
from collections.abc import Callable

from tenfold.config.text import is_loopback
from tenfold.format.crypto import tagged_hash
from tenfold.net import mapping, names, udp
from tenfold.net.mapping import LEASE_S, ROUTER_PORT, Gateway, Mapper, Mapping
from tenfold.net.names import Endpoint
from tenfold.server.membership.local import Local
from tenfold.server.membership.whereabouts import Whereabouts

log = logging.getLogger(__name__)

LEAST_GAP_S = 5.0


class Router:
    """`on_port` hears of a new outside port."""

    def __init__(self, local: Local, bound: Endpoint, whereabouts: Whereabouts, on_port: Callable[[int], None]) -> None:
        self.mapping: Mapping | None = None
        self.was_asked = False
        self._local, self._bound, self._whereabouts, self._on_port = local, bound, whereabouts, on_port
        self._wake = asyncio.Event()
        self._granted: tuple[Mapper, Mapping] | None = None

    def renew_soon(self) -> None:
        """A router that restarts forgets."""
        self._wake.set()

    async def run(self) -> None:
        try:
            await self._keep_forwarded()
        finally:
            if self._granted:
                mapper, granted = self._granted
                await mapper.give_back(granted)

    async def _keep_forwarded(self) -> None:
        host, port = self._local.host, self._bound.address[1]
        secret = tagged_hash("router", self._local.identity.signer.seed)
        granted_port, lapses_at = 0, host.now()
        while True:
            self._wake.clear()
            if gateway := await self._gateway():
                before, wished = self.mapping, names.split_address(self._whereabouts.address)[1]
                mapper = Mapper(host, gateway, port, secret)
                self.mapping = await mapper.ask(granted_port or wished, is_renewal=bool(granted_port))
                self.was_asked = True
                if self.mapping:
                    self._granted = mapper, self.mapping
                    granted_port, lapses_at = self.mapping.port, host.now() + min(self.mapping.lease_s, LEASE_S)
                if self.mapping and not (before and before.port == self.mapping.port):
                    log.info("the router forwards a port", extra={"by": self.mapping.method, "port": self.mapping.port})
                    self._on_port(self.mapping.port)
            left_s = lapses_at - host.now()  # After a renewal has failed, the next is halfway to the end again.
            await asyncio.sleep(LEAST_GAP_S)
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout((left_s if left_s > 0 else LEASE_S) / 2 - LEAST_GAP_S):
                    await self._wake.wait()

    async def _gateway(self) -> Gateway | None:
        """What peers see counts too, since the server's name may mean another address on its own machine."""
        hosts = [names.split_address(seen)[0]] if (seen := self._whereabouts.public_address()) else []
        with contextlib.suppress(OSError):
            hosts += (endpoint.address[0] for endpoint in await names.resolve(self._whereabouts.address))
        if all(is_loopback(host) or names.is_private(host) for host in hosts):
            return None
        router = names.numeric(f"{mapping.default_router()}:{ROUTER_PORT}")
        own = udp.source_host(router) if router else ""
        listens_there = self._bound.address[0] in ("0.0.0.0", "::", own)
        return Gateway(router.address[0], own) if router and names.is_private(own) and listens_there else None
