"""Something limited that all of a server's callers draw on."""


class Pool:
    """No one key gets more than half, so that no member can shut the others out."""

    def __init__(self, limit: int) -> None:
        self.used = 0
        self._limit = limit
        self._held: dict[bytes, int] = {}

    def has_room(self, key: bytes, amount: int = 1) -> bool:
        return self.used + amount <= self._limit and 2 * (self._held.get(key, 0) + amount) <= self._limit

    def take(self, key: bytes, amount: int = 1) -> None:
        """A negative amount gives back."""
        self.used += amount
        if held := self._held.pop(key, 0) + amount:
            self._held[key] = held
