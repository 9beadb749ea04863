"""Just after a start, members' requests wait a moment for the joins, because an answer before then would not count."""

import asyncio
from collections.abc import Awaitable
from typing import Any

from tenfold.base.waiting import wait
from tenfold.protocol.wire.messages import Message
from tenfold.server.serving.connection import Connection, Handler

LONGEST_S = 1.0


class Gate:
    def __init__(self) -> None:
        self.opened = asyncio.Event()

    async def run(self) -> None:
        await wait(self.opened, LONGEST_S)

    def before(self, handler: Handler) -> Handler:
        async def hold(peer: Connection, request: Any) -> Message:
            await self.opened.wait()
            return await handler(peer, request)

        def handle(peer: Connection, request: Any) -> Awaitable[Message]:
            return (handler if self.opened.is_set() else hold)(peer, request)

        return handle
