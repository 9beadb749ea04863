"""What a folder makes sure of before it follows a deletion, since its copy may be the last within its member's reach.

An entry of a trash has a fingerprint of what its remover saw (`client/directory/trash/fingerprints.py`). If it differs
from that, an edit has gone with it. The remover would put it back, but may have died. So any folder that has the
version in the trash does that, instead of deleting its own.

The end of a share can look just like the deletion of its files: release 0.6.0 gives no notice of it, and files that are
saved meanwhile are spared. So a file of a share is deleted here only while the grid still has it, as in a trash.
"""

import asyncio
import logging
from collections.abc import Awaitable, Callable, Hashable
from contextlib import suppress
from functools import partial
from typing import Any, TypeVar

from tenfold.base.waiting import ignore_failure
from tenfold.client.api.grid import Grid
from tenfold.client.directory.directory import Directory
from tenfold.client.directory.entry import HIDDEN, Entry, Kind, State, stored_state
from tenfold.client.directory.errors import PathError
from tenfold.client.directory.names import fold
from tenfold.client.directory.removal.notices import is_removed
from tenfold.client.directory.stored.btree import scan
from tenfold.client.directory.trash.fingerprints import UNKNOWN, has_new_work
from tenfold.client.directory.trash.listing import put_back
from tenfold.client.directory.trash.trashed import How, is_bound_for_trash
from tenfold.client.directory.trees.walking import Item, Place, Walk, listing, unfiled_item
from tenfold.client.read.snapshot import Snapshot
from tenfold.errors import DeletedError, NotFoundError
from tenfold.format import pointer
from tenfold.format.caps import VerifyCap, WriteCap
from tenfold.format.sections import Tag
from tenfold.frontends.sync.disk.content import ChangedError
from tenfold.frontends.sync.grid.grid_tree import node_of
from tenfold.frontends.sync.grid.remote import OutdatedError, RemoteTree
from tenfold.frontends.sync.trees import DELETED, TOP, Remote, above, name_of, parent_of

log = logging.getLogger(__name__)

DELETED_FOR_GOOD = (
    "it has been deleted for good, or unshared and then moved or removed, so this copy may be the last."
    " Delete it here too, or rename it to have it saved"
)
_T = TypeVar("_T")
_MOST_READS = 512


async def _put_back(holder: Directory, item: Item) -> None:
    await put_back(holder, item.entry)
    log.warning("%r was changed as it was deleted, so it has been put back", item.name)


async def has_ended(grid: Grid, node: Remote) -> bool:
    """Whether it has been deleted, unshared or moved to a trash. Its index is enough to ask."""
    try:
        cap = VerifyCap(bytes.fromhex(node.identity), directory=node.kind is Kind.DIRECTORY)
        header = await grid.file(cap).own_header()
    except NotFoundError:
        return True
    is_own = not node.is_link and header.section(Tag.EMPTIED)  # Most likely, and its files are in its trash.
    return (is_removed(header) and not is_own) or pointer.is_closed(header)


async def _is_freeing(snapshot: Snapshot) -> bool:
    """Whether something that has lost its name in a directory is yet to be freed. Any cap will do."""
    return any(HIDDEN in key and stored_state(raw) is State.DISCARDED for key, raw in await scan(snapshot))


def _may_have_been_conditional(item: Item) -> bool:
    """`rm -r` removes a tree whatever it has, and colleagues may go on working in that."""
    is_tree = item.entry.kind is Kind.DIRECTORY
    return item.entry.counted and item.entry.fingerprint > UNKNOWN and (item.how is How.EMPTIED or not is_tree)


class Following:
    def __init__(self, remote: RemoteTree) -> None:
        self._remote, self._grid = remote, remote.grid
        self._reads: dict[Hashable, asyncio.Future[Any]] = {}

    async def check(self, path: str, was: Remote) -> None:
        """For something that the grid has lost. Raises `OutdatedError` if that removal has now been undone."""
        for at in filter(None, (path, *above(path))):
            parent = self._remote.entries.get(parent_of(at))
            if not (parent and isinstance(cap := parent.cap, WriteCap) and cap.directory):
                continue
            listed = self._remote.tree.open.get(parent_of(at))
            for item in (await self._shared((cap, listed), partial(self._removed_from, cap))).get(name_of(at), ()):
                is_edited = partial(has_new_work, self._grid, item.entry, item.since_us)
                if await self._has(item.entry, path[len(at) + 1 :], was) and await self._shared(item, is_edited):
                    with self._remote.changing(holder := self._grid.directory(cap)):
                        await self._remote.check_shared(parent_of(at), parent)
                        await self._shared(item.entry, partial(_put_back, holder, item))
                    raise OutdatedError

    async def check_not_last(self, path: str, was: Remote) -> None:
        """For a file. A row is dropped only once all under it is freed, so rows are read first."""
        shares = self._remote.shares.intersection(above(path))
        if TOP in shares:
            with suppress(NotFoundError):  # What was made for an alias is the member's own, and can be in no trash.
                shares -= {TOP} if self._remote.top in await self._shared(TOP, self._grid.aliases.tops) else set()
        if shares or was.may_be_last:
            freeing = [await self._is_freeing(share) for share in shares]
            if await has_ended(self._grid, was):
                raise PathError(DELETED_FOR_GOOD)
            if any(freeing):
                raise ChangedError("it may be being deleted for good")

    async def _is_freeing(self, share: str) -> bool:
        if not ((entry := self._remote.entries.get(share)) and entry.cap):
            raise ChangedError
        with self._remote.doubting(node_of(entry).identity):
            return await self._grid.chores.looks.look(self._grid.file(entry.cap), "freeing", _is_freeing)

    async def _removed_from(self, directory: WriteCap) -> dict[str, list[Item]]:
        """By name. A row is dropped only once it is filed, so this order misses none."""
        place, found = Place.of(directory), dict[str, list[Item]]()
        _, _, hidden = await listing(self._grid, directory)
        rows = filter(is_bound_for_trash, hidden)
        for item in [*(unfiled_item(place, row) for row in rows), *await Walk(self._grid).in_trash(place)]:
            if item and _may_have_been_conditional(item):
                found.setdefault(fold(item.name), []).append(item)
        return found

    async def _has(self, removed: Entry, inside: str, was: Remote) -> bool:
        """Whether it has that very version, at this path under it."""
        try:
            entry = await (self._grid.path(removed.write_cap) / inside).find() if inside else removed
            if not entry or node_of(entry).identity != was.identity:
                return False
            if inside or entry.kind is not Kind.FILE:
                return True
            return (await self._grid.file(removed.write_cap).stat()).last_change.encode() == was.content.removeprefix(
                DELETED
            )
        except DeletedError:
            return False

    async def _shared(self, what: Hashable, read: Callable[[], Awaitable[_T]]) -> _T:
        """Steps that run together share one. So do all that follow one removal, unless it fails."""

        def forget(done: asyncio.Future[_T]) -> None:
            if not isinstance(what, Item) or done.cancelled() or done.exception():
                self._reads.pop(what, None)

        if what not in self._reads:
            self._reads = dict(list(self._reads.items())[-_MOST_READS:])
            ignore_failure(task := asyncio.ensure_future(read()))
            self._reads[what] = task
            task.add_done_callback(forget)
        result: _T = await asyncio.shield(self._reads[what])
        return result
