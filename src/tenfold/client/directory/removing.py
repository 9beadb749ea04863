"""Removing entries and freeing their space.

A file loses its name before it is deleted, so a race with a move never deletes a file that has a name. A directory is
deleted first, and only at the version that was seen empty, so a racing add is either refused or seen.
"""

from contextlib import suppress
from typing import TYPE_CHECKING

from tenfold.client.directory.concurrency import each
from tenfold.client.directory.entry import Entry
from tenfold.client.directory.errors import NotEmptyError
from tenfold.client.directory.table import Rows, Table
from tenfold.errors import ConflictError, NotFoundError, TenfoldError
from tenfold.format.caps import Cap

if TYPE_CHECKING:
    from tenfold.client.api.grid import Grid

BATCH_ENTRIES = 256
PASSES = 3
"""How often a recursive removal empties a directory that someone keeps adding to."""


async def delete_file(grid: "Grid", entry: Entry) -> None:
    """Frees the file of an entry that was removed, unless it may have another name."""
    if entry.cap and entry.owns_file:
        with suppress(NotFoundError):
            await grid.file(entry.cap).delete()


async def unlink(grid: "Grid", table: Table, entries: list[Entry], *, free: bool) -> list[Entry]:
    """Removes the entries that still name what they did, and returns them. One that cannot be freed is put back."""

    async def remove(rows: Rows) -> list[Entry]:
        removed = []
        for seen in entries:
            if (entry := await rows.get(seen.name)) and entry.names_same(seen):
                await rows.set(entry.name, None)
                removed.append(entry)
        return removed

    async def delete(entry: Entry) -> None:
        try:
            await delete_file(grid, entry)
        except TenfoldError as error:
            errors.append(error)
            with suppress(TenfoldError):
                await table.swap(entry.name, lambda newer: newer or entry)

    errors: list[TenfoldError] = []
    removed = await table.edit(remove)
    if free:
        await each(removed, delete)
    if errors:
        raise errors[0]
    return removed


async def require_empty(grid: "Grid", cap: Cap, name: str) -> None:
    with suppress(NotFoundError):
        if (await grid.file(cap).stat()).size:
            raise NotEmptyError(f"the directory {name!r} is not empty")


async def delete_directory(grid: "Grid", cap: Cap, name: str, *, recursive: bool) -> None:
    """Deletes a directory and, with `recursive`, whatever has its only name under it."""
    stack, passes = [(cap, name)], {cap.index: 0}
    while stack:
        cap, name = stack[-1]
        table = Table(grid.file(cap))
        try:
            stat = await table.file.stat()
            if not stat.size:
                await table.file.delete(if_version=stat.version)
                stack.pop()
                continue
            passes[cap.index] += 1
            if not recursive or passes[cap.index] > 2 * PASSES:
                raise NotEmptyError(f"the directory {name!r} is not empty")
            entries = await table.entries()
            below = {e.cap.index: (e.cap, e.name) for e in entries if e.cap and e.cap.directory and e.sole_name}
            # A directory is visited twice: first to go down into those under it, then to remove its entries.
            if unseen := [index for index in below if index not in passes]:
                passes.update(dict.fromkeys(unseen, 0))
                stack += [below[index] for index in unseen]
                continue
            for start in range(0, len(entries), BATCH_ENTRIES):
                await unlink(grid, table, entries[start : start + BATCH_ENTRIES], free=True)
        except ConflictError:
            continue
        except NotFoundError:
            stack.pop()
