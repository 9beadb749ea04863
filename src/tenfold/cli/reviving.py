"""`tenfold revive`, for a file, a tree or the member's aliases."""

import argparse

from tenfold.cli.places import PLACE, on_grid, shown
from tenfold.cli.progress import progress_bar
from tenfold.client.api.file import File
from tenfold.client.api.grid import Grid
from tenfold.client.directory.path import GridPath
from tenfold.errors import BadInputError, TenfoldError
from tenfold.format.caps import WriteCap
from tenfold.frontends.local import open_input


def add_revive(parser: argparse.ArgumentParser) -> None:
    parser.epilog = "This gives up whatever was saved after the version that is left, even if its servers return."
    parser.add_argument("cap", metavar="CAP", nargs="?", help=f"{PLACE} (default: your list of aliases)")
    parser.add_argument("file", metavar="FILE", nargs="?", help="the content (default: what get --salvage gives)")
    parser.add_argument("-r", "-R", "--recursive", action="store_true", help="also all that you may change under CAP")
    on_grid(parser, _revive)


async def _revive(grid: Grid, arguments: argparse.Namespace) -> None:
    if arguments.recursive:
        if arguments.cap is None or arguments.file is not None:
            raise BadInputError("-r takes a CAP and no FILE")
        return await _tree(grid, grid.path(arguments.cap))
    if arguments.cap is None:
        revived = await grid.aliases.revive()
    elif arguments.file is None:
        revived = await _with_bar(await grid.open(arguments.cap))
    else:
        with open_input(arguments.file) as data, progress_bar() as progress:
            revived = await (await grid.open(arguments.cap)).revive(data, progress=progress)
    print("saved anew" if revived else "it can be read, and was left as it is")


async def _with_bar(file: File) -> bool:
    with progress_bar() as progress:
        return await file.revive(progress=progress)


async def _tree(grid: Grid, top: GridPath) -> None:
    """The walk lists a directory only after it has been revived."""
    errors: dict[GridPath, TenfoldError] = {}
    (await top.cap()).write_cap()
    async for path, entry in top.walk(on_error=errors.__setitem__):
        name = shown("/".join(path.names[len(top.names) :]) or ".")
        try:
            if any([await _with_bar(grid.file(cap)) for cap in entry.caps if isinstance(cap, WriteCap)]):
                print(f"{name}: saved anew")
        except TenfoldError as error:
            errors[path] = error
            print(f"{name}: {error}")
    if errors:
        raise next(iter(errors.values()))
