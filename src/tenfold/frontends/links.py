"""Programs that copy or remove a tree file by file cannot see its links, so front ends must look for them."""

from contextlib import suppress
from itertools import pairwise

from tenfold.client.api.grid import Grid
from tenfold.client.directory.entry import Entry
from tenfold.client.directory.session import Session
from tenfold.errors import NotFoundError, RefusedError


async def content_index(session: Session, entry: Entry) -> bytes:
    """That of the file whose content the entry shows. A link's cap may lead on to one that has replaced its own."""
    assert entry.cap
    file = session.file(entry.cap)
    if not entry.counted:
        with suppress(NotFoundError, RefusedError):
            await file.stat()
    return file.content_cap.index


async def leads_through_a_link(grid: Grid, trail: list[Entry]) -> bool:
    """Whether any directory of the trail, after the first, has a name elsewhere too."""
    for holder, entry in pairwise(trail):
        if holder.cap and await grid.directory(holder.cap).has_other_names(entry):
            return True
    return False
