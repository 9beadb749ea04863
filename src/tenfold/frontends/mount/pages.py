"""The kernel's caches of an open file: one for each node, although several nodes may share a view."""

import asyncio
from collections.abc import Iterable

from tenfold.frontends.mount.channel import Channel
from tenfold.frontends.mount.handles import Handle
from tenfold.frontends.mount.node import Node


class Pages:
    def __init__(self, channel: Channel) -> None:
        self._channel = channel
        self._dropping: set[asyncio.Task[None]] = set()

    async def drop(self, nodes: Iterable[Node]) -> None:
        """The kernel first sends what programs have written to their mappings. So the file's turn must be free."""
        for node in dict.fromkeys(nodes):
            await self._channel.invalidate(node.id)

    async def note_change(self, handle: Handle, offset: int, length: int, *, wait: bool) -> None:
        """Drops what the other nodes of the handle's view have of a range. A length of 0 reaches to the end.

        The kernel may keep a page locked until its write is answered. Two writes that each waited for the other's page
        would never end, so a write does not wait while another is in progress here. The next lock waits instead.
        """
        alone = not self._dropping
        for node in handle.shared.nodes_on(handle.view):
            if node is not handle.node:
                self._dropping.add(task := asyncio.create_task(self._channel.invalidate(node.id, offset, length)))
                task.add_done_callback(self._dropping.discard)
        if wait and alone:
            await self.settle()

    async def settle(self) -> None:
        if self._dropping:
            await asyncio.wait(self._dropping)
