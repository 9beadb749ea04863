"""When a session renews the lists of the folders that its member's links follow.

Such a folder's header has the section `LINKED` until its last link expires. A session that has read that renews after
each change that it makes to the names under it, and once a minute for the changes of others. One that came in by an
inner alias or a link cannot know what lies above, so it reads the list of links after a change. The rest pay nothing.
"""

import asyncio
from collections.abc import Awaitable, Callable, Coroutine
from contextlib import suppress
from typing import Any

from tenfold.base.waiting import wait
from tenfold.errors import TenfoldError

_GAP_S = 1.0
_RESTS = 5
"""A large folder takes long to list, so the pause after a renewal is this many times as long as it took."""
_CLOSING_S = 20.0


class Renewing:
    def __init__(
        self, renew: Callable[[], Awaitable[object]], spawn: Callable[[Coroutine[Any, Any, None]], asyncio.Task[None]]
    ) -> None:
        self._renew, self._spawn = renew, spawn
        self._is_due = self._is_closing = False
        self._wake = asyncio.Event()
        self._task: asyncio.Task[None] | None = None

    def soon(self) -> None:
        self._is_due = True
        if not self._task or self._task.done():
            self._task = self._spawn(self._run())

    async def close(self) -> None:
        """Waits for what is due."""
        self._is_closing = True
        self._wake.set()
        if self._task:
            await asyncio.wait([self._task], timeout=_CLOSING_S)

    async def _run(self) -> None:
        now, pause_s = asyncio.get_running_loop().time, _GAP_S
        while True:
            if not self._is_closing:
                self._wake.clear()
                await wait(self._wake, pause_s)
            if not self._is_due:
                return
            self._is_due, began = False, now()
            with suppress(TenfoldError):
                await self._renew()
            pause_s = max(_GAP_S, _RESTS * (now() - began))
