"""Where names led when they were last looked up. That only says whom to ask: no answer is ever taken from it.

A new process has looked nothing up. It goes by the pages of the directories that are in the device's cache.
"""

from collections import OrderedDict
from collections.abc import Callable
from contextlib import suppress

from tenfold.client.directory.entry import Entry
from tenfold.client.directory.names import fold
from tenfold.client.directory.stored.btree import BTree
from tenfold.client.read.snapshot import Snapshot, chunks_under
from tenfold.errors import TenfoldError, UnavailableError
from tenfold.format.caps import Cap

MAX_GUESSES = 16_384


class _Offline:
    """As much of a version as can be read with no request."""

    def __init__(self, snapshot: Snapshot) -> None:
        self.size = snapshot.size
        self._snapshot = snapshot

    async def read(self, offset: int, length: int) -> bytes:
        if not self._snapshot.has(*chunks_under(offset, length)):
            raise UnavailableError
        return await self._snapshot.read(offset, length)


class Guesses:
    """`cached` gives the version of a directory that the device last saw."""

    def __init__(self, cached: Callable[[Cap], Snapshot | None] = lambda _: None) -> None:
        self._cached = cached
        self._caps: OrderedDict[tuple[Cap, str], Cap] = OrderedDict()

    async def get(self, directory: Cap | None, name: str) -> Cap | None:
        if not (directory and directory.directory):
            return None
        if cap := self._caps.get((directory, name)):
            return cap
        with suppress(TenfoldError):
            if (snapshot := self._cached(directory)) and (raw := await BTree(_Offline(snapshot)).get(fold(name))):
                return Entry.parse(fold(name), raw, directory).cap
        return None

    def put(self, directory: Cap, name: str, cap: Cap) -> None:
        self._caps[directory, name] = cap
        self._caps.move_to_end((directory, name))
        if len(self._caps) > MAX_GUESSES:
            self._caps.popitem(last=False)
