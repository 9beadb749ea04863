"""Asks many servers the same thing: how they are, for their roster, or to take a newer one."""

import asyncio
from collections.abc import AsyncIterator, Sequence
from contextlib import asynccontextmanager

from tenfold.net.host import Host
from tenfold.net.link import Links
from tenfold.protocol.messages import GetStatus, Message, Status
from tenfold.protocol.roster import Identity, ServerEntry

TIMEOUT_S = 3.0
AT_ONCE = 200


class Census:
    """Use with `contextlib.closing`."""

    def __init__(self, identity: Identity) -> None:
        self._links = Links(Host(), identity)
        self._turns = asyncio.Semaphore(AT_ONCE)

    async def ask(self, server: ServerEntry, request: Message) -> Message | None:
        """The reply, the reason why the server turned the connection away, or None."""
        async with self._turns:
            link = self._links.to(server)
            return await link.ask(request, TIMEOUT_S) or link.rejection

    async def ask_all(self, servers: Sequence[ServerEntry], request: Message) -> list[Message | None]:
        return await asyncio.gather(*(self.ask(server, request) for server in servers))

    async def statuses(self, servers: Sequence[ServerEntry]) -> list[Status | None]:
        return [reply if isinstance(reply, Status) else None for reply in await self.ask_all(servers, GetStatus())]

    def close(self) -> None:
        self._links.close()
