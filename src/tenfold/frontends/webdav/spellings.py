"""Noticing a client that takes the two Unicode forms of a name for two names.

To move a file to the other form, rclone looks there, finds an equal file, and deletes what it takes for the original.
Nothing says which requests belong to one run of a client, so a pause is taken for the end of one.
"""

import threading
import time
from collections import defaultdict
from dataclasses import dataclass, field
from http import HTTPStatus
from typing import Any
from wsgiref.types import WSGIEnvironment

from tenfold.frontends.webdav.errors import failure
from tenfold.frontends.webdav.locking import client_of
from tenfold.frontends.webdav.uploads import Key, key_of

_REMEMBERED = 65_536
_PAUSE_S = 5.0


@dataclass
class _Run:
    active_at: float = 0.0
    found: dict[tuple[Key, bool], set[Key]] = field(default_factory=dict)
    """By place and whether it was listed, the spellings under which it was found."""
    uploaded: dict[Key, None] = field(default_factory=dict)
    """`rclone sync` uploads and checks a file in the local form, and rightly deletes it in the listed one."""


class Spellings:
    def __init__(self) -> None:
        self._runs: defaultdict[object, _Run] = defaultdict(_Run)
        self._lock = threading.Lock()

    def note_request(self, environ: WSGIEnvironment) -> None:
        with self._lock:
            for client in [one for one, run in self._runs.items() if time.monotonic() - run.active_at > _PAUSE_S]:
                del self._runs[client]
            self._runs[client_of(environ)].active_at = time.monotonic()

    def note_success(self, environ: WSGIEnvironment) -> None:
        path, method = environ["PATH_INFO"], environ["REQUEST_METHOD"]
        with self._lock:
            run, given = self._runs[client_of(environ)], _spelling(path)
            run.active_at = time.monotonic()
            if method == "PUT" and not path.isascii():
                run.uploaded[given] = None
            elif method in ("PROPFIND", "HEAD") and not path.isascii() and given not in run.uploaded:
                for is_listed in {False, method == "PROPFIND" and environ.get("HTTP_DEPTH") != "0"}:
                    run.found.setdefault((key_of(path), is_listed), set()).add(given)
            _trim(run.found)
            _trim(run.uploaded)

    def check_deletable(self, environ: WSGIEnvironment) -> None:
        """Not if the client has just found the same file, or listed its directory, under another spelling."""
        key, given = key_of(environ["PATH_INFO"]), _spelling(environ["PATH_INFO"])
        with self._lock:
            found = self._runs[client_of(environ)].found
            others = found.get((key, False), set()) | found.get((key[:-1], True), set())
        if any(other != given[: len(other)] for other in others):
            raise failure(HTTPStatus.CONFLICT, "both Unicode forms of this name are one file, which has no other copy")


def _trim(remembered: dict[Any, Any]) -> None:
    while len(remembered) > _REMEMBERED:
        del remembered[next(iter(remembered))]


def _spelling(path: str) -> Key:
    return tuple(filter(None, path.split("/")))
