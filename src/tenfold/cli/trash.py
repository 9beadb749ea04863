"""`tenfold trash`: what has been removed in the last 30 days."""

import argparse
import asyncio
import json
import time

from tenfold.cli.history import tell_what_is_held
from tenfold.cli.places import PLACE, on_grid, shown
from tenfold.cli.several import for_each
from tenfold.client.api.grid import Grid
from tenfold.client.directory.concurrency import each
from tenfold.client.directory.entry import Kind
from tenfold.client.directory.moves.leaving import HOME
from tenfold.client.directory.path import GridPath
from tenfold.errors import BadInputError


def add_trash(parser: argparse.ArgumentParser) -> None:
    verbs = parser.add_subparsers(metavar="VERB", required=True)
    listing = verbs.add_parser("list", help="show what has been removed from a directory and from under it")
    restore = verbs.add_parser("restore", help="put back what last had a path")
    empty = verbs.add_parser("empty", help="delete for good all that 'list' shows")
    listing.add_argument("path", metavar="DIR", nargs="?", default=f"{HOME}:", help=f"{PLACE} (default: {HOME}:)")
    empty.add_argument("path", metavar="DIR", help=PLACE)
    empty.add_argument("--force", action="store_true", help="also what may have been saved to since its removal")
    listing.add_argument("--json", action="store_true", help="print one JSON list")
    restore.add_argument("paths", metavar="PATH", nargs="+", help="CAP/name or alias:name, as it was")
    restore.add_argument("--all", action="store_true", help="also all that was removed from under it, at any time")
    for verb, command in ((listing, _list), (restore, _restore), (empty, _empty)):
        on_grid(verb, command)


async def _list(grid: Grid, arguments: argparse.Namespace) -> None:
    found = await grid.path(arguments.path).trash()
    if arguments.json:
        print(json.dumps([{**vars(one), "kind": one.kind.name.lower()} for one in found]))
        return
    for one in found:
        when = time.strftime("%Y-%m-%d %H:%M", time.localtime(one.removed_ns // 10**9))
        print(f"{when} {one.size:>10} {shown(one.path)}{'/' * (one.kind is Kind.DIRECTORY)}")


async def _restore(grid: Grid, arguments: argparse.Namespace) -> None:
    async def restore(path: GridPath) -> None:
        async with making_way:  # One that brings its directory back too goes alone.
            if not found.get(path.parent):
                await path.restore(everything=arguments.all)
                found[path.parent] = True
                return
        await path.restore(everything=arguments.all)

    paths = list(dict.fromkeys(map(grid.path, arguments.paths)))
    if not (arguments.all or all(path.names for path in paths)):
        raise BadInputError("the path must end in the name of what is to be restored")
    parents, making_way = list(dict.fromkeys(path.parent for path in paths[1:])), asyncio.Lock()
    found = dict(zip(parents, map(bool, await each(parents, GridPath.find)), strict=True))
    await for_each(paths, restore)


async def _empty(grid: Grid, arguments: argparse.Namespace) -> None:
    await grid.path(arguments.path).empty_trash(force=arguments.force)
    tell_what_is_held(grid)
