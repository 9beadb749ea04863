"""Looking through the trash of a tree, taking things out of it, and emptying it.

Each directory has a trash of its own (see `trashed.py`), so whoever may write a directory finds what anyone has removed
from it. A tree that was removed whole is one entry there. One that was removed from the bottom up is an entry for each
name, in the trashes of directories that are now deleted, and each of those is an entry in the trash above it.
"""

import asyncio
from collections.abc import Awaitable, Callable, Iterable
from contextlib import suppress
from dataclasses import dataclass
from functools import partial
from itertools import pairwise
from typing import NamedTuple

from tenfold.client.directory.chores import Chore
from tenfold.client.directory.concurrency import each
from tenfold.client.directory.directory import Directory
from tenfold.client.directory.entry import HIDDEN, Entry, Kind
from tenfold.client.directory.errors import EntryExistsError, NoSuchEntryError, finishing, preparing
from tenfold.client.directory.filing import ROWS_AT_ONCE, dropped, file_and_drop
from tenfold.client.directory.names import fold
from tenfold.client.directory.rows import Presence, Rows, presence
from tenfold.client.directory.session import Session
from tenfold.client.directory.table import Listing, Table
from tenfold.client.directory.trashed import EARLIER, KEPT_S, Label, is_bound_for_trash, trash_cap
from tenfold.errors import ConflictError, NotFoundError, RefusedError, TenfoldError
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


class Place(NamedTuple):
    """A directory and its trash. Of one that has been deleted, only the trash is left."""

    directory: WriteCap | None
    trash: WriteCap
    names: tuple[str, ...] = ()
    removed_us: int = 0
    """When it, or a directory above it, was removed."""
    since_us: int = 0
    """The same, put right if the remover's clock was slow. Expiry counts from this."""

    @classmethod
    def of(cls, directory: WriteCap) -> "Place":
        return cls(directory, trash_cap(directory))


