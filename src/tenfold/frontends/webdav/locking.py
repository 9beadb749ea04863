"""Keeping a client that holds a lock from overwriting what another device has saved.

A lock stops only the clients of this process. So a change under a lock is made conditional on the version that the
lock's holder last saw: when the lock was granted, or at its own later GET or change.
"""

from collections.abc import Callable
from dataclasses import dataclass
from typing import Any
from urllib.parse import quote, unquote
from wsgiref.types import WSGIEnvironment

from wsgidav.lock_man.lock_manager import LockManager

from tenfold.client.directory.names import fold
from tenfold.frontends.webdav.uploads import Key

Versions = dict[Key, str]


class Locks(LockManager):  # type: ignore[misc]
    """All Unicode forms of a name share its locks. WsgiDAV gives a name that does not exist yet as it was sent."""

    def acquire(self, *, url: str, **terms: Any) -> Any:
        return super().acquire(url=_folded(url), **terms)

    def write_transaction(self, *, url: str, **terms: Any) -> Any:
        return super().write_transaction(url=_folded(url), **terms)

    def get_indirect_url_lock_list(self, url: str, **terms: Any) -> Any:
        return super().get_indirect_url_lock_list(_folded(url), **terms)


@dataclass
class _Lock:
    top: Key
    deep: bool
    client: object
    seen: Versions

    def covers(self, key: Key) -> bool:
        return key == self.top or (self.deep and _is_under(key, self.top))


class LockedVersions:
    def __init__(self) -> None:
        self._locks: dict[str, _Lock] = {}
        """By token."""

    def lock(self, token: str, top: Key, environ: WSGIEnvironment) -> None:
        self._locks[token] = _Lock(top, environ.get("HTTP_DEPTH") != "0", client_of(environ), {})

    def keep_only(self, is_held: Callable[[str], object]) -> None:
        for token in list(self._locks):
            if not is_held(token):
                self._locks.pop(token, None)

    def concerns(self, top: Key, environ: WSGIEnvironment) -> bool:
        """Whether the request shows a lock on this place, or on something in it."""
        return any(lock.covers(top) or _is_under(lock.top, top) for lock in self._shown_by(environ))

    def see(self, versions: Versions, environ: WSGIEnvironment) -> None:
        """A GET seldom has a token. Another program's, such as a thumbnailer's, shows the holder nothing."""
        reader = client_of(environ) if environ["REQUEST_METHOD"] == "GET" else None
        for lock in [*self._shown_by(environ), *(lock for lock in list(self._locks.values()) if lock.client == reader)]:
            lock.seen |= {key: version for key, version in versions.items() if lock.covers(key)}

    def has_seen(self, versions: Versions, environ: WSGIEnvironment) -> bool:
        locks = self._shown_by(environ)
        return all(lock.seen.get(key) == now for key, now in versions.items() for lock in locks if lock.covers(key))

    def seen_of(self, versions: Versions, environ: WSGIEnvironment) -> set[str]:
        return {version for key, version in versions.items() if self.has_seen({key: version}, environ)}

    def _shown_by(self, environ: WSGIEnvironment) -> list[_Lock]:
        return list(filter(None, map(self._locks.get, environ.get("wsgidav.ifLockTokenList", ()))))


def client_of(environ: WSGIEnvironment) -> object:
    return tuple(map(environ.get, ("REMOTE_ADDR", "wsgidav.user_name", "HTTP_USER_AGENT")))


def _is_under(key: Key, top: Key) -> bool:
    return key[: len(top)] == top


def _folded(url: str) -> str:
    return quote(fold(unquote(url)))
