"""Doing ahead of an edit what it would otherwise have to wait for: its claim, and fetching its chunks."""

import contextlib
from collections.abc import Iterator

from tenfold.client.read.finder import Finder
from tenfold.client.write.saver import Saver
from tenfold.peers.survey import Hint

_NEAR_CHUNKS = 3
_WORTH_A_CLAIM = 1 / 2
"""A claim in vain costs ten syncs, and the file's last writer a round trip."""
_WORTH_A_FETCH = 1 / 4


class Foresight:
    def __init__(self, finder: Finder, saver: Saver) -> None:
        self._finder = finder
        self._saver = saver
        self._habits = finder.cache.habits
        self._read = False
        """The file has been read with no standing claim, and not edited since."""
        self._last = range(0)
        """The chunks around the last edit in place."""

    @contextlib.contextmanager
    def reading(self) -> Iterator[None]:
        """The read may also show that a standing claim has been overtaken."""
        self._note_read()
        yield
        self._note_read()

    def note_edit(self) -> None:
        if self._read:
            self._habits.edits_after_reading.note()
        self._read = False

    def note_saved(self, place: Hint) -> None:
        """An edit in place has been saved."""
        first, count = place
        if first is None or not 0 < count <= _NEAR_CHUNKS or not (saved := self._finder.latest):
            return
        if first in self._last:
            self._habits.edits_nearby.note()
        around = self._last = range(max(0, first - _NEAR_CHUNKS), first + count + _NEAR_CHUNKS)
        if self._habits.edits_nearby.expect(_WORTH_A_FETCH) and not self._saver.has_rival:
            saved.fetch_ahead(around.start, len(around))

    def _note_read(self) -> None:
        if not self._read and self._saver.needs_claim:
            self._read = True
            if self._habits.edits_after_reading.expect(_WORTH_A_CLAIM):
                self._saver.claim_ahead()
