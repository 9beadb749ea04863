"""The pointers that a killed move of release 0.5.0 left without an entry. See `moves.py` here.

That release gave the new name its pointers only after it had dropped the old one. Meanwhile the old name's hidden row
had them in its `digest`. If that row is freed, they are listed in a directory whose key follows from their file's. They
go on leading to the file, and are deleted with it unless its entry takes them in.
"""

from contextlib import suppress

from tenfold.client.directory.entry import Entry
from tenfold.client.directory.register import Register
from tenfold.client.directory.session import Session
from tenfold.client.directory.stored.rows import Rows
from tenfold.client.directory.table import Table
from tenfold.errors import NotFoundError, RefusedError
from tenfold.format import pointer
from tenfold.format.caps import WriteCap
from tenfold.format.crypto import tagged_hash


def strays_cap(cap: WriteCap) -> WriteCap:
    return WriteCap(tagged_hash("strays", cap.body), directory=True)


async def strays_of(session: Session, cap: WriteCap) -> dict[WriteCap, int]:
    """Each with its turn. One that leads elsewhere has reached an entry after all. Raises if none was ever listed."""
    found = {}
    for stray in (await Table(session, strays_cap(cap)).listing()).entries:
        with suppress(NotFoundError):
            header = await session.file(stray.write_cap).own_header()
            if pointer.successor(header, stray.write_cap) == cap:
                found[stray.write_cap] = pointer.turn_of(header)
    return found


async def keep_strays(session: Session, row: Entry) -> bool:
    """For a row that is being freed. Returns whether its pointers belong to the other end of a move, and so stay."""

    async def add(rows: Rows) -> None:
        for cap in pointers:
            await rows.set(cap.index.hex(), Entry.for_cap(cap.index.hex(), cap))

    if row.mover and row.digest:
        pointers = Entry.parse("-", row.digest, row.write_cap).pointers
    elif row.pointers and row.register and not row.turning and await Register(session, row).left_by_old_moves():
        pointers = row.pointers
    else:
        return False
    with suppress(NotFoundError, RefusedError):  # Then only their space is lost.
        await Table(session, strays_cap(row.write_cap)).make_and_edit(add)
    return True
