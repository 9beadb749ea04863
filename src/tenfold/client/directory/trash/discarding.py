"""Deleting entries of the trash for good. It is the last step of expiring, giving way and emptying."""

import asyncio
from contextlib import suppress
from functools import partial

from tenfold.client.directory.background.chores import Chore
from tenfold.client.directory.concurrency import each
from tenfold.client.directory.directory import Directory
from tenfold.client.directory.entry import State
from tenfold.client.directory.legacy import marks as legacy_marks
from tenfold.client.directory.removal.removing import for_good
from tenfold.client.directory.session import Session
from tenfold.client.directory.stored.rows import Rows
from tenfold.client.directory.trash.filing import ROWS_AT_ONCE
from tenfold.client.directory.trash.trashed import is_bound_for_trash
from tenfold.client.directory.trash.unchanged import discard_judged, judge
from tenfold.client.directory.trees.items import Edge, Item
from tenfold.client.directory.trees.walking import Walk
from tenfold.errors import NotFoundError
from tenfold.format.caps import WriteCap


async def discard(session: Session, items: list[Item], *, judged_by: Walk | None = None) -> None:
    """Removes them for good, and returns once they are freed. One that is restored meanwhile is left alone.

    If they were `judged_by` a walk, what has been saved to them since their removal stays. See `unchanged.py`.
    """

    async def remove(batch: list[Item], rows: Rows) -> None:
        for item in batch:
            now = await (rows.row(item.row.name) if item.row else rows.get(item.entry.name))
            if not (now and (is_bound_for_trash(now) if item.row else now.names_same(item.entry))):
                continue
            if fingerprint := fingerprints.get(item):
                assert judged_by
                inner = [one.label.removed_us for one in (judged_by.under(item) or [])[1:] if one.label]
                await discard_judged(rows, now, fingerprint, max(inner, default=0))
            else:
                await (rows.set(now.name, for_good(now)) if item.row else rows.remove(now))

    async def judged(item: Item) -> int | None:
        return await judge(session, item.entry)

    async def discard_in(holder: WriteCap) -> None:
        for start in range(0, len(groups[holder]), ROWS_AT_ONCE):
            freeing: list[Chore] = []
            with suppress(NotFoundError):  # It has gone with the entry above it.
                batch = groups[holder][start : start + ROWS_AT_ONCE]
                await Directory(session, holder).edit(partial(remove, batch), freeing=freeing)
            for error in filter(None, [await asyncio.shield(chore) for chore in freeing]):
                raise error

    fingerprints = dict(zip(items, await each(items, judged), strict=True)) if judged_by else {}
    items = [item for item in items if fingerprints.get(item, 0) is not None]
    for are_links in True, False:  # A file that went before its hard links would be copied for them.
        groups: dict[WriteCap, list[Item]] = {}
        for item in items:
            if bool(item.entry.trash.copy_key) == are_links:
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
