"""`tenfold mount` and `tenfold webdav`: a directory for other programs, until the command is stopped."""

import argparse
import asyncio
import logging
import signal
from typing import TYPE_CHECKING

from tenfold.cli.options import folder
from tenfold.cli.places import PLACE, on_grid

if TYPE_CHECKING:
    from tenfold.client.grid import Grid


def add_mount(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("place", metavar="CAP", help=f"the directory: {PLACE}; a read cap mounts it read-only")
    parser.add_argument("mountpoint", type=folder, metavar="MOUNTPOINT", help="an empty local folder")
    on_grid(parser, _mount)


async def _mount(grid: "Grid", arguments: argparse.Namespace) -> None:
    from tenfold.frontends.mount.serve import serve

    def announce() -> None:
        print(f"Mounted on {arguments.mountpoint}. Ctrl-C unmounts.", flush=True)

    cap = await grid.path(arguments.place).cap()
    await serve(grid, cap, arguments.mountpoint, _run_in_foreground(), announce)


def _run_in_foreground() -> asyncio.Event:
    """Failures go to the terminal from here on, and the event says when to stop."""
    logging.basicConfig(format="tenfold: %(message)s")
    stop = asyncio.Event()
    for number in (signal.SIGINT, signal.SIGTERM, signal.SIGHUP):
        if number != signal.SIGHUP or signal.getsignal(number) != signal.SIG_IGN:  # nohup
            asyncio.get_running_loop().add_signal_handler(number, stop.set)
    return stop
