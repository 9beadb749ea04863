"""Keeping the files that only a directory's conflict names.

A twin may have given a new file its name, while the version that won still expects it. That row is then not given up
as abandoned until the conflict is cleared.
"""

from tenfold.client.api.conflicts import Conflicts
from tenfold.client.directory.entry import HIDDEN, Entry, State
from tenfold.client.directory.session import Session
from tenfold.client.directory.stored.btree import scan
from tenfold.client.read.snapshot import Snapshot
from tenfold.client.write.draft import Draft
from tenfold.format.caps import Cap
from tenfold.format.conflicts import names_in
from tenfold.format.sections import Tag


class Contested(Exception):
    pass


async def check_uncontested(session: Session, directory: Cap, row: Entry, draft: Draft) -> None:
    """For the edit that would discard a row. The same save may be the one that keeps the twin."""

    async def check(twin: Snapshot) -> None:
        entries = (Entry.parse(key, raw, directory.read_cap()) for key, raw in await scan(twin) if HIDDEN not in key)
        if any(entry.cap and entry.cap.index == row.write_cap.index for entry in entries):
            raise Contested

    if row.state is State.EXPECTED:
        for twin in draft.displaced:
            await check(twin)
        for cap in await Conflicts(directory, session.file).caps(names_in(draft.sections.get(Tag.CONFLICTS, b""))):
            await session.file(cap).look(check)
