"""Listing the trash of a tree, taking things out of it, and emptying it. `walking.py` finds what is there."""

import asyncio
from collections.abc import Awaitable, Callable
from contextlib import suppress
from dataclasses import dataclass
from functools import partial
from itertools import pairwise

from tenfold.client.directory import moving
from tenfold.client.directory.asking import Presence, is_unmade, presence
from tenfold.client.directory.chores import Chore
from tenfold.client.directory.concurrency import each
from tenfold.client.directory.directory import Directory
from tenfold.client.directory.entry import HIDDEN, Entry, Kind, State
from tenfold.client.directory.errors import EntryExistsError, NoSuchEntryError, NotEmptyError, finishing, preparing
from tenfold.client.directory.filing import ROWS_AT_ONCE, dropped, file_rows
from tenfold.client.directory.names import fold
from tenfold.client.directory.nesting import Edge
from tenfold.client.directory.register import has_other_names
from tenfold.client.directory.removing import given_up
from tenfold.client.directory.rows import Rows
from tenfold.client.directory.session import Session
from tenfold.client.directory.table import Table
from tenfold.client.directory.trashed import KEPT_S, Label, is_bound_for_trash
from tenfold.client.directory.unsharing import Name, call_off
from tenfold.client.directory.walking import Item, Place, Walk, items_at, listing
from tenfold.errors import (
    ConflictError,
    NotFoundError,
    OutcomeUnknownError,
    TenfoldError,
    UnavailableError,
    UnvouchedError,
)
from tenfold.format.caps import Cap, WriteCap
from tenfold.format.statements import Header

PAUSE_US = 300 * 10**6
"""Removals with no longer pause between them are restored together."""


@dataclass(frozen=True)
class Trashed:
    """A name in the trash, as members see it."""

    path: str
    """From the directory that was asked about."""
    kind: Kind
    removed_ns: int
    size: int
    """Of a tree that was removed whole, that of all its files."""


# ---- Looking ----


async def headers_of(session: Session, item: Item) -> list[tuple[Kind, Header]]:
    """Those of the files and directories that go with an entry, apart from what is in their trashes."""

    async def header(entry: Entry) -> tuple[Kind, Header] | None:
        with suppress(NotFoundError):
            return entry.kind, await session.file(entry.write_cap).own_header()
        return None

    headers: list[tuple[Kind, Header]] = []
    level, seen = [item.entry], {item.holder}
    while level := list({entry.cap: entry for entry in level if entry.counted and entry.cap not in seen}.values()):
        seen.update(entry.write_cap for entry in level)
        headers += filter(None, await each(level, header))
        below = [entry.write_cap for entry in level if entry.kind is Kind.DIRECTORY]
        listings = [] if item.label and item.label.closed else await each(below, partial(listing, session))
        level = [entry for _, entries, _ in listings for entry in entries]
    return headers


async def contents(session: Session, directory: WriteCap) -> list[Trashed]:
    async def describe(item: Item) -> Trashed | None:
        headers = await headers_of(session, item)
        if item.entry.counted and not headers and not (item.label and item.label.closed):
            return None  # Someone has deleted it by its cap.
        size = sum(header.size for kind, header in headers if kind is Kind.FILE)
        return Trashed("/".join([*item.place.names, item.name]), item.entry.kind, item.removed_us * 1000, size)

    items = await unexpired(session, (await Walk(session).through([Place.of(directory)])).items)
    found = await each([item for item in items if item.label], describe)
    return sorted(filter(None, found), key=lambda one: (one.removed_ns, one.path))


# ---- Restoring ----


async def find(session: Session, trail: list[Cap | None], names: tuple[str, ...]) -> tuple[Item, int] | None:
    """What last had a path, even if it went with a directory above it. `trail` has the directories that are there.

    Nothing is taken out of a directory that still has another name. The answer is then that directory itself, so it
    also says how many of the names it stands for.
    """
    places: dict[Place, tuple[Item, int] | None] = {}
    found: list[tuple[Item, tuple[Item, int] | None]] = []
    for depth, name in enumerate(names):
        places |= {Place.of(cap): None for cap in trail[depth : depth + 1] if isinstance(cap, WriteCap)}
        items = [item for items in await each(places, partial(items_at, session)) for item in items]
        found = [(item, places[item.place]) for item in items if item.removed_us and fold(item.name) == fold(name)]
        places = {}
        for item, outer in found:
            if item.inside and item.entry.counted and item.entry.cap not in trail[depth + 1 : depth + 2]:
                is_shared = await has_other_names(session, item.entry)
                places[item.inside] = outer or ((item, depth + 1) if is_shared else None)
    for item, outer in sorted(found, key=lambda one: one[0].removed_us, reverse=True):
        if not await _is_deleted(session, item):
            return outer or (item, len(names))
    return None


