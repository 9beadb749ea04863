"""What `df` shows. Finding it out takes every server, and many programs ask only to learn the block size."""

import asyncio
import contextlib

from tenfold.base.waiting import abandon
from tenfold.client.api.usage import Usage, own_usage
from tenfold.errors import TenfoldError
from tenfold.frontends.mount.clock import NEVER, now
from tenfold.peers.peers import Peers

_FRESH_S_PER_SERVER = 0.2
"""Two seconds with ten servers, and three minutes with 900."""
_FIRST_WAIT_S, _WAIT_S = 5.0, 1.0


class Space:
    def __init__(self, peers: Peers) -> None:
        self._peers = peers
        self._known: Usage | None = None
        self._asked_at = NEVER
        self._asking: asyncio.Task[None] | None = None

    async def usage(self) -> Usage:
        """If the servers are slow, the last answer has to do, and theirs is kept for the next time."""
        due = now() - self._asked_at > _FRESH_S_PER_SERVER * len(self._peers.groups.roster.by_key)
        if due and not self._asking:
            self._asking = asyncio.create_task(self._ask())
        if self._asking:
            await asyncio.wait([self._asking], timeout=_WAIT_S if self._known else _FIRST_WAIT_S)
        return self._known or Usage(0, self._peers.identity.admission.quota_bytes)

    def close(self) -> None:
        abandon(filter(None, [self._asking]))

    async def _ask(self) -> None:
        try:
            with contextlib.suppress(TenfoldError):
                self._known = await own_usage(self._peers)
        finally:
            self._asking, self._asked_at = None, now()
