"""What the members' commands share: naming a place on the grid, and connecting to it."""

import argparse
from collections.abc import Awaitable, Callable
from typing import TYPE_CHECKING

from tenfold.cli.options import add_home

if TYPE_CHECKING:
    from tenfold.client.api.grid import Grid

PLACE = "a cap, CAP/sub/name, or alias:sub/name"

Command = Callable[["Grid", argparse.Namespace], Awaitable[int | None]]


def on_grid(parser: argparse.ArgumentParser, command: Command) -> None:
    """Makes `command` the parser's handler, to be run with a connection as this device."""

    async def run(arguments: argparse.Namespace) -> int | None:
        from tenfold.client.api.grid import connect

        async with connect(arguments.home) as grid:
            return await command(grid, arguments)

    add_home(parser)
    parser.set_defaults(run=run, leaves_nothing=True)


def shown(name: str) -> str:
    """A name that anyone may have chosen, on one line and unable to steer the terminal."""
    return name if name.isprintable() else repr(name)
