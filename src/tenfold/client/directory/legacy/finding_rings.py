"""Finding the rings of directories that racing or dying moves could leave in release 0.3.0. See `trees/nesting.py`."""

from collections import defaultdict
from collections.abc import Iterable

from tenfold.client.directory.concurrency import each
from tenfold.client.directory.entry import Entry, Kind
from tenfold.client.directory.register import Register
from tenfold.client.directory.session import Session
from tenfold.client.directory.trees.items import Edge
from tenfold.client.directory.trees.nesting import edges_under
from tenfold.format.caps import Cap


async def leaves_a_ring(session: Session, row: Entry) -> bool:
    """Stops counting a freed directory's other names if they all lie under it. One that has moved has a better name."""
    names = await ring_of(session, row) if row.write_cap.directory and not row.mover else []
    return any([await Register(session, name).remove() for name in names])


async def ring_of(session: Session, directory: Entry) -> list[Entry]:
    """A directory's names, if they are kept alive by nothing but itself. Release 0.3.0 could leave such a ring."""
    top = directory.write_cap

    async def read() -> list[Edge]:
        edges = edges_under(session, top, passing=False)
        return [edge async for edge in edges if edge.entry.kind is Kind.DIRECTORY]

    edges = await read()
    inner = [edge.entry for edge in edges if edge.entry.cap == top]
    if not inner or top in reachable(edges, await held_from_outside(session, edges)):
        return []
    return inner if edges == await read() else []  # Directories that move while they are read can look like a ring.


async def held_from_outside(session: Session, edges: Iterable[Edge]) -> list[Cap]:
    """The directories that have other names than these."""
    names: defaultdict[Cap, list[Entry]] = defaultdict(list)
    for _, entry in edges:
        if entry.register:
            names[entry.write_cap].append(entry)
    counted = await each(names.values(), lambda seen: Register(session, seen[0]).tokens())
    return [cap for cap, tokens in zip(names, counted, strict=True) if {*tokens} - {one.token for one in names[cap]}]


def reachable(edges: Iterable[Edge], tops: Iterable[Cap]) -> set[Cap]:
    below: defaultdict[Cap, list[Cap]] = defaultdict(list)
    for holder, entry in edges:
        below[holder].append(entry.write_cap)
    found, waiting = set[Cap](), list(tops)
    while waiting:
        if (cap := waiting.pop()) not in found:
            found.add(cap)
            waiting += below[cap]
    return found
