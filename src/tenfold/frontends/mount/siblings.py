"""Saving a new large file as a copy of the one beside it that it resembles, so that only the differences are sent.

The copy needs a key in its lender's group, which cannot be chosen before the content is known. So the empty file that
got the name at `open` gives way to another at the first save. `client/write/borrowing.py` has the rest.
"""

import asyncio
import contextlib
from collections.abc import Callable
from functools import partial
from typing import IO, NamedTuple

from tenfold.base.tasks import Tasks
from tenfold.client.api.file import File
from tenfold.client.directory.concurrency import each
from tenfold.client.directory.entry import Entry, Kind, State
from tenfold.client.directory.names import fold
from tenfold.client.directory.resealing import reseal
from tenfold.client.directory.rows import Rows
from tenfold.client.read.snapshot import Snapshot
from tenfold.client.write import borrowing
from tenfold.client.write.borrowing import Lender
from tenfold.errors import NotFoundError, TenfoldError, UnavailableError
from tenfold.format.caps import Cap, VerifyCap, WriteCap
from tenfold.format.chunks import CHUNK_BYTES
from tenfold.frontends.mount import habits
from tenfold.frontends.mount.node import Borrowed, Node
from tenfold.frontends.mount.nodes import Nodes
from tenfold.frontends.mount.view import Saved, commit, current
from tenfold.peers.gathering import FetchError

RESEAL_AFTER_S = 60.0
_LISTED_BYTES = 512 << 10
_MEASURED, _SAMPLED = 32, 3
"""How many siblings are asked for their size, and how many of the nearest in size are compared."""


class _Sibling(NamedTuple):
    entry: Entry
    snapshot: Snapshot
    next_version: bool
    """By its name, the new file is going to take this one's place."""


class _Changed(Exception):
    """Someone has moved, removed or written the empty file."""


