"""Which name a program has moved a file away from.

vim saves `note` by moving it aside, making a new `note`, and removing the old one. When one program does both the
move and the removal within the time that a save takes, and its session has given the name to another file, that file
has replaced the old one. Otherwise, as with `mv` and a later `rm`, the removal is only that.

The program replaces the version that it moved. If another device has saved to that file since, it is kept.

Until the removal, nothing tells a save from the rotation of a log. So an edit with `once` that may be a repeat of one
in the old file is refused: see `origin.py`. Release 0.6.0 needs the new file's entry to say where that is.
"""

from collections import OrderedDict
from collections.abc import Hashable

import msgspec

from tenfold.client.api.file import File
from tenfold.client.directory.names import fold
from tenfold.client.read.snapshot import Stat
from tenfold.format.caps import Cap

_REMEMBERED = 64
SAVE_US = 10 * 10**6
LONGEST_SAVE_US = 300 * 10**6
_US_PER_BYTE = 10
"""The new file is given the time that it takes on a line of just under 1 Mbit/s."""

Place = tuple[Hashable, str, Cap]
"""A program, the key of the name that it has moved a file to, and the directory."""


class Aside(msgspec.Struct):
    name: str
    """The key of the one that the file had."""
    file: File
    """While this is kept, it remembers which versions this session has saved."""
    moved_us: int
    seen: Stat | None
    """The version that was moved, if the file could be asked."""
    heir: Cap | None = None
    """The file that this session last gave that name."""

    def is_within_a_save(self, now_us: int, heir_bytes: int) -> bool:
        return 0 <= now_us - self.moved_us <= min(SAVE_US + heir_bytes * _US_PER_BYTE, LONGEST_SAVE_US)


class Asides:
    def __init__(self) -> None:
        self._asides: OrderedDict[Place, Aside] = OrderedDict()

    def get(self, place: Place) -> Aside | None:
        return self._asides.get(place)

    def note_move(self, place: Place, aside: Aside) -> None:
        self._asides.pop(place, None)
        self._asides[place] = aside
        if len(self._asides) > _REMEMBERED:
            self._asides.popitem(last=False)

    def note_arrival(self, directory: Cap, name: str, file: Cap | None) -> None:
        key = fold(name)
        for place, aside in self._asides.items():
            if aside.name == key and place[2] == directory:
                aside.heir = file

    def whereabouts(self, directory: Cap, name: str, heir: Cap | None, now_us: int) -> str:
        """The key of the name to which this one's file was moved, if the heir's arrival can be part of a save."""
        key = fold(name)
        for (_, moved_to, holder), aside in reversed(self._asides.items()):
            if (aside.name, holder) == (key, directory):
                return moved_to if aside.file.cap != heir and now_us - aside.moved_us <= LONGEST_SAVE_US else ""
        return ""

    def forget(self, file: Cap) -> None:
        """Its cap has been given out under the new name."""
        for place in [place for place, aside in self._asides.items() if aside.file.cap == file]:
            del self._asides[place]
