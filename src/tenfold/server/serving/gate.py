"""Just after a start, members' requests wait a moment for the joins, because an answer before then would not count."""

import asyncio

from tenfold.base.waiting import wait
from tenfold.protocol.wire.messages import Commit, Look, Message, Propose, Write

LONGEST_S = 1.0


class Gate:
    def __init__(self) -> None:
        self.opened = asyncio.Event()
        self.held: set[type[Message]] = {Look, Propose, Write, Commit}
        """The requests that still have to wait for that."""

    async def run(self) -> None:
        await wait(self.opened, LONGEST_S)
        self.held.clear()
