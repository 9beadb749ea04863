"""Finding this server's own address, when its home line gets a new one.

Each answer to a heartbeat says where the heartbeat came from. That is only a hint: a peer may lie, and a machine may
send from an address at which it cannot be called. So the server has its peers try each address that enough of them
name, and takes one only if more of them get through than could be lying. The address in its settings is preferred
whenever that works.

A try can also fail because a machine or a name server is busy, and every false move has to be told to the whole grid.
So the server leaves an address only if the same peers that reach the new one fail to reach it, several times running.

A power cut can renumber most of a server's peers too. Then it hears from too few, and believes most of those that
there are, but only while none reaches its present address. If they lie, it is no worse off, and soon moves again.
"""

import asyncio
import contextlib
import ipaddress
from collections import Counter
from collections.abc import Callable

from tenfold.format.chunks import TOTAL_SHARES
from tenfold.net import names
from tenfold.protocol.file.reading import LIARS
from tenfold.protocol.membership.addresses import NO_WAYS, Ways
from tenfold.protocol.wire.status_messages import Reach
from tenfold.server.membership.local import Local
from tenfold.server.membership.port_check import CLOSED_CHECK_S, FAILURES, reach

RETRY_S = (2.0, 300.0)
"""The first and the longest gap between tries, while peers see another address than the one in the settings."""


class Whereabouts:
    """Without an address in the `settings`, the newest roster's takes its place."""

    def __init__(
        self, local: Local, settings: str | None, on_move: Callable[[], None], is_isolated: Callable[[], bool] = bool
    ) -> None:
        self._local = local
        self._follows_roster = not settings
        self.address = self._configured = settings or self._listed()
        self.ways = NO_WAYS
        self.mapped_port = 0
        """One that the router says it forwards."""
        self.on_new_address: Callable[[], None] = lambda: None
        self._on_move, self._is_isolated = on_move, is_isolated
        self._told: dict[bytes, str] = {}
        """What the peers that answered last have seen, as addresses with this server's port."""
        self._seen: list[str] = []
        self._failures = 0
        self._news = asyncio.Event()

    def follow_roster(self) -> None:
        if self._follows_roster and (listed := self._listed()) != self._configured:
            self.address = self._configured = listed
            self._told, self._seen = {}, []

    def set_ways(self, ways: Ways) -> None:
        if ways != self.ways:
            self.ways = ways
            self._on_move()

    def try_soon(self) -> None:
        self._news.set()

    def public_address(self) -> str:
        """Its present port, at the IP address that most peers see. Empty until enough have said."""
        if not self._seen:
            return ""
        seen = max(self._seen, key=list(self._told.values()).count)
        return f"{seen.rpartition(':')[0]}:{self.address.rpartition(':')[2]}"

    def _listed(self) -> str:
        return self._local.book.roster.by_key[self._local.key].address

    def hear(self, key: bytes, origin: str) -> None:
        """A peer that this server has introduced to itself sees it at its inside address, which says nothing.

        From other peers that address is news: just after a move, the server takes its new address for an inside one.
        """
        host = _host(origin)
        is_inside = host == self.ways.inside.rpartition(":")[0]
        if not host or (is_inside and self._local.key in self._local.book.ways(key).introducers):
            return
        self._told.pop(key, None)
        others = list(self._told.items())[1 - TOTAL_SHARES :]
        self._told = dict(others) | {key: f"{host}:{self._configured.rpartition(':')[2]}"}
        counts = Counter(self._told.values())
        most_false = 0 if min(counts.values()) <= LIARS and self._is_isolated() else LIARS
        seen = sorted(address for address, count in counts.items() if count > most_false)
        if seen and seen != self._seen:
            self._seen = seen
            self._news.set()

    async def run(self) -> None:
        gap_s: float | None = None
        while True:
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(gap_s):
                    await self._news.wait()
                gap_s = None
            self._news.clear()
            mapped = [f"{seen.rpartition(':')[0]}:{self.mapped_port}" for seen in self._seen if self.mapped_port]
            choices = list(dict.fromkeys([self._configured, self.address, *self._seen, *mapped]))
            if len(choices) == 1:
                gap_s, self._failures = None, 0
                continue
            if self.address == self._configured and mapped in ([], self._seen) and await self._is_named(self._seen):
                self._failures = 0
            else:
                await self._try(choices)
            longest_s = 2 * CLOSED_CHECK_S if self.ways.introducers else RETRY_S[1]
            gap_s = min(2 * gap_s, longest_s) if gap_s and not self._failures else RETRY_S[0]
            await asyncio.sleep(RETRY_S[0])

    async def _is_named(self, addresses: list[str]) -> bool:
        """Whether the settings have only a name for these addresses."""
        try:
            endpoints = await names.resolve(self._configured)
        except OSError:
            return False
        named = {_host(endpoint.address[0]) for endpoint in endpoints}
        return all(address.rpartition(":")[0] in named for address in addresses)

    async def _try(self, choices: list[str]) -> None:
        peers = list(self._told)
        if self.ways.introducers and peers:  # It is closed, so that most likely all would try in vain.
            scouted = await self._reach(choices, [self._local.host.random.choice(peers)])
            if not any(any(found.values()) for found in scouted.values()):
                self._failures = 0
                return
        tries = await self._reach(choices, peers)
        present = tries.get(self.address, {})
        most_false = LIARS if any(present.values()) or not self._is_isolated() else min(LIARS, len(present) // 2)
        best = next((address for address in choices if sum(tries[address].values()) > most_false), None)
        failed = best and sum(works and present.get(key) is False for key, works in tries[best].items()) > most_false
        self._failures = self._failures + 1 if failed else 0
        if best and best != self.address and (best == self._configured or self._failures >= FAILURES):
            self.address, self._failures = best, 0
            self._on_move()
            self.on_new_address()

    async def _reach(self, choices: list[str], peers: list[bytes]) -> dict[str, dict[bytes, bool]]:
        results = await asyncio.gather(*(reach(self._local, peers, Reach(address)) for address in choices))
        counts_udp = not self.ways.introducers  # Its flows may be all that holds the port open.
        return {
            address: {key: (reply.by_udp and counts_udp) or reply.by_tcp for key, reply in replies.items()}
            for address, replies in zip(choices, results, strict=True)
        }


def _host(origin: str) -> str:
    """As it is written before a port. Empty if it is no IP address."""
    try:
        ip = ipaddress.ip_address(origin)
    except ValueError:
        return ""
    if isinstance(ip, ipaddress.IPv4Address):
        return str(ip)
    return "" if ip.scope_id else str(ip.ipv4_mapped or f"[{ip}]")
