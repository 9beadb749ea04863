"""Finding out whether others can connect to this server.

A router that has lost its port forward still lets the server call out, and may keep old connections going. So only a
new connection shows it. The server has one peer try that each minute, and asks several if that one fails.
"""

import asyncio
import logging

from tenfold.format.chunks import TOTAL_SHARES
from tenfold.net.knock import KNOCK_S
from tenfold.protocol.file.reading import LIARS
from tenfold.protocol.wire.status_messages import Reach, Reached
from tenfold.server.membership.local import Local

log = logging.getLogger(__name__)

CHECK_S = 60.0
RECHECK_S = 15.0
FAILURES = 3
"""A try can also fail because a machine or a name server is busy, so it takes this many in a row."""


async def reach(local: Local, peers: list[bytes], address: str | None = None) -> dict[bytes, bool]:
    """Whether each peer gets through, unless it does not say. By default it tries the address that it has."""
    replies = await local.ask_all(peers, Reach(address), Reached, 2 * KNOCK_S)
    return {key: reply.by_udp or reply.by_tcp for key, reply in replies.items()}


async def watch_port(local: Local) -> None:
    """Keep `local.unreachable` up to date."""
    failures = 0
    while True:
        await asyncio.sleep(RECHECK_S if 0 < failures < FAILURES else CHECK_S)
        roster = local.book.roster
        others = [key for key in roster.by_key if key != local.key and key not in roster.ends]
        peers = local.host.random.sample(others, min(len(others), TOTAL_SHARES))
        if not any((tries := await reach(local, peers[:1])).values()):
            tries = await reach(local, peers)
        failures = 0 if any(tries.values()) else failures + (len(tries) > LIARS)
        was_unreachable, local.unreachable = local.unreachable, failures >= FAILURES
        if local.unreachable and not was_unreachable:
            log.error("other servers cannot connect to this one, so it hands its slots over; is its port forwarded?")
        elif was_unreachable and not local.unreachable:
            log.info("other servers can connect to this one again")
