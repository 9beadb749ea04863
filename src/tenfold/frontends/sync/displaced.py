"""Synced things that were moved to where they are left out. They have not been deleted.

The planner holds both ends of a move that leads to a left-out node. One that leads into a left-out directory would
never be seen, since no scan enters those. So they are searched when something has gone.
"""

import os
from collections import deque
from collections.abc import Callable, Iterator, Mapping
from contextlib import suppress

from tenfold.client.directory.entry import Kind
from tenfold.frontends.sync.ignoring import is_temporary
from tenfold.frontends.sync.system import identity_of
from tenfold.frontends.sync.trees import LEFT_OUT, Local, Remote, Synced, child_of, footing_of

MOST_ENTRIES = 100_000
"""Left-out directories can be huge. A search goes by depth, and ends after so many names."""


class Displaced:
    """Between scans, what was found is among the `nodes`."""

    def __init__(self, synced: Mapping[str, Synced], nodes: dict[str, Local], on_disk: Callable[[str], str]) -> None:
        self._synced, self._nodes, self._on_disk = synced, nodes, on_disk
        self._sought: set[str] = set()
        self.found: dict[str, Local] = {}

    def hide(self) -> None:
        for path in self.found:
            self._nodes.pop(path, None)

    def show(self, *, afresh: bool) -> None:
        missing = filter(None, map(self._synced.get, self._synced.keys() - self._nodes.keys()))
        gone = {was.local.identity: was.local.kind for was in missing}
        self.found = {path: node for path, node in self.found.items() if node.identity in gone}
        moved = (
            path in self._nodes or _identity_at(self._on_disk(path)) != node.identity
            for path, node in self.found.items()
        )
        if gone and (afresh or gone.keys() - self._sought or any(moved)):
            self.found = {path: Local(gone[one], identity=one, skip=LEFT_OUT) for path, one in self._search(set(gone))}
        self._sought = set(gone)
        self._nodes.update(self.found)

    def _search(self, gone: set[str]) -> Iterator[tuple[str, str]]:
        """Not in a directory that is itself what has gone, nor in those of the defaults, such as a desktop's trash."""
        out = (path for path, node in self._nodes.items() if node.skip == LEFT_OUT and node.kind is Kind.DIRECTORY)
        waiting = deque(at for at in out if self._nodes[at].identity not in gone and not is_temporary(at, True))
        gone -= {node.identity for node in self._nodes.values()}
        inodes, left = {footing_of(identity)[0] for identity in gone}, MOST_ENTRIES
        while gone and waiting and left > 0:
            with suppress(OSError), os.scandir(self._on_disk(path := waiting.popleft())) as entries:
                for entry in entries:
                    left -= 1
                    if str(entry.inode()) in inodes and (identity := _identity_at(entry.path)) in gone:
                        yield child_of(path, entry.name), identity
                    elif entry.is_dir(follow_symlinks=False):
                        waiting.append(child_of(path, entry.name))


def moved_out(tree: Mapping[str, Local | Remote], gone: Mapping[str, Local | Remote]) -> dict[str, str]:
    """Where one side now has, left out, what is `gone` from it."""
    hidden = {node.identity: path for path, node in tree.items() if node.skip == LEFT_OUT} if gone else {}
    return {path: hidden[was.identity] for path, was in gone.items() if was.identity and was.identity in hidden}


def _identity_at(place: str) -> str:
    with suppress(OSError):
        return identity_of(place, os.lstat(place))
    return ""
