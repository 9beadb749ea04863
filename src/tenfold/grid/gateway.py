"""A local grid's gateway and its page, on two ports of one process."""

import asyncio
import logging
import mimetypes
from collections.abc import Callable
from pathlib import Path
from urllib.parse import urlsplit

from aiohttp import web

from tenfold.base import system
from tenfold.client.api.grid import connect
from tenfold.config.device import load_device
from tenfold.config.gateway import Sites, sites_in
from tenfold.config.running import lock_for_this_process
from tenfold.frontends.gateway.allowances import Allowances
from tenfold.frontends.gateway.serve import listening, serve
from tenfold.frontends.gateway.site import INDEX, page_files

_ALLOWANCES = Allowances(10**12, 10**12)


def run_gateway(home: Path, on_listening: Callable[[], None]) -> None:
    """Listens where the device's roster says, until it is told to stop."""
    sites = sites_in(load_device(home).roster)
    assert sites
    lock_for_this_process(home)
    logging.basicConfig(format="%(asctime)s %(message)s")
    asyncio.run(_run(home, sites, on_listening))


async def _run(home: Path, sites: Sites, on_listening: Callable[[], None]) -> None:
    async def send(request: web.Request) -> web.Response:
        if (name := request.match_info["name"] or INDEX) not in page:
            raise web.HTTPNotFound
        return web.Response(body=page[name], content_type=mimetypes.guess_type(name)[0])

    page, application, stop = page_files(sites.gateway), web.Application(), asyncio.Event()
    application.router.add_get("/{name:[^/]*}", send)
    system.on_stop_signals(stop.set)
    async with connect(home) as grid, listening(application, urlsplit(sites.page).netloc):
        await serve(grid, urlsplit(sites.gateway).netloc, None, _ALLOWANCES, stop, on_listening)
