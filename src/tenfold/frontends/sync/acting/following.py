"""What a folder makes sure of before it removes or replaces a file for the grid's sake.

An entry of a trash has a fingerprint of what its remover saw (`client/directory/trash/fingerprints.py`). If it differs
from that, an edit has gone with it. The remover would put it back, but may have died. So any folder that has the
version in the trash does that, instead of deleting its own.

The folder's copy may also be the last within its member's reach. It is erased only if the grid has that very version
where this member can get it: under another name, in a trash, or in history. Otherwise it goes to the bin.
A trash can be emptied, so what only that has stays as a spare copy: see `binning.py`.
"""

import asyncio
import logging
import time
from collections.abc import Awaitable, Callable, Hashable
from contextlib import suppress
from functools import partial
from typing import Any, TypeVar

from tenfold.base.waiting import ignore_failure
from tenfold.client.api.grid import Grid
from tenfold.client.directory.directory import Directory
from tenfold.client.directory.entry import Entry, Kind
from tenfold.client.directory.names import fold
from tenfold.client.directory.removal.notices import is_removed
from tenfold.client.directory.trash.fingerprints import UNKNOWN, has_new_work
from tenfold.client.directory.trash.listing import put_back
from tenfold.client.directory.trash.trashed import How, is_bound_for_trash
from tenfold.client.directory.trees.items import Item, Place
from tenfold.client.directory.trees.walking import Walk, listing, unfiled_item
from tenfold.client.write.removed import takes_no_notice
from tenfold.errors import DeletedError, NotFoundError, TenfoldError, UnavailableError
from tenfold.format import pointer
from tenfold.format.caps import Cap, VerifyCap, WriteCap
from tenfold.format.sections import Tag
from tenfold.format.statements import Header
from tenfold.frontends.sync.disk.spares import LAST_COPY, NEEDLESS, Backing, Twin
from tenfold.frontends.sync.grid.grid_tree import identity_of, node_of
from tenfold.frontends.sync.grid.remote import OutdatedError, RemoteTree
from tenfold.frontends.sync.trees import DELETED, Remote, above, name_of, parent_of
from tenfold.frontends.sync.trees import UNKNOWN as UNKNOWN_CONTENT
from tenfold.peers.kept import Lists
from tenfold.protocol.file.quorums import LIARS

log = logging.getLogger(__name__)

_T = TypeVar("_T")
_MOST_READS = 512


async def _put_back(holder: Directory, item: Item) -> None:
    await put_back(holder, item.entry)
    log.warning("%r was changed as it was deleted, so it has been put back", item.name)


def _cap_of(node: Remote) -> VerifyCap:
    """Its index is enough to ask."""
    return VerifyCap(bytes.fromhex(node.identity), directory=node.kind is Kind.DIRECTORY)


async def _header_of(grid: Grid, node: Remote) -> Header:
    return await grid.file(_cap_of(node)).own_header()


async def has_ended(grid: Grid, node: Remote) -> bool:
    """Whether it has been deleted, unshared or moved to a trash."""
    try:
        header = await _header_of(grid, node)
    except NotFoundError:
        return True
    is_trashed = is_removed(header) and not takes_no_notice(_cap_of(node), header, grid.peers.groups.roster)
    return is_trashed or pointer.is_closed(header)


async def _may_be_renamed_over(grid: Grid, node: Remote) -> bool:
    """The first file of a name then becomes a pointer. A later one is deleted, but keeps its history."""
    try:
        return bool((await _header_of(grid, node)).section(Tag.SUCCESSOR))
    except DeletedError:
        return True


def _may_have_been_conditional(item: Item) -> bool:
    """`rm -r` removes a tree whatever it has, and colleagues may go on working in that."""
    is_tree = item.entry.kind is Kind.DIRECTORY
    is_checked = item.label and item.entry.counted and item.entry.trash.fingerprint > UNKNOWN
    return bool(is_checked) and (item.how is How.EMPTIED or not is_tree)


async def _is_listed(grid: Grid, identity: str, version: bytes) -> bool:
    """Whether enough holders keep that version of the file. It takes one round trip, unlike a whole history."""
    await (lists := Lists(grid.peers, bytes.fromhex(identity))).ask(lists.holders.servers)
    offer = lists.offers.get(bytes.fromhex(version.decode()))
    listings = offer.by_server.values() if offer else ()
    is_listed = sum(listed.is_whole and not listed.is_only_held for listed in listings) > LIARS
    if not (is_listed or lists.has_quorum):
        raise UnavailableError("too few servers have said which versions they keep")
    return is_listed


