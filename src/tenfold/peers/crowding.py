"""Which servers have lately said that they are overloaded.

A save under a standing claim begins with its write, which holders never refuse. So while many of a file's holders are
overloaded, a device first asks one of them whether it would take new work on that file. They all admit the same files
at the same time, and a save that is turned away has then cost one small request in place of ten writes.
"""

from collections.abc import Callable, Sequence

REMEMBERED_S = 30.0


class Crowding:
    def __init__(self, now: Callable[[], float]) -> None:
        self._now = now
        self._said_at: dict[bytes, float] = {}

    def __bool__(self) -> bool:
        return bool(self._said_at)

    def note(self, key: bytes, *, overloaded: bool) -> None:
        if overloaded:
            self._said_at[key] = self._now()
        else:
            self._said_at.pop(key, None)

    def among(self, keys: Sequence[bytes]) -> list[bytes]:
        since = self._now() - REMEMBERED_S
        self._said_at = {key: at for key, at in self._said_at.items() if at > since}
        return [key for key in keys if key in self._said_at]
