"""Which files are open on this device, also after they have lost their names."""

import asyncio
import contextlib
import errno
from collections.abc import AsyncIterator
from functools import partial

from tenfold.client.directory.entry import Entry, State
from tenfold.errors import NotFoundError, TenfoldError
from tenfold.format.caps import Cap
from tenfold.format.sections import Tag
from tenfold.frontends.mount.errors import os_error
from tenfold.frontends.mount.handles import OpenFile
from tenfold.frontends.mount.node import Node
from tenfold.frontends.mount.nodes import Nodes

_SAVE_WAIT_S = 2.0
"""The kernel lets nobody use a directory while one of its names is being removed."""


class OpenFiles:
    def __init__(self, nodes: Nodes) -> None:
        self._nodes = nodes
        self._grid = nodes.grid
        self._open: dict[bytes, OpenFile] = {}
        self._nameless: dict[bytes, OpenFile] = {}
        """These are kept apart, because a link to a file that was replaced leads on to its successor."""

    @contextlib.asynccontextmanager
    async def using(self, node: Node) -> AsyncIterator[OpenFile]:
        key = node.cap.index
        shared = self._nameless.get(key)
        if not (shared and (node.removed or any(handle.node is node for handle in shared.handles))):
            shared = self._open.get(key) or self._open.setdefault(key, OpenFile(key, self._grid.file(node.cap)))
        if node.writable:
            shared.file = self._grid.file(node.cap)
            if node.parent and node.entry.state is State.NEW:
                shared.make = partial(self._nodes.directory(node.parent).fill, node.entry)
        shared.users += 1
        try:
            yield shared
        except NotFoundError:
            raise os_error(errno.ESTALE) from None
        finally:
            self.leave(shared)

    @contextlib.asynccontextmanager
    async def ending(self, node: Node | None, *, is_replaced: bool) -> AsyncIterator[None]:
        """While a file loses its name. A save that landed meanwhile would pass for another device's, and be kept."""
        async with contextlib.AsyncExitStack() as stack:
            if node and node.entry.counted and node.cap.index in self._open:
                shared = await stack.enter_async_context(self.using(node))
                with contextlib.suppress(TimeoutError, TenfoldError):
                    async with asyncio.timeout(_SAVE_WAIT_S):
                        await stack.enter_async_context(shared.turn)
                    if is_replaced and shared.make:  # Only a file that has been made can become a pointer.
                        await shared.make(b"")
            yield

    def leave(self, shared: OpenFile) -> None:
        shared.users -= 1
        if not shared.users:
            del (self._nameless if shared.unlinked else self._open)[shared.key]
            if shared.timer:
                shared.timer.cancel()
            self._grid.chores.release(shared.file.cap, self.is_open)

    def is_open(self, entry: Entry) -> bool:
        """Its file, or one that it has replaced."""
        return any(cap.index in self._open or cap.index in self._nameless for cap in entry.caps)

    async def free(self, entry: Entry | None) -> None:
        """Lets the file of an entry that was removed go, as soon as it is not open."""
        if not (entry and entry.cap):
            return
        key = entry.cap.index
        ended = entry.counted and key in self._open and await self._has_ended(entry, entry.cap)
        if ended and key not in self._nameless and (shared := self._open.pop(key, None)):
            self._nameless[key], shared.unlinked = shared, True
            for handle in shared.handles:
                # A link keeps its name, which from now on leads to whatever the cap does.
                handle.node.removed |= handle.node.entry.counted
                handle.node.detach()
        self._grid.chores.release(entry.cap, self.is_open)

    async def _has_ended(self, entry: Entry, cap: Cap) -> bool:
        """Whether the content is kept only until it is closed here, or has given way to a pointer."""
        for hold in self._grid.chores.holds.values():
            if hold.row.cap == cap and hold.row.state is State.HELD:
                return entry.sole_name or bool(hold.row.replaced_at)
        with contextlib.suppress(TenfoldError):
            return bool((await self._grid.file(cap).own_header()).section(Tag.SUCCESSOR))
        return False
