"""Making TCP connections quickly, and listening for them."""

import asyncio
import itertools
import socket
import time

from tenfold.net import tuning
from tenfold.net.names import Endpoint, resolve

ATTEMPT_GAP_S = 0.25
CONNECT_S = 3.0
BACKLOG = 1024

Connected = tuple[asyncio.Transport, float]
"""With the round trip that its handshake took. It has no protocol of its own yet."""


async def connect(address: str) -> Connected:
    """Raises OSError.

    The attempts overlap, as in Happy Eyeballs (RFC 8305): the next begins when one fails or has taken ATTEMPT_GAP_S.
    A lone address that stays silent is tried twice, because TCP waits a whole second before it repeats a lost SYN.
    """
    endpoints = _alternate_families(await resolve(address))
    again = endpoints[:1] if len(endpoints) == 1 else []
    attempts: set[asyncio.Task[Connected]] = set()
    try:
        while True:
            if endpoints:
                attempts.add(asyncio.create_task(_attempt(endpoints.pop(0))))
            gap_s = ATTEMPT_GAP_S if endpoints or again else None
            ended, _ = await asyncio.wait(attempts, timeout=gap_s, return_when=asyncio.FIRST_COMPLETED)
            if not ended:
                endpoints, again = endpoints + again, []
            for attempt in ended:
                attempts.remove(attempt)
                if not attempt.exception() or not (attempts or endpoints):
                    return attempt.result()
    finally:
        for attempt in attempts:
            attempt.cancel()
            attempt.add_done_callback(_discard)


async def listen(address: str) -> socket.socket:
    """`[::]` stands for every address of the machine, IPv4's included, whether or not it has IPv6."""
    family, where = min(await resolve(address))
    both = family == socket.AF_INET6 and socket.has_dualstack_ipv6()
    if where[0] == "::" and not both:
        family, where = socket.AF_INET, ("0.0.0.0", where[1])
    listening = socket.create_server(where, family=family, backlog=BACKLOG, dualstack_ipv6=both)
    tuning.tune(listening, tuning.SERVER_IDLE_S)
    return listening


def _alternate_families(endpoints: list[Endpoint]) -> list[Endpoint]:
    preferred = [endpoint for endpoint in endpoints if endpoint.family == endpoints[0].family]
    others = [endpoint for endpoint in endpoints if endpoint.family != endpoints[0].family]
    return [endpoint for pair in itertools.zip_longest(preferred, others) for endpoint in pair if endpoint]


async def _attempt(endpoint: Endpoint) -> Connected:
    loop, began_at = asyncio.get_running_loop(), time.perf_counter()
    async with asyncio.timeout(CONNECT_S):
        transport, _ = await loop.create_connection(asyncio.Protocol, *endpoint.address[:2], family=endpoint.family)
    return transport, time.perf_counter() - began_at


def _discard(attempt: asyncio.Task[Connected]) -> None:
    if not attempt.cancelled() and not attempt.exception():
        attempt.result()[0].abort()
