"""Deleting entries of the trash for good."""

import asyncio
from contextlib import suppress
from functools import partial

from tenfold.client.directory.background.chores import Chore
from tenfold.client.directory.concurrency import each
from tenfold.client.directory.directory import Directory
from tenfold.client.directory.entry import HIDDEN, State
from tenfold.client.directory.errors import finishing
from tenfold.client.directory.legacy import marks as legacy_marks
from tenfold.client.directory.links.removed_links import held_back, warn_of_lasting_caps
from tenfold.client.directory.removal.removing import for_good
from tenfold.client.directory.session import Session
from tenfold.client.directory.stored.asking import Presence, presence
from tenfold.client.directory.stored.rows import Rows
from tenfold.client.directory.trash import into_history
from tenfold.client.directory.trash.filing import ROWS_AT_ONCE
from tenfold.client.directory.trash.trashed import Label, is_bound_for_trash
from tenfold.client.directory.trash.unchanged import discard_judged, judge
from tenfold.client.directory.trees.items import Edge, Item
from tenfold.client.directory.trees.walking import Walk
from tenfold.errors import NotFoundError, OutcomeUnknownError
from tenfold.format.caps import WriteCap

_REPEATS = 5


class _OvertakenError(Exception):
    pass


async def discard(session: Session, items: list[Item], *, judged_by: Walk | None = None, guarded: bool = False) -> None:
    """Removes them for good, and returns once they are freed. One that is restored meanwhile is left alone.

    If they were `judged_by` a walk, what has been saved to them since their removal stays. See `unchanged.py`.
    If they are also `guarded`, their versions stay, or else the files themselves. See `into_history.py`.
    """

    async def remove(batch: list[Item], rows: Rows) -> None:
        for item in batch:
            now = await (rows.row(item.row.name) if item.row else rows.get(item.entry.name))
            if not (now and (is_bound_for_trash(now) if item.row else now.names_same(item.entry))):
                continue
            if (fingerprint := fingerprints.get(item)) and guarded:
                await into_history.begin(rows, now, fingerprint)
            elif fingerprint:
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


async def empty(session: Session, directory: WriteCap) -> None:
    """An entry that was expiring or giving way may have gone since it was seen, or be back. A new walk tells which."""
    for number in range(_REPEATS):
        with suppress(_OvertakenError):
            return await _empty(session, directory, is_repeat=bool(number))
    raise OutcomeUnknownError("only some of the trash is emptied, since its entries keep expiring; repeat the command")


async def _empty(session: Session, directory: WriteCap, *, is_repeat: bool) -> None:
    walk = await Walk(session).despite_moves(directory)
    removed = [item for item in walk.items if item.label and (item.entry.trash.copy_key or not item.place.removed_us)]
    held = await held_back(session, walk, removed)
    await warn_of_lasting_caps(session, walk, going := [item for item in removed if item not in held])
    with finishing("only some of the trash may be emptied"):
        await discard(session, going)
        await each([edge for edge in half_freed(walk) if _was_trash(edge, walk)], partial(_free_for_good, session))
        directories = [session.file(item.entry.write_cap) for item in going if item.inside and item.entry.counted]
        if Presence.EXISTS in await each(directories, presence):  # It may have been restored, with its own trash.
            raise _OvertakenError
    for refusal in held.values():
        with finishing(f"the trash is emptied but for {len(held)} of its entries", lambda: is_repeat or bool(going)):
            raise refusal
    with finishing("only some of the trash may be emptied"):
        walk.check_settled()


async def _free_for_good(session: Session, edge: Edge) -> None:
    holder, row = Directory(session, edge.holder), for_good(edge.entry)

    async def insist(rows: Rows) -> None:
        if (now := await rows.row(row.name)) and now.state is State.DISCARDED:
            return await rows.set(row.name, row)
        raise _OvertakenError

    if row != edge.entry:
        await holder.table.edit(insist)
    await holder.free(row)


def _was_trash(edge: Edge, walk: Walk) -> bool:
    return edge.holder in walk.places or bool(Label.split(edge.entry.name.partition(HIDDEN)[2]))
