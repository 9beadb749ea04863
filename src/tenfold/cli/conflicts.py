"""`tenfold conflicts`: the versions that were kept because a save may have displaced them unseen."""

import argparse

from tenfold.cli.places import PLACE, on_grid
from tenfold.client.api.grid import Grid


def add_conflicts(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("cap", metavar="CAP", help=PLACE)
    parser.add_argument("--clear", action="store_true", help="delete them, and free their space")
    on_grid(parser, _conflicts)


async def _conflicts(grid: Grid, arguments: argparse.Namespace) -> None:
    file = await grid.path(arguments.cap).file()
    if arguments.clear:
        await file.clear_conflicts()
    else:
        for cap in await file.conflicts():
            print(cap)
