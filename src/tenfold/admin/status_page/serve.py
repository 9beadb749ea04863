"""Serves the page and the grid's metrics. Requests get the latest figures and cause no traffic on the grid.

Whoever reaches the port could read the servers' addresses and contacts, so each address starts with a secret.
"""

import asyncio
import hmac
import re
import sys
import threading
from collections.abc import Awaitable, Callable
from datetime import datetime
from http import HTTPStatus
from http.server import BaseHTTPRequestHandler

from tenfold.admin.overview import Stocktake
from tenfold.admin.status_page.render import REFRESH_S, render
from tenfold.admin.web import WebServer
from tenfold.config.text import cannot_listen, is_loopback
from tenfold.errors import TenfoldError, UnavailableError

HEADERS = {
    "Content-Security-Policy": "default-src 'none'; style-src 'unsafe-inline'; frame-ancestors 'none'",
    "X-Content-Type-Options": "nosniff",
    "Cache-Control": "no-store",
}


class PageServer(WebServer):
    latest: tuple[Stocktake, datetime]

    def __init__(self, address: str, secret: str) -> None:
        self.prefix = f"/{secret}/"
        try:
            super().__init__(address, _Handler)
        except OSError as error:
            raise TenfoldError(cannot_listen(address, error)) from None

    def page(self) -> bytes:
        found, taken = self.latest
        return render(found.overview, taken).encode()

    def metrics(self) -> bytes:
        from prometheus_client import generate_latest

        from tenfold.admin.metrics import GridCollector

        found, taken = self.latest
        return generate_latest(GridCollector(*found, taken.timestamp()))

    def answers_to(self, host_header: str) -> bool:
        """On loopback, another site must not read the page by pointing its own name at this machine."""
        host = re.sub(r":\d+$", "", host_header)
        return is_loopback(host) or not is_loopback(str(self.server_address[0]))


class _Handler(BaseHTTPRequestHandler):
    server: PageServer
    timeout = 10

    def do_GET(self) -> None:
        prefix, path = self.server.prefix, self.path.partition("?")[0]
        if not self.server.answers_to(self.headers.get("Host", "")):
            self.send_error(HTTPStatus.MISDIRECTED_REQUEST)
        elif not hmac.compare_digest(path[: len(prefix)].encode(), prefix.encode()):
            self.send_error(HTTPStatus.FORBIDDEN, explain="Use the address that 'tenfold status --serve' printed")
        elif path == prefix:
            self._send(self.server.page(), "text/html")
        elif path == f"{prefix}metrics":
            self._send(self.server.metrics(), "text/plain; version=0.0.4")
        else:
            self.send_error(HTTPStatus.NOT_FOUND)

    def _send(self, body: bytes, kind: str) -> None:
        self.send_response(HTTPStatus.OK)
        own = {"Content-Type": f"{kind}; charset=utf-8", "Content-Length": str(len(body))}
        for name, value in (HEADERS | own).items():
            self.send_header(name, value)
        self.end_headers()
        self.wfile.write(body)

    def log_message(self, format: str, *args: object) -> None:
        """A page that reloads itself would fill the terminal."""


async def serve(
    address: str, secret: str, look: Callable[[], Awaitable[Stocktake]], on_ready: Callable[[], None]
) -> None:
    """Runs until cancelled. While the servers cannot be asked, the last figures stay, with their time."""
    with PageServer(address, secret) as server:

        async def refresh() -> None:
            server.latest = await look(), datetime.now().astimezone()

        await refresh()
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            on_ready()
            while True:
                await asyncio.sleep(REFRESH_S)
                try:
                    await refresh()
                except UnavailableError as error:
                    print(f"tenfold: {error}", file=sys.stderr)
        finally:
            server.shutdown()
