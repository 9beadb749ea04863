"""`tenfold mount` and `tenfold webdav`: a directory for other programs, until the command is stopped."""

import argparse
import asyncio
import logging
from typing import TYPE_CHECKING

from tenfold.base import system
from tenfold.cli.options import add_home, checked, folder, seconds
from tenfold.cli.places import PLACE, on_grid
from tenfold.config.text import parse_address
from tenfold.errors import BadInputError, TenfoldError

if TYPE_CHECKING:
    from tenfold.client.api.grid import Grid

ADDRESS = "127.0.0.1:7381"
PASSWORD_FILE = "webdav-password"


def add_mount(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("place", metavar="CAP", help=f"the directory: {PLACE}; a read cap mounts it read-only")
    parser.add_argument("mountpoint", type=folder, metavar="MOUNTPOINT", help="an empty local folder")
    parser.add_argument(
        "--stat-age",
        type=seconds,
        default=0,
        metavar="SECONDS",
        help="let stat, but never an open, miss what other devices have changed this lately (default: 0)",
    )
    on_grid(parser, _mount)


async def _mount(grid: "Grid", arguments: argparse.Namespace) -> None:
    from tenfold.frontends.mount.serve import serve

    def announce() -> None:
        print(f"Mounted on {arguments.mountpoint}. Ctrl-C unmounts.", flush=True)

    await serve(
        grid, grid.path(arguments.place), arguments.mountpoint, run_in_foreground(), announce, arguments.stat_age
    )


def add_webdav(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("place", metavar="CAP", help=f"the directory: {PLACE}; a read cap serves it read-only")
    parser.add_argument(
        "--listen", type=checked(parse_address), default=ADDRESS, metavar="HOST:PORT", help=f"(default: {ADDRESS})"
    )
    parser.add_argument(
        "--password-file",
        type=folder,
        metavar="FILE",
        help=f"holds the password (default: {PASSWORD_FILE} in the device folder, made on first use)",
    )
    parser.add_argument(
        "--certificate", type=folder, metavar="FILE", help="a certificate and its key, as PEM; needed beyond loopback"
    )
    add_home(parser)
    parser.add_argument("--password", type=checked(_refuse_password), help=argparse.SUPPRESS)
    parser.set_defaults(run=_webdav, leaves_nothing=True)


def _refuse_password(text: str) -> None:
    raise BadInputError("every user of this machine can see a command line; use --password-file")


async def _webdav(arguments: argparse.Namespace) -> None:
    from tenfold.base.system import share_one_heap
    from tenfold.client.api.blocking import connect_blocking

    try:
        from tenfold.frontends.webdav.release import check_release

        check_release()  # Another release may not even import.
        from tenfold.frontends.webdav.serve import read_password, serve
    except ModuleNotFoundError:
        raise TenfoldError("WebDAV needs an extra: pip install 'tenfold[webdav]'") from None

    def announce() -> None:
        url = f"http{'s' * bool(arguments.certificate)}://{arguments.listen}/"
        print(f"Serving {url} to any user name with the password in {path}. Ctrl-C stops.", flush=True)

    share_one_heap()
    with connect_blocking(arguments.home) as grid:
        path = arguments.password_file or arguments.home / PASSWORD_FILE
        password = read_password(path, make=not arguments.password_file)
        place = grid.path(arguments.place)
        await serve(grid, place, arguments.listen, password, arguments.certificate, run_in_foreground(), announce)


def run_in_foreground() -> asyncio.Event:
    """Failures go to the terminal from here on, and the event says when to stop."""
    logging.basicConfig(format="tenfold: %(message)s")
    stop = asyncio.Event()
    system.on_stop_signals(stop.set)
    return stop
