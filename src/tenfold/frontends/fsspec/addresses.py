"""From fsspec's paths to places on the grid."""

from collections import defaultdict

from tenfold.client.api.grid import Grid
from tenfold.client.directory.concurrency import each
from tenfold.client.directory.entry import Kind
from tenfold.client.directory.names import fold
from tenfold.client.directory.path import GridPath
from tenfold.errors import BadInputError

_PREFIX = "tmp_"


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
        if (holder := await parent.find()) and holder.cap and holder.cap.directory:
            entries = await grid.directory(holder.cap).get_each(list(places[parent].values()))
            for (path, name), entry in zip(places[parent].items(), entries, strict=True):
                if not entry:
                    found[path] = holder.cap.index, fold(name)
                elif entry.cap and entry.kind is Kind.FILE:
                    found[path] = entry.cap.index

    await each(places, look)
    return found
