"""How others get to this server: straight to its port, through introducers, or from inside its own home."""

import asyncio
import logging
from collections.abc import Callable, Collection

from msgspec.structs import replace

from tenfold.config.text import is_loopback
from tenfold.net import names
from tenfold.net.flows import Flows
from tenfold.net.knock import knock
from tenfold.net.listener import Listener
from tenfold.protocol.membership.addresses import NO_WAYS, Ways
from tenfold.protocol.membership.roster import Identity
from tenfold.protocol.wire.status_messages import ROUTER_OFF, ROUTER_SILENT, Status
from tenfold.server.membership.introducers import Introducers
from tenfold.server.membership.local import Local
from tenfold.server.membership.port_check import FAILURES, PortCheck
from tenfold.server.membership.router import Router
from tenfold.server.membership.whereabouts import Whereabouts

log = logging.getLogger(__name__)

HOME_CHECK_S = 5.0


class Access:
    """It keeps `local.unreachable` and `whereabouts.ways` up to date."""

    def __init__(
        self,
        local: Local,
        identity: Identity,
        listener: Listener,
        whereabouts: Whereabouts,
        fellows: Callable[[], Collection[bytes]],
        *,
        asks_router: bool,
    ) -> None:
        self._local, self._identity, self._listener, self._whereabouts = local, identity, listener, whereabouts
        self.port = PortCheck(local, lambda: whereabouts.address, bool(whereabouts.ways.introducers), self._on_verdict)
        self.port.accepted = lambda: listener.accepted
        self.introducers = Introducers(
            local, Flows(local.key, lambda: local.signer, listener, local.host.wall_us), fellows, self._on_search
        )
        self._router = Router(local, listener.bound, whereabouts, self._on_port) if asks_router else None
        self._introduced: asyncio.Task[None] | None = None
        self._has_searched = False
        self._home = NO_WAYS if self.port.is_closed else whereabouts.ways
        if outside := names.numeric(whereabouts.ways.outside):  # It may reach nobody but through its own port.
            local.host.calls.own_hosts.append(outside.address[0].encode())
        whereabouts.on_new_address = self.port.check_soon
        is_public = not is_loopback(whereabouts.address.rpartition(":")[0])
        local.spawn(self.port.run(is_hasty=is_public or self.port.is_closed))
        if is_public:
            local.spawn(self._watch_home())
        if is_public and self._router:
            local.spawn(self._router.run())
        self._on_verdict()

    def described(self, status: Status) -> Status:
        router, outside = self._router, self._whereabouts.public_address()
        method = router.mapping.method if router and router.mapping else ROUTER_SILENT
        return replace(
            status,
            closed=self.port.is_closed,
            introducers=tuple(self.introducers.chosen),
            router=(method if router.was_asked else "") if router else ROUTER_OFF,
            inside=self._inside(outside),
            outside=outside,
        )

    def look_again(self) -> None:
        """Its volunteer may just have opened the port."""
        if self.port.is_closed:
            self.port.check_soon()
            self._whereabouts.try_soon()
        if self._router:
            self._router.renew_soon()

    def _on_port(self, port: int) -> None:
        self._whereabouts.mapped_port = port
        self._whereabouts.try_soon()
        self.port.check_soon()

    def _on_verdict(self) -> None:
        if self._router and self.port.doubts:
            self._router.renew_soon()
        if self.port.is_closed and not self._introduced:
            self._introduced, self._has_searched = self._local.spawn(self.introducers.run()), False
        elif self._introduced and not self.port.is_closed:
            self._introduced.cancel()
            self._introduced = None
        self._restate()

    def _on_search(self) -> None:
        self._has_searched = True
        self._restate()

    def _restate(self) -> None:
        """With no introducer, it goes on naming its last ones. Most likely its own line is down."""
        local, chosen, ways = self._local, self.introducers.chosen, self._whereabouts.ways
        if not self.port.is_closed:
            ways = self._home
        elif seen := list(map(str, chosen.values())):
            outside = ways.outside if ways.outside in seen else seen[0]
            ways = Ways(outside, self._inside(outside), tuple(sorted(chosen)))
        self._whereabouts.set_ways(ways)
        is_introduced = chosen or not self._has_searched
        is_sure = self.port.failures >= FAILURES or (self.port.failures and chosen)
        was_unreachable, local.unreachable = local.unreachable, bool(is_sure and not is_introduced)
        if local.unreachable and not was_unreachable:
            log.error("not everyone can reach this server, so it hands its slots over; see 'tenfold doctor'")

    def _inside(self, outside: str) -> str:
        """Its own address, if a router shows the internet another."""
        public = names.numeric(outside)
        own = public and self._listener.own_endpoint(public)
        return str(own) if public and own and own.address[0] != public.address[0] else ""

    async def _watch_home(self) -> None:
        """Many routers do not loop a call to their own address back in. Then the household needs the inside one."""
        tried = None
        while True:
            outside = self._whereabouts.public_address()
            if outside and not self.port.is_closed and (home := Ways(outside, self._inside(outside))) != tried:
                own = replace(self._local.book.roster.by_key[self._local.key], address=outside)
                is_needed = home.inside and not all(await knock(own, self._identity))
                tried, self._home = home, home if is_needed else NO_WAYS
                self._restate()
            await asyncio.sleep(HOME_CHECK_S if tried else HOME_CHECK_S / 5)
