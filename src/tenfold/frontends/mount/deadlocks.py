"""Finding out that a program waits for an `fcntl` lock which it can never get.

A program waits for the owners of the locks in its way, and they may be waiting themselves. Where the trail leads to
another device it goes on by tokens, because each lease lists the tokens of the leases that its holder is waiting for.
A token is new for each spell of holding, so an old list accuses nobody.
"""

import contextlib
from collections.abc import Iterable, Iterator

from tenfold.frontends.mount.handles import OpenFile
from tenfold.frontends.mount.ranges import Lock

Obstacle = int | bytes
"""The owner of a lock on this device, or the token of a lease."""


class Waits:
    def __init__(self, leased: set[OpenFile]) -> None:
        self._leased = leased
        self._waiting: list[tuple[OpenFile, Lock]] = []

    @contextlib.contextmanager
    def waiting(self, shared: OpenFile, wanted: Lock) -> Iterator[None]:
        self._waiting.append((shared, wanted))
        try:
            yield
        finally:
            self._waiting.remove((shared, wanted))

    def is_deadlock(self, shared: OpenFile, wanted: Lock) -> bool:
        """As on a local disk, `flock` is not checked."""
        return not wanted.flock and wanted.owner in self._behind(_obstacles(shared, wanted))

    def awaited_by(self, shared: OpenFile) -> list[bytes]:
        """The tokens that this file's lease lists."""
        found = self._behind(lock.owner for lock in shared.ranges.locks)
        return sorted(obstacle for obstacle in found if isinstance(obstacle, bytes))

    def _behind(self, first: Iterable[Obstacle]) -> set[Obstacle]:
        found: set[Obstacle] = set()
        new = set(first)
        while new:
            found |= new
            held = (shared for shared in self._leased if shared.lease and shared.lease.token in new)
            further: set[Obstacle] = {lock.owner for shared in held for lock in shared.ranges.locks}
            for shared, wanted in self._waiting:
                if wanted.owner in new:
                    further.update(_obstacles(shared, wanted))
            new = further - found
        return found


def _obstacles(shared: OpenFile, wanted: Lock) -> list[Obstacle]:
    return [*(lock.owner for lock in shared.ranges.in_the_way(wanted)), *(shared.lease.rivals if shared.lease else ())]
