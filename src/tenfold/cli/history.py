"""The commands for earlier versions."""

import argparse
import json
import sys

from tenfold.admin.groups import counted
from tenfold.base.times import microseconds, show_time
from tenfold.cli.places import PLACE, TIME, VERSION, on_grid, shown
from tenfold.cli.table import print_table
from tenfold.client.api.grid import Grid
from tenfold.client.history.erasing import still_held
from tenfold.client.history.names import ELSEWHERE
from tenfold.client.history.revision import Revision
from tenfold.format.caps import WriteCap


def add_history(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("path", metavar="PATH", help=PLACE)
    what = parser.add_mutually_exclusive_group()
    what.add_argument("--json", action="store_true", help="print a JSON list")
    what.add_argument("--on", action="store_true", help="give history to a file or tree from before release 0.6.0")
    what.add_argument("--forget", action="store_true", help="erase the earlier versions of a file or tree, for good")
    what.add_argument("--forget-moved", action="store_true", help="erase only those with keys of what was moved out")
    on_grid(parser, _history)


async def _history(grid: Grid, arguments: argparse.Namespace) -> None:
    path = grid.path(arguments.path)
    if arguments.on:
        print(f"History is on. {counted(await path.start_history(), 'file')} had to be sealed again.")
    elif arguments.forget or arguments.forget_moved:
        await path.forget_history(moved=arguments.forget_moved)
        tell_what_is_held(grid)
    elif arguments.json:
        print(json.dumps(list(map(_fields, revisions := await path.history()))))
        _tell_of_gaps(revisions)
    else:
        revisions = await path.history()
        print_table([("VERSION", "TIME", "AUTHOR", "SIZE"), *map(_row, revisions)])
        _tell_of_gaps(revisions)
        if not all(isinstance(one.cap, WriteCap) for one in revisions):
            print("tenfold: only the write cap shows earlier versions", file=sys.stderr)
        elif not any(one.header.history or one.held_until for one in revisions):
            print("tenfold: this file keeps no earlier versions; 'tenfold history --on' changes that", file=sys.stderr)


def tell_what_is_held(grid: Grid) -> None:
    """After a command that erases."""
    if sentence := still_held(grid.peers):
        print(sentence, file=sys.stderr)


def _tell_of_gaps(revisions: list[Revision]) -> None:
    if times := [one.shown_time for one in revisions if one.names_unlisted]:
        print(f"tenfold: some versions from before {times[0]} are missing: lost, or given way", file=sys.stderr)
    for one in revisions:
        if one.held_until:
            print(
                f"tenfold: {one.version[:12]} is only held, until {show_time(microseconds(one.held_until))}",
                file=sys.stderr,
            )
    if others := [one.version[:12] for one in revisions if one.doubt == ELSEWHERE]:
        print(f"tenfold: only --version finds those from under another name: {' '.join(others)}", file=sys.stderr)


def _fields(one: Revision) -> dict[str, object]:
    fields = {"version": one.version, "time": one.time.isoformat(), "author": one.author, "size": one.size}
    return fields | ({"held_until": one.held_until.isoformat()} if one.held_until else {})


def _row(one: Revision) -> tuple[str, ...]:
    return one.version[:12], one.shown_time, shown(one.author), str(one.size)


def add_restore(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("path", metavar="PATH", help=f"{PLACE}, of a file or a tree")
    which = parser.add_mutually_exclusive_group(required=True)
    which.add_argument("--at", metavar="TIME", help=TIME)
    which.add_argument("--version", metavar="VERSION", help=VERSION)
    parser.add_argument("--dry-run", action="store_true", help="only list what would change")
    parser.add_argument("--partial", action="store_true", help="go on although versions from then are missing")
    on_grid(parser, _restore)


async def _restore(grid: Grid, arguments: argparse.Namespace) -> None:
    path = grid.path(arguments.path)
    if arguments.version is None:
        changes = await path.restore_to(arguments.at, dry_run=arguments.dry_run, partial=arguments.partial)
    else:
        changes = await path.restore_version(arguments.version, dry_run=arguments.dry_run)
    for action, where, detail in changes:
        print(f"{action:9}{shown(where)}" + (f" ({shown(detail)})" if detail else ""))
