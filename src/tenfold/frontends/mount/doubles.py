"""Noticing a program that takes one file for two, because it has reached it by both Unicode forms of a path.

To move a file to the other form, rsync and rclone look there, find an equal file, and remove what they take for the
original. That removal is refused. A file that the program has made itself, such as a journal, is always its to remove.
"""

import errno
from collections import OrderedDict
from dataclasses import dataclass, field

from tenfold.client.directory.entry import Kind
from tenfold.client.directory.names import fold
from tenfold.format.caps import Cap
from tenfold.frontends.mount.channel import process_of
from tenfold.frontends.mount.errors import os_error
from tenfold.frontends.mount.node import Node
from tenfold.frontends.mount.spellings import has_two_forms

_FILES, _THREADS = 65_536, 1024
"""How many are remembered."""


@dataclass(slots=True)
class _Sighting:
    forms: dict[Node, str] = field(default_factory=dict)
    """For each step of the path that has two forms, the one in which it was first given."""
    is_double: bool = False
    is_own: bool = False


class Doubles:
    def __init__(self) -> None:
        self._walks: OrderedDict[int, dict[Node, str]] = OrderedDict()
        """By thread, the forms in the path that the kernel is looking up for it."""
        self._seen: OrderedDict[tuple[int, Cap, str], _Sighting] = OrderedDict()
        """By process, directory and name."""

    def note_lookup(self, caller: int, folder: Node, name: str, node: Node | None) -> None:
        walk = self._walks.pop(caller, {})
        if not (node and (walk or has_two_forms(name))):
            return
        forms = {step: walk[step] for step in folder.upwards() if step in walk}
        forms |= {node: name} if has_two_forms(name) else {}
        if forms and node.kind is Kind.DIRECTORY:
            self._walks[caller] = forms
            if len(self._walks) > _THREADS:
                self._walks.popitem(last=False)
        elif forms:
            seen = self._sighting(caller, folder, name)
            seen.is_double |= any(seen.forms.setdefault(step, form) != form for step, form in forms.items())

    def note_made(self, caller: int, folder: Node, name: str) -> None:
        if has_two_forms(name) or any(has_two_forms(step.entry.name) for step in folder.upwards()):
            self._sighting(caller, folder, name).is_own = True

    def check_removal(self, caller: int, folder: Node, name: str) -> None:
        seen = self._seen and self._seen.get((process_of(caller), folder.cap, fold(name)))
        if seen and seen.is_double and not seen.is_own:
            raise os_error(errno.EEXIST)

    def _sighting(self, caller: int, folder: Node, name: str) -> _Sighting:
        seen = self._seen.setdefault(key := (process_of(caller), folder.cap, fold(name)), _Sighting())
        self._seen.move_to_end(key)
        if len(self._seen) > _FILES:
            self._seen.popitem(last=False)
        return seen
