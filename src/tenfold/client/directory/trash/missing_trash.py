"""Telling a trash that was never made from one that is on missing disks.

Servers that have lost their disks cannot say which it is, and a trash that is begun then would outrank the old one when
they return. So a directory's header says that it has a trash, from the save that drops its first filed row.
"""

from contextlib import suppress

from tenfold.client.directory.session import Session
from tenfold.client.directory.shortages.overdraft import making
from tenfold.client.directory.trash.trashed import trash_cap
from tenfold.errors import BygoneError, NotFoundError, UnavailableError, UnvouchedError
from tenfold.format.caps import WriteCap
from tenfold.format.sections import Tag


async def check_never_made(session: Session, directory: WriteCap) -> None:
    """For a directory whose trash has given `UnvouchedError`."""
    if await _is_marked(session, directory):
        raise BygoneError("the directory's trash", "'tenfold revive -r'")


async def has_trash(session: Session, directory: WriteCap) -> bool:
    try:
        await session.file(trash_cap(directory)).stat()
    except NotFoundError as error:
        if isinstance(error, UnvouchedError):
            await check_never_made(session, directory)
        return False
    return True


async def begin_anew(session: Session, directory: WriteCap) -> bool:
    """Gives up a trash of which no trace is left. Returns whether there was one."""
    file = session.file(trash_cap(directory))
    try:
        await file.stat()
    except UnvouchedError:
        if await _is_marked(session, directory):
            return await making(lambda sections: file.create(b"", None, new_key=False, sections=sections))
    except UnavailableError:
        pass  # What is left of it is revived like any file.
    return False


async def _is_marked(session: Session, directory: WriteCap) -> bool:
    with suppress(NotFoundError):
        return bool((await session.file(directory).own_header()).section(Tag.TRASH))
    return False
