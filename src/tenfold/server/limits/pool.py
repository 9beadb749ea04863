"""Something limited that all of a server's callers draw on."""

_RESERVED_PART = 16


class Pool:
    """No one key gets more than half, and the last part is for keys that hold little. So two cannot shut others out."""

    def __init__(self, limit: int) -> None:
        self.used = 0
        self._limit = limit
        self._held: dict[bytes, int] = {}

    def has_room(self, key: bytes, amount: int = 1) -> bool:
        held, reserve = self._held.get(key, 0), self._limit // _RESERVED_PART
        room = self._limit - (reserve if held > reserve // _RESERVED_PART else 0)
        return self.used + amount <= room and 2 * (held + amount) <= self._limit

    def take(self, key: bytes, amount: int = 1) -> None:
        """A negative amount gives back."""
        self.used += amount
        if held := self._held.pop(key, 0) + amount:
            self._held[key] = held
