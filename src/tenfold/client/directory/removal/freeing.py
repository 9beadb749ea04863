"""The chore that frees the file of a discarded row, and then drops the row. See `removing.py`."""

import asyncio
from functools import partial

from tenfold.client.directory.background.chores import RETRY_S
from tenfold.client.directory.background.holder import Holder
from tenfold.client.directory.entry import HIDDEN, Entry, State
from tenfold.client.directory.legacy import giving_way as legacy_giving_way
from tenfold.client.directory.legacy import marks as legacy_marks
from tenfold.client.directory.legacy import renames as legacy_renames
from tenfold.client.directory.removal.births import SavedSince, how_if_young, unless_saved_since
from tenfold.client.directory.removal.removing import Before, Removal
from tenfold.client.directory.stored.rows import Rows
from tenfold.client.directory.trash.fingerprints import take_fingerprint
from tenfold.client.directory.trash.trashed import How
from tenfold.client.directory.trash.unchanged import free_unless_changed, put_back
from tenfold.errors import TenfoldError


async def free(holder: Holder, row: Entry) -> None:
    try:
        if legacy_giving_way.is_begun(row):
            return await legacy_giving_way.call_off(holder, row)
        if legacy_marks.is_half_renamed(row):  # A replaced file stays until no pointer leads to it.
            await legacy_renames.turn(holder, row)
        if row.trash.fingerprint:
            await free_unless_changed(holder.session, holder.cap, row)
        else:
            await Removal(holder.session).free(row, frozenset([holder.cap]), partial(_before_deleting, holder))
    except SavedSince:
        return await holder.edit(partial(put_back if row.trash.fingerprint else _trash_instead, row))
    except TenfoldError:
        if legacy_marks.is_half_renamed(row):
            holder.session.chores.put_off[row.name] = asyncio.get_running_loop().time() + RETRY_S
        holder.session.chores.start(holder.cap, row.name, partial(_retry, holder, row))
        raise
    holder.session.chores.put_off.pop(row.name, None)
    holder.later(row.name, lambda _: None)


def _before_deleting(holder: Holder, row: Entry) -> Before:
    return partial(unless_saved_since, row) if how_if_young(row) else legacy_renames.rescuer(holder, row)


async def _retry(holder: Holder, row: Entry) -> None:
    if await holder.session.chores.pause(holder.cap, RETRY_S):
        await free(holder, row)


async def _trash_instead(seen: Entry, rows: Rows) -> None:
    """A young file has been saved to since its removal."""
    if (row := await rows.row(seen.name)) and row.state is State.DISCARDED:
        await rows.set(row.name, None)
        entry = row.but(name=row.name.partition(HIDDEN)[0], digest=b"", sequence=0)
        entry = entry.noting(fingerprint=await take_fingerprint(rows.session, entry))
        await rows.trash(entry, how=how_if_young(row) or How.REMOVED)
