"""Opening the rings of directories that racing or dying moves could leave in release 0.3.0. See `trees/nesting.py`."""

import asyncio
from collections.abc import AsyncIterator, Mapping
from contextlib import suppress
from typing import NamedTuple

from tenfold.client.directory.background.chores import Chore
from tenfold.client.directory.directory import Directory
from tenfold.client.directory.entry import Entry
from tenfold.client.directory.errors import EntryExistsError, NoSuchEntryError
from tenfold.client.directory.legacy.finding_rings import reachable, ring_of
from tenfold.client.directory.session import Session
from tenfold.client.directory.stored.rows import Rows
from tenfold.client.directory.trash.trashed import trash_cap
from tenfold.client.directory.trees.items import Edge
from tenfold.client.directory.trees.nesting import way_down
from tenfold.format.caps import Cap, WriteCap


class Dropped(NamedTuple):
    """A directory that was in no tree."""

    cap: Cap
    name: str
    """What it is now called in the haven. Empty if it could not be put there."""


async def open_rings(
    session: Session, listings: Mapping[Cap, list[Entry]], haven: Cap | None
) -> AsyncIterator[Dropped]:
    """A directory with a name outside itself loses those inside. A ring with no such name is given one in the `haven`.

    `listings` are the entries of all the directories to look at, outermost first.
    """
    trashes = {trash_cap(cap.write_cap()) for cap in listings}  # A name there is no substitute for one in use.
    edges = [
        Edge(holder, entry)
        for holder, entries in listings.items()
        if holder not in trashes
        for entry in entries
        if entry.counted and isinstance(entry.cap, WriteCap) and entry.cap.directory
    ]
    await _drop_inner_names(session, edges)
    # Only an alias or a link leads into a ring that has dropped out, so it was listed before one of its holders.
    order = {cap: at for at, cap in enumerate(listings)}
    for holder, entry in [edge for edge in edges if order.get(edge.entry.write_cap, len(order)) <= order[edge.holder]]:
        cap = entry.write_cap
        if Edge(holder, entry) in edges and holder in reachable(edges, [cap]) and await ring_of(session, entry):
            if not haven or haven in reachable(edges, [cap]):
                yield Dropped(cap, "")
                continue
            named = await _name_again(Directory(session, haven), Directory(session, holder), entry)
            edges[edges.index(Edge(holder, entry))] = Edge(haven, named)
            await _drop_inner_names(session, edges)
            yield Dropped(cap, named.name)


async def _drop_inner_names(session: Session, edges: list[Edge]) -> None:
    for outer in [edge for edge in edges if edge.entry.register]:
        below = reachable(edges, [outer.entry.write_cap])
        if outer.holder not in below and outer in edges:
            for inner in [edge for edge in edges if edge.entry.cap == outer.entry.cap and edge.holder in below]:
                with suppress(NoSuchEntryError):  # Someone has moved or removed one of the two meanwhile.
                    await _drop(session, inner, outer)
                edges.remove(inner)


async def _drop(session: Session, inner: Edge, outer: Edge) -> None:
    async def found(rows: Rows, seen: Entry) -> Entry:
        now = await rows.found(seen.name, seen)
        if now.token != seen.token:
            raise NoSuchEntryError
        return now

    async def keep(rows: Rows) -> None:
        """Without its stamp, no move that is under way takes this name."""
        await rows.set(outer.entry.name, (await found(rows, outer.entry)).but(mover=0))

    async def drop(rows: Rows) -> None:
        await rows.remove(await found(rows, inner.entry))

    if await way_down(session, outer.entry.write_cap, inner.holder) is not None:
        freeing: list[Chore] = []
        await Directory(session, outer.holder).edit(keep)
        await Directory(session, inner.holder).edit(drop, freeing=freeing)
        await asyncio.wait(freeing)


async def _name_again(haven: Directory, holder: Directory, entry: Entry) -> Entry:
    with suppress(EntryExistsError):
        await holder.rename(entry.name, haven, entry.name, replace=False)
        return entry
    name = f"{entry.name[:60]} ({haven.session.peers.host.random.randbytes(4).hex()})"
    await holder.rename(entry.name, haven, name, replace=False)
    return entry.but(name=name)
