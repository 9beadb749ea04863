"""Emptying a trash: all its entries expire at once.

So it deletes each only as it was removed. A save may have come since, before the notice (`removal/notices.py`), and the
member cannot know of that. Such an entry gets its name back, and one that cannot be read stays. The error names both.
Only `force` deletes those too, for a member who has been told.
"""

from contextlib import suppress
from functools import partial

from tenfold.client.directory.concurrency import each
from tenfold.client.directory.entry import HIDDEN, State
from tenfold.client.directory.errors import finishing
from tenfold.client.directory.links.removed_links import held_back, warn_of_lasting_caps
from tenfold.client.directory.removal.removing import for_good
from tenfold.client.directory.session import Session
from tenfold.client.directory.stored.asking import Presence, presence
from tenfold.client.directory.stored.rows import Rows
from tenfold.client.directory.table import Table
from tenfold.client.directory.trash.discarding import discard, finish_freeing, half_freed
from tenfold.client.directory.trash.expiring import bring_back, is_worked_in
from tenfold.client.directory.trash.trashed import Label
from tenfold.client.directory.trees.items import Edge, Item
from tenfold.client.directory.trees.walking import Walk, listing
from tenfold.errors import ConflictError, OutcomeUnknownError, RefusedError, TenfoldError, UnavailableError
from tenfold.format.caps import WriteCap

_REPEATS = 5
_NAMES_SHOWN = 5


class _OvertakenError(Exception):
    pass


class SavedInTrashError(ConflictError):
    def __init__(self, paths: list[str]) -> None:
        super().__init__(
            "the trash is emptied, but what may have been saved to since its removal is restored instead:"
            f" {', '.join(map(repr, sorted(paths)[:_NAMES_SHOWN]))}{', ...' * (len(paths) > _NAMES_SHOWN)};"
            " 'tenfold rm --final' deletes it"
        )


async def empty(session: Session, directory: WriteCap, *, force: bool = False) -> None:
    """An entry may have gone since it was seen, or have been saved to at the last moment. A new walk tells which."""
    restored: list[str] = []
    for number in range(_REPEATS):
        with suppress(_OvertakenError):
            await _empty(session, directory, restored, is_repeat=bool(number), force=force)
            if restored:
                raise SavedInTrashError(restored)
            return
    raise OutcomeUnknownError("only some of the trash is emptied, since its entries keep changing; repeat the command")


async def _empty(session: Session, directory: WriteCap, restored: list[str], *, is_repeat: bool, force: bool) -> None:
    async def sort(item: Item) -> None:
        try:
            if await is_worked_in(session, item):
                if not item.place.directory:
                    raise ConflictError("its directory is gone")
                wanted.add(item)
        except TenfoldError as error:
            kept[item] = _staying(item, error)

    walk = await Walk(session).despite_moves(directory)
    wanted, kept = set[Item](), dict[Item, TenfoldError]()
    await each([item for item in walk.items if item.label and not force], sort)
    removed = [item for item in walk.items if item.label and (item.entry.trash.copy_key or not item.place.removed_us)]
    under = {item: walk.under(item) or [item] for item in removed}
    returning = [item for item in removed if wanted.intersection(under[item])]
    removed = [item for item in removed if wanted.isdisjoint(under[item])]
    held: dict[Item, TenfoldError] = {item: kept[one] for item in removed for one in under[item] if one in kept}
    held |= await held_back(session, walk, [item for item in removed if item not in held])
    await warn_of_lasting_caps(session, walk, going := [item for item in removed if item not in held])
    with finishing("only some of the trash may be emptied"):
        await discard(session, going, judged_by=None if force else walk)
        left = [edge for edge in half_freed(walk) if _was_trash(edge, walk)]
        await finish_freeing(session, await each(left, partial(_unjudged, session)) if force else left)
        await each({edge.holder: None for edge in left}, session.chores.finished)  # Those drop the rows.
        for item in returning:
            try:
                restored += await _restore(session, walk, item, wanted)
            except RefusedError as error:  # Far over quota, there is no room for its name.
                held[item] = _staying(item, error)
        if (
            {*returning} - {*held}
            or any(edge.entry.trash.fingerprint for edge in left)
            or await _any_stays(session, going)
        ):
            raise _OvertakenError
    for reason in held.values():
        with finishing(f"the trash is emptied but for {len(held)} of its entries", lambda: is_repeat or bool(going)):
            raise reason
    with finishing("only some of the trash may be emptied"):
        walk.check_settled()


def _staying(item: Item, error: TenfoldError) -> TenfoldError:
    kind = UnavailableError if isinstance(error, UnavailableError) else RefusedError
    return kind(f"{item.path!r} may have been saved to since its removal, so it takes 'trash empty --force': {error}")


async def _unjudged(session: Session, edge: Edge) -> Edge:
    """A row that was expiring is to be freed whatever has been saved to it."""

    async def insist(rows: Rows) -> None:
        if (now := await rows.row(row.name)) and now.state is State.DISCARDED:
            return await rows.set(row.name, row)
        raise _OvertakenError

    if (row := for_good(edge.entry)) != edge.entry:
        await Table(session, edge.holder).edit(insist)
    return Edge(edge.holder, row)


async def _restore(session: Session, walk: Walk, top: Item, wanted: set[Item]) -> list[str]:
    """From the top down, all that leads to a wanted entry. Returns the paths of those."""
    items = [item for item in walk.under(top) or [top] if item.label]
    for item in items:
        if wanted.intersection(walk.under(item) or [item]):
            await bring_back(session, item)
    return [item.path for item in items if item in wanted]


async def _any_stays(session: Session, items: list[Item]) -> bool:
    """What was saved to at the last moment is back in its trash. A directory may have been restored, with its own."""
    directories = [session.file(item.entry.write_cap) for item in items if item.inside and item.entry.counted]
    if Presence.EXISTS in await each(directories, presence):
        return True
    keys = {(item.edge.holder, item.edge.entry.name) for item in items}
    holders = list({holder.write_cap(): None for holder, _ in keys})
    listings = await each(holders, lambda holder: listing(session, holder))
    return any(
        (holder, row.name) in keys and row.state is not State.DISCARDED
        for holder, (_, entries, hidden) in zip(holders, listings, strict=True)
        for row in entries + hidden
    )


def _was_trash(edge: Edge, walk: Walk) -> bool:
    return edge.holder in walk.places or bool(Label.split(edge.entry.name.partition(HIDDEN)[2]))
