"""`tenfold app`: all of a device's synced folders, and a page in the browser."""

import argparse
import asyncio
import logging

from tenfold.base import system
from tenfold.cli.options import add_home
from tenfold.frontends.app import desktop
from tenfold.frontends.app.serve import OPENER_FILE, serve


def add_app(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--no-browser", action="store_true", help="do not open the page")
    parser.add_argument("--quiet", action="store_true", help="do not print its address, which is a secret")
    add_home(parser)
    parser.epilog = "If the app is running already, this only opens its page."
    parser.set_defaults(run=_app, leaves_nothing=True)


async def _app(arguments: argparse.Namespace) -> None:
    def announce(address: str) -> None:
        if not arguments.quiet:
            print(f"Open {address}", flush=True)
        if not arguments.no_browser:
            try:
                desktop.show(arguments.home / OPENER_FILE)
            except OSError as error:
                logging.warning("no browser could be opened: %s", error)

    logging.basicConfig(format="tenfold: %(message)s")
    system.share_one_heap()
    stop = asyncio.Event()
    system.on_stop_signals(stop.set)
    await serve(arguments.home, stop, announce)
