"""Keeping programs from emptying a directory that `ln` of release 0.5.0 or older gave a second name.

Its first name is shown as a directory, or copies would leave it out. But `rm -r` removes what is in a directory before
it removes the name, and the second name is there to keep just that. Nothing tells such a removal from any other, so all
are refused until the second name is gone. A program may still remove the names that it has made, such as its journal.

No program walks into the unlisted name behind a link unasked, so nothing is refused there.
"""

import errno
from collections import OrderedDict
from itertools import takewhile

from tenfold.client.api.grid import Grid
from tenfold.client.directory.names import fold
from tenfold.client.directory.register import has_other_names
from tenfold.format.caps import Cap
from tenfold.frontends.mount.channel import process_of
from tenfold.frontends.mount.errors import log, os_error
from tenfold.frontends.mount.node import BEHIND_LINK, Node

_REMEMBERED = 65_536
_REFUSAL = (
    "cannot remove %r: the directory %r has a second name, under which this would go too; "
    "make that name a link, or work in %r"
)


class SecondNames:
    def __init__(self, grid: Grid) -> None:
        self._grid = grid
        self._made: OrderedDict[tuple[int, Cap, str], int] = OrderedDict()
        """By process, directory and name: the inode number of what was given that name."""

    def note_made(self, caller: int, folder: Node, name: str) -> None:
        if _once_linked(folder) and (node := folder.children.get(fold(name))) and (process := process_of(caller)):
            self._made[key := (process, folder.cap, fold(name))] = node.inode
            self._made.move_to_end(key)
            if len(self._made) > _REMEMBERED:
                self._made.popitem(last=False)

    async def check_removal(self, caller: int, folder: Node, name: str) -> None:
        if not (linked := _once_linked(folder)):
            return
        node = folder.children.get(fold(name))
        if node and self._made.get((process_of(caller), folder.cap, fold(name))) == node.inode:
            return
        for above in linked:
            if await has_other_names(self._grid, above.entry):
                log.warning(_REFUSAL, name, above.entry.name, BEHIND_LINK + above.entry.name)
                raise os_error(errno.EPERM)


def _once_linked(folder: Node) -> list[Node]:
    """The directories from this one upwards that have a register, as far as listings lead down to it."""
    listed = takewhile(lambda above: above.key == fold(above.entry.name), folder.upwards())
    return [above for above in listed if above.entry.register and above.writable]