class Siblings:
    def __init__(self, nodes: Nodes, is_open: Callable[[Entry], bool]) -> None:
        self._nodes = nodes
        self._grid = nodes.grid
        self._is_open = is_open
        self._resealing: Tasks[Cap] = Tasks()

    async def save(self, node: Node, content: IO[bytes], size: int, repoint: Callable[[Entry, Saved], None]) -> bool:
        """Returns False, with nothing changed, if the file has to be saved in the usual way."""
        if not (folder := node.parent) or not (sibling := await self._find(node, folder, content, size)):
            return False
        theirs, directory = sibling.entry, self._nodes.directory(folder)
        assert theirs.cap
        key = theirs.borrowed_key or theirs.cap.read_cap().read_key
        lender = Lender(sibling.snapshot, key, sibling.next_version and not theirs.borrowed_key)
        cap = borrowing.cap_beside(self._grid.peers, theirs.cap.index)

        async def check_empty() -> None:
            with contextlib.suppress(NotFoundError):
                if (await self._grid.file(node.cap).stat()).size:
                    raise _Changed

        async def take_the_name(rows: Rows) -> Entry:
            if not ((empty := await rows.get(node.entry.name)) and empty.cap == node.cap and empty.sole_name):
                raise _Changed
            await rows.receive(arrival)
            await rows.discard(empty)
            await rows.set(empty.name, entry := empty.but(cap=cap, state=State.NAMED, sequence=0, borrowed_key=key))
            return entry

        with contextlib.suppress(_Changed, FetchError):
            async with directory.expecting(Entry.for_cap(node.entry.name, cap, owned=True)) as arrival:
                made = await self.borrow(arrival.file, theirs.cap, lender, content)
                await check_empty()
                async with folder.turn:
                    entry = await directory.edit(take_the_name)
                    self._nodes.outdate(folder, entry.name)
                    repoint(entry, made)
            node.borrowed = Borrowed(made.stat.version, theirs.cap, lender.takes_back)
            self.reseal_later(node)
            return True
        return False

    async def borrow(self, file: File, lender_cap: Cap, lender: Lender, content: IO[bytes] | None) -> Saved:
        """Makes a file under a new key. Without any content, it is a copy of the lender."""
        self._grid.peers.borrowed_keys[file.cap.index] = lender.read_key
        with self._grid.file(lender_cap).pinned(lender.snapshot, brief=True):
            await file.create(b"", None, new_key=True)
            return await commit(file, partial(borrowing.write_like, lender, content))

    def reseal_later(self, node: Node) -> None:
        """Most such files are gone in a moment. One that stays is sent whole after all, once nobody is using it."""

        async def reseal_when_idle() -> None:
            while not node.removed and node.cap == cap and node.parent:
                await asyncio.sleep(RESEAL_AFTER_S)
                if node.removed or node.cap != cap or self._is_open(node.entry):
                    continue
                with contextlib.suppress(UnavailableError):
                    directory = self._nodes.directory(node.parent)
                    if (entry := await directory.get(node.entry.name)) and entry.cap == cap and entry.borrowed_key:
                        await reseal(directory, entry)
                    return

        async def try_to() -> None:
            with contextlib.suppress(TenfoldError):  # It is then resealed when that is needed.
                await reseal_when_idle()

        cap = node.cap
        self._resealing.start(cap, try_to())

    async def close(self) -> None:
        await self._resealing.close()

    async def _find(self, node: Node, folder: Node, content: IO[bytes], size: int) -> _Sibling | None:
        async def measure(entry: Entry) -> _Sibling | None:
            with contextlib.suppress(TenfoldError):
                snapshot = await current(self._grid.file(entry.cap or folder.cap))
                if size / 2 <= snapshot.size <= 2 * size:
                    key = fold(entry.name)
                    meant = habits.is_next_version(node.key, key, read_by_its_maker=_maker_read(node, folder, key))
                    return _Sibling(entry, snapshot, meant and entry.sole_name and isinstance(entry.cap, WriteCap))
            return None

        async def resembles(sibling: _Sibling) -> bool:
            last = min(size, sibling.snapshot.size) // CHUNK_BYTES - 1
            offsets = [chunk * CHUNK_BYTES for chunk in (0, last // 2, last)]
            with contextlib.suppress(TenfoldError):
                theirs = await each(offsets, lambda offset: sibling.snapshot.read(offset, CHUNK_BYTES))
                return any(_read(content, offset) == chunk for offset, chunk in zip(offsets, theirs, strict=True))
            return False

        related, others = await self._candidates(node, folder)
        for entries in (related, others):
            siblings = sorted(filter(None, await each(entries, measure)), key=lambda one: abs(one.snapshot.size - size))
            if len(meant := [sibling for sibling in siblings if sibling.next_version]) == 1:
                return meant[0]
            alike = await each(siblings[:_SAMPLED], resembles)
            if True in alike:
                return siblings[alike.index(True)]
        return None

    async def _candidates(self, node: Node, folder: Node) -> tuple[list[Entry], list[Entry]]:
        """Those with related names or that its maker has read, and then those that programs have looked at last."""
        known = {child.key: child.entry for child in reversed(folder.children.values())}
        with contextlib.suppress(TenfoldError):
            if folder.stat.size <= _LISTED_BYTES:
                known |= {fold(entry.name): entry for entry in await self._nodes.directory(folder).entries()}
        related: list[Entry] = []
        others: list[Entry] = []
        for key, entry in known.items():
            if entry.kind is Kind.FILE and key != node.key and not isinstance(entry.cap, VerifyCap):
                likely = key in node.key or node.key in key or _maker_read(node, folder, key)
                (related if likely else others).append(entry)
        return related[:_MEASURED], others[:_MEASURED]


def _maker_read(node: Node, folder: Node, key: str) -> bool:
    return key in folder.children and 0 != folder.children[key].opened_by == node.named_by


def _read(content: IO[bytes], offset: int) -> bytes:
    content.seek(offset)
    return content.read(CHUNK_BYTES)
