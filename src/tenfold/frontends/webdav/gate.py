"""What happens to a request before and after WsgiDAV sees it."""

import hmac
import re
import unicodedata
from collections.abc import Iterator
from contextlib import ExitStack, closing, suppress
from http import HTTPStatus
from typing import Any
from urllib.parse import quote, unquote, urlsplit
from wsgiref.types import StartResponse, WSGIEnvironment

from wsgidav.dc.base_dc import BaseDomainController

from tenfold.client.local.source import WINDOW_BYTES
from tenfold.format.chunks import MAX_FILE_BYTES

PASSWORD = "tenfold.password"
CLEANUP = "tenfold.cleanup"
"""The key of an `ExitStack` that ends with the request."""
MAX_XML_BYTES = 1 << 20


class Password(BaseDomainController):  # type: ignore[misc]
    """One password, under any user name."""

    def get_domain_realm(self, path_info: str, environ: WSGIEnvironment | None) -> str:
        return "Tenfold"

    def require_authentication(self, realm: str, environ: WSGIEnvironment | None) -> bool:
        return True

    def supports_http_digest_auth(self) -> bool:
        return False

    def basic_auth_user(self, realm: str, user_name: str, password: str, environ: WSGIEnvironment) -> bool:
        return hmac.compare_digest(_regular(password).encode(), _regular(self.config[PASSWORD]).encode())


class Gate:
    def __init__(self, application: Any) -> None:
        self._application = application

    def __call__(self, environ: WSGIEnvironment, start_response: StartResponse) -> Iterator[bytes]:
        try:
            status = _prepare(environ)
        except ValueError:
            status = HTTPStatus.BAD_REQUEST
        if status:
            _drain(environ)
            start_response(f"{status.value} {status.phrase}", [("Content-Length", "0")])
            return

        def respond(status: str, headers: list[tuple[str, str]], error: Any = None) -> object:
            _drain(environ)
            return start_response(status, [*headers, ("X-Content-Type-Options", "nosniff")], error)

        with ExitStack() as environ[CLEANUP], closing(self._application(environ, respond)) as parts:
            yield from parts


def reveal(path: str) -> str:
    """A path that WsgiDAV has taken from a Destination header, as the client meant it."""
    return re.sub("\0(..)", lambda match: chr(int(match[1], 16)), path)


def _prepare(environ: WSGIEnvironment) -> HTTPStatus | None:
    """Gives each name one spelling, so that locks and comparisons of paths hold."""
    limit_bytes = MAX_FILE_BYTES if environ["REQUEST_METHOD"] == "PUT" else MAX_XML_BYTES
    if int(environ.get("CONTENT_LENGTH") or 0) > limit_bytes:
        return HTTPStatus.REQUEST_ENTITY_TOO_LARGE
    environ["PATH_INFO"] = _path(environ["PATH_INFO"]).encode().decode("latin-1")
    if destination := environ.get("HTTP_DESTINATION"):
        url = urlsplit(destination, allow_fragments=False)
        # WsgiDAV unquotes before it parses, which would cut the name "a?b" down to "a" and overwrite that file.
        path = re.sub(r"[?;\t\r\n]", lambda match: f"\0{ord(match[0]):02x}", _path(unquote(url.path, "latin-1")))
        environ["HTTP_DESTINATION"] = url._replace(path=quote(path), query="").geturl()
    return None


def _path(raw: str) -> str:
    if "\0" in raw:
        raise ValueError("no name has a zero byte")
    return _regular(raw.encode("latin-1").decode())


def _regular(text: str) -> str:
    return unicodedata.normalize("NFC", text)


def _drain(environ: WSGIEnvironment) -> None:
    """Cheroot would read the rest of a refused upload into memory in one piece."""
    with suppress(OSError, ValueError):
        while environ["wsgi.input"].read(WINDOW_BYTES):
            pass
