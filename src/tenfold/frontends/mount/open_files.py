"""Which files are open on this device, also after they have lost their names.

A file that this mount removes for good, or replaces, ends on the grid at once, so other devices' saves to it fail. The
programs that have it open here go on with their pinned version, and what they write stays on this device.
"""

import asyncio
import contextlib
from collections.abc import AsyncIterator, Container, Iterator
from functools import partial
from weakref import WeakValueDictionary

from tenfold.client.directory.entry import Entry, State
from tenfold.errors import DeletedError, TenfoldError
from tenfold.format.caps import Cap, WriteCap
from tenfold.frontends.mount.handles import OpenFile
from tenfold.frontends.mount.node import Node
from tenfold.frontends.mount.nodes import Nodes


class OpenFiles:
    def __init__(self, nodes: Nodes) -> None:
        self.incomplete: set[bytes] = set()
        """The indexes of the files whose last changes here could not be saved, until they are opened for writing."""
        self._nodes = nodes
        self._grid = nodes.grid
        self._open: dict[bytes, OpenFile] = {}
        self._endings: WeakValueDictionary[bytes, asyncio.Lock] = WeakValueDictionary()

    def of(self, node: Node) -> OpenFile | None:
        """The file that a node shows, if it is open."""
        return self._open.get(self._content_cap(node).index) if self._open and node.entry.cap else None

    @contextlib.contextmanager
    def using(self, node: Node, cap: Cap | None = None) -> Iterator[OpenFile]:
        """The file that a node shows, or the one with this cap that its name leads to."""
        cap = cap or self._content_cap(node)
        if not (shared := self._open.get(cap.index)):
            shared = self._open[cap.index] = OpenFile(cap.index, self._grid.file(cap).itself())
        elif isinstance(cap, WriteCap) and shared.file.cap != cap:
            shared.file = self._grid.file(cap).itself()
        if node.writable and node.parent and node.entry.state is State.NEW and cap == node.cap:
            shared.make = partial(self._nodes.directory(node.parent).fill, node.entry)
        shared.users += 1
        try:
            yield shared
        finally:
            self.leave(shared)

    def take_fresh_key(self, entry: Entry, ended: Node | None, locked: Container[OpenFile]) -> None:
        """A lock does not pass to fresh keys, so its holder has to open the file again. See `Heirs.take`."""
        for shared in list(self._open.values()):
            nodes = {node for handle in shared.handles for node in (handle.node, handle.named)}
            is_free = shared not in locked and not shared.ranges.locks and not self.is_open(entry)
            is_as_strong = isinstance(entry.cap, WriteCap) or not isinstance(shared.file.cap, WriteCap)
            if (
                entry.cap
                and is_free
                and is_as_strong
                and any(node.has_become(entry, has_ended=node is ended) for node in nodes)
            ):
                if shared.key in self.incomplete:
                    self.incomplete.add(entry.cap.index)
                self._open[entry.cap.index] = self._open.pop(shared.key)
                shared.key, shared.file, shared.make = entry.cap.index, self._grid.file(entry.cap).itself(), None
                shared.newest = None
                for node in nodes:
                    node.move_to(node.entry.rekeyed(entry.cap if node.writable else entry.cap.read_cap()))
                for handle in shared.handles:
                    handle.view.go_on_in(shared.file)

    def leave(self, shared: OpenFile) -> None:
        shared.users -= 1
        if not shared.users:
            del self._open[shared.key]
            if shared.timer:
                shared.timer.cancel()

    def is_open(self, entry: Entry) -> bool:
        return bool(entry.cap and entry.cap.index in self._open)

    def is_incomplete(self, node: Node) -> bool:
        return bool(node.entry.cap) and self._content_cap(node).index in self.incomplete

    def _content_cap(self, node: Node) -> Cap:
        if node.view:
            return node.view.file.cap
        return node.cap if node.entry.counted else self._grid.file(node.cap).content_cap

    # ---- Losing a name ----

    @contextlib.asynccontextmanager
    async def ending(self, node: Node | None, *, is_replaced: bool) -> AsyncIterator[None]:
        """While a file loses its name, which may be its end."""
        if not (node and node.entry.counted):
            yield
            return
        cap = node.cap
        async with self._endings.setdefault(cap.index, asyncio.Lock()):
            if is_replaced and (shared := self._open.get(cap.index)) and shared.make:
                with contextlib.suppress(TenfoldError):  # Only a file that has been made can become a pointer.
                    await shared.make(b"")
            if file := (opened := self._open.get(cap.index)) and opened.file:
                was_removed, file.saves_in_trash = file.saves_in_trash, True  # As on a disk, programs here write on.
            try:
                yield
            except BaseException:
                if file:
                    file.saves_in_trash = was_removed
                raise
            finally:
                self._grid.chores.release(cap)

    async def await_ending(self, key: bytes) -> None:
        """If this mount is taking a name from the file, waits until it is known whether that ends it."""
        if ending := self._endings.get(key):
            async with ending:
                pass

    async def has_ended(self, shared: OpenFile) -> bool:
        await self.await_ending(shared.key)
        return shared.has_ended

    async def free(self, entry: Entry | None) -> None:
        """Lets the file of an entry that was removed go."""
        if not (entry and entry.cap):
            return
        shared = self._open.get(entry.cap.index)
        if shared and entry.counted and await self._was_last_name(entry, shared):
            shared.has_ended = True
            for handle in shared.handles:
                # A link keeps its name, which from now on leads to whatever the cap does.
                handle.node.removed |= handle.node.entry.counted
                handle.node.detach()
        self._grid.chores.release(entry.cap)

    async def _was_last_name(self, entry: Entry, shared: OpenFile) -> bool:
        """The row of an open file is held if it does not go to the trash."""
        chores = self._grid.chores
        for hold in list(chores.holds.values()):
            if hold.row.cap == entry.cap and hold.row.state is State.HELD:
                if entry.sole_name:
                    return True
                chores.release(entry.write_cap)
                await chores.finished(hold.directory)
        try:
            await shared.file.stat()
        except TenfoldError as error:
            return isinstance(error, DeletedError)
        return False
