"""Using a file by its name while another device saves it by renaming, which deletes the file that had the name."""

from collections.abc import Awaitable, Callable
from typing import TypeVar

from tenfold.client.api.file import File
from tenfold.client.directory.entry import Entry
from tenfold.client.directory.location import Info
from tenfold.client.directory.path import GridPath
from tenfold.errors import NotFoundError

T = TypeVar("T")
F = TypeVar("F", Entry, File)


async def by_name(find: Callable[[], Awaitable[F]], use: Callable[[F], Awaitable[T]], found: F | None = None) -> T:
    """Runs `use` on what has a name, and again on what has it then if that file turns out to be gone."""
    found = found or await find()
    while True:
        try:
            return await use(found)
        except NotFoundError:
            gone, found = found, await find()
            if found.cap == gone.cap:
                raise


async def info_of(place: GridPath, entry: Entry | None = None) -> Info:
    """Its `entry` is the one that was measured."""
    return await by_name(place.entry, place.info, entry)
