"""Taking a name that something else may have, without erasing that."""

from collections.abc import AsyncIterator
from contextlib import asynccontextmanager, nullcontext, suppress
from typing import IO

from tenfold.client.directory.directory import Directory, Upload
from tenfold.client.directory.entry import Entry
from tenfold.client.directory.errors import EntryExistsError
from tenfold.client.directory.path import GridPath
from tenfold.errors import TenfoldError
from tenfold.frontends.webdav.errors import log


@asynccontextmanager
async def rewound(content: IO[bytes]) -> AsyncIterator[IO[bytes]]:
    content.seek(0)
    yield content


async def create(holder: Directory, upload: Upload, *, replace: bool) -> tuple[Entry, bool]:
    """Also says whether the name was free. A file that has got it meanwhile takes the upload as its next version."""
    with suppress(EntryExistsError) if replace else nullcontext():
        return await holder.create_one(upload, replace=False), True
    return await holder.create_one(upload._replace(keep_cap=True), replace=True), False


@asynccontextmanager
async def vacated(place: GridPath, old: Entry) -> AsyncIterator[None]:
    """Moves `old` to the trash, so that the block can rename something to its place. If that fails, it comes back."""
    await place.pinned(old.mark).remove(recursive=True)
    try:
        yield
    except TenfoldError:
        try:
            if not await place.find():
                await place.restore()
        except TenfoldError as error:
            log.warning("%r was not replaced, and is still in the trash: %s", old.name, error)
        raise
