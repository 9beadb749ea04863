"""Which servers have left for good, having handed everything over.

A group remembers its former holders for years, and a silent one may have any earlier version. So a leaver says that it
has none left, before it tells its volunteer so. It speaks only for itself, so a lie hides no more than silence would.
"""

import asyncio
from contextlib import suppress

from tenfold.peers.timing import LATE_S
from tenfold.protocol.wire.group_messages import Farewell
from tenfold.protocol.wire.messages import Done
from tenfold.server.membership.local import Local
from tenfold.store.store import DiskFullError, StoreError

_LEFT = b"left/"


class Farewells:
    def __init__(self, local: Local) -> None:
        self._local = local
        self._saying: asyncio.Task[None] | None = None

    def has_left(self, server: bytes) -> bool:
        return self._local.store.get_meta(_LEFT + server) is not None

    def note(self, server: bytes, *, has_left: bool) -> None:
        """One that takes a slot or offers shares is waited for again."""
        with suppress(DiskFullError, StoreError):
            self._local.store.put_meta(_LEFT + server, b"1" if has_left else None)

    def is_said(self, *, owes_nothing: bool) -> bool:
        """For a departing server. Once it owes nothing, it tells all who are in reach."""
        if not owes_nothing:
            self._saying = None
        elif not self._saying:
            self._saying = self._local.spawn(self._say())
        return bool(self._saying and self._saying.done())

    async def _say(self) -> None:
        local, roster = self._local, self._local.book.roster
        others = (key for key in roster.by_key if key != local.key and key not in roster.barred)
        await local.ask_all(others, Farewell(), Done, LATE_S)
