"""A directory in the order in which it is shown. The last one is kept, so that a huge one is quick to page through."""

from tenfold.client.api.grid import Grid
from tenfold.client.directory.entry import Entry, Kind
from tenfold.client.directory.errors import NotDirectoryError
from tenfold.format.caps import Cap


class Listings:
    def __init__(self) -> None:
        self._last: tuple[Cap | None, str, list[Entry]] = None, "", []

    async def of(self, grid: Grid, entry: Entry) -> list[Entry]:
        """Always of the current version. Directories come first."""
        if not (entry.cap and entry.cap.directory):
            raise NotDirectoryError("that is not a folder")
        directory, (cap, version, entries) = grid.directory(entry.cap), self._last
        if cap != entry.cap or version != (await directory.file.stat()).version:
            entries, version = await directory.entries_with_version()
            entries.sort(key=lambda one: (one.kind is not Kind.DIRECTORY, one.name.casefold()))
            self._last = entry.cap, version, entries
        return entries
