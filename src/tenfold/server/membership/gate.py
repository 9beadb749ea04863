"""Just after a start, members' requests wait a moment for the joins, because an answer before then would not count."""

import asyncio
from typing import Any

from tenfold.base.waiting import wait
from tenfold.protocol.wire.messages import Commit, Look, Message, Propose, Write
from tenfold.server.serving.connection import Connection, Handler

LONGEST_S = 1.0
_COUNTED: tuple[type[Message], ...] = Look, Propose, Write, Commit


class Gate:
    def __init__(self, handlers: dict[type[Message], Handler]) -> None:
        self.opened = asyncio.Event()
        self._handlers = handlers
        self._plain = {kind: handlers[kind] for kind in _COUNTED}
        handlers.update(dict.fromkeys(_COUNTED, self._hold))

    async def run(self) -> None:
        await wait(self.opened, LONGEST_S)
        self._handlers.update(self._plain)

    async def _hold(self, peer: Connection, request: Any) -> Message:
        await self.opened.wait()
        peer.waited()
        return await self._plain[type(request)](peer, request)
