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

log = logging.getLogger(__name__)

LEAST_GAP_S = 5.0


class Router:
    """`address` gives the one at which others are to reach the server. `on_port` hears of a new outside port."""

    def __init__(
        self, local: Local, bound: Endpoint, address: Callable[[], str], on_port: Callable[[int], None]
    ) -> None:
        self.mapping: Mapping | None = None
        self.was_asked = False
        self._local, self._bound, self._address, self._on_port = local, bound, address, on_port
        self._wake = asyncio.Event()

    def renew_soon(self) -> None:
        """A router that restarts forgets."""
        self._wake.set()

    async def run(self) -> None:
        host, port = self._local.host, self._bound.address[1]
        secret = tagged_hash("router", self._local.identity.signer.seed)
        while True:
            self._wake.clear()
            if gateway := await self._gateway():
                before, wished = self.mapping, names.split_address(self._address())[1]
                self.mapping = await Mapper(host, gateway, port, secret).ask(before.port if before else wished)
                self.was_asked = True
                if self.mapping and not (before and before.port == self.mapping.port):
                    log.info("the router forwards a port", extra={"by": self.mapping.method, "port": self.mapping.port})
                    self._on_port(self.mapping.port)
            await asyncio.sleep(LEAST_GAP_S)
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(
                    min(self.mapping.lease_s if self.mapping else LEASE_S, LEASE_S) / 2 - LEAST_GAP_S
                ):
                    await self._wake.wait()

    async def _gateway(self) -> Gateway | None:
        try:
            hosts = [endpoint.address[0] for endpoint in await names.resolve(self._address())]
        except OSError:
            return None
        if all(is_loopback(host) or names.is_private(host) for host in hosts):
            return None
        router = names.numeric(f"{mapping.default_router()}:{ROUTER_PORT}")
        own = udp.source_host(router) if router else ""
        listens_there = self._bound.address[0] in ("0.0.0.0", "::", own)
        return Gateway(router.address[0], own) if router and names.is_private(own) and listens_there else None
