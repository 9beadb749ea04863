"""`tenfold alias`: short names that keep caps out of shell history and process lists."""

import argparse
import getpass
import json
import sys
from contextlib import suppress

from tenfold.cli.places import PLACE, on_grid, shown
from tenfold.client.api.grid import Grid
from tenfold.config.text import decode_text
from tenfold.format.caps import Cap
from tenfold.frontends.local import STANDARD, open_input

MAX_PASTED_BYTES = 1 << 16
ACCESS = {"w": "write", "r": "read", "v": "verify"}


def add_alias(parser: argparse.ArgumentParser) -> None:
    verbs = parser.add_subparsers(metavar="VERB", required=True)
    create = verbs.add_parser("create", help="make a new directory and name it")
    add = verbs.add_parser("add", help="name a file or directory that exists")
    remove = verbs.add_parser("remove", help="forget a name, keep the file, and print its cap")
    listing = verbs.add_parser("list", help="show the names, without their caps")
    for verb in (create, add, remove):
        verb.add_argument("name", metavar="NAME", help="one word, such as home")
    add.add_argument(
        "cap",
        metavar="CAP",
        nargs="?",
        type=_or_pasted,
        default=STANDARD,
        help=f"{PLACE} (default: from standard input)",
    )
    listing.add_argument("--json", action="store_true", help="print one JSON list")
    for verb, command in ((create, _create), (add, _add), (remove, _remove), (listing, _list)):
        on_grid(verb, command)


async def _create(grid: Grid, arguments: argparse.Namespace) -> None:
    await grid.aliases.create(arguments.name)


async def _add(grid: Grid, arguments: argparse.Namespace) -> None:
    place = grid.path(arguments.cap)
    await grid.aliases.add(arguments.name, await place.own_cap(), own_use=isinstance(place.root, str))


async def _remove(grid: Grid, arguments: argparse.Namespace) -> None:
    # The cap is out before the alias goes, in case the alias was its only copy.
    print(cap := (await grid.aliases.entry(arguments.name, as_stored=True)).cap, flush=True)
    await grid.aliases.remove(arguments.name, seen=cap)


async def _list(grid: Grid, arguments: argparse.Namespace) -> None:
    await grid.shares.received()
    rows = [_describe(name, cap) for name, cap in (await grid.aliases.all()).items()]
    if arguments.json:
        print(json.dumps(rows))
        return
    for row in rows:
        print(f"{shown(row['name']) + ':':16} {row['kind']:9}  {row['access']}")


def _describe(name: str, cap: Cap) -> dict[str, str]:
    return {"name": name, "kind": "directory" if cap.directory else "file", "access": ACCESS[cap.letter]}


def _or_pasted(text: str) -> str:
    if text != STANDARD:
        return text
    with open_input(STANDARD) as pasted:
        if sys.stdin.isatty():
            with suppress(EOFError):
                return getpass.getpass("Paste the cap (it stays hidden): ")
            return ""
        return decode_text(pasted.read(MAX_PASTED_BYTES), "standard input").strip("\r\n")
