"""Noticing a client that takes the two Unicode forms of a name for two names.

To move a file to the other form, rclone looks there, finds an equal file, and deletes what it takes for the original.
"""

import threading
import time
from collections import OrderedDict
from http import HTTPStatus
from wsgiref.types import WSGIEnvironment

from tenfold.frontends.webdav.errors import failure
from tenfold.frontends.webdav.locking import client_of
from tenfold.frontends.webdav.uploads import Key, key_of

_REMEMBERED = 16_384
_SAME_JOB_S = 3600.0


class Spellings:
    def __init__(self) -> None:
        self._seen: OrderedDict[tuple[object, Key, bool], dict[Key, float]] = OrderedDict()
        """By client, place and whether it was listed: when it was last found under each spelling."""
        self._lock = threading.Lock()

    def note_found(self, environ: WSGIEnvironment) -> None:
        path, method = environ["PATH_INFO"], environ["REQUEST_METHOD"]
        if path.isascii() or method not in ("PROPFIND", "HEAD", "PUT"):
            return
        is_listed = method == "PROPFIND" and environ.get("HTTP_DEPTH") != "0"
        with self._lock:
            for place in {(client_of(environ), key_of(path), listed) for listed in (False, is_listed)}:
                self._seen.setdefault(place, {})[_spelling(path)] = time.monotonic()
                self._seen.move_to_end(place)
            while len(self._seen) > _REMEMBERED:
                self._seen.popitem(last=False)

    def check_deletable(self, environ: WSGIEnvironment) -> None:
        """Not if the client has just found the same file, or listed its directory, under another spelling."""
        client, key, given = client_of(environ), key_of(environ["PATH_INFO"]), _spelling(environ["PATH_INFO"])
        with self._lock:
            seen = self._seen.get((client, key, False), {}) | self._seen.get((client, key[:-1], True), {})
        if any(other != given[: len(other)] and time.monotonic() - at < _SAME_JOB_S for other, at in seen.items()):
            raise failure(HTTPStatus.CONFLICT, "both Unicode forms of this name are one file, which has no other copy")


def _spelling(path: str) -> Key:
    return tuple(filter(None, path.split("/")))
