"""Finishing what a move of release 0.5.0 or older left when it was killed. Nothing new is marked this way.

Those releases moved by making a hard link and removing the old name, and stamped both entries with a `mover`. A kill
could leave the file with both names, or with one name and a hidden row whose token is still counted. Neither end says
where the other is, so that is looked for in all that the member can reach (`links/stale_names.py`).

Such a hidden row is freed. A file keeps both names, as hard links, until the move is repeated. A directory's old name
becomes a link. `strays.py` has the pointers that such a move could leave without an entry.
"""

from functools import partial

from tenfold.client.directory.background.upkeep import Upkeep
from tenfold.client.directory.entry import Entry
from tenfold.client.directory.errors import preparing
from tenfold.client.directory.register import Register, has_other_names
from tenfold.client.directory.session import Session, new_token
from tenfold.client.directory.stored.rows import Rows
from tenfold.client.directory.trees.items import Item


def is_other_end(found: Entry | None, moved: Entry) -> bool:
    """Whether a move may take this name because an earlier try has left it."""
    return bool(found and found.names_same(moved) and (found.mover or moved.mover == found.token != 0))


async def mark_unfinished(destination: Upkeep, seen: Entry) -> None:
    """For a second name that may have lost its stamp. Repeating the move then takes its place."""

    async def mark(rows: Rows) -> None:
        entry = await rows.found(seen.name, seen)
        await rows.set(entry.name, entry.but(mover=entry.mover or new_token(destination.session)))

    with preparing():
        await destination.edit(mark)


async def lives_elsewhere(session: Session, directory: Entry) -> bool:
    """Whether a mount shows this name of a directory, which has a register, as a link.

    That holds for a second name that `ln` gave it, and for one end of a move whose other end is out of reach.
    """
    register = Register(session, directory)
    if not directory.owned:
        return await has_other_names(session, directory)
    if directory.mover and (tokens := await register.left_by_old_moves()):
        key, searches = (register.file.cap, directory.token, frozenset(tokens)), session.chores.searches
        if key not in searches:
            searches[key] = await session.trash.settle_names(directory)
        if not searches[key]:
            return True
    return directory.token not in (await register.tokens() or [directory.token])


async def leave_one_name(session: Session, names: list[Item]) -> None:
    """The old name's stamp is the new one's token. The register refuses if the new name has gone meanwhile."""

    def as_link(now: Entry | None) -> Entry | None:
        is_same = now and (now.cap, now.token) == (old.entry.cap, old.entry.token)
        return now.but(owned=False, register=0, token=0, mover=0) if now and is_same else now

    ends = [item for item in names if item.entry.mover and not item.removed_us]
    for old in ends:
        for new in ends:
            if old.entry.mover == new.entry.token != old.entry.token:
                await Register(session, new.entry).confirm()
                if await Register(session, old.entry).remove_if_spare():
                    await Upkeep(session, old.holder).edit(partial(Rows.swap, key=old.entry.name, change=as_link))
