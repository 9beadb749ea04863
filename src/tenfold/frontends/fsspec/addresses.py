"""From fsspec's paths to places on the grid."""

from collections import defaultdict
from collections.abc import Container, Iterable
from contextlib import suppress

from tenfold.client.api.grid import Grid
from tenfold.client.directory.concurrency import each
from tenfold.client.directory.entry import Entry, Kind
from tenfold.client.directory.errors import NotDirectoryError
from tenfold.client.directory.names import fold
from tenfold.client.directory.path import GridPath
from tenfold.errors import BadInputError
from tenfold.frontends.links import content_index

_PREFIX = "tmp_"

Slot = tuple[bytes, tuple[str, ...]]
"""A place, whichever alias or link leads to it: the last directory on the way that exists, and the names from there."""


async def place_of(grid: Grid, path: str) -> GridPath:
    """`tmp_home:x` stands for `home:tmp_x`, unless there is an alias `tmp_home`.

    DuckDB replaces a file by writing a neighbour, whose address it makes by adding that prefix after the last slash.
    In `tenfold://home:x`, the last slash comes before the alias.
    """
    place = grid.path(path)
    if isinstance(place.root, str) and place.root.startswith(_PREFIX) and len(place.names) == 1:
        aliases, meant = await grid.aliases.all(), place.root.removeprefix(_PREFIX)
        if place.root not in aliases and meant in aliases:
            return grid.path(f"{meant}:{_PREFIX}{place.name}")
    return place


def slots(trail: list[Entry], names: tuple[str, ...]) -> list[Slot]:
    """One for each step of a path, of which `trail` has the part that exists."""
    holders = [entry.cap.index for entry in trail if entry.cap]
    depths = (min(step, len(holders) - 1) for step in range(len(names)))
    return [(holders[depth], tuple(map(fold, names[depth : step + 1]))) for step, depth in enumerate(depths)]


class Targets:
    """The paths that one call writes to. A database may be replaced together with its logs."""

    def __init__(self, paths: Iterable[str] = ()) -> None:
        self._names: defaultdict[str, set[str]] = defaultdict(set)
        for path in paths:
            parent, _, name = fold(path).rpartition("/")
            self._names[parent].add(name)

    def beside(self, path: str) -> Container[str]:
        return self._names.get(fold(path).rpartition("/")[0], ())


async def check_apart(grid: Grid, targets: list[str], sources: list[str]) -> None:
    """Files are changed in place, so links must not make a target the same file as another target, or as a source."""
    if len(targets) < 2:
        return
    found = await _identities(grid, [*sources, *targets])
    taken = {found[source] for source in sources if source in found}
    for target in filter(found.__contains__, targets):
        if found[target] in taken:
            name = grid.path(target).name
            raise BadInputError(f"{name!r} is a link to another file of this copy; nothing was changed")
        taken.add(found[target])


async def _identities(grid: Grid, paths: list[str]) -> dict[str, object]:
    """Each path's file, or else the place where one would be made. Each directory is asked once."""
    places: defaultdict[GridPath, dict[str, str]] = defaultdict(dict)
    found: dict[str, object] = {}
    for path in paths:
        if (place := grid.path(path)).names:
            places[place.parent][path] = place.name

    async def look(parent: GridPath) -> None:
        with suppress(NotDirectoryError):
            trail, names = await parent.known_trail(), list(places[parent].values())
            holder = trail[-1].cap if len(trail) > len(parent.names) else None
            entries = (
                await grid.directory(holder).get_each(names) if holder and holder.directory else [None] * len(names)
            )
            for (path, name), entry in zip(places[parent].items(), entries, strict=True):
                if not entry:
                    found[path] = slots(trail, (*parent.names, name))[-1]
                elif entry.kind is Kind.FILE:
                    found[path] = await content_index(grid, entry)

    await each(places, look)
    return found
