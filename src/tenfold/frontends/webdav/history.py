"""What this server's clients have lately made and moved. Some requests mean something only together with those."""

import threading
import time
from typing import NamedTuple

from tenfold.format.caps import Cap

REMEMBERED = 10_000
SAVE_S = 60
"""The longest pause between two steps of one save."""


class Step(NamedTuple):
    at: float
    left: str | None
    """The path that the file was moved from, if it was."""
    made: bool
    """Whether the file was made through this server."""


class History:
    def __init__(self) -> None:
        self._steps: dict[bytes, Step] = {}
        self._lock = threading.Lock()

    def note_made(self, cap: Cap) -> None:
        self._note(cap, Step(time.monotonic(), None, True))

    def note_moved(self, cap: Cap, left: str) -> None:
        self._note(cap, Step(time.monotonic(), left, self.was_made_here(cap)))

    def last_step(self, cap: Cap) -> Step | None:
        return self._steps.get(cap.index)

    def was_made_here(self, cap: Cap) -> bool:
        return bool((step := self.last_step(cap)) and step.made)

    def has_just_arrived(self, cap: Cap, after: Step) -> bool:
        """Whether this is a new file that got its name after that step, and a moment ago."""
        step = self.last_step(cap)
        return bool(step and step.made and step.at >= max(after.at, time.monotonic() - SAVE_S))

    def _note(self, cap: Cap, step: Step) -> None:
        with self._lock:
            self._steps.pop(cap.index, None)
            self._steps[cap.index] = step
            if len(self._steps) > REMEMBERED:
                del self._steps[next(iter(self._steps))]
