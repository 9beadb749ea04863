"""What the members' commands share: naming a place on the grid, and connecting to it."""

import argparse
import re
import signal
from collections.abc import Awaitable, Callable, Iterator
from contextlib import contextmanager
from typing import TYPE_CHECKING

from tenfold.cli.options import add_home
from tenfold.errors import TenfoldError

if TYPE_CHECKING:
    from tenfold.client.api.grid import Grid
    from tenfold.client.directory.path import GridPath

PLACE = "a cap, CAP/sub/name, or alias:sub/name"
TIME = "as it was at this time, such as 2027-01-08T14:30 (ISO 8601; local unless it has a zone)"
VERSION = "this version, from 'tenfold history'"
SALVAGE = "take what any three servers have, even if it is old"
_STEERING = re.compile(r"[\x00-\x1f\x7f-\x9f\u2028-\u202e\u2066-\u2069\ud800-\udfff]")
"""Control characters, line separators, what reverses the text that follows, and bytes that are not UTF-8."""

Command = Callable[["Grid", argparse.Namespace], Awaitable[int | None]]


def on_grid(parser: argparse.ArgumentParser, command: Command) -> None:
    """Makes `command` the parser's handler, to be run with a connection as this device."""

    async def run(arguments: argparse.Namespace) -> int | None:
        import logging

        from tenfold.base.system import share_one_heap
        from tenfold.client.api.grid import connect

        share_one_heap()
        logging.basicConfig(format="tenfold: %(message)s")
        with _stopping_cleanly():
            async with connect(arguments.home) as grid:
                grid.cache.take_edits_while_idle()
                return await command(grid, arguments)

    add_home(parser)
    parser.set_defaults(run=run, leaves_nothing=True)


@contextmanager
def _stopping_cleanly() -> Iterator[None]:
    """Has SIGTERM and SIGHUP cancel the running task, as Ctrl-C does, so that it can clean up. A second one kills."""
    import asyncio

    task, received = asyncio.current_task(), []

    def stop(number: int, frame: object) -> None:
        assert task
        signal.signal(number, signal.SIG_DFL)
        received.append(number)
        task.get_loop().call_soon_threadsafe(task.cancel)

    numbers = [number for number in signal.Signals if number.name in ("SIGTERM", "SIGHUP")]
    numbers = [number for number in numbers if signal.getsignal(number) == signal.SIG_DFL]  # `nohup` ignores one.
    for number in numbers:
        signal.signal(number, stop)
    try:
        yield
    except asyncio.CancelledError:
        if not received:
            raise
        stopped = TenfoldError("interrupted")
        stopped.exit_code = 128 + received[0]
        raise stopped from None
    finally:
        for number in numbers:
            signal.signal(number, signal.SIG_DFL)


async def source_at(grid: "Grid", place: str, *, salvage: bool) -> "GridPath":
    if not salvage:
        return grid.path(place)
    from tenfold.client.api.salvage import salvaged

    return await salvaged(grid, place)


def shown(name: str) -> str:
    """A name that anyone may have chosen, on one line and unable to steer the terminal."""
    return repr(name) if _STEERING.search(name) else name
