"""`tenfold sync`: a local folder that is kept the same as a directory."""

import argparse
import asyncio
import sys
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path

import msgspec

from tenfold.base import system
from tenfold.base.tasks import until_one_ends
from tenfold.cli.options import checked, folder
from tenfold.cli.places import PLACE, on_grid, shown
from tenfold.client.api.grid import Grid
from tenfold.config.units import parse_rate, show_size
from tenfold.errors import BadInputError
from tenfold.frontends.sync.choices import Choices, changing_choices, directory_in
from tenfold.frontends.sync.leaving_out.exclusions import LAST_COPY
from tenfold.frontends.sync.leaving_out.ignoring import OWN_FOLDER
from tenfold.frontends.sync.releasing import release
from tenfold.frontends.sync.reporting.health import LOST_S, State
from tenfold.frontends.sync.reporting.progress import Progress
from tenfold.frontends.sync.reporting.status import STRANDED, Status, about_bin, is_open_by, is_running, read_status
from tenfold.frontends.sync.running import check_top, sync, sync_once
from tenfold.frontends.sync.trees import TOP
from tenfold.net.cap import LEAST_BYTES_S

MOST_LINES = 20
"""Of each kind. `--json` gives all."""
LEAST_LIMIT_BYTES_S = 10 * LEAST_BYTES_S
"""Each of a file's ten servers needs a tenth of that."""
_HERE = Path()
"""Stands for the synced folder that holds the working directory, or else `~/Tenfold`."""


def add_sync(parser: argparse.ArgumentParser) -> None:
    forms = (
        "PATH FOLDER [--once] [--skip DIR] [--unskip DIR] [--limit RATE] [--home FOLDER]",
        "--status [FOLDER] [--json]",
        "--pause [FOLDER] | --resume [FOLDER]",
        "--release FILE...",
    )
    parser.usage = "\n       ".join(f"%(prog)s {form}" for form in forms)
    parser.add_argument("place", nargs="?", metavar="PATH", help=f"the directory: {PLACE}")
    parser.add_argument("folder", nargs="?", type=_folder, metavar="FOLDER", help="the local folder; made if need be")
    parser.add_argument("--once", action="store_true", help="make one pass and exit")
    for option, meaning in (("--skip", "leave this directory off this device"), ("--unskip", "fetch it again")):
        parser.add_argument(option, action="append", default=[], metavar="DIR", help=f"{meaning}; remembered")
    parser.add_argument(
        "--limit", type=checked(_rate), metavar="RATE", help="each way, such as '5 Mbit/s', or 'none'; remembered"
    )
    for option, meaning in (
        ("--status", "show what is waiting, conflicted, failed or left out"),
        ("--pause", "sync nothing until --resume"),
        ("--resume", "end a pause"),
    ):
        parser.add_argument(option, nargs="?", const=_HERE, type=_folder, metavar="FOLDER", help=meaning)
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
        forms = (
            arguments.place or arguments.once,
            arguments.status,
            arguments.pause,
            arguments.resume,
            arguments.release,
        )
        has_choices = arguments.skip or arguments.unskip or arguments.limit is not None
        if sum(map(bool, forms)) != 1 or ((forms[0] or has_choices) and not arguments.folder):
            raise BadInputError(
                "give either PATH and FOLDER, or --status, --pause, --resume or --release (see 'tenfold sync --help')"
            )
        if arguments.folder:
            return connected(arguments)
        if arguments.release:
            release(arguments.release)
        elif arguments.status:
            _show(top := _synced_folder(arguments.status), read_status(top), arguments)
        else:
            _pause(_synced_folder(arguments.pause or arguments.resume), is_paused=bool(arguments.pause))
        return 0

    parser.set_defaults(run=run)


def _folder(text: str) -> Path:
    if not text:  # As from a variable that is not set.
        raise argparse.ArgumentTypeError("the folder's name is empty")
    return folder(text)


async def _sync(grid: Grid, arguments: argparse.Namespace) -> int:
    def announce() -> None:
        print(f"Syncing {top}. Ctrl-C stops.", flush=True)

    place, top = grid.path(arguments.place), arguments.folder.resolve()
    check_top(top, arguments.home)
    choose = _chooser(top, arguments)
    if choose and not arguments.once and is_running(top):
        with changing_choices(top) as choices:
            choose(choices)
        print(f"{top} is already being synced, and that process takes this up.")
        return 0
    if not arguments.once:
        stop = asyncio.Event()
        system.on_stop_signals(stop.set)
        with _progress_line() as show:
            await until_one_ends(sync(grid, place, top, announce, choose, show), stop.wait())
        return 0
    with _progress_line() as show:
        status, code = await sync_once(grid, place, top, choose, show)
    if arguments.json:
        _show(top, status, arguments)
    else:
        for line in _details(top, status, left_out=False):
            print(line, file=sys.stderr)
    return code


