"""`tenfold sync`: a local folder that is kept the same as a directory."""

import argparse
import asyncio
import logging
import sys
import time
from collections.abc import Iterator
from pathlib import Path

import msgspec

from tenfold.base import system
from tenfold.base.tasks import until_one_ends
from tenfold.cli.options import folder
from tenfold.cli.places import PLACE, on_grid, shown
from tenfold.client.api.grid import Grid
from tenfold.errors import BadInputError
from tenfold.frontends.sync.running import sync, sync_once
from tenfold.frontends.sync.status import Status, read_status

MOST_LINES = 20
"""Of each kind. `--json` gives all."""


def add_sync(parser: argparse.ArgumentParser) -> None:
    parser.usage = "%(prog)s PATH FOLDER [--once] [--home FOLDER]\n       %(prog)s --status FOLDER [--json]"
    parser.add_argument("place", nargs="?", metavar="PATH", help=f"the directory: {PLACE}")
    parser.add_argument("folder", nargs="?", type=_folder, metavar="FOLDER", help="the local folder; made if need be")
    parser.add_argument("--once", action="store_true", help="make one pass and exit")
    parser.add_argument(
        "--status", type=_folder, metavar="FOLDER", help="show what is waiting, what conflicted and what failed"
    )
    parser.add_argument("--json", action="store_true", help="with --status or --once, print that as JSON")
    on_grid(parser, _sync)
    connected = parser.get_default("run")

    def run(arguments: argparse.Namespace) -> object:
        if arguments.status and not (arguments.place or arguments.once):
            _show(read_status(arguments.status), arguments)
            return 0
        if arguments.status or not arguments.folder:
            raise BadInputError("give either PATH and FOLDER, or --status FOLDER (see 'tenfold sync --help')")
        return connected(arguments)

    parser.set_defaults(run=run)


def _folder(text: str) -> Path:
    if not text:  # As from a variable that is not set.
        raise argparse.ArgumentTypeError("the folder's name is empty")
    return folder(text)


async def _sync(grid: Grid, arguments: argparse.Namespace) -> int:
    def announce() -> None:
        print(f"Syncing {top}. Ctrl-C stops.", flush=True)

    logging.basicConfig(format="tenfold: %(message)s")
    place, top = grid.path(arguments.place), arguments.folder.resolve()
    if top.exists() and not top.is_dir():
        raise BadInputError(f"{top} is not a folder")
    if top.is_relative_to(arguments.home.resolve()):
        raise BadInputError(f"{top} is part of this device's own folder, which has its keys")
    if not arguments.once:
        stop = asyncio.Event()
        system.on_stop_signals(stop.set)
        await until_one_ends(sync(grid, place, top, announce), stop.wait())
        return 0
    status, code = await sync_once(grid, place, top)
    if arguments.json:
        _show(status, arguments)
    else:
        for line in _details(status):
            print(line, file=sys.stderr)
    return code


def _show(status: Status, arguments: argparse.Namespace) -> None:
    if arguments.json:
        return print(msgspec.json.encode(status).decode())
    state = "not all synced" if status.waiting or status.problems else "all synced"
    since = time.strftime("%Y-%m-%d %H:%M", time.localtime(status.time_s))
    running = "running" if status.running else f"not running; this is from {since}"
    print(f"{status.files} file{'s' * (status.files != 1)}, {state} ({running})", *_details(status), sep="\n")


def _details(status: Status) -> Iterator[str]:
    kinds = {
        "waiting": [f"{shown(path or '.')}: {what}" for path, what in status.waiting.items()],
        "conflict": list(map(shown, status.conflicts)),
        "failed": [f"{shown(path or '.')}: {shown(why)}" for path, why in status.problems.items()],
    }
    for kind, lines in kinds.items():
        more = [f"and {len(lines) - MOST_LINES} more"] if len(lines) > MOST_LINES else []
        yield from (f"{kind:9}{line}" for line in lines[:MOST_LINES] + more)