async def _is_deleted(session: Session, item: Item) -> bool:
    """As by its cap."""
    if not item.entry.counted or (item.label and item.label.closed):
        return False
    return await presence(session.file(item.entry.write_cap)) is Presence.DELETED


class Restoring:
    """Of one file or tree. Each name comes back by a move, so it may be cut off at any moment, raced and repeated."""

    def __init__(self, session: Session, item: Item) -> None:
        self.begun = False
        """Some name has changed."""
        self._session, self._item = session, item
        self._since_us = item.removed_us
        self._taken: list[str] = []

    async def run(self, target: Callable[[], Awaitable[Directory]]) -> None:
        """`target` finds or makes the directory that is to have the name."""
        item = self._item
        await self._file(item)
        if item.inside and not item.inside.directory:
            self._since_us = item.entry.mtime_ns // 1000 or await self._note_beginning(item.inside)
        with finishing(f"only some of {item.name!r} may be restored, so repeat the command", lambda: self.begun):
            await self._bring_back(item, await target())
        if self._taken:
            more = f" and {len(self._taken) - 1} more" * bool(self._taken[1:])
            message = f"{self._taken[0]!r}{more} stayed in the trash, because the name is in use"
            raise (
                OutcomeUnknownError(f"the rest is restored, but {message}") if self.begun else EntryExistsError(message)
            )

    async def _note_beginning(self, inside: Place) -> int:
        """When the removal of a tree from the bottom up began. A repeat could not tell from what is left."""
        item, under = self._item, await Walk(self._session).through([inside])
        times = sorted({item.removed_us, *(one.removed_us for one in under.items)}, reverse=True)
        since_us = next((later for later, earlier in pairwise(times) if later - earlier > PAUSE_US), times[-1])

        def noted(now: Entry | None) -> Entry | None:
            return now and now.but(mtime_ns=now.mtime_ns or since_us * 1000)

        with preparing():
            now, _, _ = await Table(self._session, item.holder).edit(lambda rows: rows.swap(item.entry.name, noted))
        return now.mtime_ns // 1000 if now else since_us

    async def _bring_back(self, item: Item, target: Directory) -> None:
        if item.holder == target.cap:  # The directory that has it is back.
            return
        await self._file(item)
        await self._drop_row(item)
        for left in reversed(range(moving.ATTEMPTS)):
            try:
                return await self._try(item, target)
            except (EntryExistsError, NoSuchEntryError, NotFoundError, ConflictError):  # Another restore may be at it.
                there = await target.get(item.name)
                if (
                    there
                    and there.names_same(item.entry)
                    and not await moving.look(self._holder(item), item.entry.name)
                ):
                    return None
                if not left:
                    raise

    async def _try(self, item: Item, target: Directory) -> None:
        inside, entry, there = item.inside, item.entry, await target.get(item.name)
        if there and there.names_same(entry) and entry.counted >= there.counted:
            # It is the other end of an unfinished move, or a link. The removed entry takes its place.
            if not there.mover:
                await moving.mark_unfinished(target, there)
        elif there or (inside and not inside.directory):
            if not (inside and entry.counted and await self._may_merge(entry, there)):
                return self._taken.append("/".join([*item.place.names, item.name]))
            if not there:
                there = await target.make(target.new_entry(item.name, Kind.DIRECTORY, entry.mode), overdraw=True)
                self.begun = True
            return await self._merge(item, inside, Directory(self._session, there.write_cap))
        if entry.next_cap:
            await call_off(Name(self._holder(item), entry))
        await self._holder(item).rename(entry.name, target, item.name, replace=False)
        self.begun = True

    async def _may_merge(self, entry: Entry, there: Entry | None) -> bool:
        if there and not (isinstance(there.cap, WriteCap) and there.cap.directory):
            return False
        return not await has_other_names(self._session, entry)

    async def _merge(self, item: Item, inside: Place, target: Directory) -> None:
        items = sorted(await items_at(self._session, inside), key=lambda one: one.removed_us)
        if inside.directory:
            wanted = {one.name: one for one in items if not one.label}
        else:
            items = [one for one in items if one.removed_us >= self._since_us]
            deleted = await each(items, partial(_is_deleted, self._session))
            wanted = {fold(one.name): one for one, is_deleted in zip(items, deleted, strict=True) if not is_deleted}
        await each(wanted.values(), partial(self._bring_back, target=target), 16)
        if await items_at(self._session, inside):
            return
        if not inside.directory:
            with suppress(UnvouchedError):  # The entry stays, since the disks that return may have more.
                await is_unmade(self._session.file(inside.trash))
                await discard(self._session, [item])
            return
        with suppress(NoSuchEntryError, NotFoundError, NotEmptyError, ConflictError):  # Its cap may still be in use.
            await self._holder(item).remove(item.entry.name, seen=item.entry, final=True, wait=True)

    async def _file(self, item: Item) -> None:
        """Only an entry of a trash can be moved. This raises what has kept it from getting there."""
        if item.row and item.place.directory:
            with preparing():
                await file_rows(self._session, item.place.directory, [item.row])

    async def _drop_row(self, item: Item) -> None:
        if item.label and item.place.directory:
            table, key = Table(self._session, item.place.directory), f"{item.name}{HIDDEN}{item.label}"
            with preparing(), suppress(NotFoundError):
                if (await table.get_each([key]))[0] != [None]:
                    kept, _, _ = await table.edit(lambda rows: rows.swap(key, dropped))
                    if kept:
                        raise NoSuchEntryError(f"{item.name!r} has just been deleted for good")

    def _holder(self, item: Item) -> Directory:
        return Directory(self._session, item.holder)