async def has_version(grid: Grid, identity: str, version: bytes) -> bool:
    """As the file's current version, or in its history."""
    with suppress(NotFoundError):
        header = await grid.file(VerifyCap(bytes.fromhex(identity))).own_header()
        if header.last_change[1].hex().encode() == version and not header.section(Tag.SUCCESSOR):
            return True
    return await _is_listed(grid, identity, version)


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
            for item in filter(_may_have_been_conditional, await self._named(cap, parent_of(at), name_of(at))):
                is_edited = partial(has_new_work, self._grid, item.entry, item.since_us)
                if await self._has(item.entry, path[len(at) + 1 :], was) and await self._shared(item, is_edited):
                    with self._remote.changing(holder := self._grid.directory(cap)):
                        await self._remote.check_shared(parent_of(at), parent)
                        await self._shared(item.entry, partial(_put_back, holder, item))
                    raise OutdatedError

    async def backing(self, path: str, was: Remote) -> Backing:
        """For the version of a file that was synced at this path. It is the last copy if that cannot be told."""
        version, now = was.content.removeprefix(DELETED), self._remote.entries.get(path)
        if version in (b"", UNKNOWN_CONTENT):
            return LAST_COPY
        twin, kept = Twin(was.identity, version, int(time.time())), NEEDLESS
        with suppress(TenfoldError):
            if now and node_of(now).identity == was.identity:
                cap = now.cap
            else:
                if not (cap := self._remote.tree.cap_of(was.identity)):
                    cap, is_worthless = await self._find_removed(path, was.identity)
                    kept = Backing(is_last=False, twin=twin) if cap and not is_worthless else kept
                if cap and (await self._grid.file(cap).stat()).last_change.encode() == version:
                    return kept
                if not cap and now and await _may_be_renamed_over(self._grid, was):
                    cap = now.cap  # Its history goes back to that file, unless that is no longer listed.
            if not isinstance(cap or self._remote.top, WriteCap):
                return Backing(is_last=True, twin=twin)  # A writer may be able to get it back.
            if cap and await _is_listed(self._grid, was.identity, version):
                return kept
        return LAST_COPY

    async def _find_removed(self, path: str, identity: str) -> tuple[Cap | None, bool]:
        """Follows the path's names from the top, both through directories and through their trashes.

        Also says whether it is a scrap there.
        """
        caps, scraps = {self._remote.top}, set[Cap | None]()
        for at in reversed([path, *above(path)][:-1]):
            holders, caps = [cap for cap in caps if cap.directory], set()
            for holder in holders:
                if isinstance(holder, WriteCap):
                    items = await self._named(holder, parent_of(at), name_of(at))
                    entries = [item.entry for item in items]
                    scraps.update(item.entry.cap for item in items if item.label and item.how is How.SPENT)
                else:
                    entries = list(filter(None, await self._remote.find([(holder, name_of(at))])))
                for entry in entries:
                    if entry.cap and (entry.counted or not await self._has_ended(node_of(entry))):
                        caps.add(entry.cap)
        found = next((cap for cap in caps if identity_of(cap) == identity), None)
        return found, found in scraps

    async def _has_ended(self, link: Remote) -> bool:
        return await self._shared(link, partial(has_ended, self._grid, link))

    async def _named(self, directory: WriteCap, path: str, name: str) -> list[Item]:
        """What has that name in a directory that had this path, or in its trash."""
        listed = self._remote.tree.open.get(path)
        return (await self._shared((directory, listed), partial(self._items_in, directory))).get(name, [])

    async def _items_in(self, directory: WriteCap) -> dict[str, list[Item]]:
        """By name. A row is dropped only once it is filed, so this order misses none."""
        place, found = Place.of(directory), dict[str, list[Item]]()
        _, entries, hidden = await listing(self._grid, directory)
        named = (Item(place, directory, entry, entry.name) for entry in entries)
        unfiled = (unfiled_item(place, row) for row in hidden if is_bound_for_trash(row))
        for item in filter(None, [*named, *unfiled, *await Walk(self._grid).in_trash(place)]):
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