class Item(NamedTuple):
    """An entry of a place's trash, which has a label, or of its directory."""

    place: Place
    holder: WriteCap
    entry: Entry
    name: str
    label: Label | None = None

    @property
    def removed_us(self) -> int:
        return self.label.removed_us if self.label else self.place.removed_us

    @property
    def since_us(self) -> int:
        return max(self.label.removed_us, self.entry.ctime_ns // 1000) if self.label else self.place.since_us

    @property
    def inside(self) -> Place | None:
        cap, names = self.entry.cap, (*self.place.names, self.name)
        if not (isinstance(cap, WriteCap) and cap.directory):
            return None
        if self.label and self.label.closed:
            return Place(None, cap, names, self.removed_us, self.since_us)
        return Place(cap, trash_cap(cap), names, self.removed_us, self.since_us)


# ---- Looking ----


async def listing(session: Session, cap: WriteCap | None) -> Listing:
    """It starts no chore and waits for none. A directory that is not there is empty."""
    with suppress(NotFoundError):
        if cap:
            return await Table(session, cap).listing()
    return Listing("", [], [])


async def items_at(session: Session, place: Place) -> list[Item]:
    items = []
    if place.directory:
        _, entries, hidden = await listing(session, place.directory)
        with suppress(NotFoundError, RefusedError):  # What cannot be filed now must not hide the rest.
            await file_and_drop(session, place.directory, list(filter(is_bound_for_trash, hidden)))
        items = [Item(place, place.directory, entry, entry.name) for entry in entries]
    return items + [item for item in await in_trash(session, place) if item.name != EARLIER]


async def in_trash(session: Session, place: Place) -> list[Item]:
    """Also the entries that lead to earlier trashes, and what is in those."""
    items, trashes = [], [place.trash]
    for trash in trashes:
        for entry in (await listing(session, trash)).entries:
            if parts := Label.split(entry.name):
                items.append(Item(place, trash, entry, parts[1], parts[0]))
                if parts[1] == EARLIER and entry.counted and entry.cap not in trashes:
                    trashes.append(entry.write_cap)
    return items


async def walk(
    session: Session, places: Iterable[Place], *, links: bool = False, skipping: type[TenfoldError] = NotFoundError
) -> list[Item]:
    """All that is in these places and under them, removed or not. It enters linked directories only with `links`."""

    async def visit(place: Place) -> list[Item]:
        with suppress(skipping):
            return await items_at(session, place)
        return []

    found: list[Item] = []
    seen: set[WriteCap] = set()
    while level := {place.trash: place for place in places if place.trash not in seen}:
        seen.update(level)
        items = [item for items in await each(level.values(), visit) for item in items]
        entered = [item for item in items if item.entry.counted or (links and not item.removed_us)]
        places = [item.inside for item in entered if item.inside]
        found += items
    return found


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
        return Trashed("/".join([*item.place.names, item.name]), item.entry.kind, item.since_us * 1000, size)

    items = await unexpired(session, await walk(session, [Place.of(directory)]))
    found = await each([item for item in items if item.label], describe)
    return sorted(filter(None, found), key=lambda one: (one.removed_ns, one.path))


# ---- Restoring ----


async def find(session: Session, trail: list[Cap | None], names: tuple[str, ...]) -> Item | None:
    """What last had a path, even if it went with a directory above it. `trail` has the directories that are there."""
    places: list[Place] = []
    items: list[Item] = []
    for depth, name in enumerate(names):
        places += [Place.of(cap) for cap in trail[depth : depth + 1] if isinstance(cap, WriteCap)]
        found = await each(places, partial(items_at, session))
        items = [item for items in found for item in items if fold(item.name) == fold(name)]
        places = [item.inside for item in items if item.inside and item.entry.counted and item.removed_us]
    return max((item for item in items if item.removed_us), key=lambda item: item.removed_us, default=None)


class Restoring:
    """Of one file or tree. Each name comes back by a move, so it may be cut off at any moment, and repeated."""

    def __init__(self, session: Session, item: Item) -> None:
        self._session, self._item = session, item
        self._since_us = item.removed_us
        self._taken: list[str] = []
        self._begun = False

    async def run(self, target: Callable[[], Awaitable[Directory]]) -> None:
        """`target` finds or makes the directory that is to have the name."""
        item = self._item
        if item.inside and not item.inside.directory:
            under = await walk(self._session, [item.inside])
            times = sorted({item.removed_us, *(one.removed_us for one in under)}, reverse=True)
            ends = (later for later, earlier in pairwise(times) if later - earlier > PAUSE_US)
            self._since_us = next(ends, times[-1])
        with finishing(f"only some of {item.name!r} may be restored, so repeat the command", lambda: self._begun):
            await self._bring_back(item, await target())
        if self._taken:
            more = f" and {len(self._taken) - 1} more" * bool(self._taken[1:])
            raise EntryExistsError(f"{self._taken[0]!r}{more} stayed in the trash, because the name is in use")

    async def _bring_back(self, item: Item, target: Directory) -> None:
        inside, there = item.inside, await target.get(item.name)
        await self._drop_row(item)
        if there and there.names_same(item.entry) and there.counted == item.entry.counted:
            # Another move has yet to take its last step. Without its stamp, it can no longer be undone.
            await target.edit(partial(_unstamp, there))
            await discard(self._session, [item])
        elif not there and not (inside and not inside.directory):
            await Directory(self._session, item.holder).rename(item.entry.name, target, item.name, replace=False)
        elif inside and item.entry.counted and (not there or there.kind is Kind.DIRECTORY):
            there = there or await target.add_empty(item.name, Kind.DIRECTORY, item.entry.mode)
            self._begun = True
            await self._merge(item, inside, Directory(self._session, there.write_cap))
        else:
            return self._taken.append("/".join([*item.place.names, item.name]))
        self._begun = True

    async def _merge(self, item: Item, inside: Place, target: Directory) -> None:
        items = sorted(await items_at(self._session, inside), key=lambda one: one.removed_us)
        if inside.directory:
            wanted = {one.name: one for one in items if not one.label}
        else:
            wanted = {fold(one.name): one for one in items if one.removed_us >= self._since_us}
        await each(wanted.values(), partial(self._bring_back, target=target), 16)
        if not await items_at(self._session, inside):
            await discard(self._session, [item])

    async def _drop_row(self, item: Item) -> None:
        if item.label and item.place.directory:
            table, key = Table(self._session, item.place.directory), f"{item.name}{HIDDEN}{item.label}"
            with preparing(), suppress(NotFoundError):
                if (await table.get_each([key]))[0] != [None]:
                    await table.edit(lambda rows: rows.swap(key, dropped))


async def _unstamp(seen: Entry, rows: Rows) -> None:
    entry = await rows.found(seen.name, seen)
    await rows.set(entry.name, entry.but(mover=0))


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
            if (now := await rows.get(item.entry.name)) and now.names_same(item.entry):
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
        groups.setdefault(item.holder, []).append(item)
    await each(groups, discard_in)


def seems_due(session: Session, since_us: int) -> bool:
    return since_us + KEPT_S * 10**6 <= session.peers.host.wall_us()


async def split_by_age(session: Session, items: list[Item]) -> tuple[list[Item], list[Item]]:
    """Those that have had their 30 days, by this device's clock and by the servers', and the rest."""
    due = [item for item in items if item.since_us and seems_due(session, item.since_us)]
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


async def empty(session: Session, directory: WriteCap) -> None:
    items = await walk(session, [Place.of(directory)])
    with finishing("only some of the trash may be emptied"):
        await discard(session, [item for item in items if item.label and not item.place.removed_us])
