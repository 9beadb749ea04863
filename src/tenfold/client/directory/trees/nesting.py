"""Whether one directory lies inside another. Nothing else decides that.

A directory does not know what is above it, and a path does not say: it may start at an alias, or lead through a link.
So the answer comes from reading down from the outer one, through the names that keep a directory alive. Those in
a trash do too.

Those names must never form a ring, which would keep itself alive outside every tree. Whoever moves a directory first
marks the destination, and then reads down from the directory, through the arriving rows of open moves too. Of the rows
that would make up a ring, one is added last, and whoever added it sees all the others. A veiled row hides
where it leads, so its move is first awaited or called off.
"""

from collections.abc import AsyncGenerator, Sequence
from contextlib import aclosing, nullcontext

from tenfold.client.directory.concurrency import each
from tenfold.client.directory.entry import Entry, Kind, Role, State
from tenfold.client.directory.moves.veils import is_veiled
from tenfold.client.directory.register import Register
from tenfold.client.directory.session import Session
from tenfold.client.directory.stored import rules
from tenfold.client.directory.stored.asking import judged
from tenfold.client.directory.table import Table
from tenfold.client.directory.trash.trashed import trash_cap
from tenfold.client.directory.trees.items import Edge
from tenfold.errors import NotFoundError, vouched
from tenfold.format.caps import Cap, WriteCap
from tenfold.format.verdict import Verdict

PASSING = (State.EXPECTED, State.DISCARDED)
"""The states of rows that are about to become names, or have just ceased to be."""


def is_on(trail: Sequence[Entry], entry: Entry) -> bool:
    """Whether a path leads through the entry's file, under this name or another."""
    return any(above.cap and entry.cap and above.cap.index == entry.cap.index for above in trail)


async def lies_in(session: Session, trail: Sequence[Entry], top: Entry) -> bool:
    """Whether the end of a path is `top`, lives under it, or is reached through it."""
    if is_on(trail, top):
        return True
    end = trail[-1].cap
    return bool(top.counted and top.cap and end and await way_down(session, top.cap, end) is not None)


async def way_down(session: Session, top: Cap, end: Cap, *, passing: bool = False) -> list[Edge] | None:
    """The rows that lead from `top` to `end`, last first, if any do. With `passing`, rows in those states count too.

    So do the names that open moves would make. Only those entries have a `move`.
    """
    came_by: dict[bytes, Edge | None] = {top.index: None}
    async with aclosing(edges_under(session, top, passing=passing)) as edges:
        while end.index not in came_by:
            if not (edge := await anext(edges, None)):
                return None
            for cap in filter(None, (*edge.entry.caps, edge.entry.next_cap)):
                if cap.directory or cap.index == end.index:
                    came_by.setdefault(cap.index, edge)
    way, at = [], end
    while edge := came_by[at.index]:
        way.append(edge)
        at = edge.holder
    return way


async def edges_under(session: Session, top: Cap, *, passing: bool) -> AsyncGenerator[Edge]:
    """A level at a time. Each directory is entered once."""

    async def counts(row: Entry) -> bool:
        if row.state is State.DISCARDED and passing:  # It keeps a directory alive until its token is taken out.
            return bool(row.write_cap.directory and row.register) and row.token in await Register(session, row).tokens()
        return row.counted and (passing or row.state not in PASSING)

    async def as_it_stands(row: Entry) -> Entry | None:
        assert row.move
        is_arriving = passing and row.move.role is Role.ARRIVING
        row, verdict = await judged(session, row, final=is_arriving and row.kind is Kind.DIRECTORY and is_veiled(row))
        if not verdict:
            return row.but(move=None)
        if is_arriving and verdict is Verdict.OPEN:
            return row
        return rules.moving(row).counts_as(verdict)

    async def edges_of(cap: Cap) -> list[Edge] | None:
        try:
            with vouched() if cap in named else nullcontext():
                _, rows, hidden = await Table(session, cap).stored()
        except NotFoundError:
            return None
        moving = await each([row for row in rows if row.move], as_it_stands)
        entries = [row for row in (*(one for one in rows if not one.move), *moving) if row]
        if isinstance(cap, WriteCap) and cap not in trashes:  # It is read next, so a row that is filed is not missed.
            trashes.add(trash := trash_cap(cap))
            hidden.append(Entry.for_cap("", trash, owned=True))
        return [Edge(cap, row) for row in (*entries, *hidden) if await counts(row)]

    holders, trashes, named = {top: top}, set[Cap](), set[Cap | None]()
    level = [top] if top.directory else []
    while level:
        listings = dict(zip(level, await each(level, edges_of), strict=True))
        # One that is gone may have been unshared since its entry was read, and that then leads to its copy.
        again = dict.fromkeys(holders[cap] for cap, edges in listings.items() if edges is None and cap not in trashes)
        level = []
        for edges in (*listings.values(), *await each(again, edges_of)):
            for edge in edges or ():
                yield edge
                if edge.entry.state is State.NAMED and edge.entry.cap not in trashes and edge.holder not in trashes:
                    named.add(edge.entry.cap)
                for cap in (edge.entry.cap, edge.entry.next_cap):
                    if cap and cap.directory and cap not in holders:
                        holders[cap] = edge.holder
                        level.append(cap)
