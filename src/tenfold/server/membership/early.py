"""Voting on the files that members ask for, while the rest of the group is still to be adopted.

Adopting a large group takes minutes, and with four holders away nothing can be saved until a stand-in votes. But to
answer for a file it needs only that file's past. So a stand-in whose adoption is not done at once goes into *debt*: it
notes on its disk whose slot it takes, holds the slot, and adopts each file that a member asks about before it answers.
It is a witness for those files alone. `joining.py` has the steps, and `quorum.py` says what its disk is then good for.
"""

import asyncio
from collections.abc import Awaitable, Callable

from tenfold.protocol.membership.view import Term

MOST_FILES = 1 << 16
"""A member may ask about any number of files that do not exist. Further ones wait until the group is adopted."""


class EarlyVotes:
    """They last for one term, since a start begins a new one and may be on an older disk."""

    def __init__(
        self, slot: int, term: Term, adopt: Callable[[bytes], Awaitable[bool]], on_failure: Callable[[], None]
    ) -> None:
        self.slot, self.term = slot, term
        self.adopt = adopt
        """Returns whether enough sources answered."""
        self._on_failure = on_failure
        self.holds = asyncio.Event()
        """Files are adopted while the council is told that this server holds the slot, but count only afterwards."""
        self.adopted: set[bytes] = set()
        """The files for which this server is a witness. Adopting one again would take its votes on twins back."""
        self.awaited: dict[bytes, asyncio.Task[None]] = {}

    async def catch_up(self, index: bytes) -> None:
        """If it fails, the request is answered as by any holder that is no witness, and the next one tries again."""
        if index not in self.adopted and len(self.adopted) < MOST_FILES:
            if index not in self.awaited:
                self.awaited[index] = asyncio.create_task(self._catch_up(index))
            await asyncio.wait([self.awaited[index]])

    def close(self) -> None:
        for task in self.awaited.values():
            task.cancel()

    async def _catch_up(self, index: bytes) -> None:
        try:
            if await self.adopt(index):
                await self.holds.wait()
                self.adopted.add(index)
            else:
                self._on_failure()
        finally:
            del self.awaited[index]
