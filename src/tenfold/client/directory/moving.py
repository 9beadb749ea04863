"""Renaming an entry.

Within a directory that is one edit. Between two it is four, because no save spans two files:

1. Mark the source with a fresh token.
2. Add the entry, with the token, to the destination.
3. Remove the source, but only if it still has that token.
4. Clear the token at the destination.

The entry has a name at every moment, and two after a crash between steps 2 and 3. So removing a marked entry never
deletes its file, and a move that finds another's token gives up ownership for good. A move of a directory also clears
the tokens above its destination, so two directories that are moved into each other at once cannot both leave the tree.
"""

from collections.abc import Awaitable, Callable
from contextlib import suppress
from itertools import pairwise
from typing import TYPE_CHECKING

from tenfold.client.directory.entry import Entry, Kind
from tenfold.client.directory.errors import (
    EntryExistsError,
    IsDirectoryError,
    NoSuchEntryError,
    NotDirectoryError,
    PathError,
)
from tenfold.client.directory.table import Change, Rows, Table
from tenfold.errors import ConflictError, OutcomeUnknownError, TenfoldError

if TYPE_CHECKING:
    from tenfold.client.api.grid import Grid

ATTEMPTS = 3


def displace(old: Entry | None, new: Entry, *, replace: bool) -> Entry | None:
    """Checks that `new` may take the place of `old`. Returns the entry that then has no use."""
    if old is None or (old.cap and new.cap and old.cap.index == new.cap.index and (replace or old.mover)):
        return None
    if not replace or old.kind is new.kind is Kind.DIRECTORY:
        raise EntryExistsError(f"{old.name!r} already exists")
    if old.kind is Kind.DIRECTORY:
        raise IsDirectoryError(f"{old.name!r} is a directory")
    if new.kind is Kind.DIRECTORY:
        raise NotDirectoryError(f"{old.name!r} is not a directory")
    return old


def disowned(entry: Entry | None) -> Entry | None:
    """The entry as one name among several, with any move of it called off."""
    return entry and entry.but(owned=False, mover=0)


async def move_within(table: Table, name: str, new_name: str, *, replace: bool) -> Entry | None:
    async def rename(rows: Rows) -> Entry | None:
        entry = found(await rows.get(name), name)
        if name == new_name:
            return None
        displaced = displace(await rows.get(new_name), entry, replace=replace)
        await rows.set(name, None)
        await rows.set(new_name, disowned(entry) if entry.mover else entry)
        return displaced

    return await table.edit(rename)


async def move_between(
    source: Table,
    name: str,
    destination: Table,
    new_name: str,
    *,
    replace: bool,
    token: int,
    clear_the_way: Callable[[Entry], Awaitable[None]],
) -> Entry | None:
    def mark(old: Entry | None) -> Entry:
        entry = found(old, name)
        return entry.but(owned=entry.sole_name, mover=token)

    def add(old: Entry | None) -> Entry:
        displace(old, moving, replace=replace)
        return moving

    def if_mine(change: Callable[[Entry], Entry | None]) -> Change:
        return lambda old: change(old) if old and old.mover == token else old

    unmark = if_mine(lambda entry: entry.but(mover=0))
    moving = mark(await source.swap(name, mark))
    try:
        if moving.kind is Kind.DIRECTORY:
            await clear_the_way(moving)
        replaced = await destination.swap(new_name, add)
    except TenfoldError as error:
        if not isinstance(error, OutcomeUnknownError):
            with suppress(TenfoldError):
                await source.swap(name, unmark)
        raise
    try:
        left = await source.swap(name, if_mine(lambda _: None))
        alone = left is not None and left.mover == token
        await destination.swap(new_name, unmark if alone else if_mine(disowned))
    except TenfoldError as error:
        raise OutcomeUnknownError(f"{name!r} has its new name, but may still have the old one too: {error}") from error
    if not alone:
        raise ConflictError(f"{name!r} was moved or changed by someone else meanwhile; it is under its new name too")
    return displace(replaced, moving, replace=True)


async def clear_the_way(
    grid: "Grid", trail: Callable[[], Awaitable[list[Entry]]], destination: Table, directory: Entry
) -> None:
    """Returns once the trail to the destination has been read with no move under way on it.

    Calling a move off is not enough, because it may have finished in the meantime.
    """
    for _ in range(ATTEMPTS):
        entries = await trail()
        if any(above.cap == directory.cap for above in entries):
            raise PathError(f"{directory.name!r} cannot be moved into itself")
        marked = [(holder.cap, above.name) for holder, above in pairwise(entries) if above.mover and holder.cap]
        if not marked and entries[-1].cap == destination.file.cap:
            return
        for holder, name in marked:
            await Table(grid.file(holder)).swap(name, disowned)
    raise ConflictError("someone else is moving the destination")


def found(entry: Entry | None, name: str) -> Entry:
    if entry is None:
        raise NoSuchEntryError(f"{name!r} does not exist")
    return entry
