"""Fetching the chunks around an edit, since the next is usually close by and would otherwise take two round trips."""

from tenfold.client.read.finder import Finder
from tenfold.peers.survey import Hint
from tenfold.protocol.file.reading import WRITE_QUORUM

_NEAR_CHUNKS = 3
_MOST_JUMPS = 3
"""After so many in a row, the program is taken to edit at random, until an edit is near the one before it."""
_PROMPT_S = 0.25
_ROUNDS = 3
"""A first save takes that long, and so many round trips, where nothing queues."""


def distance_s(finder: Finder) -> float:
    return sorted(link.least_s for link in finder.links())[WRITE_QUORUM - 1]


class Nearby:
    def __init__(self, finder: Finder) -> None:
        self.now = finder.peers.host.now
        self._finder = finder
        self._around = range(0)
        self._jumps = 0

    def note_saved(self, place: Hint, began_at: float) -> None:
        """A guess costs five reads of a disk, so none is made after a save that has stood in a queue."""
        finder, (first, count) = self._finder, place
        if first is None or not 0 < count <= _NEAR_CHUNKS or not finder.latest:
            return
        self._jumps = 0 if first in self._around else self._jumps + 1
        self._around = range(max(0, first - _NEAR_CHUNKS), first + count + _NEAR_CHUNKS)
        if self._jumps > _MOST_JUMPS or finder.cache.sessions.expects_rival(finder.index, now := self.now()):
            return
        if now - began_at < _PROMPT_S or now - began_at < _PROMPT_S + _ROUNDS * distance_s(finder):
            finder.latest.fetch_ahead(self._around.start, len(self._around))
