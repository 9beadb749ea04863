"""Receiving a PUT, so that one which outlasts its client's patience still finishes, and only once.

A 230 MB file arrives here in a second, and takes five minutes to save over a home line. rclone gives up after five
minutes of silence, deletes what it takes for a partial file, and sends the file again. So a save goes on without its
client, and the DELETE is refused. The second PUT is read slowly, which keeps it alive, until the first is saved. It
then finds nothing that differs.

rclone also deletes after a PUT that has failed. That would take the old content, which the failure left whole. So the
first DELETE after a PUT that failed, or whose client hung up, is refused too, however late it comes.
If this process was paused, that DELETE can also come while the PUT is still being read.

That PUT may have gone to an earlier process, or to none. rclone means to delete only what it has found, so for a while
after the start, its first DELETE of a file that this process has not shown it is refused as well.

rclone sends a database and its log at once, and the smaller arrives first. A log is saved only after its database.
"""

import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager
from http import HTTPStatus
from pathlib import Path
from typing import IO
from wsgiref.types import WSGIEnvironment

from wsgidav.dav_error import DAVError

from tenfold.base.database_files import database_of, is_live
from tenfold.client.directory.databases import start_of
from tenfold.client.directory.names import fold, split_path
from tenfold.client.local.scratch import scratch_file
from tenfold.client.local.source import WINDOW_BYTES, check_size
from tenfold.frontends.webdav.errors import failure, translated
from tenfold.frontends.webdav.gate import LENGTHS, REFUSAL
from tenfold.frontends.webdav.listener import HAS_HUNG_UP

TRICKLE_BYTES_S = 256 * 1024
_AFTER_START_S = 600.0
"""Twice as long as rclone waits for a server that has vanished."""
_TOGETHER_S = 2.0
"""How long a log waits for an upload of its database to begin."""
_NOT_RCLONES = (HTTPStatus.PRECONDITION_FAILED, HTTPStatus.LOCKED)
"""Clients that use conditions and locks do not delete what they have failed to replace."""

Key = tuple[str, ...]


def is_rclone(environ: WSGIEnvironment) -> bool:
    agent: str = environ.get("HTTP_USER_AGENT", "")
    return agent.startswith("rclone")


def key_of(path: str) -> Key:
    return tuple(map(fold, split_path(path)))


class Uploads:
    def __init__(self, scratch: Path | None) -> None:
        self._scratch = scratch
        self._changed = threading.Condition()
        self._saving: set[Key] = set()
        self._arriving: dict[int, Key] = {}
        """By thread, the path of an upload that no DELETE has followed yet. Its client may have given up already."""
        self._unconfirmed: set[Key] = set()
        """The paths whose last upload was not confirmed to its client."""
        self._started_at = time.monotonic()
        self._shown: set[Key] = set()
        """The files and directories that rclone has asked about since then."""

    @contextmanager
    def receive(self, key: Key, environ: WSGIEnvironment) -> Iterator[IO[bytes]]:
        """The request's whole body. No other upload to the same path is saved until the block ends."""
        with self._arrival(key), scratch_file(self._scratch) as content:
            try:
                with translated():
                    self._read(key, environ, content)
            except Exception:
                self._unconfirmed.add(key)
                raise
            self._let_database_pass(key, content)
            with self._turn(key, environ):
                yield content

    def note_success(self, environ: WSGIEnvironment) -> None:
        if environ["REQUEST_METHOD"] == "PROPFIND" and self._may_be_earlier_run(environ):
            self._shown.add(key_of(environ["PATH_INFO"]))

    def check_deletable(self, environ: WSGIEnvironment) -> None:
        key, is_file = key_of(environ["PATH_INFO"]), not environ["PATH_INFO"].endswith("/")
        if is_rclone(environ) and environ[HAS_HUNG_UP]():  # It will ask again, and must then still be refused.
            raise failure(HTTPStatus.CONFLICT, "the client has stopped waiting for this deletion")
        with self._changed:
            if key in self._saving:
                raise failure(HTTPStatus.CONFLICT, "an upload to this file is being saved")
            if key in self._arriving.values():
                self._arriving = {thread: other for thread, other in self._arriving.items() if other != key}
                self._unconfirmed.add(key)
            is_unseen = is_file and self._may_be_earlier_run(environ) and self._shown.isdisjoint({key, key[:-1]})
            if is_unseen:
                self._shown.add(key)
            if is_unseen or key in self._unconfirmed:
                self._unconfirmed.discard(key)
                raise failure(HTTPStatus.CONFLICT, "an upload may have failed to replace this; ask again to delete it")

    @contextmanager
    def _arrival(self, key: Key) -> Iterator[None]:
        with self._changed:
            self._arriving[threading.get_ident()] = key
            self._changed.notify_all()
        try:
            yield
        finally:
            with self._changed:
                self._arriving.pop(threading.get_ident(), None)
                self._changed.notify_all()

    def _let_database_pass(self, key: Key, content: IO[bytes]) -> None:
        def is_under_way() -> bool:
            return database in self._saving or database in self._arriving.values()

        if not (key and is_live(key[-1], start_of(content))):
            return
        database = *key[:-1], database_of(key[-1])
        with self._changed:
            if self._changed.wait_for(is_under_way, _TOGETHER_S):
                self._changed.wait_for(lambda: not is_under_way())
                if database in self._unconfirmed:
                    raise failure(HTTPStatus.FORBIDDEN, "the upload of this log's database has failed")

    def _may_be_earlier_run(self, environ: WSGIEnvironment) -> bool:
        return is_rclone(environ) and time.monotonic() - self._started_at < _AFTER_START_S

    def _read(self, key: Key, environ: WSGIEnvironment, content: IO[bytes]) -> None:
        if status := environ[REFUSAL]:
            raise failure(status, status.description)
        while True:
            with self._changed:
                free = self._changed.wait_for(lambda: key not in self._saving, 1)
            try:
                part = environ["wsgi.input"].read(WINDOW_BYTES if free else TRICKLE_BYTES_S)
            except (OSError, ValueError):
                raise failure(HTTPStatus.BAD_REQUEST, "the upload was broken off") from None
            if not part:
                break
            content.write(part)
            check_size(content.tell())
        if environ[LENGTHS] - {content.tell()}:
            raise failure(HTTPStatus.BAD_REQUEST, "the upload does not have the length that was announced")
        content.seek(0)

    @contextmanager
    def _turn(self, key: Key, environ: WSGIEnvironment) -> Iterator[None]:
        with self._changed:
            self._changed.wait_for(lambda: key not in self._saving)
            self._saving.add(key)
        try:
            yield
            (self._unconfirmed.add if environ[HAS_HUNG_UP]() else self._unconfirmed.discard)(key)
        except Exception as error:
            if not isinstance(error, DAVError) or error.value not in _NOT_RCLONES:
                self._unconfirmed.add(key)
            raise
        finally:
            with self._changed:
                self._saving.remove(key)
                self._changed.notify_all()
