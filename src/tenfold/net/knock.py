"""Whether a server's port is open for UDP, and for TCP. A session would hide that, by using whichever works."""

import asyncio
import contextlib
from typing import NamedTuple

from tenfold.net import names, udp
from tenfold.net.hello import new_session
from tenfold.net.ways import proved_stream
from tenfold.protocol.membership.roster import Identity, ServerEntry

KNOCK_S = 2.0
_REPEAT_S = 0.3


class Ports(NamedTuple):
    udp: bool
    tcp: bool


async def knock(server: ServerEntry, identity: Identity) -> Ports:
    """A way counts as open once the server has proved its key there."""
    ways = (asyncio.wait_for(way(server, identity), KNOCK_S) for way in (_by_udp, _by_tcp))
    return Ports(*(failure is None for failure in await asyncio.gather(*ways, return_exceptions=True)))


async def _by_tcp(server: ServerEntry, identity: Identity) -> None:
    (await proved_stream(server, identity)).close()


async def _by_udp(server: ServerEntry, identity: Identity) -> None:
    opening, keys = new_session(identity, server.key)
    answered = asyncio.Event()

    def on_data(arrivals: list[udp.Arrival]) -> None:
        if any(keys.unseal(data) for data, *_ in arrivals):
            answered.set()

    with contextlib.ExitStack() as stack:
        senders = []
        for endpoint in await names.resolve(server.address):
            with contextlib.suppress(OSError):  # This machine may lack IPv6.
                opened = udp.open_socket(endpoint.family, on_data, lambda data: None)
                senders.append(stack.enter_context(contextlib.closing(opened)).sender(endpoint.address))
        while not answered.is_set():
            for send in senders:
                send(opening)
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(_REPEAT_S):
                    await answered.wait()
