"""Finding out whether others can connect to this server.

A router that has lost its port forward still lets the server call out, and may keep old connections going. So only a
new connection shows it. The server has one peer try that each minute, and asks several if that one fails.
A peer that gets through may be lying, or live in the same house. So up to three do not outweigh four that fail.

It goes by TCP. With that alone everything works, and a router may let datagrams in merely because some have left.
"""

import asyncio
import contextlib
import logging
from collections.abc import Callable

from tenfold.base.lateness import Lateness
from tenfold.format.chunks import TOTAL_SHARES
from tenfold.net.knock import KNOCK_S
from tenfold.protocol.file.reading import LIARS
from tenfold.protocol.wire.status_messages import Reach, Reached
from tenfold.server.membership.local import Local

log = logging.getLogger(__name__)

FIRST_CHECK_S = 1.0
CHECK_S = 60.0
RECHECK_S = 15.0
CLOSED_CHECK_S = 900.0
"""A try in vain costs the line 4 kB, so a server that stays closed asks for them ever less often."""
LATE_TRIES = 6
"""So many in a row are put down to this server being busy. A firewall may let only handshakes through."""
FAILURES = 3
"""A try can also fail because a machine or a name server is busy, so it takes this many in a row."""


async def reach(local: Local, peers: list[bytes], request: Reach) -> dict[bytes, Reached]:
    """What each peer finds, unless it does not say, or may have failed only because this server was too busy."""
    with Lateness() as lateness:
        replies = await local.ask_all(peers, request, Reached, 2 * KNOCK_S)
        if lateness.is_behind:
            replies = {key: reply for key, reply in replies.items() if reply.by_tcp}
    return {key: reply for key, reply in replies.items() if reply.through == request.through}


def some_peers(local: Local) -> list[bytes]:
    roster = local.book.roster
    others = [key for key in roster.by_key if key != local.key and key not in roster.ends]
    return local.host.random.sample(others, min(len(others), TOTAL_SHARES))


class PortCheck:
    def __init__(
        self, local: Local, address: Callable[[], str], was_closed: bool, on_verdict: Callable[[], None]
    ) -> None:
        self.is_closed = was_closed
        """Too few get through. That is enough to take introducers, which harms no open server."""
        self.failures = 0
        """Of tries in a row in which more peers failed than could be lying, and none got through."""
        self.doubts = 0
        """Of tries in a row in which too few got through."""
        self.accepted: Callable[[], int] = int
        """How many connections have come in so far."""
        self._local, self._address, self._on_verdict = local, address, on_verdict
        self._wake = asyncio.Event()
        self._late_tries = 0

    def check_soon(self) -> None:
        self._wake.set()

    async def run(self, *, is_hasty: bool) -> None:
        """`is_hasty` is for a server that nobody may ever have reached: its start counts as a first failure."""
        gap_s, self.doubts = (FIRST_CHECK_S, 1) if is_hasty else (CHECK_S, 0)
        while True:
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(gap_s):
                    await self._wake.wait()
            self._wake.clear()
            was_closed = self.is_closed
            await self.check()
            if 0 < self._late_tries <= LATE_TRIES:
                gap_s = RECHECK_S
            elif not self.doubts:
                gap_s, is_hasty = CHECK_S, False
            elif self.is_closed:
                gap_s = min(max(2 * gap_s * was_closed, RECHECK_S), CLOSED_CHECK_S)
            else:
                gap_s = min(1.3 * gap_s, RECHECK_S) if is_hasty else RECHECK_S

    async def check(self) -> None:
        peers, was_closed = some_peers(self._local), self.is_closed
        is_in_doubt = self.doubts > 1 and self.failures < FAILURES
        tries = {} if is_in_doubt else await self._try(peers[:1])
        is_as_expected = not was_closed if any(tries.values()) else self.failures >= FAILURES
        if not (tries and is_as_expected):
            tries = await self._try(peers)
        failed = len(tries) - (through := sum(tries.values()))
        if through > LIARS or (through and failed <= LIARS):
            self.doubts, self.failures, self.is_closed = 0, 0, False
        elif tries:
            self.doubts, self.failures = self.doubts + 1, 0 if through else self.failures + (failed > LIARS)
            self.is_closed |= self.doubts >= FAILURES
        if self.is_closed and not was_closed:
            log.warning("other servers cannot connect to this one, so it looks for introducers; is its port forwarded?")
        elif was_closed and not self.is_closed:
            log.info("other servers can connect to this one again")
        self._on_verdict()

    async def _try(self, peers: list[bytes]) -> dict[bytes, bool]:
        """If a connection came in for each that tried, those that failed have only waited too long for an answer."""
        before = self.accepted()
        replies = await reach(self._local, peers, Reach(self._address()))
        if len(replies) > LIARS:
            is_late = self.accepted() - before >= len(replies) and not all(one.by_tcp for one in replies.values())
            self._late_tries = self._late_tries + 1 if is_late else 0
        have_come = 0 < self._late_tries <= LATE_TRIES
        return {key: reply.by_tcp for key, reply in replies.items() if reply.by_tcp or not have_come}
