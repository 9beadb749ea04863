"""Guessing which names a program will look up next, so that `ls -l` does not take two round trips for each."""

from bisect import bisect_left

_FIRST_GUESSES = 2
_MOST_GUESSES = 64


class Listing:
    def __init__(self, names: list[str] | None = None) -> None:
        self._names = names or []
        self._expected = 0
        self._guesses = _FIRST_GUESSES

    def likely_after(self, name: str) -> list[str]:
        """More are guessed each time that a program has gone through the last ones in order."""
        at = bisect_left(self._names, name)
        if self._names[at : at + 1] != [name]:
            return []
        in_order = at == self._expected
        self._guesses = min(4 * self._guesses, _MOST_GUESSES) if in_order else _FIRST_GUESSES
        self._expected = at + 1 + self._guesses * in_order
        return self._names[at + 1 : self._expected]
