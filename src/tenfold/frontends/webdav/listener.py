"""Cheroot, changed so that a client which connects and says nothing holds up no other."""

import contextlib
import selectors
import socket
import ssl
from pathlib import Path
from typing import Any

from cheroot import wsgi
from cheroot.server import HTTPConnection
from cheroot.ssl.builtin import BuiltinSSLAdapter

from tenfold.config.text import read_text
from tenfold.errors import BadInputError

HAS_HUNG_UP = "tenfold.has_hung_up"
"""The key of a function that says, once the body is read, whether the client has stopped waiting for the answer."""

_THREADS = 32
_IDLE_S = 60
_STALLED_S = 900
"""For a client that is being sent something. Its system takes more only once it has read some hundred kilobytes."""
_UNSENT_BYTES = 256 << 10
"""Otherwise the system would hold megabytes, and show no progress until a third of those had gone."""
_HEADER_BYTES = 64 * 1024


class Listener(wsgi.Server):
    def __init__(self, address: tuple[str, int], application: Any, certificate: Path | None) -> None:
        super().__init__(address, application, _THREADS, "tenfold", request_queue_size=4 * _THREADS, timeout=_IDLE_S)
        self.max_request_header_size = _HEADER_BYTES
        self.keep_alive_conn_limit = 4 * _THREADS
        self.gateway, self.ConnectionClass = _Gateway, _Connection
        if certificate:
            self.ssl_adapter = _Tls(certificate)

    def process_conn(self, conn: Any) -> None:
        """A new connection waits among the idle ones, and takes a thread only when it has sent something."""
        if conn.last_used is None:
            self.put_conn(conn)
        else:
            super().process_conn(conn)


class _Connection(HTTPConnection):
    def communicate(self) -> bool:
        if isinstance(self.socket, ssl.SSLSocket):
            try:
                self.socket.do_handshake()  # It returns at once if it has been done.
            except OSError:
                return False
        return bool(super().communicate())  # type: ignore[no-untyped-call]

    def close(self) -> None:
        self.wfile.raw.close()  # Or what a client did not wait for is written again when it is freed, with a traceback.
        super().close()


class _Gateway(wsgi.Gateway_10):
    def write(self, chunk: bytes) -> None:
        connection = self.req.conn.socket
        with contextlib.suppress(OSError, AttributeError):  # Windows has no such option.
            connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NOTSENT_LOWAT, _UNSENT_BYTES)
        connection.settimeout(_STALLED_S if len(chunk) > _HEADER_BYTES or self.req.sent_headers else _IDLE_S)
        try:
            super().write(chunk)
        finally:
            connection.settimeout(_IDLE_S)

    def get_environ(self) -> Any:
        connection = self.req.conn.socket
        environ = super().get_environ()  # type: ignore[no-untyped-call]
        return environ | {HAS_HUNG_UP: lambda: _is_readable(connection)}


def _is_readable(connection: socket.socket) -> bool:
    with selectors.DefaultSelector() as selector:
        selector.register(connection, selectors.EVENT_READ)
        return bool(selector.select(0))


class _Tls(BuiltinSSLAdapter):
    def __init__(self, certificate: Path) -> None:
        read_text(certificate)
        try:
            super().__init__(str(certificate), str(certificate))
        except (ssl.SSLError, ValueError):
            raise BadInputError(f"{certificate} must hold a certificate and its key, both in PEM form") from None

    def wrap(self, sock: socket.socket) -> tuple[ssl.SSLSocket, dict[str, str]]:
        """This runs on the one thread that accepts, so the handshake is left to the connection's own."""
        wrapped = self.context.wrap_socket(sock, server_side=True, do_handshake_on_connect=False)
        return wrapped, {"wsgi.url_scheme": "https"}
