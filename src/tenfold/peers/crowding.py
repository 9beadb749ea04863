"""Which servers have lately said that they are overloaded.

To refuse a request costs a server a good part of serving it, and a write is never refused at all. So while many of a
file's holders are overloaded, a device first asks one of them whether it would take new work on that file. They all
admit the same files at the same time, so an operation that is turned away costs one small request in place of ten.
"""

from collections.abc import Callable, Sequence

REMEMBERED_S = 30.0
"""What an acknowledgement says, which the next one corrects."""
REFUSED_S = 3.0


class Crowding:
    def __init__(self, now: Callable[[], float]) -> None:
        self._now = now
        self._until: dict[bytes, float] = {}

    def __bool__(self) -> bool:
        return bool(self._until)

    def note(self, key: bytes, *, overloaded: bool, for_s: float = REMEMBERED_S) -> None:
        if overloaded:
            self._until[key] = max(self._until.get(key, 0.0), self._now() + for_s)
        else:
            self._until.pop(key, None)

    def among(self, keys: Sequence[bytes]) -> list[bytes]:
        now = self._now()
        self._until = {key: at for key, at in self._until.items() if at > now}
        return [key for key in keys if key in self._until]
