"""Starting the app, or finding the one that runs. A device has one, with a new port and a new secret at each start."""

import asyncio
import logging
import os
import secrets
import socket
from collections.abc import Callable
from contextlib import AsyncExitStack
from pathlib import Path

from aiohttp import web

from tenfold.base import system
from tenfold.config.private import make_private_folder, write_private
from tenfold.frontends.app import gate
from tenfold.frontends.app.device import RunningDevice
from tenfold.frontends.app.pages import (
    conflicts,
    files,
    folders,
    joining,
    links,
    overview,
    people,
    sharing,
    trash,
    versions,
)
from tenfold.frontends.app.rendering import render
from tenfold.frontends.app.visit import DEVICE

OPENER_FILE = "app.html"
"""It leads to the address. The browser is given this file, since every user of a machine can read a command line."""
_ADDRESS_FILE, _LOCK_FILE = "app.address", "app.lock"
_GRACE_S = 1.0


async def serve(home: Path, stop: asyncio.Event, on_ready: Callable[[str], None]) -> None:
    """Gives `on_ready` the address. If that is another process's, it then returns at once."""
    make_private_folder(home)
    async with AsyncExitStack() as stack:
        stack.callback(os.close, lock := os.open(home / _LOCK_FILE, os.O_WRONLY | os.O_CREAT, 0o600))
        with system.locked(home):  # So whoever finds the lock taken also finds its holder's address.
            try:
                system.lock_or_raise(lock)
            except OSError:
                return on_ready((home / _ADDRESS_FILE).read_text())
            listener, secret = stack.enter_context(socket.create_server(("127.0.0.1", 0))), secrets.token_hex(16)
            host = f"127.0.0.1:{listener.getsockname()[1]}"
            address = f"http://{host}/{secret}/"
            write_private(home / _ADDRESS_FILE, address.encode())
            write_private(home / OPENER_FILE, render("opener", address=address).encode())
        stack.push_async_callback((device := RunningDevice(home, stop)).close)
        await device.start()
        unheard = logging.Logger("requests", logging.CRITICAL)  # Its messages would repeat addresses.
        application = _application(device, host, secret)
        runner = web.AppRunner(application, access_log=None, logger=unheard, shutdown_timeout=_GRACE_S)
        await runner.setup()
        stack.push_async_callback(runner.cleanup)
        await web.SockSite(runner, listener).start()
        on_ready(address)
        await stop.wait()


def _application(device: RunningDevice, host: str, secret: str) -> web.Application:
    pages = web.Application()
    pages[DEVICE] = device
    for job in (joining, overview, folders, files, versions, trash, conflicts, sharing, people, links):
        pages.add_routes(job.pages.routes)
    pages.router.add_static("/static", Path(__file__).with_name("static"))
    return gate.around(pages, host, secret)
