"""Which servers have lately said that they are overloaded.

To refuse a request costs a server a good part of serving it, and a write is never refused at all. So while many of a
file's holders are overloaded, a device first asks one of them whether it would take new work on that file. They all
admit the same files at the same time, so an operation that is turned away costs one small request in place of ten.
"""

from collections.abc import Callable, Iterable, Sequence

from tenfold.net.link import Link
from tenfold.protocol.file.reading import LIARS

REMEMBERED_S = 30.0
"""Unless a later reply corrects it."""
_AWAY_S = 6.0


class Crowding:
    def __init__(self, now: Callable[[], float]) -> None:
        self._now = now
        self._until: dict[bytes, float] = {}

    def __bool__(self) -> bool:
        return bool(self._until)

    def note(self, key: bytes, *, overloaded: bool) -> None:
        if overloaded:
            self._until[key] = max(self._until.get(key, 0.0), self._now() + REMEMBERED_S)
        else:
            self._until.pop(key, None)

    def among(self, keys: Sequence[bytes]) -> list[bytes]:
        now = self._now()
        self._until = {key: at for key, at in self._until.items() if at > now}
        return [key for key in keys if key in self._until]

    def covers(self, holders: Iterable[Link]) -> bool:
        """Whether more of these have said so than could be lying, and have not gone away since."""
        if not self._until:
            return False
        return len(self.among([one.server.key for one in holders if not one.down and one.silent_s() < _AWAY_S])) > LIARS
