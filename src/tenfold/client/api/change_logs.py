"""Giving a directory its change log (`client/directory/hints/change_log.py`), and finding that."""

from contextlib import suppress

from tenfold.client.api.file import File
from tenfold.client.api.masked_caps import CHANGE_LOG, masked, revealed
from tenfold.client.directory.hints.change_log import EMPTY, change_log_cap
from tenfold.client.directory.path import GridPath
from tenfold.client.directory.session import Session
from tenfold.client.write.draft import Draft
from tenfold.errors import TenfoldError
from tenfold.format.caps import Cap, ReadCap, WriteCap
from tenfold.format.sections import Tag


def log_of(directory: File) -> ReadCap | None:
    """As of the directory's version that was last read."""
    section = directory.latest.header.section(Tag.CHANGE_LOG) if directory.latest else b""
    return revealed(CHANGE_LOG, section, directory.cap)


async def provide_log(grid: Session, directory: Cap) -> ReadCap | None:
    """None if it has none, and this cap cannot make one."""

    async def point(draft: Draft) -> None:
        draft.sections[Tag.CHANGE_LOG] = masked(CHANGE_LOG, log.cap.read_cap().body, directory)
        draft.modified_us = draft.base.modified_ns // 1000

    await (file := grid.file(directory)).stat()
    if not log_of(file) and isinstance(directory, WriteCap):
        await (log := grid.file(change_log_cap(directory))).create(EMPTY, None, new_key=False, history=False)
        await file.edit(point)
    return log_of(file)


async def cap_for_reader(grid: Session, place: GridPath, *, force: bool = False) -> Cap:
    """A reader's synced folder cannot make the log by which it would hear of changes."""
    if (cap := await place.read_cap(force=force)).directory:
        with suppress(TenfoldError):  # Without one, changes only take longer.
            await provide_log(grid, (await place.file()).cap)
    return cap
