"""Which name a program has moved a file away from.

vim saves `note` by moving it aside, making a new `note`, and removing the old one. When one program does both the
move and the removal, and its session has given the name to another file, that file has replaced the old one. Otherwise,
as with `mv` and a later `rm`, the removal is only that: nobody expects it to share another file.
"""

from collections import OrderedDict
from collections.abc import Hashable
from dataclasses import dataclass

from tenfold.client.directory.names import fold
from tenfold.format.caps import Cap

_REMEMBERED = 64

Place = tuple[Hashable, Cap | None, Cap]
"""A program, a file, and the directory in which it was moved."""


@dataclass
class Aside:
    name: str
    heir: Cap | None = None
    """The file that this session last gave that name."""


class Asides:
    def __init__(self) -> None:
        self._asides: OrderedDict[Place, Aside] = OrderedDict()

    def get(self, place: Place) -> Aside | None:
        return self._asides.get(place)

    def note_move(self, place: Place, name: str) -> None:
        self._asides.pop(place, None)
        self._asides[place] = Aside(fold(name))
        if len(self._asides) > _REMEMBERED:
            self._asides.popitem(last=False)

    def note_arrival(self, directory: Cap, name: str, file: Cap | None) -> None:
        key = fold(name)
        for place, aside in self._asides.items():
            if aside.name == key and place[2] == directory:
                aside.heir = file

    def forget(self, file: Cap) -> None:
        """Its cap has been given out under the new name."""
        for place in [place for place in self._asides if place[1] == file]:
            del self._asides[place]
