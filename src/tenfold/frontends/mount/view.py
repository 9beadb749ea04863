"""What the programs that have a file open see: one version, and their own changes on top of it.

Changes are saved only onto the content that they were made on, so another device's save makes this one's fail instead
of mixing with it. Appends depend on nothing, and go to the end of whatever is there.
"""

import errno
from contextlib import ExitStack

from tenfold.client.api.file import File
from tenfold.client.api.grid import Grid
from tenfold.client.read.readahead import ReadAhead
from tenfold.client.read.snapshot import Snapshot, Stat
from tenfold.client.write.draft import Draft
from tenfold.errors import ConflictError, NotFoundError, UnavailableError
from tenfold.format import tree
from tenfold.format.chunks import CHUNK_BYTES, MAX_FILE_BYTES
from tenfold.format.statements import Header
from tenfold.frontends.mount.changes import Changes
from tenfold.frontends.mount.errors import FAILURES, errno_of, os_error
from tenfold.peers.gathering import FetchError
from tenfold.peers.patience import Patience


def same_content(one: Header, other: Header) -> bool:
    return (one.root, one.size) == (other.root, other.size)


async def extends(newer: Snapshot, old: Snapshot) -> bool:
    """Whether one version is the other with more at its end."""
    if newer.size <= old.size:
        return False
    whole, rest = divmod(old.size, CHUNK_BYTES)
    nodes = tree.cover(0, whole)
    if await newer.fetcher.hashes(nodes) != await old.fetcher.hashes(nodes):
        return False
    return await newer.read(old.size - rest, rest) == await old.read(old.size - rest, rest)


def _only_own_saves(base: Header, newer: Header) -> bool:
    """A save that had to be confirmed by a second one may return a version that has other devices' edits too."""
    return max([newer.forgotten, *newer.editors.values()]) <= base.sequence


class View:
    """Callers take turns, except to read."""

    def __init__(self, grid: Grid, file: File, base: Snapshot) -> None:
        self.file = file
        self.failure: Exception | None = None
        """Why the unsaved changes are lost. From then on the view can only be read."""
        self.unreadable = False
        """While it is locked, and may not match the files that are read with it."""
        self._grid = grid
        self._pin = ExitStack()
        self._changes = Changes(0, None)
        self.move_to(base)

    def move_to(self, base: Snapshot) -> None:
        self.close()
        self.base = base
        self.saved: Stat = base.stat
        """The base, or a later version that has these programs' saves in it."""
        self.changed_ns = 0
        """When the newest unsaved change was made, or 0 if there is none."""
        self.reported_ns = 0
        """What that was when a program was last told that a save had failed."""
        self.appends_only = True
        self._saved_size = base.size
        self._changes = Changes(base.size, self._grid.folder)
        self._pin.enter_context(self.file.pinned(base, brief=True))

    def close(self) -> None:
        self._pin.close()
        self._changes.close()

    @property
    def size(self) -> int:
        return self._changes.size

    @property
    def unreported(self) -> bool:
        """There are changes that the programs have every reason to think will be saved."""
        return self.changed_ns not in (0, self.reported_ns)

    def shows(self, snapshot: Snapshot) -> bool:
        """Whether this is that version, but for changes that are not saved yet."""
        return not self.failure and same_content(self.base.header, snapshot.header)

    async def read(self, offset: int, length: int, ahead: ReadAhead) -> bytes | memoryview:
        """`ahead` must be of the base."""
        if self.unreadable:
            raise os_error(errno.ESTALE)
        stop = min(offset + length, self.size)
        if stop <= offset:
            return b""
        kept = min(stop, self._changes.kept)
        own = [(start, self._changes.read(start, end)) for start, end in self._changes.ranges(offset, stop)]
        if own and len(own[0][1]) == stop - offset:
            return own[0][1]
        old = await self._fetch(ahead, offset, kept) if kept > offset else b""
        if not own and kept == stop:
            return old
        data = bytearray(stop - offset)
        for start, part in ((offset, old), *own):
            data[start - offset : start - offset + len(part)] = part
        return memoryview(data)

    def write(self, offset: int | None, data: memoryview) -> None:
        """An offset of None appends."""
        at = self.size if offset is None else offset
        self._check_change(at + len(data))
        self._changes.write(at, data)
        self._note_change(appended=offset is None)

    def truncate(self, size: int) -> None:
        self._check_change(size)
        if size != self.size:
            self._changes.truncate(size)
            self._note_change(appended=False)

    async def save(self) -> None:
        """Only a save that certainly did not happen, and for want of servers, can be tried again."""
        self.check()
        if not self.changed_ns:
            return
        bases: list[Header] = []
        try:
            self.saved = await self._send(bases)
        except FAILURES as error:
            if isinstance(error, NotFoundError) or not isinstance(error, UnavailableError):
                self.failure = error
            raise
        newer = self.file.latest
        if newer and newer.stat == self.saved and bases and _only_own_saves(bases[0], newer.header):
            self.move_to(newer)
        else:
            # Others have written too. Going on from the old base keeps their bytes from appearing in mid-read.
            self.changed_ns, self.appends_only, self._saved_size = 0, True, self.size

    def check(self) -> None:
        if self.failure:
            raise os_error(errno_of(self.failure))

    def _check_change(self, size: int) -> None:
        self.check()
        if size > MAX_FILE_BYTES:
            raise os_error(errno.EFBIG)

    def _note_change(self, *, appended: bool) -> None:
        self.changed_ns = self._grid.peers.host.wall_us() * 1000
        self.appends_only &= appended

    async def _send(self, bases: list[Header]) -> Stat:
        """Adds to `bases` each version with the base's content that an attempt is built on."""
        changes = self._changes

        def unchanged(draft: Draft) -> bool:
            if not (draft.snapshot and self.shows(draft.snapshot)):
                return False
            bases.append(draft.snapshot.header)
            return True

        async def append(draft: Draft) -> None:
            unchanged(draft)
            if draft.size + changes.size - self._saved_size > MAX_FILE_BYTES:
                raise os_error(errno.EFBIG)
            await changes.write_to(draft, self._saved_size, draft.size - self._saved_size)

        async def change(draft: Draft) -> None:
            if not unchanged(draft):
                raise ConflictError("another device has changed the file since it was opened here")
            if self.base.size and not changes.kept and (content := changes.whole_content()):
                await self.file.replace_in(draft, content)
                return
            await draft.truncate(changes.kept)
            await changes.write_to(draft)
            await draft.truncate(changes.size)

        start, stop = next(changes.ranges(0, changes.kept + 1), (0, 0))
        near = (start, stop - start) if start % CHUNK_BYTES or stop % CHUNK_BYTES else None
        return await self.file.commit(append if self.appends_only else change, near if changes.kept else None)

    async def _fetch(self, ahead: ReadAhead, start: int, stop: int) -> bytes | memoryview:
        patience = Patience(self._grid.peers.host, self._grid.peers.timeout_s)
        while True:
            try:
                return await ahead.read(start, stop)
            except FetchError:
                if patience.spent():
                    raise
                await patience.pause()