def _chooser(top: Path, arguments: argparse.Namespace) -> Callable[[Choices], None] | None:
    def choose(choices: Choices) -> None:
        choices.unskip(unskipped)
        choices.skip(skipped)
        if arguments.limit is not None:
            choices.limit_bytes_s = arguments.limit

    skipped, unskipped = ([directory_in(top, text) for text in texts] for texts in (arguments.skip, arguments.unskip))
    return choose if skipped or unskipped or arguments.limit is not None else None


def _rate(text: str) -> int:
    if text == "none":
        return 0
    if (bytes_s := parse_rate(text)) < LEAST_LIMIT_BYTES_S:
        raise BadInputError(f"the lowest limit is {show_size(LEAST_LIMIT_BYTES_S)}/s; --pause stops all transfers")
    return bytes_s


@contextmanager
def _progress_line() -> Iterator[Callable[[Progress], None]]:
    """On a terminal only. The cursor stays at the line's start, so that any other message writes over it."""
    width = 0

    def show(progress: Progress) -> None:
        nonlocal width
        if sys.stderr.isatty() and ((text := str(progress)) or width):
            print(text.ljust(width), end="\r", file=sys.stderr, flush=True)
            width = len(text)

    try:
        yield show
    finally:
        show(Progress())


def _synced_folder(given: Path) -> Path:
    if given is not _HERE:
        return given
    for place in (Path.cwd(), *Path.cwd().parents, Path.home() / "Tenfold"):
        if (place / OWN_FOLDER).is_dir():
            return place
    raise BadInputError("this is not inside a synced folder, so name one")


def _pause(top: Path, *, is_paused: bool) -> None:
    read_status(top)
    with changing_choices(top) as choices:
        choices.is_paused = is_paused


def _show(top: Path, status: Status, arguments: argparse.Namespace) -> None:
    if arguments.json:
        return print(msgspec.json.encode(status).decode())
    state = "all synced" if status.state is State.SYNCED else f"{status.state}: {shown(status.cause)}"
    if status.kept_out and status.state is State.SYNCED:
        state = f"synced except for {len(status.kept_out)} kept out"
    if status.running and status.state is State.SYNCED and time.time() - status.last_sweep_s > LOST_S:
        state = state.removeprefix("all ")
        state += f", but what was changed by a bare cap since {_when(status.last_sweep_s)} may be missing"
    running = "running" if status.running else f"not running; this is from {_when(status.time_s)}"
    print(f"{status.files} file{'s' * (status.files != 1)}, {state} ({running})")
    print(f"last contact {_when(status.last_contact_s)}, last full check {_when(status.last_check_s)}")
    if status.running and (progress := str(status.progress)):
        print(progress)
    for line in _details(top, status, left_out=True):
        print(line)


def _when(time_s: int) -> str:
    return time.strftime("%Y-%m-%d %H:%M:%S", time.localtime(time_s)) if time_s else "never"


def _details(top: Path, status: Status, *, left_out: bool) -> Iterator[str]:
    def by_path(texts: dict[str, str]) -> list[str]:
        return [f"{shown(path or '.')}: {shown(text)}" for path, text in texts.items()]

    said_above = (TOP, status.cause) if left_out else None
    kinds = {
        "waiting": by_path(status.waiting),
        "conflict": list(map(shown, status.conflicts)),
        "failed": by_path(dict(problem for problem in status.problems.items() if problem != said_above)),
        "warning": list(map(shown, status.warnings)),
        "open": by_path({path: is_open_by(names) for path, names in status.open_by.items()}),
        "kept out": [
            f"{line} ({'no longer applies; ' * (STRANDED not in line and LAST_COPY not in line)}see --release)"
            for line in by_path(status.kept_out)
        ],
        "left out": by_path(status.left_out) if left_out else [],
    }
    for kind, lines in kinds.items():
        more = [f"and {len(lines) - MOST_LINES} more"] if len(lines) > MOST_LINES else []
        yield from (f"{kind:9}{line}" for line in lines[:MOST_LINES] + more)
    if (binned := status.bin).files:
        yield f"{'warning':9}{shown(about_bin(top))} ({binned.files:,} in all, {show_size(binned.size_bytes)})"
        yield from (f"{'in bin':9}{shown(path)}" for path in binned.latest)
