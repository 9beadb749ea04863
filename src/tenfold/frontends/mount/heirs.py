"""Going on when what is mounted moves to fresh keys, as when a colleague is removed from its share."""

from collections.abc import Awaitable, Callable
from contextlib import suppress
from typing import TypeVar

from tenfold.client.api.grid import Grid
from tenfold.client.directory.entry import Entry, Kind
from tenfold.client.directory.errors import PathError
from tenfold.client.directory.path import GridPath
from tenfold.errors import DeletedError, NotFoundError
from tenfold.frontends.mount.node import Node

T = TypeVar("T")


class Heirs:
    """`place` is what was mounted."""

    def __init__(self, grid: Grid, place: GridPath) -> None:
        self._grid, self._place = grid, place
        self.on_file: Callable[[Entry], None] = lambda _: None
        """See `OpenFiles.take_fresh_key`."""

    async def following(self, folder: Node, step: Callable[[], Awaitable[T]]) -> T:
        """Repeats a step on a node that has moved. One that says "deleted" has changed nothing."""
        while True:
            cap = folder.cap
            try:
                return await step()
            except DeletedError:
                if folder.cap == cap and not await self.follow(folder):
                    raise

    async def follow(self, folder: Node) -> bool:
        """Gives a node its fresh key, if it has one."""
        old = folder.entry
        if folder.parent:
            with suppress(NotFoundError, PathError):
                if (entry := await self._named(folder)) and folder.entry is old:
                    self.take(folder, entry)
        elif (top := await self._place.directory_after(old)) and folder.entry is old:
            folder.move_to(top)
        return folder.cap != old.cap

    def take(self, node: Node | None, entry: Entry) -> None:
        """Directories and open files keep their nodes, so that programs can go on working in them."""
        if entry.was and entry.kind is Kind.FILE:
            self.on_file(entry)
        elif node and node.kind is entry.kind is Kind.DIRECTORY and node.has_become(entry):
            node.move_to(entry)

    async def _named(self, node: Node) -> Entry | None:
        if not (parent := node.parent):
            return None
        if node.entry.grant:  # A link to a share follows only as a path passes it.
            return await (self._place / "/".join([one.entry.name for one in node.upwards()][-2::-1])).find()
        return await self.following(parent, lambda: self._grid.directory(parent.cap).get(node.entry.name))
