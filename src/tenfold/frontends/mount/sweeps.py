"""When a program began to empty a directory, so that restoring it undoes just that, however long it took.

`rm -r` lists a directory, removes what it saw, and then removes the directory. So it began at its last listing that
had names. Some programs list again after each batch, so a listing that follows removals continues the one before.
"""

from collections import OrderedDict

from tenfold.format.caps import Cap

_REMEMBERED = 4096


class Sweeps:
    def __init__(self) -> None:
        self._listings: OrderedDict[tuple[int, Cap | None], tuple[int, int]] = OrderedDict()
        """By process and directory: when it began, and how many names it had removed by its last listing."""
        self._removals: OrderedDict[int, int] = OrderedDict()

    def note_listing(self, process: int, directory: Cap | None, now_us: int) -> None:
        count = self._removals.get(process, 0)
        began_us, earlier = self._listings.pop((process, directory), (now_us, count))
        self._listings[process, directory] = began_us if count != earlier else now_us, count
        if len(self._listings) > _REMEMBERED:
            self._listings.popitem(last=False)

    def began_us(self, process: int, directory: Cap | None) -> int:
        """It is 0 if the process has seen no names there."""
        return self._listings.get((process, directory), (0, 0))[0]

    def note_removal(self, process: int, cap: Cap | None) -> None:
        self._listings.pop((process, cap), None)
        self._removals[process] = self._removals.pop(process, 0) + 1
        if len(self._removals) > _REMEMBERED:
            self._removals.popitem(last=False)
