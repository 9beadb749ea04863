"""`tenfold sync`: a local folder that is kept the same as a directory."""

import argparse
import asyncio
import os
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
from tenfold.client.directory.names import fold
from tenfold.errors import BadInputError
from tenfold.frontends.sync.choices import changing_choices
from tenfold.frontends.sync.exclusions import ask_to_release
from tenfold.frontends.sync.health import LOST_S, State
from tenfold.frontends.sync.ignoring import OWN_FOLDER, Rules, read_lists
from tenfold.frontends.sync.running import sync, sync_once
from tenfold.frontends.sync.status import IN_DOUBT, Status, read_status
from tenfold.frontends.sync.system import identity_at
from tenfold.frontends.sync.trees import TOP, above

MOST_LINES = 20
"""Of each kind. `--json` gives all."""
RELEASE_S = 10.0
"""A running folder that is busy for longer takes a release up after the command has ended."""


def add_sync(parser: argparse.ArgumentParser) -> None:
    forms = "PATH FOLDER [--once] [--home FOLDER]", "--status FOLDER [--json]", "--release FILE..."
    parser.usage = "\n       ".join(f"%(prog)s {form}" for form in forms)
    parser.add_argument("place", nargs="?", metavar="PATH", help=f"the directory: {PLACE}")
    parser.add_argument("folder", nargs="?", type=_folder, metavar="FOLDER", help="the local folder; made if need be")
    parser.add_argument("--once", action="store_true", help="make one pass and exit")
    parser.add_argument(
        "--status", type=_folder, metavar="FOLDER", help="show what is waiting, conflicted, failed or left out"
    )
    parser.add_argument(
        "--release",
        nargs="+",
        type=_folder,
        metavar="FILE",
        help="sync these local files or folders, which were kept out or are in doubt",
    )
    parser.add_argument("--json", action="store_true", help="with --status or --once, print that as JSON")
    on_grid(parser, _sync)
    connected = parser.get_default("run")

    def run(arguments: argparse.Namespace) -> object:
        if arguments.release and not (arguments.place or arguments.once or arguments.status):
            _release(arguments.release)
            return 0
        if arguments.status and not (arguments.place or arguments.once or arguments.release):
            _show(read_status(arguments.status), arguments)
            return 0
        if arguments.status or arguments.release or not arguments.folder:
            raise BadInputError("give either PATH and FOLDER, or --status, or --release (see 'tenfold sync --help')")
        return connected(arguments)

    parser.set_defaults(run=run)


def _folder(text: str) -> Path:
    if not text:  # As from a variable that is not set.
        raise argparse.ArgumentTypeError("the folder's name is empty")
    return folder(text)


async def _sync(grid: Grid, arguments: argparse.Namespace) -> int:
    def announce() -> None:
        print(f"Syncing {top}. Ctrl-C stops.", flush=True)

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
        for line in _details(status, left_out=False):
            print(line, file=sys.stderr)
    return code


def _release(places: list[Path]) -> None:
    """All of them or none. It waits for a running folder, which keeps out what is made before it has ended a line."""
    releases = sorted(map(_releasable, places), key=lambda one: not one[2])  # Directories first, as the folder does.
    requests = {}
    for top, path, is_directory, place in releases:
        if read_status(top).problems.get(path, "").startswith(IN_DOUBT):
            with changing_choices(top) as choices:
                choices.vouched[path] = identity_at(str(place))
        else:
            requests[ask_to_release(top, path, is_directory=is_directory)] = top
    running = {top for top in set(requests.values()) if read_status(top).running}
    deadline = system.now() + RELEASE_S
    while any(top in running and request.exists() for request, top in requests.items()) and system.now() < deadline:
        time.sleep(0.05)


def _releasable(given: Path) -> tuple[Path, str, bool, Path]:
    """Its folder, its path there, whether it is a directory, and its place. It goes by the status, like the member."""
    place = Path(os.path.abspath(given))
    place = place.parent.resolve() / place.name
    if not (top := next((at for at in place.parents if (at / OWN_FOLDER).is_dir()), None)):
        raise BadInputError(f"{given} is not inside a synced folder")
    path, rules = fold(place.relative_to(top).as_posix()), _rules_above(top, place)
    status, is_directory = read_status(top), place.is_dir() and not place.is_symlink()
    if path in (kept := status.kept_out):
        is_directory = path in (status.kept_directories or ())
    if not (os.path.lexists(place) or path in kept):
        raise BadInputError(f"{given} does not exist")
    for at in filter(None, (path, *above(path))):
        if rule := rules.rule_for(at, at != path or is_directory):
            raise BadInputError(f"{given} is still left out by {shown(rule)}")
        if at != path and at in kept:
            raise BadInputError(f"{given} is inside {shown(at)}, which is kept out; release that")
    return top, path, is_directory, place


def _rules_above(top: Path, place: Path) -> Rules:
    lists: dict[str, bytes | str] = {}
    for at in place.relative_to(top).parents:
        if (top / at).is_dir():
            lists |= read_lists(fold("/".join(at.parts)), str(top / at), os.listdir(top / at))
    return Rules(lists)


def _show(status: Status, arguments: argparse.Namespace) -> None:
    if arguments.json:
        return print(msgspec.json.encode(status).decode())
    state = "all synced" if status.state is State.SYNCED else f"{status.state}: {shown(status.cause)}"
    if status.kept_out and status.state is State.SYNCED:
        state = f"synced except for {len(status.kept_out)} kept out"
    if status.running and status.state is State.SYNCED and time.time() - status.last_sweep_s > LOST_S:
        state = state.removeprefix("all ")
        state += f", but what was changed outside a synced folder since {_when(status.last_sweep_s)} may be missing"
    running = "running" if status.running else f"not running; this is from {_when(status.time_s)}"
    print(f"{status.files} file{'s' * (status.files != 1)}, {state} ({running})")
    print(f"last contact {_when(status.last_contact_s)}, last full check {_when(status.last_check_s)}")
    for line in _details(status, left_out=True):
        print(line)


def _when(time_s: int) -> str:
    return time.strftime("%Y-%m-%d %H:%M:%S", time.localtime(time_s)) if time_s else "never"


def _details(status: Status, *, left_out: bool) -> Iterator[str]:
    def by_path(texts: dict[str, str]) -> list[str]:
        return [f"{shown(path or '.')}: {shown(text)}" for path, text in texts.items()]

    said_above = (TOP, status.cause) if left_out else None
    kinds = {
        "waiting": by_path(status.waiting),
        "conflict": list(map(shown, status.conflicts)),
        "failed": by_path(dict(problem for problem in status.problems.items() if problem != said_above)),
        "warning": list(map(shown, status.warnings)),
        "kept out": [f"{line} (no longer applies; see --release)" for line in by_path(status.kept_out)],
        "left out": by_path(status.left_out) if left_out else [],
    }
    for kind, lines in kinds.items():
        more = [f"and {len(lines) - MOST_LINES} more"] if len(lines) > MOST_LINES else []
        yield from (f"{kind:9}{line}" for line in lines[:MOST_LINES] + more)
