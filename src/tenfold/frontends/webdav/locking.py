"""Keeping a client that holds a lock from overwriting what another device has saved.

A lock stops only the clients of this process. So a PUT under a lock is made conditional on the version that those
clients last saw: when the lock was granted, or at a later GET or PUT.
"""

from wsgiref.types import WSGIEnvironment

from tenfold.frontends.webdav.uploads import Key, key_of


class LockedVersions:
    def __init__(self) -> None:
        self._versions: dict[Key, str] = {}

    def lock(self, path: str, version: str) -> None:
        self._versions[key_of(path)] = version

    def see(self, path: str, version: str) -> None:
        if key_of(path) in self._versions:
            self.lock(path, version)

    def forget(self, path: str) -> None:
        self._versions.pop(key_of(path), None)

    def expected_by(self, environ: WSGIEnvironment) -> str | None:
        return self._versions.get(key_of(environ["PATH_INFO"])) if environ.get("wsgidav.ifLockTokenList") else None
