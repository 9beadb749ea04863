"""The server, from its password to its end."""

import asyncio
import logging
import secrets
import ssl
from collections.abc import Callable
from pathlib import Path

from cheroot.ssl.builtin import BuiltinSSLAdapter
from cheroot.wsgi import Server
from wsgidav.wsgidav_app import WsgiDAVApp

from tenfold.client.api.blocking import Grid
from tenfold.client.directory.errors import NotDirectoryError
from tenfold.client.local.source import WINDOW_BYTES
from tenfold.config.private import locked, write_private
from tenfold.config.text import cannot_listen, is_loopback, read_text
from tenfold.errors import BadInputError, TenfoldError
from tenfold.format.caps import Cap
from tenfold.frontends.webdav.gate import PASSWORD, Gate, Password
from tenfold.frontends.webdav.resources import Provider
from tenfold.net.tls import split_address

_THREADS = 32
_IDLE_S = 60
_HEADER_BYTES = 64 * 1024
_FINISH_S = 60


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
    cap: Cap,
    address: str,
    password: str,
    certificate: Path | None,
    stop: asyncio.Event,
    on_ready: Callable[[], None],
) -> None:
    """`certificate` is a PEM file with the chain and its key. Requests that have begun get time to finish."""
    host, port = split_address(address)
    if not (certificate or is_loopback(host)):
        raise BadInputError(f"on {host} the password and the files would travel unencrypted; add --certificate")
    if not cap.directory:
        raise NotDirectoryError("only a directory can be served; 'tenfold ln' gives a file a name in one")
    cap.read_cap()
    grid.open(cap).stat()
    server = Server((host, port), Gate(_application(grid, cap, password)), _THREADS, server_name="tenfold")
    server.timeout, server.shutdown_timeout, server.max_request_header_size = _IDLE_S, _FINISH_S, _HEADER_BYTES
    server.request_queue_size = 4 * _THREADS
    if certificate:
        server.ssl_adapter = _adapter(certificate)
    try:
        server.prepare()
    except OSError as error:
        raise TenfoldError(cannot_listen(address, error)) from None
    serving = asyncio.create_task(asyncio.to_thread(server.serve))
    try:
        on_ready()
        await stop.wait()
    finally:
        await asyncio.to_thread(server.stop)
        await serving


def _adapter(certificate: Path) -> BuiltinSSLAdapter:
    read_text(certificate)
    try:
        return BuiltinSSLAdapter(str(certificate), str(certificate))
    except (ssl.SSLError, ValueError):
        raise BadInputError(f"{certificate} must hold a certificate and its key, both in PEM form") from None


def _application(grid: Grid, cap: Cap, password: str) -> object:
    logging.getLogger("wsgidav").setLevel(logging.CRITICAL)  # It would log a password that was typed as the user name.
    schemes = {"accept_basic": True, "accept_digest": False, "default_to_digest": False}
    extras = ("davmount", "ms_sharepoint_support", "libre_office_support", "response_trailer")
    return WsgiDAVApp(
        {
            PASSWORD: password,
            "provider_mapping": {"/": Provider(grid, cap)},
            "http_authenticator": {"domain_controller": Password, **schemes},
            "dir_browser": dict.fromkeys(extras, False),
            "property_manager": True,
            "honor_mtime_header": True,
            "block_size": WINDOW_BYTES,
            "suppress_version_info": True,
            "logging": {"enable": False},
            "verbose": 0,
        }
    )
