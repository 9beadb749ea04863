"""Where names led when they were last looked up. That only says whom to ask: no answer is ever taken from it."""

from collections import OrderedDict

from tenfold.format.caps import Cap

MAX_GUESSES = 16_384

Step = tuple[Cap | None, str]
"""A directory and a name in it, or None and an alias."""


class Guesses:
    def __init__(self) -> None:
        self._caps: OrderedDict[Step, Cap] = OrderedDict()

    def get(self, step: Step) -> Cap | None:
        return self._caps.get(step)

    def put(self, step: Step, cap: Cap) -> None:
        self._caps[step] = cap
        self._caps.move_to_end(step)
        if len(self._caps) > MAX_GUESSES:
            self._caps.popitem(last=False)
