"""The commands for earlier versions."""

import argparse
import json

from tenfold.cli.places import PLACE, on_grid, shown
from tenfold.cli.table import print_table
from tenfold.client.api.grid import Grid
from tenfold.client.history.revision import Revision


def add_history(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("path", metavar="PATH", help=PLACE)
    parser.add_argument("--json", action="store_true", help="print a JSON list")
    on_grid(parser, _history)


async def _history(grid: Grid, arguments: argparse.Namespace) -> None:
    file = await grid.open(arguments.path)
    async with file.snapshot() as current:
        revisions = [Revision.of(current.header, file.content_cap, grid.peers.groups.roster.cooperative)]
    if arguments.json:
        print(json.dumps(list(map(_fields, revisions))))
    else:
        print_table([("VERSION", "TIME", "AUTHOR", "SIZE"), *map(_row, revisions)])


def _fields(one: Revision) -> dict[str, object]:
    return {"version": one.version, "time": one.time.isoformat(), "author": one.author, "size": one.size}


def _row(one: Revision) -> tuple[str, ...]:
    return one.version[:12], f"{one.time.astimezone():%Y-%m-%dT%H:%M:%S}", shown(one.author), str(one.size)
