"""Fetching the chunks around an edit, since the next is usually close by and would otherwise take two round trips."""

from tenfold.client.read.finder import Finder
from tenfold.peers.survey import Hint

_NEAR_CHUNKS = 3
_MOST_JUMPS = 3
"""After so many in a row, the program is taken to edit at random, until an edit is near the one before it."""


class Nearby:
    def __init__(self, finder: Finder) -> None:
        self._finder = finder
        self._around = range(0)
        self._jumps = 0

    def note_saved(self, place: Hint) -> None:
        finder, (first, count) = self._finder, place
        if first is None or not 0 < count <= _NEAR_CHUNKS or not finder.latest:
            return
        self._jumps = 0 if first in self._around else self._jumps + 1
        self._around = range(max(0, first - _NEAR_CHUNKS), first + count + _NEAR_CHUNKS)
        if self._jumps <= _MOST_JUMPS and not finder.cache.sessions.expects_rival(
            finder.index, finder.peers.host.now()
        ):
            finder.latest.fetch_ahead(self._around.start, len(self._around))
