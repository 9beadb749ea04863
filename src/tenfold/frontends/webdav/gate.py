"""What happens to a request before and after WsgiDAV sees it."""

import hmac
import unicodedata
from collections.abc import Iterator
from contextlib import ExitStack, closing, suppress
from http import HTTPStatus
from typing import Any
from urllib.parse import quote, unquote, urlsplit
from wsgiref.types import StartResponse, WSGIEnvironment

from wsgidav.dc.base_dc import BaseDomainController
from wsgidav.util import get_rfc1123_time, parse_time_string

from tenfold.client.directory.names import split_path
from tenfold.client.local.source import WINDOW_BYTES
from tenfold.errors import BadInputError
from tenfold.format.chunks import MAX_FILE_BYTES
from tenfold.frontends.webdav.times import parse_seconds

PASSWORD = "tenfold.password"
CLEANUP = "tenfold.cleanup"
"""The key of an `ExitStack` that ends with the request."""
LENGTHS = "tenfold.lengths"
"""The key of the set of lengths that the request announces for its body."""
MTIME_NS = "tenfold.mtime_ns"
"""The key of the time that the request gives to what it makes, or None."""
REFUSAL = "tenfold.refusal"
"""The key of the status that an upload is to get, once its password has been checked. See `uploads.py`."""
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
        given, right = (unicodedata.normalize("NFC", text).encode() for text in (password, self.config[PASSWORD]))
        return hmac.compare_digest(given, right)


class Gate:
    def __init__(self, application: Any) -> None:
        self._application = application

    def __call__(self, environ: WSGIEnvironment, start_response: StartResponse) -> Iterator[bytes]:
        status, is_upload = None, False
        try:
            split_path(_path(environ["PATH_INFO"]))
            is_upload = environ["REQUEST_METHOD"] == "PUT"
            status = _check(environ)
        except (ValueError, BadInputError):
            status = HTTPStatus.BAD_REQUEST
        environ[REFUSAL] = status
        if status and not is_upload:
            _drain(environ)
            start_response(f"{status.value} {status.phrase}", [("Content-Length", "0")])
            return

        def respond(status: str, headers: list[tuple[str, str]], error: Any = None) -> object:
            _drain(environ)
            return start_response(status, [*headers, ("X-Content-Type-Options", "nosniff")], error)

        with ExitStack() as environ[CLEANUP], closing(self._application(environ, respond)) as parts:
            yield from parts


def _check(environ: WSGIEnvironment) -> HTTPStatus | None:
    """Reads every header that could turn out to be wrong, so that none does after something has been changed."""
    uploading = environ["REQUEST_METHOD"] == "PUT"
    # macOS sends its uploads in chunks, and says their length in a header of its own.
    announced = (environ.get(name) for name in ("CONTENT_LENGTH", "HTTP_X_EXPECTED_ENTITY_LENGTH"))
    lengths = environ[LENGTHS] = {int(length) for length in announced if length}
    if min(lengths, default=0) < 0:
        return HTTPStatus.BAD_REQUEST
    if max(lengths, default=0) > (MAX_FILE_BYTES if uploading else MAX_XML_BYTES):
        return HTTPStatus.REQUEST_ENTITY_TOO_LARGE
    if uploading and not (environ.get("CONTENT_LENGTH") or environ["wsgi.input_terminated"]):
        return HTTPStatus.LENGTH_REQUIRED
    seconds = environ.get("HTTP_X_OC_MTIME")
    environ[MTIME_NS] = None if seconds is None else parse_seconds(seconds)
    if destination := environ.get("HTTP_DESTINATION"):
        url = urlsplit(destination, allow_fragments=False)
        path = _path(unquote(url.path, "latin-1"))  # Some clients leave UTF-8 unquoted.
        environ["HTTP_DESTINATION"] = url._replace(path=quote(path)).geturl()
    if since := parse_time_string(environ.pop("HTTP_IF_MODIFIED_SINCE", "")):
        # HTTP's times are whole seconds, and a file may have been saved again within the one that the client names.
        environ["HTTP_IF_MODIFIED_SINCE"] = get_rfc1123_time(since - 1)
    if parse_time_string(environ.get("HTTP_IF_RANGE", "")):  # Likewise, only an ETag shows that two parts fit together.
        environ.pop("HTTP_RANGE", None)
    return None


def _path(raw: str) -> str:
    if "\0" in raw:
        raise ValueError("no name has a zero byte")
    return raw.encode("latin-1").decode()


def _drain(environ: WSGIEnvironment) -> None:
    """Cheroot would read the rest of a refused upload into memory in one piece."""
    with suppress(OSError, ValueError):
        while environ["wsgi.input"].read(WINDOW_BYTES):
            pass
