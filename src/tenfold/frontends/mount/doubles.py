"""Noticing a program that takes one file for two, because it has reached it by both Unicode forms of a path.

To move a file to the other form, rsync and rclone look there, find an equal file, and remove what they take for the
original. That removal is refused. A file that the program has made itself, such as a journal, is always its to remove.

rsync keeps a directory open, so most of its files are not looked up by a path. A program that has been inside a
directory by one form, and lists it by the other, is therefore refused all other removals there until it pauses.
"""

import errno
from collections import OrderedDict
from dataclasses import dataclass, field

from tenfold.client.directory.entry import Kind
from tenfold.client.directory.names import fold
from tenfold.format.caps import Cap
from tenfold.frontends.mount.channel import process_of
from tenfold.frontends.mount.clock import NEVER, now
from tenfold.frontends.mount.errors import os_error
from tenfold.frontends.mount.node import Node
from tenfold.frontends.mount.spellings import may_have_two_forms

_FILES, _THREADS = 65_536, 1024
"""How many are remembered."""
_PAUSE_S = 5.0


@dataclass(slots=True)
class _Sighting:
    forms: dict[Node, str] = field(default_factory=dict)
    """For each step of the path that has two forms, the one in which it was first given."""
    is_double: bool = False
    is_own: bool = False
    suspect_at: float = NEVER
    """When a directory was listed by its other form, or a removal in it was last refused."""


class Doubles:
    def __init__(self) -> None:
        self._walks: OrderedDict[int, dict[Node, str]] = OrderedDict()
        """By thread, the forms in the path that the kernel is looking up for it."""
        self._seen: OrderedDict[tuple[int, Cap, str], _Sighting] = OrderedDict()
        """By process, directory and name. With no name, it is of the directory."""

    def note_lookup(self, caller: int, folder: Node, name: str, node: Node | None) -> None:
        walk = self._walks.pop(caller, {})
        forms = {step: walk[step] for step in folder.upwards() if step in walk} if walk else {}
        for step, form in forms.items():
            self._sighting(caller, step, "").forms.setdefault(step, form)
        if not node:
            return
        forms |= {node: name} if may_have_two_forms(name) else {}
        if forms and node.kind is Kind.DIRECTORY:
            self._walks[caller] = forms
            if len(self._walks) > _THREADS:
                self._walks.popitem(last=False)
        elif forms:
            seen = self._sighting(caller, folder, name)
            seen.is_double |= any(seen.forms.setdefault(step, form) != form for step, form in forms.items())

    def note_listing(self, caller: int, folder: Node) -> None:
        if form := self._walks.get(caller, {}).get(folder):
            seen = self._sighting(caller, folder, "")
            seen.suspect_at = now() if seen.forms.get(folder, form) != form else seen.suspect_at

    def note_made(self, caller: int, folder: Node, name: str) -> None:
        if may_have_two_forms(name) or any(may_have_two_forms(step.entry.name) for step in folder.upwards()):
            self._sighting(caller, folder, name).is_own = True

    def check_removal(self, caller: int, folder: Node, name: str) -> None:
        process = process_of(caller) if self._seen else 0
        seen = self._seen.get((process, folder.cap, fold(name)), _Sighting())
        above = filter(None, (self._seen.get((process, step.cap, "")) for step in folder.upwards()))
        suspects = [one for one in above if now() - one.suspect_at < _PAUSE_S]
        if (seen.is_double or suspects) and not seen.is_own:
            for one in suspects:
                one.suspect_at = now()
            raise os_error(errno.EEXIST)

    def _sighting(self, caller: int, folder: Node, name: str) -> _Sighting:
        seen = self._seen.setdefault(key := (process_of(caller), folder.cap, fold(name)), _Sighting())
        self._seen.move_to_end(key)
        if len(self._seen) > _FILES:
            self._seen.popitem(last=False)
        return seen
