"""Whether a server's port is open for UDP, and for TCP. A session would hide that, by using whichever works."""

import asyncio
import contextlib
from functools import partial
from typing import NamedTuple

from tenfold.net import introductions, names, udp
from tenfold.net.hello import new_session
from tenfold.net.ways import prove, proved_stream
from tenfold.protocol.membership.roster import Identity, ServerEntry

KNOCK_S = 2.0
_REPEAT_S = 0.3
_RELAYED_TIMES = 1.75
"""A relayed stream takes three times the round trips. The answer must still come within twice KNOCK_S."""


class Ports(NamedTuple):
    udp: bool
    tcp: bool


async def knock(server: ServerEntry, identity: Identity, through: ServerEntry | None = None) -> Ports:
    """A way counts as open once the server has proved its key there, or `through` that introducer."""
    wait_s = KNOCK_S * (_RELAYED_TIMES if through else 1)
    ways = (asyncio.wait_for(way(server, identity, through), wait_s) for way in (_by_udp, _by_tcp))
    return Ports(*(failure is None for failure in await asyncio.gather(*ways, return_exceptions=True)))


async def _by_tcp(server: ServerEntry, identity: Identity, through: ServerEntry | None) -> None:
    if through:
        (await prove(partial(proved_stream, through, identity, server.key), server, identity)).close()
    else:
        (await proved_stream(server, identity)).close()


async def _by_udp(server: ServerEntry, identity: Identity, through: ServerEntry | None) -> None:
    opening, keys = new_session(identity, server)
    endpoints, answered = await names.resolve((through or server).address), asyncio.Event()

    def on_data(arrivals: list[udp.Arrival]) -> None:
        for data, source, _, _ in arrivals:
            if keys.unseal(data) and (not through or udp.endpoint_of(source) in endpoints):
                answered.set()

    with contextlib.ExitStack() as stack:
        senders = []
        for endpoint in endpoints:
            with contextlib.suppress(OSError):  # This machine may lack IPv6.
                opened = udp.open_socket(endpoint.family, on_data, lambda data: None)
                senders.append(stack.enter_context(contextlib.closing(opened)).sender(endpoint.address))
        while not answered.is_set():
            for send in senders:
                send(introductions.introduce(opening, server.key) if through else opening)
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(_REPEAT_S):
                    await answered.wait()
