"""The server, from its password to its end."""

import asyncio
import logging
import secrets
import threading
from collections.abc import Callable
from pathlib import Path
from typing import Any
from wsgiref.types import StartResponse, WSGIEnvironment

from wsgidav import wsgidav_app
from wsgidav.dir_browser import WsgiDavDirBrowser, _dir_browser
from wsgidav.error_printer import ErrorPrinter
from wsgidav.http_authenticator import HTTPAuthenticator
from wsgidav.request_resolver import RequestResolver
from wsgidav.wsgidav_app import WsgiDAVApp

from tenfold.client.api.blocking import Grid, GridPath
from tenfold.client.directory.errors import NotDirectoryError
from tenfold.client.local.source import WINDOW_BYTES
from tenfold.config.private import locked, write_private
from tenfold.config.text import cannot_listen, is_loopback, read_text
from tenfold.errors import BadInputError, TenfoldError
from tenfold.format.caps import Cap
from tenfold.frontends.webdav.gate import PASSWORD, Gate, Password
from tenfold.frontends.webdav.listener import Listener
from tenfold.frontends.webdav.resources import Provider
from tenfold.net.names import split_address

GRACE_S = 3
_ASSETS = "/:pages-5d1c0b7e94a2f386"
"""Where the styles of the pages are served. It hides any file of that name."""


def read_password(path: Path, *, make: bool) -> str:
    if make:
        with locked(path.parent):
            if not path.exists():
                # A password that began with "-" would be an option on a client's command line.
                write_private(path, f"{secrets.token_hex(18)}\n".encode())
    password = read_text(path).strip()
    if len(password.splitlines()) != 1:
        raise BadInputError(f"{path} must hold the password, on one line")
    return password


async def serve(
    grid: Grid,
    place: GridPath,
    address: str,
    password: str,
    certificate: Path | None,
    stop: asyncio.Event,
    on_ready: Callable[[], None],
) -> None:
    """`certificate` is a PEM file with the chain and its key. Requests that have begun get a moment to finish.

    Threads may then still be waiting for a save or a client, so the caller must end the process.
    """
    host, port = split_address(address)
    if not (certificate or is_loopback(host)):
        raise BadInputError(f"on {host} the password and the files would travel unencrypted; add --certificate")
    if not (cap := grid.thread.run(place.twin.own_cap)).directory:
        raise NotDirectoryError("only a directory can be served; 'tenfold ln' gives a file a name in one")
    cap.read_cap()
    grid.open(cap).stat()
    server = Listener((host, port), Gate(_application(grid, cap, password, place)), certificate)
    try:
        server.prepare()
    except OSError as error:
        raise TenfoldError(cannot_listen(address, error)) from None
    threading.Thread(target=server.serve, daemon=True).start()
    stopping = threading.Thread(target=server.stop, daemon=True)
    try:
        on_ready()
        await stop.wait()
    finally:
        stopping.start()
        await asyncio.to_thread(stopping.join, GRACE_S)


class _Pages(WsgiDavDirBrowser):  # type: ignore[misc]
    def __call__(self, environ: WSGIEnvironment, start_response: StartResponse) -> Any:
        """WsgiDAV's own looks every path up at once, and a PUT must not until the upload before it is saved."""
        reading = environ["REQUEST_METHOD"] in ("GET", "HEAD")
        return (super().__call__ if reading else self.next_app)(environ, start_response)


def _application(grid: Grid, cap: Cap, password: str, place: GridPath | None = None) -> object:
    logging.getLogger("wsgidav").setLevel(logging.CRITICAL)  # It would log a password that was typed as the user name.
    _dir_browser.ASSET_SHARE = wsgidav_app.ASSET_SHARE = _ASSETS
    schemes = {"accept_basic": True, "accept_digest": False, "default_to_digest": False}
    extras = ("davmount", "ms_sharepoint_support", "libre_office_support", "response_trailer")
    grid.thread.run((provider := Provider(grid, cap, place)).lookup.anchor)
    return WsgiDAVApp(
        {
            PASSWORD: password,
            "provider_mapping": {"/": provider},
            "middleware_stack": [ErrorPrinter, HTTPAuthenticator, _Pages, RequestResolver],
            "http_authenticator": {"domain_controller": Password, **schemes},
            "dir_browser": dict.fromkeys(extras, False),
            "block_size": WINDOW_BYTES,
            "suppress_version_info": True,
            "logging": {"enable": False},
            "verbose": 0,
        }
    )
