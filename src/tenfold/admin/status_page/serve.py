"""Serves the page. Requests get the latest rendering and cause no traffic on the grid."""

import asyncio
import re
import threading
from collections.abc import Awaitable, Callable
from datetime import datetime
from http import HTTPStatus
from http.server import BaseHTTPRequestHandler

from tenfold.admin.overview import Overview
from tenfold.admin.status_page.render import REFRESH_S, render
from tenfold.admin.web import WebServer
from tenfold.config.text import cannot_listen, is_loopback
from tenfold.errors import TenfoldError

HEADERS = {
    "Content-Type": "text/html; charset=utf-8",
    "Content-Security-Policy": "default-src 'none'; style-src 'unsafe-inline'; frame-ancestors 'none'",
    "X-Content-Type-Options": "nosniff",
    "Cache-Control": "no-store",
}


class PageServer(WebServer):
    def __init__(self, address: str) -> None:
        self.page = b""
        try:
            super().__init__(address, _Handler)
        except OSError as error:
            raise TenfoldError(cannot_listen(address, error)) from None

    def answers_to(self, host_header: str) -> bool:
        """On loopback, another site must not read the page by pointing its own name at this machine."""
        host = re.sub(r":\d+$", "", host_header)
        return is_loopback(host) or not is_loopback(str(self.server_address[0]))


class _Handler(BaseHTTPRequestHandler):
    server: PageServer
    timeout = 10

    def do_GET(self) -> None:
        if not self.server.answers_to(self.headers.get("Host", "")):
            self.send_error(HTTPStatus.MISDIRECTED_REQUEST)
        elif self.path.partition("?")[0] != "/":
            self.send_error(HTTPStatus.NOT_FOUND)
        else:
            page = self.server.page
            self.send_response(HTTPStatus.OK)
            for name, value in (HEADERS | {"Content-Length": str(len(page))}).items():
                self.send_header(name, value)
            self.end_headers()
            self.wfile.write(page)

    def log_message(self, format: str, *args: object) -> None:
        """A page that reloads itself would fill the terminal."""


async def serve(address: str, look: Callable[[], Awaitable[Overview]], on_ready: Callable[[], None]) -> None:
    """Runs until cancelled."""
    with PageServer(address) as server:

        async def refresh() -> None:
            server.page = render(await look(), datetime.now().astimezone()).encode()

        await refresh()
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            on_ready()
            while True:
                await asyncio.sleep(REFRESH_S)
                await refresh()
        finally:
            server.shutdown()
