"""Telling a file that was made under an old key during an unsharing from one that was made under a fresh key.

Once both have been moved, their entries look alike. But a file's first move or link makes a register whose cap follows
from the directory that the file was made in, and servers remember that register after it is deleted.
If there are too many to ask about, all that the next searches find count as old. Files that appear later are newer.
"""

from collections.abc import Container, Iterable
from contextlib import suppress

from tenfold.client.directory.concurrency import each
from tenfold.client.directory.entry import Entry
from tenfold.client.directory.register import MustBegin, Register, Use, first_register
from tenfold.client.directory.session import Session
from tenfold.client.read.snapshot import Stat
from tenfold.format.caps import Cap, WriteCap

_SPARE_READS = 2048
_READS_PER_FILE = 8
"""Files go on arriving while others are asked about, so without a limit a busy tree would never be done."""
SEARCHES = 2
"""A file that is being moved can slip past one."""


class Latecomers:
    def __init__(self, session: Session, versions: dict[Cap, str], files: int = 0) -> None:
        """`versions` are those of the tree's directories at the start, when it had this many `files`."""
        self._session, self._versions = session, versions
        self._reads_left = _SPARE_READS + _READS_PER_FILE * files
        self._changed: list[WriteCap] = []
        self._asked: dict[Cap, int] = {}
        """For each file, how many of those directories it has been asked about."""
        self._searches = 0
        """How many have ended since the last of them was closed."""

    @property
    def is_gathering(self) -> bool:
        """There were too many to ask about, and the searches so far may not have met them all."""
        return self._reads_left < 0 and self._searches < SEARCHES

    def note_searched(self) -> None:
        self._searches += 1

    def note_closed(self, directory: WriteCap, last: Stat | None) -> None:
        """Nothing was made in one that has not changed, so a quiet tree costs no read."""
        if not last or last.version != self._versions.get(directory):
            self._changed.append(directory)
            self._searches = 0

    async def among(self, entries: Iterable[Entry], *, but: Container[Cap]) -> set[Cap]:
        """Those of their files and pointers that may have been made in a directory that has been closed since."""

        async def has_left(pair: tuple[Cap, WriteCap]) -> bool:
            born = Entry.for_cap("", pair[0])
            with suppress(MustBegin):  # A move would have begun it.
                return await Register(self._session, born.but(register=first_register(pair[1], born))).use() is Use.USED
            return False

        moved = (cap for one in entries for cap in (one.caps if one.token or one.register else one.pointers))
        caps = dict.fromkeys(cap for cap in moved if cap not in but)
        self._reads_left -= sum(len(self._changed) - self._asked.get(cap, 0) for cap in caps)
        if self._reads_left < 0:
            return {cap for cap in caps if self.is_gathering and self._asked.get(cap, 0) < len(self._changed)}
        pairs = [(cap, directory) for cap in caps for directory in self._changed[self._asked.get(cap, 0) :]]
        self._asked |= dict.fromkeys(caps, len(self._changed))
        return {cap for (cap, _), is_late in zip(pairs, await each(pairs, has_left), strict=True) if is_late}
