"""`tenfold find`: searches the names under a directory, by this device's index of them."""

import argparse
import fnmatch
import json
import re
import sys
import unicodedata
from collections.abc import Callable

from tenfold.cli.options import seconds
from tenfold.cli.places import PLACE, on_grid, shown
from tenfold.client.api.grid import Grid
from tenfold.client.directory.entry import Kind
from tenfold.client.directory.errors import NotDirectoryError
from tenfold.client.directory.moves.leaving import HOME
from tenfold.errors import TenfoldError
from tenfold.frontends.name_index import NameIndex

MOST_AGE_S = 3600


def add_find(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("path", metavar="PATH", nargs="?", default=f"{HOME}:", help=f"{PLACE} (default: {HOME}:)")
    parser.add_argument("--name", metavar="PATTERN", default="*", help="such as '*.csv'; case does not matter")
    parser.add_argument("--kind", choices=[kind.name.lower() for kind in Kind], help="only entries of this kind")
    parser.add_argument(
        "--max-age",
        type=seconds,
        default=MOST_AGE_S,
        metavar="SECONDS",
        help=f"read every directory again if the index is older; 0 always does (default: {MOST_AGE_S})",
    )
    parser.add_argument("--json", action="store_true", help="print the names, and the index's age, as JSON")
    on_grid(parser, _find)


async def _find(grid: Grid, arguments: argparse.Namespace) -> None:
    entry = await (path := grid.path(arguments.path)).entry()
    if not (entry.cap and entry.cap.directory):
        raise NotDirectoryError(f"{path} is not a directory")
    await (index := NameIndex(grid, entry.cap, path)).update(arguments.max_age)
    matches = matcher(arguments.name)
    rows: list[dict[str, str]] = []
    errors: list[TenfoldError] = []
    for name, found, error in index.names():
        if matches(found.name) and arguments.kind in (None, found.kind):
            rows.append({"name": name, "kind": found.kind})
        if error and not errors:
            error.args = (f"{shown(name)}: {error}",)
            errors.append(error)
    if arguments.json:
        print(json.dumps({"names": rows, "age_s": round(index.age_s or 0, 1)}))
    elif rows:
        print("\n".join(shown(row["name"]) for row in rows), flush=True)
    if index.age_s is not None and not arguments.json:
        print(
            f"tenfold: by an index that is {index.age_s:.0f} s old, and the changes announced since;"
            " '--max-age 0' reads every directory",
            file=sys.stderr,
        )
    if errors:
        raise errors[0]


def matcher(pattern: str) -> Callable[[str], bool]:
    """Folding finds `ß` by `ss`, but makes two letters of it. So names are also compared letter by letter, for `?`."""
    by_letter = re.compile(fnmatch.translate(_composed(pattern)), re.IGNORECASE).match
    folded = re.compile(fnmatch.translate(_composed(pattern.casefold()))).match
    return lambda name: bool(by_letter(_composed(name)) or folded(_composed(name.casefold())))


def _composed(text: str) -> str:
    return unicodedata.normalize("NFC", text)
