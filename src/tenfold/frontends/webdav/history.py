"""Which files are this server's clients' own. Only those may be deleted in a directory that was linked in."""

import threading

from tenfold.format.caps import Cap

REMEMBERED = 10_000
"""A file that has been forgotten is refused, as anyone else's is."""


class History:
    def __init__(self) -> None:
        self._steps: dict[bytes, str | None] = {}
        """None for a file that was made here. For another that was moved here, the path that it first left."""
        self._lock = threading.Lock()

    def note_made(self, cap: Cap) -> None:
        self._note(cap, None)

    def note_moved(self, cap: Cap, left: str) -> None:
        self._note(cap, left)

    def forget(self, cap: Cap) -> None:
        """The file has taken the place of someone else's."""
        with self._lock:
            self._steps.pop(cap.index, None)

    def was_made_here(self, cap: Cap) -> bool:
        return self._steps.get(cap.index, "") is None

    def left_by(self, cap: Cap) -> str | None:
        return self._steps.get(cap.index)

    def _note(self, cap: Cap, left: str | None) -> None:
        with self._lock:
            self._steps.setdefault(cap.index, left)
            if len(self._steps) > REMEMBERED:
                del self._steps[next(iter(self._steps))]
