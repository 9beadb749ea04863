"""Going on when what is mounted moves to fresh keys, as when a colleague is removed from its share."""

from collections.abc import Awaitable, Callable, Iterable
from contextlib import suppress
from functools import partial
from typing import TypeVar

from tenfold.client.api.grid import Grid
from tenfold.client.directory.entry import Entry, Kind
from tenfold.client.directory.errors import PathError
from tenfold.client.directory.moves.copies import may_have_moved_out
from tenfold.client.directory.path import GridPath
from tenfold.client.directory.stored.asking import Presence, presence
from tenfold.errors import DeletedError, NotFoundError, TenfoldError
from tenfold.frontends.mount.node import Node

T = TypeVar("T")


class Heirs:
    """`place` is what was mounted."""

    def __init__(self, grid: Grid, place: GridPath) -> None:
        self._grid, self._place = grid, place
        self.on_file: Callable[[Entry, Node | None], None] = lambda *_: None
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

    async def reading(self, folder: Node, read: Callable[[], Awaitable[T]]) -> T:
        """The same, and for the root or a link also if its directory is only the original of one that left a share."""
        found = await self.following(folder, read)
        if folder.entry.counted or not may_have_moved_out(self._grid.file(folder.cap).last_seen):
            return found
        return await self.following(folder, read) if await self.follow(folder) else found

    async def follow(self, node: Node) -> bool:
        """Gives a node its fresh key, if it has one."""
        old = node.entry
        if not node.parent:
            if (top := await self._place.directory_after(old)) and node.entry is old:
                node.move_to(top)
            return node.cap != old.cap
        if not old.cap:
            return False
        named = None
        with suppress(NotFoundError, PathError):
            named = await self._named(node)
        if named and named.is_file_of(old):
            self._take_if_as(old, node, named)
        elif await presence(self._grid.file(old.cap)) is Presence.DELETED:
            is_named = named and named.is_file_of(old, has_ended=True)
            if heir := named if is_named else await self._renamed(node):
                self._take_if_as(old, node, heir, has_ended=True)
        return node.cap != old.cap

    def take(self, node: Node | None, entry: Entry, *, has_ended: bool = False) -> None:
        """Directories and open files keep their nodes, so that programs can go on working in them.

        `node` has had the entry's name, or its key `has_ended`.
        """
        if entry.was and entry.kind is Kind.FILE:
            self.on_file(entry, node if has_ended else None)
        elif node and node.kind is entry.kind is Kind.DIRECTORY and node.has_become(entry, has_ended=True):
            node.move_to(entry.but(name=node.entry.name))

    def _take_if_as(self, old: Entry, node: Node, heir: Entry, *, has_ended: bool = False) -> None:
        if node.cap == old.cap:
            self.take(node, heir, has_ended=has_ended)

    async def _renamed(self, node: Node) -> Entry | None:
        """Nothing says where another device has moved it. So this reads its directory, and then all with fresh keys."""

        def heir_among(entries: Iterable[Entry]) -> Entry | None:
            return next((entry for entry in entries if node.has_become(entry)), None)

        async def in_directory(parent: Node) -> Entry | None:
            return heir_among(await self._grid.directory(parent.cap).entries())

        async def under(top: Node) -> Entry | None:
            await self._grid.file(top.cap).stat()
            walk = self._grid.path(top.cap).walk(skip_if_gone, ahead=True)
            return heir_among([entry async for _, entry in walk])

        def skip_if_gone(_: GridPath, error: TenfoldError) -> None:
            if not isinstance(error, NotFoundError | PathError):
                raise error

        if not (node.parent and node.entry.counted and (node.view or node.kind is Kind.DIRECTORY)):
            return None
        with suppress(NotFoundError):
            if heir := await self.following(node.parent, partial(in_directory, node.parent)):
                return heir
        top = next((above for above in reversed([*node.parent.upwards()]) if above.entry.ids), None)
        if not top or node.sought_under == top.cap or not (node.view or node.named_at < node.parent.doubted_at):
            return None
        with suppress(NotFoundError):
            heir, node.sought_under = await self.following(top, partial(under, top)), top.cap
            return heir
        return None

    async def _named(self, node: Node) -> Entry | None:
        if not (parent := node.parent):
            return None
        if node.entry.grant:  # A link to a share follows only as a path passes it.
            return await (self._place / "/".join([one.entry.name for one in node.upwards()][-2::-1])).find()
        return await self.following(parent, lambda: self._grid.directory(parent.cap).get(node.entry.name))
