"""Noticing a program that takes the two Unicode forms of a name for two names.

A directory has one entry for both forms. A program that copies in a tree with both would overwrite one file with the
other, or merge two directories, and report success. The kernel does not say what a lookup is for, so this remembers the
form in which each thread last looked a name up, and refuses a change in another form than its program's earlier ones.

Changes under a directory that the program has not made go by the thread, since rclone rightly uses both its forms.
But no program may change one name there by both.
"""

import errno
import re
from collections import OrderedDict
from dataclasses import dataclass, field

from tenfold.client.directory.names import fold
from tenfold.format.caps import Cap
from tenfold.frontends.mount.channel import process_of
from tenfold.frontends.mount.errors import os_error
from tenfold.frontends.mount.node import Node

_NAMES, _PROCESSES, _THREADS = 16_384, 8, 64
"""How many are remembered: names, processes for each, and threads for each of those."""
_UNSURE = re.compile(r"[^\x00-\x7f]|[K;`]")
"""Even a name that no normalization changes may be the normal form of another, as K is of the kelvin sign."""


def may_have_two_forms(name: str) -> bool:
    return bool(_UNSURE.search(name))


@dataclass(slots=True)
class _Thread:
    looked_up: str
    changed_under: str = ""


@dataclass(slots=True, eq=False)
class _Use:
    threads: dict[int, _Thread] = field(default_factory=dict)
    changed: str = ""
    path: dict["_Use", str] = field(default_factory=dict)
    """The forms of the directories above, when the name was changed."""


_Uses = OrderedDict[tuple[Cap, str], dict[int, _Use]]
"""By directory and name, and then by the process."""


class Spellings:
    def __init__(self) -> None:
        self._unsure = _Uses()
        self._plain = _Uses()
        """Names with one form, under a directory that may have two. They are many, and would push the others out."""

    def note_lookup(self, caller: int, folder: Node, name: str) -> None:
        if may_have_two_forms(name):
            use = self._use(caller, folder, name)
            thread = use.threads[caller] = use.threads.pop(caller, _Thread(name))
            thread.looked_up = name
            if len(use.threads) > _THREADS:
                del use.threads[next(iter(use.threads))]

    def check_change(self, caller: int, folder: Node | None, name: str) -> None:
        """For a change to what has this name, which is also a change under each directory above it."""
        path, step = dict[_Use, str](), name
        for height, above in enumerate(folder.upwards() if folder else ()):
            if may_have_two_forms(step) and (thread := (use := self._use(caller, above, step)).threads.get(caller)):
                if (use.changed or thread.changed_under) not in ("", thread.looked_up):
                    raise os_error(errno.EEXIST)
                if height:
                    thread.changed_under = path[use] = thread.looked_up
                else:
                    use.changed = thread.looked_up
            step = above.entry.name
        if folder and path:
            earlier = self._use(caller, folder, name).path
            if any(earlier.setdefault(directory, form) != form for directory, form in path.items()):
                raise os_error(errno.EEXIST)

    def forget(self, folder: Node, name: str) -> None:
        """The name is gone, and may come back in either form."""
        self._memory_for(name).pop((folder.cap, fold(name)), None)

    def _memory_for(self, name: str) -> _Uses:
        return self._unsure if may_have_two_forms(name) else self._plain

    def _use(self, caller: int, folder: Node, name: str) -> _Use:
        memory = self._memory_for(name)
        uses = memory.setdefault(place := (folder.cap, fold(name)), {})
        memory.move_to_end(place)
        if len(memory) > _NAMES:
            memory.popitem(last=False)
        process = process_of(caller) or caller
        use = uses[process] = uses.pop(process, _Use())
        if len(uses) > _PROCESSES:
            del uses[next(iter(uses))]
        return use
