"""Deleting entries of the trash for good."""

import asyncio
from contextlib import suppress
from functools import partial

from tenfold.client.directory.chores import Chore
from tenfold.client.directory.concurrency import each
from tenfold.client.directory.directory import Directory
from tenfold.client.directory.entry import HIDDEN, Kind, State
from tenfold.client.directory.errors import finishing
from tenfold.client.directory.filing import ROWS_AT_ONCE
from tenfold.client.directory.legacy import marks as legacy_marks
from tenfold.client.directory.nesting import Edge
from tenfold.client.directory.removing import given_up
from tenfold.client.directory.rows import Rows
from tenfold.client.directory.session import Session
from tenfold.client.directory.trashed import Label, is_bound_for_trash
from tenfold.client.directory.walking import Item, Place, Walk
from tenfold.errors import (
    NotFoundError,
)
from tenfold.format.caps import WriteCap


async def discard(session: Session, items: list[Item], *, if_unchanged: bool = False) -> None:
    """Removes them for good, and returns once they are freed. One that is restored meanwhile is left alone.

    With `if_unchanged`, a file's row keeps its fingerprint, and only a version that has it is deleted.
    """

    async def remove(batch: list[Item], rows: Rows) -> None:
        for item in batch:
            if item.row:
                await rows.swap(item.row.name, lambda now: given_up(now) if now and is_bound_for_trash(now) else now)
            elif (now := await rows.get(item.entry.name)) and now.names_same(item.entry):
                if if_unchanged and now.counted and now.kind is Kind.FILE and not now.copy_key:
                    row = now.hide(session.peers.host.random.randbytes(4).hex(), State.DISCARDED, 0)
                    await rows.set(now.name, None)
                    await rows.renew(row.but(mode=now.mode, fingerprint=now.fingerprint))
                else:
                    await rows.remove(now)

    async def discard_in(holder: WriteCap) -> None:
        for start in range(0, len(groups[holder]), ROWS_AT_ONCE):
            freeing: list[Chore] = []
            with suppress(NotFoundError):  # It has gone with the entry above it.
                batch = groups[holder][start : start + ROWS_AT_ONCE]
                await Directory(session, holder).edit(partial(remove, batch), freeing=freeing)
            for error in filter(None, [await asyncio.shield(chore) for chore in freeing]):
                raise error

    for are_links in True, False:  # A file that went before its hard links would be copied for them.
        groups: dict[WriteCap, list[Item]] = {}
        for item in items:
            if bool(item.entry.copy_key) == are_links:
                groups.setdefault(item.edge.holder.write_cap(), []).append(item)
        await each(groups, discard_in)


async def finish_freeing(session: Session, rows: list[Edge]) -> None:
    await each(rows, lambda edge: Directory(session, edge.holder).free(edge.entry))


def half_freed(walk: Walk) -> list[Edge]:
    """The rows that an interrupted deletion has left. A replaced file's is left to its directory's next user."""
    return [
        edge
        for edge in walk.hidden
        if edge.entry.state is State.DISCARDED and not legacy_marks.is_half_renamed(edge.entry)
    ]


async def empty(session: Session, directory: WriteCap) -> None:
    walk = await Walk(session).through([Place.of(directory)])
    with finishing("only some of the trash may be emptied"):
        removed = [item for item in walk.items if item.label]
        await discard(session, [item for item in removed if item.entry.copy_key or not item.place.removed_us])
        await finish_freeing(session, [edge for edge in half_freed(walk) if _was_trash(edge, walk)])


def _was_trash(edge: Edge, walk: Walk) -> bool:
    return edge.holder in walk.places or bool(Label.split(edge.entry.name.partition(HIDDEN)[2]))
