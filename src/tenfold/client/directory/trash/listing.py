"""Listing the trash of a tree, and removing what a device knows of. `trees/walking.py` finds what is there."""

from collections.abc import Awaitable, Callable
from contextlib import suppress
from dataclasses import dataclass
from functools import partial

from tenfold.client.directory.concurrency import each
from tenfold.client.directory.directory import Directory
from tenfold.client.directory.entry import Entry, Kind
from tenfold.client.directory.errors import EntryExistsError, NoSuchEntryError
from tenfold.client.directory.names import conflict_name
from tenfold.client.directory.removal import unlinking
from tenfold.client.directory.session import Session
from tenfold.client.directory.stored.asking import Presence, presence
from tenfold.client.directory.trash.expiring import expire
from tenfold.client.directory.trash.restoring import Restoring
from tenfold.client.directory.trash.trashed import How
from tenfold.client.directory.trees.items import Item, Place
from tenfold.client.directory.trees.walking import Walk, items_at, listing
from tenfold.errors import (
    ConflictError,
    NotFoundError,
    UnvouchedError,
)
from tenfold.format.caps import WriteCap
from tenfold.format.statements import Header


@dataclass(frozen=True)
class Trashed:
    """A name in the trash, as members see it."""

    path: str
    """From the directory that was asked about."""
    kind: Kind
    removed_ns: int
    size: int
    """Of a tree that was removed whole, that of all its files. Those on missing disks count as 0."""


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
        listings = [] if item.how is How.CLOSED else await each(below, partial(listing, session))
        level = [entry for _, entries, _ in listings for entry in entries]
    return headers


async def contents(session: Session, directory: WriteCap) -> list[Trashed]:
    async def describe(item: Item) -> Trashed | None:
        entry = item.entry.but(owned=True) if item.entry.trash.former_register else item.entry
        copied = await headers_of(session, item._replace(entry=entry.link_copy)) if entry.link_copy else []
        headers = copied or await headers_of(session, item._replace(entry=entry))
        if entry.counted and not headers and item.how is not How.CLOSED:
            try:
                await session.file(entry.write_cap).own_header()
            except UnvouchedError:
                pass  # It may come back with its disks.
            except NotFoundError:
                return None  # Someone has deleted it by its cap, or under another name.
        size = sum(header.size for kind, header in headers if kind is Kind.FILE)
        return Trashed(item.path, entry.kind, item.removed_us * 1000, size)

    walk = await Walk(session).through([Place.of(directory)])
    gone = await expire(session, walk)
    found = await each([item for item in walk.items if item.label and item not in gone], describe)
    return sorted(filter(None, found), key=lambda one: (one.removed_ns, one.path))


# ---- Removing what has not changed ----


async def remove_unless_changed(
    holder: Directory, entry: Entry, version: str | Callable[[], Awaitable[bool]], *, began_us: int = 0
) -> None:
    """Moves a file or a whole tree to the trash, by one save. If it has changed, it keeps its name, and this raises.

    `version` is the file's, or a function that says whether anything has changed.
    `began_us` is when this device began to remove names from under the tree, by its own clock.
    """

    async def has_changed() -> bool:
        if not isinstance(version, str):
            return await version()
        file = holder.session.file(entry.write_cap)
        now = file.last_seen if await presence(file) is Presence.EXISTS else None
        return bool(now and not now.is_as_at(version))

    async def check() -> None:
        if await has_changed():
            raise ConflictError(f"{entry.name!r} has changed")

    holder.session.chores.births.forget(entry)
    is_tree = entry.kind is Kind.DIRECTORY
    how = How.EMPTIED if is_tree and entry.counted else How.REMOVED
    recursive = is_tree or entry.sole_name
    await unlinking.remove(holder, entry.name, recursive=recursive, seen=entry, how=how, began_us=began_us, check=check)
    try:
        await check()
    except ConflictError:
        await put_back(holder, entry)
        raise


async def put_back(holder: Directory, entry: Entry) -> None:
    """Undoes the removal of one entry. If its name is in use again, it gets a conflict name."""
    items = await items_at(holder.session, Place.of(holder.cap.write_cap()))
    for item in sorted(items, key=lambda one: -one.removed_us):
        if item.label and item.entry.names_same(entry) and entry.name in (item.name, item.entry.name):
            for name in item.name, conflict_name(item.name, bytes.fromhex(entry.mark)):
                with suppress(EntryExistsError, NoSuchEntryError):  # Another session may have put it back.
                    return await Restoring(holder.session, item).put_back(holder, name)
