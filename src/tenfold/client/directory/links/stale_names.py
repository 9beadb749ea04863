"""Hard links that have lost their names, but are still counted.

A name goes by one save, and its token leaves the register only when its row is freed. If the command dies in between,
the file's last name would seem to have company: its final removal would not end the caps, a rename over it would not
pass them on, and it could not be unshared.

So a token is listed as *ending* before its name goes. A register does not say where its names are, so whoever meets
such a token looks for its row in all that the member can reach, and frees that or files it in its trash. This is rare:
it takes a kill, a race, or a name that stays counted in the trash.
"""

import asyncio
from collections.abc import Awaitable, Callable, Iterable
from contextlib import suppress
from functools import partial

from tenfold.client.directory.background.upkeep import Upkeep
from tenfold.client.directory.concurrency import each
from tenfold.client.directory.entry import Entry, Kind, State
from tenfold.client.directory.legacy import moves as legacy_moves
from tenfold.client.directory.register import Register
from tenfold.client.directory.renames.pointing import as_they_stand
from tenfold.client.directory.session import Session
from tenfold.client.directory.stored.asking import judged
from tenfold.client.directory.stored.rows import Rows
from tenfold.client.directory.trees.items import Edge
from tenfold.client.directory.trees.walking import Walk
from tenfold.errors import NotFoundError
from tenfold.format.caps import Cap
from tenfold.format.verdict import Verdict


async def settle(session: Session, entries: Iterable[Entry], search: Callable[[], Awaitable[Walk]]) -> bool:
    """Returns False if a file is still counted under a name that the member cannot reach, and that may not be there."""
    linked = [entry for entry in entries if entry.register]
    suspects = await each(linked, lambda entry: Register(session, entry).unconfirmed())
    doubtful = [(entry, tokens) for entry, tokens in zip(linked, suspects, strict=True) if tokens]
    if not doubtful:
        return True
    reach, caps = await search(), {entry.cap for entry, _ in doubtful}
    for rows in await each(reach.versions, partial(_discard_replaced, session, caps)):
        reach.hidden += rows
    are_found = all([await _settle(session, entry, tokens, reach) for entry, tokens in doubtful])
    if reach.outage and not are_found:
        raise reach.outage
    return are_found


async def _discard_replaced(session: Session, files: set[Cap | None], directory: Cap) -> list[Edge]:
    """Finishes the moves and renames that have replaced these files there. Returns the hidden rows that this makes."""

    async def is_replaced(row: Entry) -> bool:
        if row.move:
            return bool(row.move.heir) and (await judged(session, row))[1] is Verdict.DONE
        return None in (await as_they_stand(holder, [row])).values()

    holder, made = Upkeep(session, directory), []
    with suppress(NotFoundError):
        for row in (await holder.table.stored()).entries:
            if row.cap in files and await is_replaced(row):
                made += (await holder.table.edit(partial(Rows.get, name=row.name)))[1]
    return [Edge(directory, row) for row in made if row.hidden]


async def _settle(session: Session, entry: Entry, tokens: set[int], reach: Walk) -> bool:
    rows = [edge for edge in reach.hidden if edge.entry.cap == entry.cap]
    for holder, row in rows:
        if row.state is not State.HELD and (error := await asyncio.shield(Upkeep(session, holder).give_up(row))):
            raise error
    names = [item for item in reach.items if item.entry.cap == entry.cap and item.entry.counted]
    if entry.kind is Kind.DIRECTORY:
        await legacy_moves.leave_one_name(session, names)
    missing = tokens - {item.entry.token for item in names} - {edge.entry.token for edge in rows}
    return not (missing and missing & await Register(session, entry).unconfirmed())  # They may have gone meanwhile.
