"""Noticing a program that takes the two Unicode forms of a name for two names.

A directory has one entry for both forms. A program that copies in a tree with both would overwrite one file with the
other, or merge two directories, and report success. The kernel does not say what a lookup is for, so this remembers the
form in which each program last looked a name up, and refuses a change in another form than its earlier changes.
"""

import errno
import unicodedata
from collections import OrderedDict
from dataclasses import dataclass

from tenfold.client.directory.names import fold
from tenfold.format.caps import Cap
from tenfold.frontends.mount.errors import os_error
from tenfold.frontends.mount.node import Node

_NAMES, _THREADS = 16_384, 8
"""How many are remembered: names, and threads for each."""


def has_two_forms(name: str) -> bool:
    return not name.isascii() and not name == fold(name) == unicodedata.normalize("NFD", name)


@dataclass(slots=True)
class _Use:
    looked_up: str
    changed: str = ""


class Spellings:
    def __init__(self) -> None:
        self._uses: OrderedDict[tuple[Cap, str], dict[int, _Use]] = OrderedDict()
        """By directory and name, and then by the thread."""

    def note_lookup(self, caller: int, folder: Node, name: str) -> None:
        if use := self._use(caller, folder, name):
            use.looked_up = name

    def check_change(self, caller: int, folder: Node | None, name: str) -> None:
        """For a change to what has this name, which is also a change under each directory above it."""
        for above in folder.upwards() if folder else ():
            if use := self._use(caller, above, name):
                if use.changed not in ("", use.looked_up):
                    raise os_error(errno.EEXIST)
                use.changed = use.looked_up
            name = above.entry.name

    def forget(self, folder: Node, name: str) -> None:
        """The name is gone, and may come back in either form."""
        self._uses.pop((folder.cap, fold(name)), None)

    def _use(self, caller: int, folder: Node, name: str) -> _Use | None:
        if not has_two_forms(name):
            return None
        uses = self._uses.setdefault(place := (folder.cap, fold(name)), {})
        self._uses.move_to_end(place)
        if len(self._uses) > _NAMES:
            self._uses.popitem(last=False)
        use = uses[caller] = uses.pop(caller, _Use(name))
        if len(uses) > _THREADS:
            del uses[next(iter(uses))]
        return use