async def remove_unless_changed(holder: Directory, entry: Entry, version: str) -> None:
    """Moves a file to the trash. If it has been saved since `version`, it keeps its name, and this is a conflict."""
    session, file = holder.session, holder.session.file(entry.write_cap)

    async def has_changed() -> bool:
        now = file.last_seen if await presence(file) is Presence.EXISTS else None
        return bool(now and version not in (now.version, now.last_change))

    async def here() -> Directory:
        return holder

    if not await has_changed():
        session.chores.births.forget(entry)
        await holder.remove(entry.name, seen=entry)
        if not await has_changed():
            return
        for item in await items_at(session, Place.of(holder.cap.write_cap())):
            if item.label and item.entry.names_same(entry):
                with suppress(EntryExistsError, NoSuchEntryError):
                    await Restoring(session, item).run(here)
    raise ConflictError(f"{entry.name!r} has changed")


# ---- Emptying ----


async def discard(session: Session, items: list[Item]) -> None:
    """Removes them for good, and returns once they are freed. One that is restored meanwhile is left alone."""

    async def remove(batch: list[Item], rows: Rows) -> None:
        for item in batch:
            if item.row:
                await rows.swap(item.row.name, lambda now: given_up(now) if now and is_bound_for_trash(now) else now)
            elif (now := await rows.get(item.entry.name)) and now.names_same(item.entry):
                await rows.remove(now)

    async def discard_in(holder: WriteCap) -> None:
        for start in range(0, len(groups[holder]), ROWS_AT_ONCE):
            freeing: list[Chore] = []
            with suppress(NotFoundError):  # It has gone with the entry above it.
                batch = groups[holder][start : start + ROWS_AT_ONCE]
                await Directory(session, holder).edit(partial(remove, batch), freeing=freeing)
            for error in filter(None, [await asyncio.shield(chore) for chore in freeing]):
                raise error

    groups: dict[WriteCap, list[Item]] = {}
    for item in items:
        groups.setdefault(item.edge.holder.write_cap(), []).append(item)
    await each(groups, discard_in)


def seems_due(session: Session, since_us: int) -> bool:
    return since_us + KEPT_S * 10**6 <= session.peers.host.wall_us()


async def split_by_age(session: Session, items: list[Item]) -> tuple[list[Item], list[Item]]:
    """Those that have had their 30 days, by this device's clock and by the servers', and the rest."""
    due = [item for item in items if item.since_us and seems_due(session, item.since_us)]
    servers_us = None
    with suppress(UnavailableError):
        servers_us = await session.servers_clock.now_us(due[0].holder.index) if due else None
    due = [item for item in due if servers_us and item.since_us + KEPT_S * 10**6 <= servers_us]
    gone = set(due)
    return due, [item for item in items if item not in gone]


async def unexpired(session: Session, items: list[Item]) -> list[Item]:
    """Frees the others, or leaves that for later."""
    due, left = await split_by_age(session, items)
    with suppress(TenfoldError):
        await discard(session, [item for item in due if item.label])
    return left


async def finish_freeing(session: Session, rows: list[Edge]) -> None:
    await each(rows, lambda edge: Directory(session, edge.holder).free(edge.entry))


def half_freed(walk: Walk) -> list[Edge]:
    """The rows that an interrupted deletion has left. A replaced file's is left to its directory's next user."""
    return [
        edge
        for edge in walk.hidden
        if edge.entry.state is State.DISCARDED and not (edge.entry.replaced_at or edge.entry.turning)
    ]


async def empty(session: Session, directory: WriteCap) -> None:
    walk = await Walk(session).through([Place.of(directory)])
    with finishing("only some of the trash may be emptied"):
        await discard(session, [item for item in walk.items if item.label and not item.place.removed_us])
        await finish_freeing(session, [edge for edge in half_freed(walk) if _was_trash(edge, walk)])


def _was_trash(edge: Edge, walk: Walk) -> bool:
    return edge.holder in walk.places or bool(Label.split(edge.entry.name.partition(HIDDEN)[2]))
